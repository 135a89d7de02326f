package gavel.gateway.photographs;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.UnsafeByteOperations;
import gavel.auction.state.Records;
import gavel.gateway.admission.Workers;
import gavel.gateway.json.Problem;
import gavel.gateway.photographs.Uses.Use;
import gavel.ports.Background;
import gavel.ports.ObjectStore;
import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Photographs in the store that all gateways share. A lane may ask only what is cached. */
public final class PhotographStore {
  private static final Logger log = LoggerFactory.getLogger(PhotographStore.class);
  private static final Pattern DIGEST = Pattern.compile("[0-9a-f]{64}");
  private static final long CACHED_BYTES = 64 << 20;

  /** A small file costs more than its bytes. */
  private static final int ENTRY_BYTES = 512;

  private static final int CACHED_USES = 20_000;
  private static final int WRITES_AT_ONCE = 16;

  private final @Nullable ObjectStore objects;
  private final Workers readers;
  private final Workers uploaders;
  private final Cache<String, byte[]> cache =
      Caffeine.newBuilder()
          .maximumWeight(CACHED_BYTES)
          .<String, byte[]>weigher((_, file) -> file.length + ENTRY_BYTES)
          .executor(Runnable::run)
          .build();

  private final Map<String, CompletableFuture<byte[]>> beingRead = new ConcurrentHashMap<>();

  private final Cache<String, List<Use>> uses =
      Caffeine.newBuilder().maximumSize(CACHED_USES).executor(Runnable::run).build();
  private final Map<String, CompletableFuture<List<Use>>> beingListed = new ConcurrentHashMap<>();
  private final PublishedSales published = new PublishedSales();

  /**
   * The bytes that each house has added through this process. Other gateways and restarts each give
   * it a share too, but only of what is then left, so the store never fills.
   */
  private final Map<String, Long> kept = new ConcurrentHashMap<>();

  public PhotographStore(@Nullable ObjectStore objects, Workers readers, Workers uploaders) {
    this.objects = objects;
    this.readers = readers;
    this.uploaders = uploaders;
  }

  /** Where the public's reads wait for the store. */
  public Workers readers() {
    return readers;
  }

  /** Where staff's calls do, so that neither keeps the other waiting. */
  public Workers uploaders() {
    return uploaders;
  }

  /** What an original is kept under. No house can fill or probe the place of another's. */
  public static String id(String house, String sha256) {
    if (!DIGEST.matcher(sha256).matches()) {
      throw Problem.invalid("sha256 must be 64 lower-case hexadecimal digits");
    }
    return HexFormat.of().formatHex(Records.sha256((sha256 + house).getBytes(UTF_8)));
  }

  public PublishedSales published() {
    return published;
  }

  public boolean hasStore() {
    return objects != null;
  }

  /** Throws if this gateway has nowhere to keep photographs. */
  public ObjectStore requireStore() {
    if (objects == null) {
      throw new Problem(
          409, "no_photograph_store", "start every gateway with --photographs to keep photographs");
    }
    return objects;
  }

  /** Whether it has a store, and keeps no copies in an archive. */
  public boolean lacksArchive() {
    return objects != null && !(objects instanceof ArchivedPhotographs);
  }

  /** Returns whether that copy is new. One that is there already stays as it is. */
  public boolean keep(Use use, String id, Size size, byte[] jpeg) {
    String house = use.house();
    var clean = UnsafeByteOperations.unsafeWrap(Jpeg.withoutMetadata(jpeg, size));
    String name = name(id, size);
    ObjectStore store = requireStore();
    boolean hasHadShare = kept.getOrDefault(house, 0L) + clean.size() > call(store::scarceRoom) / 2;
    if (hasHadShare && !call(() -> store.has(name))) {
      throw new Problem(
          413,
          "too_large",
          "the store of photographs is filling, and this house has had its share; tell the operator");
    }
    boolean isNew =
        call(
            () -> {
              Uses.addFirst(store, id, use);
              return store.create(name, clean);
            });
    if (isNew) {
      kept.merge(house, (long) clean.size(), Long::sum);
    }
    return isNew;
  }

  public boolean hasEverySize(String id) {
    return Arrays.stream(Size.values())
        .allMatch(size -> call(() -> requireStore().has(name(id, size))));
  }

  /** Returns how many of the photographs that sale had not used before. */
  public long addUse(Use use, Set<String> ids) {
    return ids.stream()
        .gather(
            Gatherers.mapConcurrent(
                WRITES_AT_ONCE, id -> call(() -> Uses.add(requireStore(), id, use))))
        .filter(isNew -> isNew)
        .count();
  }

  /** As they were last read. Other sales may have used it since. */
  public @Nullable List<Use> cachedUses(String id) {
    return uses.getIfPresent(id);
  }

  /** Of a photograph that exists. */
  public List<Use> readUses(String id) {
    List<Use> read = shared(beingListed, id, () -> call(() -> Uses.of(requireStore(), id)));
    uses.put(id, read);
    return read;
  }

  public byte @Nullable [] cached(String id, Size size) {
    return cache.getIfPresent(name(id, size));
  }

  public byte[] read(String id, Size size) {
    String name = name(id, size);
    return shared(beingRead, name, () -> load(name));
  }

  /**
   * A crowd that asks at once shares one read. The cache must not do the loading, since a lane that
   * evicts would then wait for the store.
   */
  private static <T> T shared(
      Map<String, CompletableFuture<T>> begun, String name, Supplier<T> read) {
    var own = new CompletableFuture<T>();
    var shared = begun.putIfAbsent(name, own);
    if (shared == null) {
      shared = own.completeAsync(read, Runnable::run);
      begun.remove(name);
    }
    try {
      return shared.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof Problem problem ? problem : e;
    }
  }

  private byte[] load(String name) {
    byte[] file = cache.getIfPresent(name);
    if (file == null) {
      file = call(() -> requireStore().get(name).toByteArray());
      cache.put(name, file);
    }
    return file;
  }

  private static String name(String id, Size size) {
    if (!DIGEST.matcher(id).matches()) {
      throw missing();
    }
    return PhotographNames.of(id, size);
  }

  public static Problem missing() {
    return Problem.notFound("there is no such photograph");
  }

  private static <T> T call(Background.Job<T> job) {
    try {
      return job.run();
    } catch (ObjectStore.DamagedException _) {
      throw missing();
    } catch (IOException e) {
      log.atWarn().addKeyValue("cause", e.toString()).log("the store of photographs failed");
      throw new Problem(
          503, "store_unavailable", "the store of photographs failed; the gateway's log says how");
    }
  }
}
