package gavel.gateway.session;

import gavel.gateway.fanout.Feed;
import gavel.gateway.fanout.Outlet;
import gavel.gateway.fanout.Priority;
import gavel.gateway.fanout.PublicMessages;
import gavel.gateway.fanout.Screen;
import gavel.gateway.fanout.Topics;
import gavel.gateway.fanout.Watch;
import gavel.gateway.json.Problem;
import gavel.protocol.Outcomes;
import gavel.protocol.auction.DroppedBid;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.LotView;
import gavel.protocol.wire.Topic;
import gavel.routing.Share;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a screen is told for its bidder alone: standings and notices, while the token holds. */
final class Standings {
  final Screen screen;

  private final Sessions lane;

  /** The watches for which the client may hold something other than the default standing. */
  private final Set<Topic> stood = new HashSet<>();

  private Bidders.@Nullable Id bidder;
  private @Nullable CheckedToken token;
  private boolean toldLapse;

  Standings(Sessions lane, Outlet outlet) {
    this.lane = lane;
    screen = lane.fanout.open(outlet, (on, feed) -> new BidderWatch(on, feed, this, bidder));
  }

  /** Sets whose notices the screen gets, and under what token. */
  void signIn(Bidders.@Nullable Id id, @Nullable CheckedToken next, Share share) {
    boolean same = id != null && id.equals(bidder);
    bidder = id;
    token = next;
    toldLapse = false;
    String joined = screen.joinedSale();
    if (joined != null) {
      announce(joined);
    }
    screen.watches.setSignedIn(next == null ? null : share, id == null ? null : id.name());
    screen.watches.forEach(watch -> signIn((BidderWatch) watch, same));
  }

  private void signIn(BidderWatch watch, boolean sameBidder) {
    if (!sameBidder) {
      watch.forgetBidder();
    }
    watch.setBidder(bidder);
    if (screen.isJoined() && bidder != null && !watch.feed.followsEditions()) {
      // Silence about a standing means something only beside a state.
      watch.showAgain();
    }
    watch.wake(Priority.IN_ORDER);
  }

  boolean leads(LotView view) {
    return bidder != null
        && bidder.name().equals(view.getLeader())
        && bidder.house().equals(view.getHouse());
  }

  /** Takes the standing from a receipt, unless the client has heard something later. */
  void receipt(Topic lot, boolean leading, long version) {
    Watch found = leading ? screen.watches.follow(lot, version) : screen.watches.get(lot);
    if (found instanceof BidderWatch watch) {
      watch.bidOn |= leading;
      if (version >= watch.standingVersion) {
        watch.leading = leading;
        watch.standingVersion = version;
      }
    }
  }

  /** Tells a joined client from where on, and for whom, its standings are known. */
  void announce(String sale) {
    if (token != null && !toldLapse) {
      String only = token.caller.sale();
      screen.send(
          bidder != null && only != null && !only.equals(sale)
              ? Messages.signedInElsewhere(only, bidder.name())
              : Messages.signedIn(bidder == null ? "" : bidder.name()),
          Priority.FIRST);
    }
  }

  boolean hasStood(Topic topic) {
    return stood.contains(topic);
  }

  boolean areHeldBack() {
    return toldLapse;
  }

  /** Tells the client, once, if its token no longer works. */
  void checkToken() {
    hasLapsed(error -> screen.send(error, Priority.FIRST));
  }

  /** A client that has been told so gets nothing private until it signs in again. */
  private boolean hasLapsed(Consumer<byte[]> tell) {
    Problem lapse = token == null || toldLapse || token.isInDoubt() ? null : token.lapse();
    if (lapse != null) {
      toldLapse = true;
      tell.accept(PublicMessages.error(lapse));
    }
    return toldLapse;
  }

  /** Goes ahead of the state, so that a client never holds a state with an outdated standing. */
  void state(BidderWatch watch, LotView view, boolean leads) {
    if (bidder == null
        || token == null
        || !token.caller.covers(view.getSale())
        || !watch.isAskedFor()
        || view.hasEdition()) {
      return;
    }
    String reason = reason(view);
    Standing standing =
        leads || !reason.isEmpty()
            ? new Standing(leads, reason, view.getTurn(), view.getAdjustments())
            : lane.onlookers(view);
    boolean isNews = !standing.equals(watch.stated);
    if (isNews && hasLapsed(screen::append)) {
      return;
    }
    watch.stated = standing;
    if (!isNews) {
      return;
    }
    if (!standing.isDefault()) {
      stood.add(watch.feed.topic);
      screen.watches.startNonePlain();
    }
    if (!screen.isJoined() || !watch.isVisible() || stood.contains(watch.feed.topic)) {
      screen.append(Messages.standing(view, bidder.name(), standing));
      screen.watches.named(view);
    }
  }

  void notice(BidderWatch watch, LotView view, boolean leads) {
    if (hasLapsed(screen::append)) {
      // The watch keeps its standing, so that a renewed token is told what has become of it.
      return;
    }
    if (token == null || !token.caller.covers(view.getSale())) {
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
      Topic lot = Topics.of(view.getSale(), view.getLot());
      if (screen.watches.follow(lot, view.getVersion()) instanceof BidderWatch own
          && own.standingVersion == 0) {
        own.expect();
      }
      return;
    }
    boolean closed = Feed.isClosed(view);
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
  void followBids(BidderWatch watch, LotView view, boolean led) {
    if (bidder == null
        || token == null
        || !token.caller.covers(view.getSale())
        || !bidder.house().equals(view.getHouse())
        || hasLapsed(screen::append)) {
      return;
    }
    watch.toldCarried = view.getVersion();
    for (DroppedBid bid : view.getDroppedBidsList()) {
      if (bid.getBidder().equals(bidder.name())) {
        screen.append(Messages.bidDropped(view, bid));
      }
    }
    Topic reoffer = Topics.of(view.getSale(), view.getReofferedAs());
    boolean hasBid = led || watch.bidOn || watch.standingVersion > 0;
    if (hasBid && screen.watches.follow(reoffer, 0) instanceof BidderWatch next) {
      next.bidOn = true;
      next.wake(Priority.IN_ORDER);
    }
  }

  private void tell(BidderWatch watch, String type, LotView view) {
    screen.append(Messages.notice(type, view, reason(view)));
    screen.watches.named(view);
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
