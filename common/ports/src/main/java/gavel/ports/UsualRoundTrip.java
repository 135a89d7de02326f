package gavel.ports;

/** A link's quickest round trip of the last minute or so. A queue or a stall does not raise it. */
public final class UsualRoundTrip {
  /** The deadlines already leave room for less. */
  private static final long NEAR_MILLIS = 20;

  private static final long PERIOD_MILLIS = 30_000;

  private long quickest = Long.MAX_VALUE;
  private long quickestBefore = Long.MAX_VALUE;
  private long periodEnds = Long.MIN_VALUE;

  public void took(long millis, long now) {
    if (now >= periodEnds) {
      periodEnds = now + PERIOD_MILLIS;
      quickestBefore = quickest;
      quickest = millis;
    }
    quickest = Math.min(quickest, millis);
  }

  /** A link that is over the ceiling is allowed nothing, so one that was always bad fails. */
  public Distance under(Region region) {
    long usual = Math.min(quickest, quickestBefore);
    return usual < NEAR_MILLIS || usual > region.ceilingMillis()
        ? Distance.NONE
        : new Distance(usual);
  }
}
