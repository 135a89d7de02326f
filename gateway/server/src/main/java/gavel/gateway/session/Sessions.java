package gavel.gateway.session;

import gavel.gateway.admission.Limits;
import gavel.gateway.admission.OwedRetries;
import gavel.gateway.auth.KeyWait;
import gavel.gateway.auth.KeyWaitRoom;
import gavel.gateway.auth.Tokens;
import gavel.gateway.bids.BidEntry;
import gavel.gateway.bids.BidParser;
import gavel.gateway.fanout.Fanout;
import gavel.gateway.fanout.Outlet;
import gavel.gateway.fanout.Priority;
import gavel.gateway.fanout.Screen;
import gavel.gateway.fanout.Topics;
import gavel.gateway.fanout.Watch;
import gavel.gateway.metrics.StreamMetrics;
import gavel.ports.Loop;
import gavel.protocol.auction.LotView;
import gavel.protocol.wire.Topic;
import gavel.routing.Invitations;
import gavel.routing.Router;
import org.jspecify.annotations.Nullable;

/** What one lane's sessions share. Used only on the lane's loop. */
public final class Sessions {
  final Loop loop;
  final Router router;
  final Tokens tokens;
  final BidEntry bids;
  final Fanout fanout;
  final Limits limits;
  final StreamMetrics metrics;
  final OwedRetries owedRetries;
  final KeyWait keyWait;
  final BidParser parser = new BidParser();
  final Bidders bidders = new Bidders();

  /** Null in a gateway, where any bidder may bid in any sale. */
  final @Nullable Invitees invitees;

  private Topic lastLot = Topic.getDefaultInstance();
  private Standing lastOnlookers = Standing.NONE;

  public Sessions(
      Loop loop,
      Router router,
      Tokens tokens,
      BidEntry bids,
      Fanout fanout,
      Limits limits,
      StreamMetrics metrics) {
    this.loop = loop;
    this.router = router;
    this.tokens = tokens;
    this.bids = bids;
    this.fanout = fanout;
    this.limits = limits;
    this.metrics = metrics;
    owedRetries = new OwedRetries(loop::millis);
    keyWait = new KeyWait(loop, router, tokens, new KeyWaitRoom(5 << 20));
    Invitations invitations = router.invitations();
    invitees = invitations == null ? null : new Invitees(invitations);
    fanout.onNewLeader(this::hurryLeader);
  }

  public Session open(Connection connection, Outlet outlet, Reads.Http http) {
    return new Session(this, connection, outlet, http);
  }

  /** Bids in a row on one lot share its topic, whose hash is slow to work out but is then kept. */
  Topic lot(String sale, String lot) {
    if (!lot.equals(lastLot.getLot()) || !sale.equals(lastLot.getSale())) {
      lastLot = Topics.of(sale, lot);
    }
    return lastLot;
  }

  /** Where a bidder stands who has no part in a lot. A crowd shares it, so it stays in cache. */
  Standing onlookers(LotView view) {
    if (Standing.NONE.isOnlookers(view)) {
      return Standing.NONE;
    }
    if (!lastOnlookers.isOnlookers(view)) {
      lastOnlookers = new Standing(false, "", view.getTurn(), view.getAdjustments());
    }
    return lastOnlookers;
  }

  /** The new leader may have bid over HTTP, or on another device. */
  private void hurryLeader(Topic topic, LotView view) {
    for (Screen screen : bidders.screensOf(new Bidders.Id(view.getHouse(), view.getLeader()))) {
      Watch watch = screen.watches.get(topic);
      if (watch != null) {
        watch.wake(Priority.FIRST);
      }
    }
  }
}
