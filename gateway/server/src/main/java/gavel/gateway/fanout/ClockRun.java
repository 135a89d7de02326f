package gavel.gateway.fanout;

import gavel.protocol.auction.LotView;
import org.jspecify.annotations.Nullable;

/** The versions of a feed's last few states that differ from its newest only in their clocks. */
final class ClockRun {
  /** A client that is further behind is sent the whole state. Each lost lease is one gap. */
  private static final int MOST = 64;

  private static final long[] NONE = {};

  /** Newest first. */
  private long[] versions = NONE;

  /** Call for each of the feed's states, with the one before it. */
  void note(@Nullable LotView last, LotView next) {
    // The count of bids spares a storm the whole comparison.
    if (last == null
        || last.getBids() != next.getBids()
        || !withoutClock(last).equals(withoutClock(next))) {
      versions = NONE;
      return;
    }
    long[] longer = new long[Math.min(versions.length + 1, MOST)];
    longer[0] = last.getVersion();
    System.arraycopy(versions, 0, longer, 1, longer.length - 1);
    versions = longer;
  }

  /** Whether it includes the state that came so many before the newest. */
  boolean covers(long behind) {
    return behind > 0 && behind <= versions.length;
  }

  /** Whether the owner says so of a version, which may be from before the lane watched the lot. */
  static boolean includes(LotView view, long version) {
    long behind = view.getVersion() - version;
    return version > 0 && behind > 0 && behind <= view.getClockVersions();
  }

  long versionBefore(long behind) {
    return versions[(int) behind - 1];
  }

  private static LotView withoutClock(LotView view) {
    return view.toBuilder()
        .clearVersion()
        .clearEndsAt()
        .clearPausedAt()
        .clearClockVersions()
        .build();
  }
}
