package gavel.auction.bidding;

import gavel.auction.state.Lot;
import gavel.auction.state.Sale;
import gavel.auction.state.Shard;
import gavel.auction.state.WorkingSet;

/**
 * When a bid is in time. One that a gateway read before an end which has passed, but may yet move,
 * is decided as of the lot's last moment. One that was read after such an end waits.
 */
public final class InTime {
  private InTime() {}

  /** Whether a bid came after such an end, of its lot or of one that it may extend. */
  public static boolean mustWait(
      WorkingSet workingSet, Sale sale, Lot lot, long amount, long readAt) {
    return workingSet.groups.awaitsAnEnd(sale, lot, amount, readAt)
        || (readAt >= lot.state.getEndsAt() && lot.isEnding(sale, workingSet.shard));
  }

  /**
   * Call before a bid is decided, and {@link #finish} once it is recorded. A callback would be
   * allocated for each bid.
   *
   * @return the lot's end before the bid
   */
  static long begin(Shard shard, Sale sale, Lot lot, long readAt) {
    long end = lot.state.getEndsAt();
    if (readAt < end && lot.isEnding(sale, shard)) {
      shard.backdateTo(end - 1);
    }
    return end;
  }

  /** Returns to the entry's time. If the bid has extended its lot, its group follows. */
  static void finish(WorkingSet workingSet, Sale sale, Lot lot, long end, long readAt) {
    workingSet.shard.endBackdating();
    if (lot.state.getEndsAt() != end) {
      workingSet.groups.extendWith(sale, lot, readAt);
    }
  }
}
