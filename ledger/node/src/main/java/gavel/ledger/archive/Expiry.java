package gavel.ledger.archive;

import gavel.ports.ObjectStore;
import gavel.protocol.archive.Run;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes what is older than the time to keep, unless a restore to a later time would read it. */
final class Expiry {
  private static final Logger LOG = LoggerFactory.getLogger(Expiry.class);

  /** Beyond this the store is down or locked, and the rest would fail too. */
  private static final int MOST_FAILURES_IN_A_ROW = 16;

  private final ObjectStore store;
  private final ObjectNames names;
  private final Map<String, Run> runs = new TreeMap<>();
  private final Set<String> kept = new HashSet<>();
  private int deleted;
  private int failuresInARow;
  private @Nullable IOException failure;

  Expiry(ObjectStore store, ObjectNames names) {
    this.store = store;
    this.names = names;
  }

  /** Returns how many objects it deleted. Runs go first, so none is left without its data. */
  int run(long now, long keepMillis) throws IOException {
    Map<Integer, String> heads = new HashMap<>();
    for (String name : store.list(names.runs())) {
      heads.put(names.shardOfRun(name), name);
      try {
        runs.put(name, Run.parseFrom(store.get(name)));
      } catch (ObjectStore.DamagedException e) {
        LOG.atWarn().addKeyValue("cause", e.getMessage()).log("a run of the archive is damaged");
      }
    }
    if (!runs.keySet().containsAll(heads.values())) {
      return 0;
    }
    // The directory's clock counts only as far as the middle shard's agrees.
    long[] times =
        heads.values().stream().map(runs::get).mapToLong(Run::getTime).sorted().toArray();
    long cutoff = Math.min(now, times.length == 0 ? 0 : times[times.length / 2]) - keepMillis;
    Map<Integer, String> currentAtCutoff = new HashMap<>();
    runs.forEach(
        (name, run) -> {
          if (run.getTime() >= cutoff) {
            keep(name, cutoff);
          } else {
            currentAtCutoff.put(run.getShard(), name);
          }
        });
    // The next run does not name it if that began afresh, as after a renewal or an outage.
    currentAtCutoff.values().forEach(name -> keep(name, cutoff));
    Map<String, Long> firstNeeded = new HashMap<>();
    Set<String> snapshots = new HashSet<>();
    for (var each : runs.entrySet()) {
      Run run = each.getValue();
      if (kept.contains(each.getKey()) || !delete(each.getKey())) {
        firstNeeded.merge(names.stream(run.getStream()), run.getFirstSegment(), Math::min);
        snapshots.add(run.getSnapshot().getPrefix());
      }
    }
    sweep(
        names.log(),
        name -> {
          var segment = ObjectNames.SegmentName.of(name);
          long first = firstNeeded.getOrDefault(ObjectNames.folder(name), Long.MAX_VALUE);
          return segment.time() < cutoff && segment.number() < first;
        });
    sweep(
        names.snapshots(),
        name -> {
          String snapshot = ObjectNames.folder(name);
          String time = ObjectNames.fields(snapshot.substring(0, snapshot.length() - 1))[0];
          return ObjectNames.parse(time) < cutoff && !snapshots.contains(snapshot);
        });
    store.deleteUnfinished(names.log(), cutoff);
    store.deleteUnfinished(names.snapshots(), cutoff);
    if (failure != null) {
      throw failure;
    }
    return deleted;
  }

  /** A folder's objects expire in order, so a page that ends on one that stays ends its folder. */
  private void sweep(String prefix, Predicate<String> expired) throws IOException {
    String after = "";
    List<String> page;
    do {
      page = store.list(prefix, after, ObjectStore.PAGE);
      for (String name : page) {
        if (expired.test(name)) {
          delete(name);
          after = name;
        } else {
          after = ObjectNames.afterAll(ObjectNames.folder(name));
        }
      }
    } while (page.size() == ObjectStore.PAGE);
  }

  /** Keeps a run and those that it rests on, back to a snapshot from before the cutoff. */
  private void keep(String name, long cutoff) {
    for (Run run = runs.get(name); run != null && kept.add(name); run = runs.get(name)) {
      name = run.hasSnapshot() && run.getTime() < cutoff ? "" : run.getPrevious();
    }
  }

  /** Returns whether it did. One that the store refuses stops no other. */
  private boolean delete(String name) throws IOException {
    try {
      store.delete(name);
      deleted++;
      failuresInARow = 0;
    } catch (IOException e) {
      failure = e;
      if (++failuresInARow == MOST_FAILURES_IN_A_ROW) {
        throw e;
      }
    }
    return failuresInARow == 0;
  }

  static void log(int deleted) {
    LOG.atInfo().addKeyValue("objects", deleted).log("expired the archive's old objects");
  }

  static void log(IOException failure) {
    LOG.atWarn().addKeyValue("cause", failure.getMessage()).log("could not expire old objects");
  }
}
