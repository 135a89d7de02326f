package gavel.gateway.session;

import gavel.gateway.fanout.Feed;
import gavel.gateway.fanout.Priority;
import gavel.gateway.fanout.Screen;
import gavel.gateway.fanout.Watch;
import gavel.protocol.Epoch;
import gavel.protocol.auction.LotView;
import org.jspecify.annotations.Nullable;

/**
 * A watch that also remembers where its bidder has been told that they stand. It can tell by itself
 * that there is no such news, which for most of a crowd is all that a sweep needs.
 */
final class BidderWatch extends Watch {
  /** Whether the client last heard that it leads. */
  boolean leading;

  /** Whether the client last heard that it has won. */
  boolean won;

  /** Whether the lot has yet to close, and the client has led it or an earlier offering. */
  boolean bidOn;

  /**
   * The version at which the bidder was told what became of their bids at the lot's re-offer, or 0.
   */
  long toldCarried;

  /** The version of the last receipt or notice that gave the client's standing. */
  long standingVersion;

  /** How often the lot had been adjusted at the last notice. An adjustment keeps the version. */
  int standingAdjustments;

  /** What the last {@code standing} message said; null to send one again. */
  @Nullable Standing stated;

  private final Standings standings;
  private boolean hasBidder;

  /** Of the bidder's name, which spares a sweep from fetching each watcher's from memory. */
  private int bidderHash;

  /** For a watch of the current lot, the unseen watch that it keeps from ending. */
  private @Nullable BidderWatch companion;

  BidderWatch(Screen screen, Feed feed, Standings standings, Bidders.@Nullable Id bidder) {
    super(screen, feed);
    this.standings = standings;
    setBidder(bidder);
  }

  void setBidder(Bidders.@Nullable Id bidder) {
    hasBidder = bidder != null;
    bidderHash = bidder == null ? 0 : bidder.name().hashCode();
    stated = null;
  }

  /** Forgets what a bidder was told, and owed. */
  void forgetBidder() {
    leading = false;
    won = false;
    bidOn = false;
    toldCarried = 0;
    standingVersion = 0;
    standingAdjustments = 0;
  }

  @Override
  protected void tell(LotView view, boolean stale) {
    boolean leads = hasBidder && bidderHash == view.getLeader().hashCode() && standings.leads(view);
    if (hasBidder && screen.isExplicit() && (leads || mayChangeStanding(view))) {
      standings.state(this, view, leads);
    }
    super.tell(view, stale);
    if (leads || leading || won) {
      standings.notice(this, view, leads);
    }
    if (view.getBidsCarried() && !isToldOfCarry(view)) {
      standings.followBids(this, view, leads);
    }
    if (bidOn && Feed.isClosed(view) && !standings.areHeldBack()) {
      bidOn = false;
    }
  }

  /** A recovery may have lost the re-offer of which the bidder was told, and another may follow. */
  private boolean isToldOfCarry(LotView view) {
    return toldCarried > 0 && Epoch.of(toldCarried) == Epoch.of(view.getVersion());
  }

  /** False if a bidder who does not lead has been told so. */
  private boolean mayChangeStanding(LotView view) {
    return stated == null || !stated.isOnlookers(view) || view.getTakenBackFromCount() > 0;
  }

  @Override
  protected boolean isUrgent() {
    return leading;
  }

  /** The bidder is owed the lot's outcome, watching or not. */
  @Override
  protected boolean isKept() {
    return leading
        || bidOn
        || (standingVersion > 0
            && screen.watches.currentLotOf(feed.topic.getSale()) instanceof BidderWatch current
            && current.keeps(this));
  }

  @Override
  protected boolean mayBeKeptAsCurrentLot() {
    return won;
  }

  @Override
  protected boolean isPlain() {
    return standingVersion == 0
        && !leading
        && !won
        && !bidOn
        && toldCarried == 0
        && !standings.hasStood(feed.topic);
  }

  @Override
  protected void onAsked() {
    stated = null;
  }

  @Override
  protected void onEnded() {
    releaseCompanion();
  }

  /**
   * Whether this watch of the current lot needs that lot's own watch, which holds what the bidder
   * has been told. It does until another lot's takes its place. Until this has been answered, any
   * won lot may be that one.
   */
  private boolean keeps(BidderWatch own) {
    LotView current = feed.view();
    if (!own.equals(companion)
        && current != null
        && current.getLot().equals(own.feed.topic.getLot())) {
      releaseCompanion();
      companion = own;
    }
    return own.equals(companion) || (own.won && isUnshown());
  }

  private void releaseCompanion() {
    if (companion != null && !companion.isEnded()) {
      companion.wake(Priority.IN_ORDER);
    }
    companion = null;
  }
}
