package gavel.gateway.fanout;

/** The watchers that are written to in 200 ms, by the last few drills. Zeros until measured. */
public record Speed(int slowest, int mean, int fastest) {
  public static final Speed UNKNOWN = new Speed(0, 0, 0);

  /** Of two lanes together. */
  public Speed plus(Speed other) {
    return mean == 0 || other.mean == 0
        ? UNKNOWN
        : new Speed(slowest + other.slowest, mean + other.mean, fastest + other.fastest);
  }
}
