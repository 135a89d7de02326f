package gavel.gateway.stream;

import gavel.gateway.json.Problem;
import gavel.gateway.stream.Sweeper.Turn;
import gavel.protocol.Outcomes;
import gavel.protocol.auction.DroppedBid;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.LotView;
import gavel.protocol.wire.Topic;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a screen is told for its bidder alone: standings and notices, while the token holds. */
final class Notices {
  private final Streams lane;
  private final Screen screen;

  /** The watches for which the client may hold something other than the default standing. */
  private final Set<Topic> stood = new HashSet<>();

  private Bidders.@Nullable Id bidder;
  private @Nullable Pass pass;
  private boolean toldLapse;

  Notices(Streams lane, Screen screen) {
    this.lane = lane;
    this.screen = screen;
  }

  void signIn(Bidders.@Nullable Id id, @Nullable Pass token) {
    bidder = id;
    pass = token;
    toldLapse = false;
  }

  /** Tells a joined client from where on, and for whom, its standings are known. */
  void announce(String sale) {
    if (pass != null && !toldLapse) {
      String only = pass.caller.sale();
      screen.send(
          bidder != null && only != null && !only.equals(sale)
              ? Messages.signedInElsewhere(only, bidder.name())
              : Messages.signedIn(bidder == null ? "" : bidder.name()),
          Turn.FIRST);
    }
  }

  boolean areHeldBack() {
    return toldLapse;
  }

  /** Tells the client, once, if its token no longer works. */
  void checkPass() {
    hasLapsed(error -> screen.send(error, Turn.FIRST));
  }

  /** A client that has been told so gets nothing private until it signs in again. */
  private boolean hasLapsed(Consumer<byte[]> tell) {
    Problem lapse = pass == null || toldLapse || pass.isInDoubt() ? null : pass.lapse();
    if (lapse != null) {
      toldLapse = true;
      tell.accept(Messages.error(lapse));
    }
    return toldLapse;
  }

  /** Goes ahead of the state, so that a client never holds a state with an outdated standing. */
  void stateStanding(Watch watch, LotView view, boolean leads) {
    if (bidder == null
        || pass == null
        || !pass.caller.covers(view.getSale())
        || !(watch.visible || watch.followed)
        || view.hasEdition()) {
      return;
    }
    Watch.Standing onlookers = watch.feed.onlookersStanding();
    String reason = reason(view);
    Watch.Standing standing =
        leads || !reason.isEmpty()
            ? new Watch.Standing(leads, reason, view.getTurn(), view.getAdjustments())
            : onlookers;
    boolean isNews = !standing.equals(watch.stated);
    if (isNews && hasLapsed(lane.batch::add)) {
      return;
    }
    watch.stated = standing;
    if (!isNews) {
      return;
    }
    if (!standing.isDefault()) {
      stood.add(watch.feed.topic);
    }
    if (!screen.isJoined() || !watch.visible || stood.contains(watch.feed.topic)) {
      lane.batch.add(Messages.standing(view, bidder.name(), standing));
    }
  }

  void notice(Watch watch, LotView view, boolean leads) {
    if (hasLapsed(lane.batch::add)) {
      // The watch keeps its standing, so that a renewed token is told what has become of it.
      return;
    }
    if (pass == null || !pass.caller.covers(view.getSale())) {
      watch.forgetBidder();
      return;
    }
    boolean isOwed = watch.leading || (watch.won && !leads);
    boolean wasClosed = !view.getReofferedAs().isEmpty() && view.getStatus() != LotStatus.VOID;
    if ((view.getBidsCarried() || wasClosed) && !isOwed && watch.standingVersion > 0) {
      // Offering a closed lot again gives it a new version, but no new close.
      return;
    }
    if (watch.feed.followsSale()) {
      // The lot's own feed will still tell the outcome when the sale has moved on.
      Watch own = screen.follow(Messages.topic(view.getSale(), view.getLot()), view.getVersion());
      if (own != null && own.standingVersion == 0) {
        screen.expect(own);
      }
      return;
    }
    boolean closed = Screen.isClosed(view.getStatus());
    if (!leads) {
      tell(watch, "outbid", view);
    } else if (closed
        && (view.getVersion() > watch.standingVersion
            || view.getAdjustments() > watch.standingAdjustments)) {
      LotStatus status = view.getStatus();
      tell(watch, Outcomes.isSold(view) ? "won" : status.name().toLowerCase(Locale.ROOT), view);
    } else if (!closed && !watch.leading) {
      tell(watch, "leading", view);
    }
    watch.leading = leads && !closed;
    watch.won = leads && Outcomes.isSold(view);
  }

  /** Tells the bidder which of their bids a re-offer dropped, and follows the others to it. */
  void followBids(Watch watch, LotView view, boolean led) {
    if (bidder == null
        || pass == null
        || !pass.caller.covers(view.getSale())
        || !bidder.house().equals(view.getHouse())
        || hasLapsed(lane.batch::add)) {
      return;
    }
    watch.toldCarried = true;
    for (DroppedBid bid : view.getDroppedBidsList()) {
      if (bid.getBidder().equals(bidder.name())) {
        lane.batch.add(Messages.bidDropped(view, bid));
      }
    }
    Topic reoffer = Messages.topic(view.getSale(), view.getReofferedAs());
    boolean hasBid = led || watch.bidOn || watch.standingVersion > 0;
    Watch next = hasBid ? screen.follow(reoffer, 0) : null;
    if (next != null) {
      next.bidOn = true;
      screen.wake(next, Turn.IN_ORDER);
    }
  }

  private void tell(Watch watch, String type, LotView view) {
    lane.batch.add(Messages.notice(type, view, reason(view)));
    watch.standingVersion = view.getVersion();
    watch.standingAdjustments = view.getAdjustments();
  }

  /** Why the bidder does not lead, if it is not for a higher bid. Otherwise "". */
  private String reason(LotView view) {
    boolean takenBack =
        view.getTakenBackFromCount() > 0
            && bidder != null
            && view.getTakenBackFromList().contains(bidder.name())
            && view.getHouse().equals(bidder.house());
    return takenBack ? "reopened" : "";
  }
}
