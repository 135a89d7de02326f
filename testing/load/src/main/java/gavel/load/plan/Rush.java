package gavel.load.plan;

/**
 * The watchers come evenly over a time before the bids, whether or not the earlier ones got in.
 *
 * @param micros how long they take, or zero if each waits for another to join
 * @param calmMicros from the last of them until the bids start
 */
public record Rush(long micros, long calmMicros) {
  public static final Rush NONE = new Rush(0, 0);

  public boolean happens() {
    return micros > 0;
  }

  /** When a watcher is due, counting from the start of the bids. */
  public long due(int watcher) {
    // The golden ratio spreads every sale's audience, and every worker's share, over the time.
    return -calmMicros - (long) (micros * (watcher * 0.6180339887498949 % 1));
  }

  /** How long before the bids the first is due. */
  public long lead() {
    return micros + calmMicros;
  }
}
