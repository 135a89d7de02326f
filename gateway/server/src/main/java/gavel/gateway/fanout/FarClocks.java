package gavel.gateway.fanout;

import gavel.protocol.auction.LotView;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Puts off the news that far ends have moved later, while a crowd arrives. A jammed door moves
 * every end each second or so, and telling every page each time would keep the door jammed. See
 * journal/a-pages-return.md.
 */
final class FarClocks {
  static final long LONGEST_MILLIS = 10_000;

  /** A countdown that is early for the longest wait still shows 20 s. */
  static final long FAR_MILLIS = LONGEST_MILLIS + 20_000;

  private final Fanout lane;
  private final Set<Feed> untold = new LinkedHashSet<>();
  private long since;

  FarClocks(Fanout lane) {
    this.lane = lane;
  }

  /** Returns whether the feed's onlookers will be woken later, for a change of only its clock. */
  boolean putOff(Feed feed, LotView last, LotView next) {
    boolean mayWait =
        lane.input.isCrowdArriving()
            && last.getPausedAt() == next.getPausedAt()
            && next.getEndsAt() > last.getEndsAt()
            && last.getEndsAt() - lane.upstream.serverTime() > FAR_MILLIS;
    if (mayWait) {
      since = untold.isEmpty() ? lane.loop.millis() : since;
      untold.add(feed);
    }
    return mayWait;
  }

  void tick() {
    if (!untold.isEmpty()
        && (!lane.input.isCrowdArriving() || lane.loop.millis() - since >= LONGEST_MILLIS)) {
      untold.forEach(Feed::wakeCrowd);
      untold.clear();
    }
  }
}
