package gavel.ledger;

import gavel.ports.Loop;
import java.util.Arrays;

/**
 * A shard's time on one replica. It runs on the monotonic clock and never goes back. It steps
 * forward only when a quorum of wall clocks says that it is behind, and runs slow only while a
 * quorum says that it is ahead, so a minority of wrong clocks cannot move it.
 */
final class ShardClock {
  private static final long TOLERANCE_MILLIS = 5;

  /** A clock that is ahead loses one millisecond in this many. */
  private static final long SLEW_DIVISOR = 20;

  /** Wall clocks that are this far apart are not all right. */
  private static final long WRONG_MILLIS = 2000;

  private final Loop loop;
  private boolean set;
  private long offset;

  /** The readings that this clock was set from, for as long as they do not settle the time. */
  private long[] doubtful = {};

  private long latest;
  private long adjustedAt;

  ShardClock(Loop loop) {
    this.loop = loop;
  }

  /** Whether a quorum of wall clocks has been heard since this node started. */
  boolean isSet() {
    return set;
  }

  /** Unix milliseconds. */
  long now() {
    latest = Math.max(latest, loop.millis() + offset);
    return latest;
  }

  /**
   * Compares this clock with the voters' wall clocks, given as sorted {@link WallClocks} offsets.
   */
  void adjust(long[] offsets, int voters) {
    long now = loop.millis();
    long elapsed = Math.min(now - adjustedAt, 1000);
    adjustedAt = now;
    int quorum = voters / 2 + 1;
    if (offsets.length < quorum) {
      return;
    }
    long atLeast = offsets[offsets.length - quorum];
    long atMost = offsets[quorum - 1];
    if (!set || doubtful.length > 0) {
      doubtful = atMost - atLeast >= WRONG_MILLIS ? Arrays.copyOf(offsets, quorum) : new long[0];
    }
    if (!set || offset < atLeast - TOLERANCE_MILLIS) {
      offset = atLeast;
      set = true;
    } else if (offset > atMost + TOLERANCE_MILLIS) {
      offset -= Math.min(offset - atMost, elapsed / SLEW_DIVISOR);
    }
  }

  /**
   * Carries on from an earlier owner's last stamp, if that is ahead of this clock. If the wall
   * clocks disagree and this one was set by the slowest, the stamp can show that to be wrong.
   */
  void continueFrom(long stamp) {
    long stamped = stamp - loop.millis();
    long plausible =
        Arrays.stream(doubtful).filter(each -> each > stamped - WRONG_MILLIS).min().orElse(stamped);
    offset = Math.max(offset, Math.max(stamped, plausible));
  }
}
