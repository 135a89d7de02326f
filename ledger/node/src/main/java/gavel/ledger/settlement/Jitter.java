package gavel.ledger.settlement;

import java.util.random.RandomGenerator;

/** Spreads retries, so that calls which failed together do not return together. */
public final class Jitter {
  private Jitter() {}

  /** Up to a fifth more or less. */
  public static long around(long millis, RandomGenerator random) {
    return millis + random.nextLong(-millis / 5, millis / 5 + 1);
  }
}
