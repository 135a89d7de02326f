package gavel.ledger.archive;

import com.google.protobuf.ByteString;
import gavel.ports.Background;
import gavel.ports.Deadlines;
import gavel.ports.Loop;
import gavel.protocol.archive.Segment;
import gavel.protocol.directory.ArchivePolicy;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The segments that one start of a node writes, one at a time and in order. Each carries all of the
 * node's shards, so requests grow with nodes. A write is repeated until a listing of the {@link
 * Controls} has followed it.
 *
 * <p>A store that fails over may come back without its newest objects. So a write counts only once
 * those before it have been seen again after it. From then on, it stands for them.
 */
final class LogStream {
  private static final Logger LOG = LoggerFactory.getLogger(LogStream.class);

  /** How often a node with nothing to write or settle looks for its newest objects. */
  private static final long WATCH_MILLIS = 30_000;

  private record Write(
      String name, Segment segment, List<Runnable> stored, List<String> standsFor) {}

  /** What the store had after a write, and which of the watched objects it had lost. */
  record Look(Controls controls, List<String> lost) {}

  final Archive archive;
  final ObjectNames names;
  final ArchivePolicy policy;
  final String id;
  private final Loop loop;
  private final String parent;
  private long nextSegment;
  private long lastNumber;
  private @Nullable Write write;
  private @Nullable Controls controls;
  private boolean busy;
  private boolean announced;
  private long idleAt;
  private long cutAt;
  private long nextCheck;
  private long tickedAt;
  private long wokeAt;
  private boolean listedSinceWaking;
  private String trouble = "";
  private String writeFailure = "";
  private final Set<String> watched = new LinkedHashSet<>();
  private long watchedAt;
  private boolean lostObjects;

  LogStream(
      Archive archive, Loop loop, String cluster, String parent, ArchivePolicy policy, long id) {
    this.archive = archive;
    this.loop = loop;
    this.names = new ObjectNames(cluster);
    this.parent = parent;
    this.policy = policy;
    this.id = ObjectNames.hex(id);
    cutAt = loop.millis();
    nextCheck = cutAt;
    tickedAt = cutAt;
    wokeAt = cutAt;
    watchedAt = cutAt;
  }

  /** Whether the last listing showed that this node may write. */
  boolean isOpen() {
    return controls != null && trouble.isEmpty() && !lostObjects;
  }

  boolean isSealed() {
    return controls != null && controls.isSealed();
  }

  /** Whether it is open, and has not stood still since it saw that. */
  boolean isSurelyOpen() {
    return isOpen() && listedSinceWaking && loop.millis() - tickedAt <= Deadlines.ARCHIVE_STALL;
  }

  long fenceOf(int shard) {
    return controls == null ? 0 : controls.fenceOf(policy.getGeneration(), shard);
  }

  /** Why nothing is being written, or "". */
  String trouble() {
    return trouble.isEmpty() ? writeFailure : trouble;
  }

  /** Later writes rest on this object. */
  void watch(String name) {
    watched.add(name);
  }

  /** Whether the store has lost an object since the last call. Every stretch must then end. */
  boolean takeLoss() {
    boolean lost = lostObjects;
    lostObjects = false;
    return lost;
  }

  long nextSegment() {
    return nextSegment;
  }

  /** One that this stream has not given out before, and higher than those. */
  long newNumber() {
    return ++lastNumber;
  }

  void tick(Collection<ShardArchiver> shards) {
    long now = loop.millis();
    if (now - tickedAt > Deadlines.ARCHIVE_STALL) {
      wokeAt = now;
      listedSinceWaking = false;
      nextCheck = now;
    }
    tickedAt = now;
    if (busy) {
      if (now - idleAt > Deadlines.STORE_SILENCE && trouble.isEmpty()) {
        report("the archive's store does not answer");
      }
      return;
    }
    idleAt = now;
    if (isOpen() && write == null && isDue(shards, now - cutAt)) {
      write = cut(shards);
      cutAt = now;
    }
    Write next = write;
    if (isOpen() && next != null) {
      busy = true;
      archive
          .background()
          .run(
              () -> archive.store().create(next.name(), next.segment().toByteString()),
              _ -> check(true, () -> written(next)),
              failure -> {
                writeFailure = describe(failure);
                ended(failure);
              });
    } else if (now >= nextCheck) {
      busy = true;
      boolean settling = shards.stream().anyMatch(ShardArchiver::hasUnsettledLots);
      check(!isOpen() || settling || now - watchedAt >= WATCH_MILLIS, () -> {});
    }
  }

  private static boolean isDue(Collection<ShardArchiver> shards, long waited) {
    return shards.stream()
        .anyMatch(
            shard ->
                switch (shard.unsent()) {
                  case NOTHING -> false;
                  case TICKS -> waited >= Deadlines.ARCHIVE_IDLE;
                  case COMMANDS -> waited >= Deadlines.ARCHIVE_GATHER;
                  case AWAITED -> true;
                });
  }

  /** Shards share the room equally, and what one leaves goes to those after it. */
  private Write cut(Collection<ShardArchiver> shards) {
    Segment.Builder segment = Segment.newBuilder();
    List<Runnable> stored = new ArrayList<>();
    List<ShardArchiver> quietFirst =
        shards.stream()
            .filter(ShardArchiver::isStreaming)
            .sorted(Comparator.comparingLong(ShardArchiver::unsentEntries))
            .toList();
    long bytes = 0;
    long bits = 0;
    for (ShardArchiver shard : quietFirst) {
      long share = (archive.segmentBytes() - bytes) / (quietFirst.size() - stored.size());
      ShardArchiver.Cut cut = shard.cut(share);
      segment.addParts(cut.part());
      stored.add(cut.stored());
      bytes += cut.part().getSerializedSize();
      bits |= cut.part().getEntriesCount() > 0 ? ObjectNames.bit(shard.shard()) : 0;
    }
    long time = quietFirst.stream().mapToLong(ShardArchiver::time).max().orElseThrow();
    String name = names.segment(id, nextSegment++, time, bits, bytes);
    return new Write(name, segment.build(), stored, List.copyOf(watched));
  }

  private void written(Write done) {
    write = null;
    writeFailure = "";
    done.standsFor().forEach(watched::remove);
    watch(done.name());
    done.stored().forEach(Runnable::run);
  }

  /** The job that must follow a write. */
  Background.Job<Look> look() {
    watchedAt = loop.millis();
    return look(List.copyOf(watched));
  }

  private Background.Job<Look> look(List<String> expected) {
    return () -> {
      List<String> lost = new ArrayList<>();
      for (String name : expected) {
        if (!archive.store().has(name)) {
          lost.add(name);
        }
      }
      return new Look(Controls.read(archive.store(), names), lost);
    };
  }

  private void check(boolean watching, Runnable ifOpen) {
    boolean announce = !announced;
    long began = loop.millis();
    Background.Job<Look> look = watching ? look() : look(List.of());
    archive
        .background()
        .run(
            () -> {
              Look found = look.run();
              found.controls().answerCalls(archive.store(), names);
              if (announce && found.controls().isNamedBy(policy)) {
                // A restore seals a cluster before it concludes that this has not begun.
                archive.store().create(names.begun(parent), ByteString.EMPTY);
                return new Look(Controls.read(archive.store(), names), found.lost());
              }
              return found;
            },
            found -> {
              busy = false;
              listedSinceWaking |= began >= wokeAt;
              announced |= found.controls().isNamedBy(policy);
              if (accepts(found)) {
                ifOpen.run();
              }
            },
            this::ended);
  }

  boolean accepts(Look found) {
    if (found.controls().isNamedBy(policy) && watched.removeAll(Set.copyOf(found.lost()))) {
      LOG.atWarn().addKeyValue("objects", found.lost()).log("the archive's store has lost objects");
      lostObjects = true;
      announced = false;
    }
    return accepts(found.controls());
  }

  /** Takes a fresh listing, and returns whether it lets this node write. */
  boolean accepts(Controls found) {
    // Listings overtake each other, and a store may lose objects, so each one's bars count.
    if (controls == null) {
      controls = found;
    } else {
      controls.keepBarsOf(found);
    }
    nextCheck = loop.millis() + Deadlines.SEAL_POLL;
    if (isSealed()) {
      report("a restore has sealed the archive");
    } else if (!found.isNamedBy(policy)) {
      report(
          "this node's --archive is not where the cluster archives; correct it, or if that archive"
              + " is gone, run gavel archive --renew");
    } else {
      report("");
    }
    return isOpen();
  }

  private void ended(IOException failure) {
    busy = false;
    failed(failure);
  }

  /** Nothing more is written until a listing has succeeded. */
  void failed(IOException failure) {
    nextCheck = loop.millis() + Deadlines.ARCHIVE_RETRY;
    report(describe(failure));
  }

  static String describe(IOException failure) {
    return "the archive's store fails (" + failure.getMessage() + ")";
  }

  private void report(String now) {
    if (now.isEmpty() != trouble.isEmpty()) {
      LOG.atWarn().log(now.isEmpty() ? "the archive's store answers again" : now);
    }
    trouble = now;
  }
}
