package gavel.auction.bidding;

import gavel.auction.bidders.EitherOrs;
import gavel.auction.bidders.Registry;
import gavel.auction.state.Bidder;
import gavel.auction.state.Code;
import gavel.auction.state.History;
import gavel.auction.state.Lot;
import gavel.auction.state.Offerings;
import gavel.auction.state.OwnBids;
import gavel.auction.state.Sale;
import gavel.auction.state.Shard;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.Timers;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.EitherOr;
import gavel.protocol.auction.EndEitherOr;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.Result;
import java.util.List;

/**
 * The either/or bids that a timed sale holds while their client leads other lots. Placing one may
 * free another client in turn, so an entry places only so many. See journal/either-or.md.
 */
public final class WaitingBids {
  /** What placing a bid costs, in reads of a lot. */
  private static final int PLACING = 20;

  /** How much an entry does before it takes no further client. */
  private static final int READS_AN_ENTRY = 200 * PLACING;

  private final WorkingSet workingSet;
  private final Timers timers;
  private final Bidding bidding;
  private final Registry registry;
  private final EitherOrs eitherOrs;
  private final SealedBook book;

  /** What the entry being applied may still do. */
  private int left = READS_AN_ENTRY;

  public WaitingBids(WorkingSet workingSet, Timers timers, Bidding bidding, Registry registry) {
    this.workingSet = workingSet;
    this.timers = timers;
    this.bidding = bidding;
    this.registry = registry;
    eitherOrs = new EitherOrs(workingSet);
    book = new SealedBook(workingSet);
  }

  /** Call after an entry's last command, for the sales that it changed. */
  public void endEntry(List<Sale> sales) {
    for (int i = 0; i < sales.size(); i++) {
      place(sales.get(i));
    }
    left = READS_AN_ENTRY;
  }

  /** Whatever stands in the way ends with another entry for the sale. */
  private boolean takesBids(Sale sale) {
    Shard shard = workingSet.shard;
    return !sale.isPaused()
        && !sale.isStriking()
        && !sale.isInstalling()
        && !workingSet.clocks.hasEndBetween(sale, shard.heard(sale), shard.now());
  }

  /** Places the bids of the clients who have been freed, as far as the entry may. */
  void place(Sale sale) {
    if (sale.state.getFreedClientsCount() == 0 || !takesBids(sale)) {
      return;
    }
    int done = 0;
    while (left > 0 && done < sale.state.getFreedClientsCount()) {
      if (placeUntilLinked(sale, workingSet.bidder(sale, sale.state.getFreedClients(done)))) {
        left -= SizeLimits.MAX_GROUP * PLACING;
      } else {
        done++;
      }
    }
    List<String> rest = sale.state.getFreedClientsList().stream().skip(done).distinct().toList();
    sale.state.clearFreedClients().addAllFreedClients(rest);
    if (!rest.isEmpty()) {
      timers.wakeSoon(sale);
    }
  }

  /** Stops at a bid that extends a closing group, and returns whether it met one. */
  private boolean placeUntilLinked(Sale sale, Bidder client) {
    List<EitherOr> groups = List.copyOf(client.state.getEitherOrsList());
    List<String> all = groups.stream().flatMap(it -> it.getLotsList().stream()).toList();
    left -= (1 + all.size()) * (countsWork() ? 1 : PLACING);
    // Re-offers from before format 7 have no shortcuts.
    all.forEach(goods -> new Offerings(workingSet).shorten(sale, workingSet.lot(sale, goods)));
    for (EitherOr group : groups) {
      for (String goods : group.getLotsList()) {
        Lot lot = eitherOrs.lastOffering(sale, goods);
        long end = lot.state.getEndsAt();
        place(sale, lot, client, group);
        if (lot.state.getEndsAt() != end && !lot.state.getClosingGroup().isEmpty()) {
          return true;
        }
      }
    }
    return false;
  }

  /** Before format 7 each of a client's lots counted as placed, and no check was counted. */
  private boolean countsWork() {
    return workingSet.shard.features().keepsStandings();
  }

  private void place(Sale sale, Lot lot, Bidder client, EitherOr group) {
    boolean mayWait = lot.hasHeldBids() && !lot.isOver(sale, workingSet.shard.now());
    Event held = mayWait ? book.find(sale, lot, client) : null;
    if (held == null) {
      return;
    }
    left -= countsWork() ? group.getLotsCount() : 0;
    if (eitherOrs.check(sale, lot, client) != null) {
      return;
    }
    left -= countsWork() ? PLACING : 0;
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
    int index = eitherOrs.indexOf(client, end.getName());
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
