package gavel.auction.bidding;

import gavel.auction.bidders.EitherOrs;
import gavel.auction.bidders.Registry;
import gavel.auction.catalogue.Installer;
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
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The either/or bids that a timed sale holds while their client leads other lots. Placing one may
 * free another client in turn, so an entry places only so many. Each counts from when its client
 * was freed, as any bid does from when it was read. See journal/either-or.md.
 */
public final class WaitingBids {
  /** What placing a bid costs, in reads of a lot. */
  private static final int PLACING = 20;

  /** How much an entry does before it takes no further client. */
  private static final int READS_AN_ENTRY = 200 * PLACING;

  /** Why a client's turn ended. */
  private enum Turn {
    DONE,
    EXTENDED_A_GROUP,
    AWAITS_AN_END
  }

  private final WorkingSet workingSet;
  private final Installer installer;
  private final Timers timers;
  private final Bidding bidding;
  private final Registry registry;
  private final EitherOrs eitherOrs;
  private final SealedBook book;

  /** What the entry being applied may still do. */
  private int left = READS_AN_ENTRY;

  public WaitingBids(
      WorkingSet workingSet,
      Timers timers,
      Bidding bidding,
      Registry registry,
      Installer installer) {
    this.installer = installer;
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
        && (datesBids()
            || !(sale.isInstalling()
                || workingSet.clocks.hasEndBetween(sale, shard.heard(sale), shard.now())));
  }

  /** Places the bids of the clients who have been freed, as far as the entry may. */
  void place(Sale sale) {
    var state = sale.state;
    if (state.getFreedClientsCount() == 0) {
      return;
    }
    if (sale.isStriking() && datesBids()) {
      state.setStrikeHoldsCloses(true);
    }
    if (!takesBids(sale)) {
      return;
    }
    List<String> rest = new ArrayList<>();
    int done = 0;
    while (left > 0 && done < state.getFreedClientsCount()) {
      switch (takeTurn(sale, state.getFreedClients(done))) {
        case EXTENDED_A_GROUP -> left -= SizeLimits.MAX_GROUP * PLACING;
        case AWAITS_AN_END -> rest.add(state.getFreedClients(done++));
        case DONE -> done++;
      }
    }
    if (done < state.getFreedClientsCount()) {
      timers.wakeSoon(sale);
    }
    state.getFreedClientsList().stream().skip(done).forEach(rest::add);
    Set<String> queue = new LinkedHashSet<>(rest);
    state.getFreedClientsList().stream()
        .filter(it -> !queue.contains(it))
        .forEach(state::removeFreedAt);
    state.clearFreedClients().addAllFreedClients(queue);
  }

  /** Whoever loses a lead to these bids is freed as of their date, however late they are placed. */
  private Turn takeTurn(Sale sale, String client) {
    long date = sale.state.getFreedAtOrDefault(client, workingSet.shard.now());
    long before = sale.freeAsOf(date);
    Turn turn = placeAll(sale, client, date);
    sale.freeAsOf(before);
    return turn;
  }

  private Turn placeAll(Sale sale, String id, long date) {
    Bidder client = workingSet.bidder(sale, id);
    List<EitherOr> groups = List.copyOf(client.state.getEitherOrsList());
    List<String> all = groups.stream().flatMap(it -> it.getLotsList().stream()).toList();
    left -= (1 + all.size()) * (datesBids() ? 1 : PLACING);
    // Re-offers from before format 7 have no shortcuts.
    all.forEach(goods -> new Offerings(workingSet).shorten(sale, workingSet.lot(sale, goods)));
    for (EitherOr group : groups) {
      for (String goods : group.getLotsList()) {
        Lot lot = eitherOrs.lastOffering(sale, goods);
        Event held = lot.hasHeldBids() && !lot.isClosed() ? book.find(sale, lot, client) : null;
        Turn turn = held == null ? Turn.DONE : place(sale, lot, client, group, held, date);
        if (turn != Turn.DONE) {
          return turn;
        }
      }
    }
    return Turn.DONE;
  }

  /**
   * Before format 7 a bid counted from when it was placed. Each of a client's lots then cost as
   * much as placing one, and no check was counted.
   */
  private boolean datesBids() {
    return workingSet.shard.features().keepsStandings();
  }

  private Turn place(Sale sale, Lot lot, Bidder client, EitherOr group, Event held, long date) {
    Shard shard = workingSet.shard;
    installer.prepareForBid(sale, lot.id(), client.id);
    installer.prepareOthers(sale, lot.id());
    if (datesBids() && InTime.mustWait(workingSet, sale, lot, held.getAmount(), date)) {
      return Turn.AWAITS_AN_END;
    }
    long end = lot.state.getEndsAt();
    boolean over = lot.isOver(sale, shard.now());
    if (over && end <= Math.max(date, sale.state.getEndsToldThrough())) {
      return Turn.DONE;
    }
    left -= datesBids() ? group.getLotsCount() : 0;
    if (eitherOrs.check(sale, lot, client) != null) {
      return Turn.DONE;
    }
    left -= datesBids() ? PLACING : 0;
    if (over) {
      shard.backdateTo(end - 1);
    }
    book.remove(sale, lot, held.getAmount(), held.getSequence());
    var refusal = bidding.placeWaiting(sale, lot, client, SealedBook.toPlay(held));
    if (refusal == null) {
      OwnBids.amend(workingSet.records, sale, lot, client, own -> own.clearHeld().clearHeldAs());
    } else {
      book.drop(sale, lot, client, SealedBook.dropped(held, refusal.getCode()));
    }
    InTime.finish(workingSet, sale, lot, end, datesBids() ? date : Long.MAX_VALUE);
    return lot.state.getEndsAt() != end && !lot.state.getClosingGroup().isEmpty()
        ? Turn.EXTENDED_A_GROUP
        : Turn.DONE;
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
