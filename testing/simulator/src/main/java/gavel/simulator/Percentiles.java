package gavel.simulator;

import java.util.List;

/** Exact percentiles, by nearest rank. */
final class Percentiles {
  private Percentiles() {}

  static long of(List<Long> values, int percent) {
    return values.stream().sorted().toList().get(Math.ceilDiv(values.size() * percent, 100) - 1);
  }

  static String medianAnd(List<Long> values, int percent) {
    return values.isEmpty() ? "none" : of(values, 50) + " / " + of(values, percent);
  }
}
