package gavel.ledger.archive;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import gavel.ledger.archive.ObjectNames.SegmentName;
import gavel.ledger.replication.ShardState;
import gavel.ports.ObjectStore;
import gavel.ports.ObjectStore.DamagedException;
import gavel.protocol.archive.Run;
import gavel.protocol.archive.Segment;
import gavel.protocol.directory.Pairs;
import gavel.protocol.raft.Entry;
import gavel.protocol.raft.Position;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads one shard's archive. Every call blocks, and one runs at a time. */
final class ShardHistory {
  /** How much is fetched side by side. */
  private static final int WINDOW_OBJECTS = 32;

  private static final long WINDOW_BYTES = 8 << 20;

  /**
   * Where a run ends, as of one look.
   *
   * @param lastObject the one that says so
   * @param gapless whether the run has every segment before that
   */
  record Tail(
      String name, Run run, long lastSegment, Position last, String lastObject, boolean gapless) {}

  /**
   * How far a run has come.
   *
   * @param tail it is not known to be gapless
   * @param stamp of the shard's last command, or 0 if that cannot be read
   */
  record End(Tail tail, long stamp) {}

  private final ObjectStore store;
  private final ObjectNames names;
  private final int shard;

  /** Runs never change, so an attempt that fails leaves the next one less to read. */
  private final Map<String, Run> known = new HashMap<>();

  ShardHistory(ObjectStore store, ObjectNames names, int shard) {
    this.store = store;
    this.names = names;
    this.shard = shard;
  }

  /** The name of its last run. */
  Optional<String> lastRun() throws IOException {
    return store.list(names.runs(shard)).reversed().stream().findFirst();
  }

  Run run(String name) throws IOException {
    Run run = known.get(name);
    if (run == null) {
      run = Run.parseFrom(store.get(name));
      known.put(name, run);
    }
    return run;
  }

  Tail tail(String name) throws IOException {
    return tail(name, Long.MAX_VALUE, _ -> true);
  }

  /**
   * A stream can have a day's segments, and its last says how far each of its shards has come. They
   * are all listed only if that one is of 0.7.0, or is damaged, or the shard had left the stream.
   */
  End end(String name) throws IOException {
    Run run = run(name);
    Optional<SegmentName> last =
        new StreamEnd(store, names, run.getStream()).from(run.getFirstSegment());
    try {
      Segment.Part part = last.isEmpty() ? null : partOf(store.get(last.get().name()), run);
      if (part != null && part.getStamp() > 0) {
        var tail =
            new Tail(name, run, last.get().number(), lastOf(part, run), last.get().name(), false);
        return new End(tail, part.getStamp());
      }
    } catch (DamagedException _) {
      // It may have had nothing of this shard's.
    }
    Tail tail = tail(name);
    try {
      return new End(tail, lastStamp(name));
    } catch (DamagedException _) {
      return new End(tail, 0);
    }
  }

  private static Position lastOf(Segment.Part part, Run run) {
    return part.getIndex() > run.getAfter().getIndex()
        ? Position.newBuilder().setIndex(part.getIndex()).setTerm(part.getTerm()).build()
        : run.getAfter();
  }

  /** The stamp of a run's last command. */
  long lastStamp(String name) throws IOException {
    return lastStamp(name, Long.MAX_VALUE);
  }

  long lastStamp(String name, long lastSegment) throws IOException {
    Run run = run(name);
    Tail tail = tail(name, lastSegment, part -> lastStamp(part) > 0);
    Segment.Part part =
        tail.lastObject().equals(name) ? null : partOf(store.get(tail.lastObject()), run);
    if (part != null) {
      return lastStamp(part);
    }
    return run.hasSnapshot() ? run.getSnapshot().getStamp() : lastStamp(run.getPrevious());
  }

  private static long lastStamp(Segment.Part part) {
    return part.getEntriesList().stream().mapToLong(ShardState::stampOf).max().orElse(0);
  }

  /** Whether the run's writer is known to have had nothing more for it at some time after this. */
  boolean wasLevelAfter(Run run, long lastSegment, long time) throws IOException {
    var segments = new Segments(run, run.getFirstSegment(), lastSegment);
    while (segments.hasMore()) {
      for (SegmentName segment : segments.page()) {
        if (segment.time() > time) {
          Segment.Part part = partOf(store.get(segment.name()), run);
          return part != null && part.getEntriesCount() == 0;
        }
      }
    }
    return false;
  }

  /** As if the run ended with the last of its parts that will do. */
  private Tail tail(String name, long lastSegment, Predicate<Segment.Part> willDo)
      throws IOException {
    Run run = run(name);
    var segments = new Segments(run, run.getFirstSegment(), lastSegment);
    Deque<Long> earlierPages = new ArrayDeque<>();
    List<SegmentName> page = List.of();
    while (segments.hasMore()) {
      List<SegmentName> next = segments.page().stream().filter(it -> it.mayHold(shard)).toList();
      if (!next.isEmpty()) {
        if (!page.isEmpty()) {
          earlierPages.push(page.getFirst().number());
        }
        page = next;
      }
    }
    // Another shard may share its bit.
    while (!page.isEmpty()) {
      for (SegmentName segment : page.reversed()) {
        Segment.Part part = segment.mayHold(shard) ? partOf(store.get(segment.name()), run) : null;
        if (part != null && willDo.test(part)) {
          return new Tail(
              name,
              run,
              segments.highest,
              lastOf(part, run),
              segment.name(),
              segment.number() < segments.firstMissing);
        }
      }
      page =
          earlierPages.isEmpty()
              ? List.of()
              : new Segments(run, earlierPages.pop(), page.getFirst().number() - 1).page();
    }
    return new Tail(name, run, segments.highest, run.getAfter(), name, true);
  }

  /** The number of the last segment that a run can have now, or -1. */
  long lastSegment(Run run) throws IOException {
    var segments = new Segments(run, run.getFirstSegment(), Long.MAX_VALUE);
    while (segments.hasMore()) {
      segments.page();
    }
    return segments.highest;
  }

  /** The number of a run's last segment before any of its entries are missing, or -1. */
  long lastWholeSegment(String name) throws IOException {
    Run run = run(name);
    var segments = new Segments(run, run.getFirstSegment(), Long.MAX_VALUE);
    long last = run.getFirstSegment() - 1;
    while (segments.hasMore()) {
      for (SegmentName segment : segments.page()) {
        if (segment.number() != last + 1 && !goesOnFrom(name, last, segment)) {
          return last;
        }
        last = segment.number();
      }
    }
    return segments.highest;
  }

  private boolean goesOnFrom(String name, long earlier, SegmentName segment) throws IOException {
    try {
      Segment.Part part = partOf(store.get(segment.name()), run(name));
      return part != null
          && part.getIndex() - part.getEntriesCount()
              <= tail(name, earlier, _ -> true).last().getIndex();
    } catch (DamagedException _) {
      return false;
    }
  }

  /** Lists the segments of a run's stream between two numbers, a page at a time. */
  private final class Segments {
    private final String stream;
    private final long first;
    private final long last;
    private long highest = -1;
    private long firstMissing;
    private boolean more = true;

    Segments(Run run, long first, long last) {
      stream = run.getStream();
      this.first = first;
      this.last = last;
      firstMissing = first;
    }

    boolean hasMore() {
      return more;
    }

    /** The number that should come next. */
    long expected() {
      return Math.max(first, highest + 1);
    }

    List<SegmentName> page() throws IOException {
      List<SegmentName> page =
          store
              .list(names.stream(stream), names.beforeSegment(stream, expected()), ObjectStore.PAGE)
              .stream()
              .map(SegmentName::of)
              .filter(segment -> segment.number() <= last)
              .toList();
      more = page.size() == ObjectStore.PAGE;
      for (SegmentName segment : page) {
        highest = segment.number();
        firstMissing += highest == firstMissing ? 1 : 0;
      }
      return page;
    }
  }

  private static Segment.@Nullable Part partOf(ByteString segment, Run run) throws IOException {
    CodedInputStream in = segment.newCodedInput();
    in.enableAliasing(true);
    return Segment.parseFrom(in).getPartsList().stream()
        .filter(part -> part.getStretch() == run.getStretch())
        .findFirst()
        .orElse(null);
  }

  /** The runs from the latest that will do as a start, up to this one. Empty if none will. */
  List<Run> chain(String last, Predicate<Run> willDo) throws IOException {
    List<Run> chain = new ArrayList<>();
    for (String name = last; !name.isEmpty(); name = chain.getLast().getPrevious()) {
      chain.add(run(name));
      if (willDo.test(chain.getLast())) {
        return chain.reversed();
      }
    }
    return List.of();
  }

  /** Some of a snapshot's parts, from this one on. */
  List<Pairs> parts(Run.Snapshot snapshot, int first) throws IOException {
    List<String> wanted =
        IntStream.range(first, Math.min(snapshot.getParts(), first + 3))
            .mapToObj(number -> ObjectNames.part(snapshot.getPrefix(), number))
            .toList();
    List<Pairs> parts = new ArrayList<>();
    for (ByteString content : store.get(wanted)) {
      parts.add(Pairs.parseFrom(content));
    }
    return parts;
  }

  static Iterable<Map.Entry<byte[], byte[]>> pairsOf(Pairs part) {
    return () ->
        IntStream.range(0, part.getKeysCount())
            .mapToObj(
                i -> Map.entry(part.getKeys(i).toByteArray(), part.getValues(i).toByteArray()))
            .iterator();
  }

  /**
   * Reads a chain's entries after an index, and no segment of its last run after that one.
   *
   * @param until unless it is 0, a damaged segment that was written later is the end
   */
  Entries entries(List<Run> chain, long after, long lastSegment, long until) {
    return new Entries(new ArrayDeque<>(chain), after, lastSegment, until);
  }

  /** Consecutive entries. A gap among them is damage. */
  final class Entries {
    private final Deque<Run> runs;
    private final long lastSegment;
    private final long until;
    private final Deque<SegmentName> unread = new ArrayDeque<>();
    private @Nullable Run run;
    private @Nullable Segments unlisted;
    private long index;

    /** Whether entries are missing after those last read. The reader may stop before it asks. */
    private boolean atGap;

    private Entries(Deque<Run> runs, long after, long lastSegment, long until) {
      this.until = until;
      this.runs = runs;
      this.index = after;
      this.lastSegment = lastSegment;
    }

    /** The next few, or none at the end. */
    List<Entry> next() throws IOException {
      List<Entry> entries = new ArrayList<>();
      while (entries.isEmpty()) {
        if (run != null && atGap) {
          require(false, run);
        } else if (run != null && !unread.isEmpty() && index < limit()) {
          read(run, entries);
        } else if (run != null && unlisted != null && index < limit()) {
          list(run, unlisted);
        } else if (runs.isEmpty()) {
          break;
        } else {
          begin(runs.remove());
        }
      }
      return entries;
    }

    /** A run's entries count only as far as the next run rests on them. */
    private long limit() {
      return runs.isEmpty() ? Long.MAX_VALUE : runs.element().getAfter().getIndex();
    }

    private void begin(Run next) throws IOException {
      require(next.getAfter().getIndex() <= index, next);
      run = next;
      unread.clear();
      unlisted =
          new Segments(next, next.getFirstSegment(), runs.isEmpty() ? lastSegment : Long.MAX_VALUE);
    }

    private void list(Run current, Segments segments) throws IOException {
      long expected = segments.expected();
      for (SegmentName segment : segments.page()) {
        // Any segment says how far the stretch has come, and so whether a missing one mattered.
        if (segment.mayHold(shard) || segment.number() != expected) {
          unread.add(segment);
        }
        expected = segment.number() + 1;
      }
      if (!segments.hasMore()) {
        unlisted = null;
        require(!runs.isEmpty() || expected > lastSegment, current);
      }
    }

    private void read(Run current, List<Entry> into) throws IOException {
      List<String> window = new ArrayList<>();
      for (long bytes = 0; !unread.isEmpty() && bytes < WINDOW_BYTES; ) {
        bytes += unread.element().bytes() + WINDOW_BYTES / WINDOW_OBJECTS;
        window.add(unread.remove().name());
      }
      List<ByteString> contents;
      try {
        contents = store.get(window);
      } catch (DamagedException _) {
        // The reader may stop before it comes to the damage.
        window.subList(1, window.size()).reversed().stream()
            .map(SegmentName::of)
            .forEach(unread::addFirst);
        contents = readAlone(SegmentName.of(window.getFirst()));
      }
      for (ByteString content : contents) {
        Segment.Part part = partOf(content, current);
        if (part != null) {
          for (Entry entry : part.getEntriesList()) {
            if (entry.getIndex() == index + 1 && index < limit()) {
              into.add(entry);
              index++;
            }
          }
          if (index < Math.min(part.getIndex(), limit())) {
            atGap = true;
            return;
          }
        }
      }
    }

    private List<ByteString> readAlone(SegmentName segment) throws IOException {
      try {
        return List.of(store.get(segment.name()));
      } catch (DamagedException e) {
        if (until == 0 || segment.time() <= until) {
          throw new DamagedException(
              e.getMessage() + ", and dates from " + Instant.ofEpochMilli(segment.time()));
        }
        runs.clear();
        unlisted = null;
        unread.clear();
        return List.of();
      }
    }

    private void require(boolean whole, Run in) throws DamagedException {
      if (!whole) {
        throw new DamagedException(
            "the entries of shard %d after %d are missing, before or in %s"
                .formatted(shard, index, names.stream(in.getStream())));
      }
    }
  }
}
