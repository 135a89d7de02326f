package gavel.auction.bidding;

import gavel.auction.bidders.EitherOrs;
import gavel.auction.bidders.Registry;
import gavel.auction.state.Bidder;
import gavel.auction.state.Code;
import gavel.auction.state.History;
import gavel.auction.state.Lot;
import gavel.auction.state.OwnBids;
import gavel.auction.state.Sale;
import gavel.auction.state.Shard;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.Timers;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.EndEitherOr;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.Result;
import java.util.List;

/**
 * The either/or bids that a timed sale holds while their client leads other lots. Placing one may
 * free another client in turn, so an entry places only so many. See journal/either-or.md.
 */
public final class WaitingBids {
  /** How many lots an entry looks at before it takes no further client. */
  private static final int LOTS_AN_ENTRY = 200;

  private final WorkingSet workingSet;
  private final Timers timers;
  private final Bidding bidding;
  private final Registry registry;
  private final EitherOrs eitherOrs;
  private final SealedBook book;

  public WaitingBids(WorkingSet workingSet, Timers timers, Bidding bidding, Registry registry) {
    this.workingSet = workingSet;
    this.timers = timers;
    this.bidding = bidding;
    this.registry = registry;
    eitherOrs = new EitherOrs(workingSet);
    book = new SealedBook(workingSet);
  }

  /** Call after an entry's last command, for the sales that it changed. */
  public void place(List<Sale> sales) {
    int left = LOTS_AN_ENTRY;
    for (int i = 0; i < sales.size(); i++) {
      Sale sale = sales.get(i);
      if (sale.state.getFreedClientsCount() > 0 && takesBids(sale)) {
        left = place(sale, left);
      }
    }
  }

  /** Whatever stands in the way ends with another entry for the sale. */
  private boolean takesBids(Sale sale) {
    Shard shard = workingSet.shard;
    return !sale.isPaused()
        && !sale.isStriking()
        && !sale.isInstalling()
        && !workingSet.clocks.hasEndBetween(sale, shard.heard(sale), shard.now());
  }

  private int place(Sale sale, int most) {
    int left = most;
    int done = 0;
    while (left > 0 && done < sale.state.getFreedClientsCount()) {
      Bidder client = workingSet.bidder(sale, sale.state.getFreedClients(done));
      List<String> lots =
          client.state.getEitherOrsList().stream()
              .flatMap(it -> it.getLotsList().stream())
              .toList();
      left -= 1 + lots.size();
      if (placeUntilLinked(sale, client, lots)) {
        left -= SizeLimits.MAX_GROUP;
      } else {
        done++;
      }
    }
    List<String> rest = sale.state.getFreedClientsList().stream().skip(done).distinct().toList();
    sale.state.clearFreedClients().addAllFreedClients(rest);
    if (!rest.isEmpty()) {
      timers.wakeSoon(sale);
    }
    return left;
  }

  /** Stops at a bid that extends a closing group, and returns whether it met one. */
  private boolean placeUntilLinked(Sale sale, Bidder client, List<String> lots) {
    for (String goods : lots) {
      Lot lot = eitherOrs.lastOffering(sale, goods);
      long end = lot.state.getEndsAt();
      place(sale, lot, client);
      if (lot.state.getEndsAt() != end && !lot.state.getClosingGroup().isEmpty()) {
        return true;
      }
    }
    return false;
  }

  private void place(Sale sale, Lot lot, Bidder client) {
    if (!lot.hasHeldBids() || lot.isOver(sale, workingSet.shard.now())) {
      return;
    }
    Event held = book.find(sale, lot, client);
    if (held == null || eitherOrs.check(sale, lot, client) != null) {
      return;
    }
    book.remove(sale, lot, held.getAmount(), held.getSequence());
    long end = lot.state.getEndsAt();
    var refusal = bidding.placeWaiting(sale, lot, client, SealedBook.toPlay(held));
    if (refusal == null) {
      OwnBids.amend(workingSet.records, sale, lot, client, own -> own.clearHeld().clearHeldAs());
    } else {
      book.drop(sale, lot, client, SealedBook.dropped(held, refusal.getCode()));
    }
    InTime.finish(workingSet, sale, lot, end, Long.MAX_VALUE);
  }

  /** The bids that it holds go with it, or the client would then buy all of those lots. */
  public Result end(Sale sale, Command command) {
    EndEitherOr end = command.getEndEitherOr();
    Bidder client = registry.find(sale, end.getBidder(), 0);
    if (client == null) {
      return Code.noSuchBidder();
    }
    int index = EitherOrs.indexOf(client, end.getName());
    if (index < 0) {
      return Code.NO_SUCH_GROUP.result(
          "the client has no either/or group " + SizeLimits.quote(end.getName()));
    }
    for (String goods : client.state.getEitherOrs(index).getLotsList()) {
      // Bids that a closed lot holds could yet be carried to a second offer.
      Lot lot = eitherOrs.lastOffering(sale, goods);
      if (book.find(sale, lot, client) != null) {
        book.cancel(
            sale,
            lot,
            client,
            History.byStaff(Event.Type.BID_CANCELLED, command).setCode("struck"));
      }
      BidCells.rememberEndedGroup(workingSet, sale, lot, client, end.getName());
    }
    client.state.removeEitherOrs(index);
    sale.changed(client);
    workingSet.history.add(
        sale,
        History.byStaff(Event.Type.EITHER_OR_ENDED, command)
            .setBidder(client.id)
            .setEitherOr(end.getName()));
    return registry.result(sale, client, false);
  }
}
