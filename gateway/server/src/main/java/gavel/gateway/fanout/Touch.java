package gavel.gateway.fanout;

import org.jspecify.annotations.Nullable;

/**
 * Tells a joined client, once for all its lots, that its sale is out of touch, and once that it is
 * back. Its watches keep what they have been shown, so afterwards it is sent only what changed.
 */
final class Touch {
  private final Fanout lane;
  private final Screen screen;

  /** The sale that the client has been told is out of touch. */
  private @Nullable String lost;

  /** Whether it is to be told so if that holds, even if it has been. */
  private boolean isOwed;

  Touch(Fanout lane, Screen screen) {
    this.lane = lane;
    this.screen = screen;
  }

  /** Call when one of its watches is found to be stale. */
  void noteStale() {
    isOwed |= lost == null;
  }

  void tellAgain() {
    isOwed = true;
    screen.plan(Priority.IN_ORDER);
  }

  /** Call at each join. */
  void joined(String sale) {
    if (sale.equals(lost)) {
      isOwed = true;
      screen.plan(Priority.FIRST);
    } else {
      leave(false);
    }
  }

  /** Call when a watch is no longer shown. It may have been the last that was stale. */
  void noteEnded() {
    if (lost != null) {
      screen.plan(Priority.IN_ORDER);
    }
  }

  /**
   * Adds its news to the write in hand.
   *
   * @param isCaughtUp whether that has all the states that the client is owed
   */
  void tell(String sale, boolean isCaughtUp) {
    if (lost == null && !isOwed) {
      return;
    }
    Feed stale = screen.watches.firstStale(sale);
    if (stale != null && isOwed) {
      lost = sale;
      screen.append(PublicMessages.outOfTouch(stale.topic, lane.outages.enter(sale, this)));
    } else if (stale == null && lost != null && isCaughtUp) {
      leave(false);
      screen.append(PublicMessages.inTouch(sale));
    }
    isOwed = false;
  }

  void end() {
    leave(true);
  }

  private void leave(boolean isGone) {
    if (lost != null) {
      lane.outages.leave(lost, this, isGone);
      lost = null;
    }
  }
}
