package gavel.load.worker;

import gavel.load.plan.Cohort;
import gavel.load.trace.Trace.Moves;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * Counts one cohort's moves between the versions of one lot. Watchers who make the same move in the
 * same tick share a row, so its size follows the run's length and not the number of watchers.
 */
final class Census {
  /** How many rows back a match is looked for: gateways' threads sweep side by side. */
  private static final int LOOK_BACK = 4;

  private record Move(long time, long from, long rise) {}

  final int server;
  private final int lot;
  private final Cohort cohort;
  private final long tick;
  private long[] rows = new long[16];
  private int size;
  private int watchers;

  Census(int lot, Cohort cohort, int server, long tick) {
    this.server = server;
    this.lot = lot;
    this.cohort = cohort;
    this.tick = tick;
  }

  void addWatcher() {
    watchers++;
  }

  void move(long time, long from, long to) {
    long end = Math.ceilDiv(time, tick) * tick;
    for (int row = size - 4; row >= Math.max(0, size - 4 * LOOK_BACK); row -= 4) {
      if (rows[row] == end && rows[row + 1] == from && rows[row + 2] == to - from) {
        rows[row + 3]++;
        return;
      }
    }
    if (size == rows.length) {
      rows = Arrays.copyOf(rows, 2 * size);
    }
    rows[size++] = end;
    rows[size++] = from;
    rows[size++] = to - from;
    rows[size++] = 1;
  }

  Moves moves() {
    Map<Move, Long> merged =
        new TreeMap<>(
            Comparator.comparingLong(Move::time)
                .thenComparingLong(Move::from)
                .thenComparingLong(Move::rise));
    for (int row = 0; row < size; row += 4) {
      merged.merge(new Move(rows[row], rows[row + 1], rows[row + 2]), rows[row + 3], Long::sum);
    }
    LongStream.Builder out = LongStream.builder();
    Move previous = new Move(0, 0, 0);
    for (Map.Entry<Move, Long> entry : merged.entrySet()) {
      Move move = entry.getKey();
      out.add(move.time() - previous.time()).add(move.from() - previous.from());
      out.add(move.rise()).add(entry.getValue());
      previous = move;
    }
    return new Moves(lot, cohort, server, watchers, out.build().toArray());
  }
}
