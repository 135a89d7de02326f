package gavel.simulator;

import com.google.protobuf.ByteString;
import gavel.ledger.archive.Archive;
import gavel.ledger.archive.ColdStore;
import gavel.ledger.disk.Database;
import gavel.ports.Background;
import gavel.ports.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The archive's store. A job runs all at once, some time after it was asked for. */
final class SimStore implements ObjectStore {
  enum Health {
    UP,
    DOWN,
    SLOW,
    LOSING_REPLIES
  }

  /** As S3 gives them. */
  private static final int NAMES_A_LISTING = 1000;

  Health health = Health.UP;
  final NavigableMap<String, ByteString> objects = new TreeMap<>();
  final Set<String> damaged = new HashSet<>();
  long requests;

  /** Added to each way of every job. */
  int extraMillis;

  int longestListing;

  /** What each of a job's listings adds to its time. */
  long listingMillis;

  private long listings;

  /** The names that it refuses to create. */
  Predicate<String> unwritable = _ -> false;

  /** Whether it says that every write has made a new object. */
  boolean ignoresConditions;

  /** The node, if any, that may read and not write. */
  String readOnlyFor = "";

  private boolean readOnly;

  /** The names that seem damaged when they are read. */
  Predicate<String> unreadable = _ -> false;

  /** For nodes that start from now on. */
  long keepMillis = Duration.ofDays(1).toMillis();

  /** Likewise: whether they may keep past sales only here, and under which secret. */
  boolean cold;

  String edition = "1";

  /** What tells it from another store. */
  String address = "";

  /** Whether nodes may not delete. */
  boolean locked;

  /** The names that it refuses to delete. */
  Predicate<String> undeletable = _ -> false;

  /** The node that sees an empty mount point instead. */
  String hiddenFrom = "";

  /** That node instead has the wrong secret, and so can list the objects but read none. */
  boolean showsNames;

  private NavigableMap<String, ByteString> seen = objects;
  private final World world;

  /** Whether calls come from a node. Checks and commands insist until they get through. */
  private boolean fallible;

  SimStore(World world) {
    this.world = world;
  }

  /** Sizes are so small that snapshots have several parts, and come often. */
  Archive archiveOf(SimProcess process, Database database, Scenario scenario) {
    return new Archive(
        this,
        backgroundOf(process),
        (plan, loaded, failed) ->
            new SimRestore(this, process, database, loaded, failed).start(plan),
        () -> new MemoryDatabase().workspace(1),
        new ColdStore(edition, cold ? Objects.hash(address, edition) | 1 : 0),
        keepMillis,
        4 * scenario.snapshotChunkBytes(),
        scenario.snapshotChunkBytes(),
        scenario.segmentBytes() / 4);
  }

  /** A sound copy of a pack from any shelf. */
  Optional<ByteString> shelved(ByteString id) {
    String end = "/" + HexFormat.of().formatHex(id.toByteArray());
    return objects.entrySet().stream()
        .filter(it -> it.getKey().endsWith(end) && !damaged.contains(it.getKey()))
        .map(Map.Entry::getValue)
        .findFirst();
  }

  private Background backgroundOf(SimProcess process) {
    return new Background() {
      @Override
      public <T> void run(Job<T> job, Consumer<T> done, Consumer<IOException> failed) {
        // A request may arrive after its sender has died.
        world.after(
            delay(),
            () -> {
              long before = listings;
              readOnly = process.name.equals(readOnlyFor);
              seen = process.name.equals(hiddenFrom) ? new TreeMap<>() : objects;
              Runnable reply = attempt(job, done, failed);
              seen = objects;
              world.after(delay() + (listings - before) * listingMillis, () -> process.run(reply));
            });
      }
    };
  }

  private long delay() {
    return extraMillis + world.spread(1, health == Health.SLOW ? 2000 : 20);
  }

  private <T> Runnable attempt(
      Background.Job<T> job, Consumer<T> done, Consumer<IOException> failed) {
    fallible = true;
    try {
      T result = job.run();
      return () -> done.accept(result);
    } catch (IOException e) {
      return () -> failed.accept(e);
    } finally {
      fallible = false;
    }
  }

  private <T> T call(Supplier<T> effect) throws IOException {
    requests += fallible ? 1 : 0;
    if (fallible && health == Health.DOWN) {
      throw new IOException("the store is down");
    }
    T result = effect.get();
    if (fallible && health == Health.LOSING_REPLIES && world.chance(0.4)) {
      throw new IOException("no reply");
    }
    return result;
  }

  @Override
  public boolean create(String name, ByteString content) throws IOException {
    world.note(() -> "store: create " + name);
    if (unwritable.test(name) || (fallible && readOnly)) {
      throw new IOException("the store is full");
    }
    return call(() -> seen.putIfAbsent(name, content) == null || ignoresConditions);
  }

  @Override
  public ByteString get(String name) throws IOException {
    Optional<ByteString> content = call(() -> Optional.ofNullable(seen.get(name)));
    if (content.isEmpty() || damaged.contains(name) || unreadable.test(name)) {
      throw new DamagedException(name + " is damaged or missing");
    }
    return content.get();
  }

  @Override
  public List<String> list(String prefix, String after, int most) throws IOException {
    String from = after.compareTo(prefix) > 0 ? after : prefix;
    List<String> names =
        call(
            () ->
                (showsNames ? objects : seen)
                    .tailMap(from, false).keySet().stream()
                        .takeWhile(name -> name.startsWith(prefix))
                        .limit(most)
                        .toList());
    listings += 1 + names.size() / NAMES_A_LISTING;
    longestListing = Math.max(longestListing, names.size());
    return names;
  }

  @Override
  public void delete(String name) throws IOException {
    if (fallible && (locked || undeletable.test(name))) {
      throw new IOException("the object is locked");
    }
    call(() -> Optional.ofNullable(seen.remove(name)));
  }
}
