package gavel.auction.state;

import java.util.function.LongPredicate;

/** Bisects numbered records. */
public final class Search {
  private Search() {}

  /**
   * The first number from {@code low} to {@code high} that passes, or {@code high + 1}. All after
   * one that passes must pass too. It tries the ends first, where the answer usually is.
   */
  public static long first(long low, long high, LongPredicate passes) {
    if (passes.test(low)) {
      return low;
    }
    if (low == high || !passes.test(high)) {
      return high + 1;
    }
    while (high - low > 1) {
      long middle = (low + high) >>> 1;
      if (passes.test(middle)) {
        high = middle;
      } else {
        low = middle;
      }
    }
    return high;
  }
}
