package gavel.gateway.stream;

import gavel.protocol.auction.LotView;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One screen's interest in one feed, and what it has been told. A watch is always in one place:
 * parked with its feed until there is news, or due on its screen until that is next written.
 */
final class Watch {
  /** All that makes one {@code standing} message differ from the one before. */
  record Standing(boolean leads, String reason, long turn, int adjustments) {
    /** Whether it is what a joined client assumes. */
    boolean isDefault() {
      return !leads && reason.isEmpty() && adjustments == 0;
    }
  }

  private static final int UNPARKED = -1;

  final Screen screen;
  final Feed feed;

  /** The feed's first confirmation to be asked for after this began. */
  final long firstConfirmation;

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

  /** Whether the client last heard that it leads. */
  boolean leading;

  /** Whether the client last heard that it has won. */
  boolean won;

  /** Whether the lot has yet to close, and the client has led it or an earlier offering. */
  boolean bidOn;

  /** Whether the bidder has been told what became of their bids at the lot's re-offer. */
  boolean toldCarried;

  /** The version of the last receipt or notice that gave the client's standing. */
  long standingVersion;

  /** How often the lot had been adjusted at the last notice. An adjustment keeps the version. */
  int standingAdjustments;

  /** What the last {@code standing} message said; null to send one again. */
  @Nullable Standing stated;

  /** Whether the next state should go ahead of the sweep, because it follows a bid. */
  boolean expectant;

  boolean ended;

  /** For a watch of the current lot, the unseen watch that it keeps from ending. */
  @Nullable Watch companion;

  /** The next in the screen's list of due watches. */
  @Nullable Watch nextDue;

  private @Nullable Parked parkedIn;
  private int slot = UNPARKED;

  Watch(Screen screen, Feed feed) {
    this.screen = screen;
    this.feed = feed;
    firstConfirmation = feed.nextConfirmation();
  }

  /** Whether the bidder is owed news of this lot, watching or not. */
  boolean awaitsOutcome() {
    return leading || bidOn || followed;
  }

  /**
   * Whether this watch of the current lot needs that lot's own watch, which holds what the bidder
   * has been told. It does until another lot's takes its place. Until this has been answered, any
   * won lot may be that one.
   */
  boolean keeps(Watch own) {
    LotView current = feed.view();
    if (!own.equals(companion)
        && current != null
        && current.getLot().equals(own.feed.topic.getLot())) {
      releaseCompanion();
      companion = own;
    }
    return own.equals(companion) || (own.won && shown == 0);
  }

  void releaseCompanion() {
    if (companion != null && !companion.ended) {
      screen.wake(companion, Sweeper.Turn.IN_ORDER);
    }
    companion = null;
  }

  /** Forgets what a bidder was told, and owed. */
  void forgetBidder() {
    leading = false;
    won = false;
    bidOn = false;
    toldCarried = false;
    standingVersion = 0;
    standingAdjustments = 0;
  }

  /** Returns false if it was not parked, and so is due already. */
  boolean unpark() {
    if (parkedIn == null || slot == UNPARKED) {
      return false;
    }
    List<Watch> list = parkedIn.watches;
    Watch last = list.removeLast();
    if (slot < list.size()) {
      list.set(slot, last);
      last.slot = slot;
    }
    slot = UNPARKED;
    return true;
  }

  /** Watches that wait for the same news, in the order in which they were last written. */
  static final class Parked {
    private final List<Watch> watches = new ArrayList<>();

    void add(Watch watch) {
      // Usually it is the same list, and the store would only make work for the collector.
      if (!equals(watch.parkedIn)) {
        watch.parkedIn = this;
      }
      watch.slot = watches.size();
      watches.add(watch);
    }

    int size() {
      return watches.size();
    }

    /** Makes them all due. */
    void wake(Sweeper.Turn turn) {
      for (Watch watch : watches) {
        watch.slot = UNPARKED;
        watch.screen.due(watch, turn);
      }
      watches.clear();
    }
  }
}
