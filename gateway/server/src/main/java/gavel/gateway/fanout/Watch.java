package gavel.gateway.fanout;

import gavel.protocol.auction.LotView;
import org.jspecify.annotations.Nullable;

/**
 * One screen's interest in one feed, and what it has been told. A watch is always in one place:
 * parked with its feed until there is news, or due on its screen until that is next written.
 *
 * <p>This one shows only the public state. What a client is told for itself alone is added by a
 * subclass, through the protected methods, so that a sweep fetches no further object for it.
 */
public class Watch {
  static final int UNPARKED = -1;

  public final Screen screen;
  public final Feed feed;

  /** The feed's first confirmation to be asked for after this began. */
  long firstConfirmation;

  /** False when the lot is followed only to tell a bidder of the outcome. */
  boolean visible;

  /** Whether the client has asked for its bidder's standings and notices, without the states. */
  boolean followed;

  /** The version that the client said it holds, until the watch is answered; or 0. */
  long held;

  /** The {@link Renderings#shape} of the last whole state that a joined client was sent; or 0. */
  int shape;

  /** The feed's confirmation that must be answered before anything is shown. */
  long confirmation;

  /** The lowest version that may still be sent. */
  long floor;

  /** The feed's count of states when this watch was last sent one; 0 to send it again. */
  long shown;

  boolean toldStale;

  /** Whether the next state should go ahead of the sweep, because it follows a bid. */
  boolean expectant;

  boolean ended;

  /** The next in the screen's list of due watches. */
  @Nullable Watch nextDue;

  @Nullable Audience parkedIn;
  int slot = UNPARKED;

  public Watch(Screen screen, Feed feed) {
    this.screen = screen;
    this.feed = feed;
    firstConfirmation = feed.nextConfirmation();
  }

  /** Adds to the write in hand what the client is owed of a state that it may now be told of. */
  protected void tell(LotView view, boolean stale) {
    if (visible && shown != feed.states()) {
      screen.show(this, view, stale);
    }
  }

  /** Whether every new state should go ahead of the sweep. */
  protected boolean isUrgent() {
    return false;
  }

  /** Whether it must go on though its client does not ask for it. */
  protected boolean isKept() {
    return false;
  }

  /** Whether it might be kept if the screen also watched its sale's current lot. */
  protected boolean mayBeKeptAsCurrentLot() {
    return false;
  }

  /** Whether a new watch would do all that this one does. It may then be {@link PlainWatches}'. */
  protected boolean isPlain() {
    return true;
  }

  /** Its client has asked for it, and must be told everything afresh. */
  protected void onAsked() {}

  protected void onEnded() {}

  public final boolean isVisible() {
    return visible;
  }

  /** Whether its client asked for it, with or without the states. */
  public final boolean isAskedFor() {
    return visible || followed;
  }

  public final boolean isEnded() {
    return ended;
  }

  /** Whether its client has yet to be answered, or is to be sent the state again. */
  public final boolean isUnshown() {
    return shown == 0;
  }

  /** Has the state sent when it is next due, even if that has not changed. */
  public final void showAgain() {
    shown = 0;
  }

  /** Makes it due now, and has its next state go ahead of the sweep. */
  public final void expect() {
    expectant = true;
    wake(Priority.FIRST);
  }

  /** Makes it due now. */
  public final void wake(Priority priority) {
    if (unpark()) {
      screen.due(this, priority);
    } else {
      screen.plan(priority);
    }
  }

  final boolean isNeeded() {
    return isAskedFor() || isKept();
  }

  /** Returns false if it was not parked, and so is due already. */
  final boolean unpark() {
    if (parkedIn == null || slot == UNPARKED) {
      return false;
    }
    parkedIn.remove(this);
    return true;
  }
}
