package gavel.gateway.fanout;

import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.LotView;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Spreads out the news that a sale's clocks have moved. A gap, a pause or a resumption changes
 * every lot of every page, which is fifty laps' work at once. So lots that are far from their ends
 * wake nobody, and a round of the seats then brings each page up to date in one write. See
 * journal/a-machine-dies.md.
 */
final class MovedClocks {
  static final long ROUND_MILLIS = 15_000;

  /** A lot that ends later is in no hurry, since a round reaches every page before then. */
  static final long FAR_MILLIS = ROUND_MILLIS + 5_000;

  private static final long STEP_MILLIS = 10;

  /** How many pages a step wakes while the sweep keeps up. */
  private static final int IDLE_PAGES = 32;

  private static final int MOST_LOOKS = 1_024;

  private final Fanout lane;
  private final Runnable step = this::step;

  /** Staff's commands name the versions that they hold, and programs have no seat. */
  private final Set<Screen> prompt = new LinkedHashSet<>();

  private boolean promptAreOwed;
  private boolean stepping;
  private long steppedAt;
  private int seats;
  private int seatsLeft;
  private int seat;

  MovedClocks(Fanout lane) {
    this.lane = lane;
  }

  /** Whether only the clock has changed, and nobody can miss the lot for hearing of that late. */
  static boolean canWait(LotView held, LotView next, long now) {
    long soonest = held.getPausedAt() == 0 ? held.getEndsAt() : next.getEndsAt();
    return next.getEndsAt() >= held.getEndsAt()
        && (next.getEndsAt() == 0
            ? next.getStatus() == LotStatus.UPCOMING
            : soonest - now > FAR_MILLIS)
        && withoutClock(next).equals(withoutClock(held));
  }

  private static LotView withoutClock(LotView view) {
    return view.toBuilder().clearVersion().clearEndsAt().clearPausedAt().build();
  }

  /** Sets whether a screen is told at once. */
  void setPrompt(Screen screen, boolean isPrompt) {
    if (isPrompt) {
      prompt.add(screen);
    } else {
      prompt.remove(screen);
    }
  }

  /** Call in place of waking a feed's onlookers. A round that is under way goes on for another. */
  void postponed() {
    seats = lane.seats.limit();
    seatsLeft = seats;
    promptAreOwed = true;
    if (!stepping) {
      stepping = true;
      steppedAt = lane.loop.millis() - STEP_MILLIS;
      lane.loop.execute(step);
    }
  }

  private void step() {
    if (promptAreOwed) {
      promptAreOwed = false;
      List.copyOf(prompt).forEach(screen -> screen.watches.wakeOutdated());
    }
    long now = lane.loop.millis();
    long due = Math.ceilDiv(lane.seats.count() * (now - steppedAt), ROUND_MILLIS);
    long pages = lane.isBehind() ? due : Math.max(due, IDLE_PAGES);
    steppedAt = now;
    // Neighbours' long writes would fill the network's queue. An odd stride meets every seat.
    int stride = (int) (seats * 0.618) | 1;
    for (long looks = MOST_LOOKS + pages; looks > 0 && pages > 0 && seatsLeft > 0; looks--) {
      seatsLeft--;
      seat = (seat + stride) % seats;
      Screen screen = lane.seats.find(seat);
      pages -= screen != null && screen.watches.wakeOutdated() ? 1 : 0;
    }
    stepping = seatsLeft > 0;
    if (stepping) {
      lane.loop.schedule(STEP_MILLIS * 1_000_000, step);
    }
  }
}
