package gavel.load.report;

import gavel.load.trace.Trace.Moves;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Bid-to-screen for one lot: for every bid that changed it and every watcher, the time until that
 * watcher held that bid's version or a newer one.
 */
final class Screens {
  private Screens() {}

  /** Takes the results. Changes are named by their index in the list of versions. */
  interface Sink {
    void reached(int change, long at, long watchers);

    void neverReached(int change, long watchers);
  }

  /** {@code versions} are those that bids made, in rising order. */
  static void measure(long[] versions, List<Moves> all, Sink sink) {
    // A move from version a to b delivers every change in (a, b]. Summing the ends of those ranges
    // for each tick first makes the work independent of how many watchers and workers there were.
    Map<Long, TreeMap<Integer, Long>> edgesByTime = new TreeMap<>();
    long watchers = 0;
    for (Moves moves : all) {
      watchers += moves.watchers();
      long[] rows = moves.rows();
      long time = 0;
      long from = 0;
      for (int row = 0; row < rows.length; row += 4) {
        time += rows[row];
        from += rows[row + 1];
        var edges = edgesByTime.computeIfAbsent(time, _ -> new TreeMap<>());
        edges.merge(firstAbove(versions, from), rows[row + 3], Long::sum);
        edges.merge(firstAbove(versions, from + rows[row + 2]), -rows[row + 3], Long::sum);
      }
    }
    long[] reached = new long[versions.length];
    edgesByTime.forEach(
        (time, edges) -> {
          long count = 0;
          int change = 0;
          for (Map.Entry<Integer, Long> edge : edges.entrySet()) {
            for (; count > 0 && change < edge.getKey(); change++) {
              reached[change] += count;
              sink.reached(change, time, count);
            }
            change = edge.getKey();
            count += edge.getValue();
          }
        });
    for (int change = 0; change < versions.length; change++) {
      sink.neverReached(change, watchers - reached[change]);
    }
  }

  private static int firstAbove(long[] versions, long version) {
    int found = Arrays.binarySearch(versions, version);
    return found >= 0 ? found + 1 : -found - 1;
  }
}
