package gavel.auction.bidding;

import gavel.auction.bidders.EitherOrs;
import gavel.auction.bidders.Registry;
import gavel.auction.state.Bidder;
import gavel.auction.state.Code;
import gavel.auction.state.History;
import gavel.auction.state.Lot;
import gavel.auction.state.Sale;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.CancelBid;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.store.OwnBid;

/** Takes bids out of a sealed book. The others stand, and watchers can see nothing of it. */
public final class Cancellations {
  private final WorkingSet workingSet;
  private final Bidding bidding;
  private final Registry registry;
  private final SealedBook book;

  public Cancellations(WorkingSet workingSet, Bidding bidding, Registry registry) {
    this.workingSet = workingSet;
    this.bidding = bidding;
    this.registry = registry;
    book = new SealedBook(workingSet);
  }

  public Result byBidder(Sale sale, Lot lot, Command command) {
    Bidder bidder = workingSet.bidder(sale, command.getActor().getSubject());
    var event = Event.newBuilder().setType(Event.Type.BID_CANCELLED).setKey(command.getKey());
    return cancel(sale, lot, bidder, command.getCancelBid(), event.setCode("retracted"));
  }

  public Result byStaff(Sale sale, Lot lot, Command command) {
    CancelBid cancel = command.getCancelClientBid();
    Bidder client = registry.find(sale, cancel.getBidder(), cancel.getPaddle());
    var event = History.byStaff(Event.Type.BID_CANCELLED, command).setCode("struck");
    if (client == null) {
      return Code.noSuchBidder();
    }
    Result result = cancel(sale, lot, client, cancel, event);
    // Only staff can put a lot back in a group, so a client who cancels to leave less stays bound.
    if (result.hasCancelled()
        && workingSet.shard.features().keepsStandings()
        && client.state.getEitherOrsCount() > 0
        && book.own(sale, lot, client).getAmount() == 0) {
      new EitherOrs(workingSet).leave(sale, lot, client);
    }
    return result;
  }

  private Result cancel(Sale sale, Lot lot, Bidder bidder, CancelBid cancel, Event.Builder event) {
    OwnBid own = book.own(sale, lot, bidder);
    // A bid that a closed lot still holds could yet be carried to a second offer.
    boolean stands =
        workingSet.shard.features().keepsStandings()
            && own.getHeld() != 0
            && lot.isClosed()
            && lot.state.getReofferedAs().isEmpty();
    var over = stands ? null : bidding.checkNotOver(sale, lot);
    if (over != null) {
      return Code.result(over);
    }
    if (!lot.isSealed(sale) && own.getHeld() == 0) {
      return Code.NO_SEALED_BID.result(
          "a bid can be cancelled only in a sealed book, before its lot opens; staff can strike it");
    }

    if (own.getHeld() == 0) {
      return Code.NO_SEALED_BID.result("the bidder has no sealed bid on this lot");
    }
    if (own.getHeld() != cancel.getAmount()) {
      return Code.NO_SEALED_BID.result("the bidder's sealed bid is " + sale.money(own.getHeld()));
    }
    var gone = book.cancel(sale, lot, bidder, event);
    // An event's number would tell a bidder how many came before it.
    return Result.newBuilder().setCancelled(gone.toBuilder().clearSequence()).build();
  }
}
