package gavel.gateway.broadcaster;

/**
 * Says when arrivals go ahead of the sweep. A dead machine's pages come to each survivor as a small
 * crowd. Sharing the lane with them delays the others' prices about as long as letting them all in
 * first, so they go first. A large crowd or a lasting one shares. See journal/a-machine-dies.md.
 */
final class Rush {
  static final int FEWEST = 64;
  static final int MOST = 2_000;
  static final long LONGEST_NANOS = 1_500_000_000;

  /** Its time is earned back at an eighth of the rate at which it is spent. */
  static final int REST = 8;

  private long leftNanos = LONGEST_NANOS;
  private long lookedAt;
  private boolean isOn;

  Rush(long now) {
    lookedAt = now;
  }

  /** Whether the next slice is a rush's, with so many waiting for a handshake. */
  boolean isOn(int waiting, long now) {
    leftNanos = waiting > MOST ? 0 : Math.min(LONGEST_NANOS, leftNanos + (now - lookedAt) / REST);
    lookedAt = now;
    isOn = isOn ? leftNanos > 0 : waiting >= FEWEST && leftNanos >= LONGEST_NANOS / 2;
    return isOn;
  }

  void spend(long nanos) {
    leftNanos -= nanos;
  }

  /** Call when nobody is left waiting. */
  void end() {
    isOn = false;
  }
}
