package gavel.gateway.fanout;

/** The watchers that are written to in 200 ms, by the last few samples. Zeros until measured. */
public record Speed(int slowest, int median, int fastest) {
  public static final Speed UNKNOWN = new Speed(0, 0, 0);

  /** Of two lanes together. */
  public Speed plus(Speed other) {
    return median == 0 || other.median == 0
        ? UNKNOWN
        : new Speed(slowest + other.slowest, median + other.median, fastest + other.fastest);
  }
}
