package gavel.load.plan;

import java.util.function.DoubleToLongFunction;

/**
 * When a lot's bids come.
 *
 * @param due the time by which a share of them has come
 * @param nearEnd shortly before the last, so that those hold the lot open, or come too late
 */
record Pace(DoubleToLongFunction due, long nearEnd, long end) {
  private static final int PERIOD_IN_BURSTS = 8;

  /** They grow denser toward the end. */
  static Pace rising(long from, long end) {
    long length = end - from;
    return new Pace(
        share -> from + (long) (length * Math.pow(share, 0.8)), from + length * 9 / 10, end);
  }

  /** Each burst is the last eighth of its period, which is otherwise quiet. */
  static Pace bursts(int bursts, long end) {
    long period = end / bursts;
    long length = period / PERIOD_IN_BURSTS;
    return new Pace(
        share -> {
          int burst = (int) (share * bursts);
          return (burst + 1) * period - (long) (length * (burst + 1 - share * bursts));
        },
        end - length / 2,
        end);
  }
}
