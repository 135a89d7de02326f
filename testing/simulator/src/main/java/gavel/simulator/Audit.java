package gavel.simulator;

import gavel.protocol.auction.BidSource;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Receipt;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Settlement;
import gavel.protocol.auction.SettlementView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** After a run, holds each lot's record against what bidders were told and what was booked. */
final class Audit {
  private record Purchase(long hammer, long from, long until) {}

  /** The most that a bidder may win in one sale. */
  long limit = Staff.LIMIT;

  final LinkedLots links = new LinkedLots();

  private final World world;
  private final Clients clients;
  private final Evidence evidence;
  private final Receiver receiver;
  private final List<Bidders.Bid> bids;
  private final Restrictions restrictions;
  private final Map<String, Long> madeAt = new HashMap<>();
  private final Map<String, List<Purchase>> purchases = new HashMap<>();
  private final Map<Lot, List<Event>> histories = new HashMap<>();
  private int audited;

  Audit(
      World world,
      Clients clients,
      Evidence evidence,
      Receiver receiver,
      List<Bidders.Bid> bids,
      Restrictions restrictions) {
    this.world = world;
    this.clients = clients;
    this.evidence = evidence;
    this.receiver = receiver;
    this.bids = bids;
    this.restrictions = restrictions;
    bids.forEach(bid -> madeAt.put(bid.command.getKey(), bid.madeAt));
  }

  /** How many lots have been found closed, settled and in order. */
  int audited() {
    return audited;
  }

  Map<Lot, List<Event>> histories() {
    return histories;
  }

  /** Waits for the lot to be settled, then checks it. */
  void begin(Lot lot) {
    clients.query(
        Messages.query(Query.Kind.LOT, lot),
        result -> {
          Check.RECEIPT_KEPT.require(result.hasLot(), () -> lot + " is gone: " + result);
          LotView view = result.getLot().getView();
          SettlementView settlement = result.getLot().getSettlement();
          evidence.shown(view);
          links.note(lot, result.getLot().getSpec().getClosingGroup());
          if (settlement.getSettled()) {
            readHistory(lot, view, settlement.getSettlement(), "", new ArrayList<>());
          } else {
            world.note(() -> lot + " is not settled yet: " + view.getStatus());
            world.after(500, () -> begin(lot));
          }
        });
  }

  private void readHistory(
      Lot lot, LotView view, Settlement settlement, String after, List<Event> events) {
    clients.query(
        Messages.query(Query.Kind.HISTORY, lot).setAfter(after).setLimit(250),
        result -> {
          events.addAll(result.getHistory().getEventsList());
          String next = result.getHistory().getNext();
          if (!next.isEmpty()) {
            readHistory(lot, view, settlement, next, events);
            return;
          }
          checkBids(lot, events);
          restrictions.check(lot, events, madeAt);
          checkClose(lot, view, events);
          checkSettlement(lot, view, settlement, events);
          histories.put(lot, events);
          audited++;
        });
  }

  private void checkBids(Lot lot, List<Event> events) {
    Map<String, Event> byKey = new HashMap<>();
    for (Event event : events) {
      boolean accepted = SealedBooks.isTaken(event) && event.getCarriedFrom() == 0;
      // The bids of a clerk's list share its key, and Commissions counts them.
      if ((accepted || event.getType() == Event.Type.BID_REFUSED)
          && event.getSource() != BidSource.COMMISSION) {
        Check.RECEIPT_KEPT.require(
            byKey.put(event.getKey(), event) == null, () -> "recorded twice: " + event);
      }
    }
    for (Bidders.Bid bid : bids) {
      if (bid.lot.equals(lot)) {
        Event event = byKey.get(bid.command.getKey());
        Result answer = bid.answer;
        if (answer != null) {
          Check.RECEIPT_KEPT.require(
              event != null && matches(event, answer),
              () -> "a bidder was told " + answer + " but the history has " + event);
        } else if (bid.possiblyRecorded == 0) {
          Check.HONEST_REFUSAL.require(
              event == null, () -> "a bidder was told that this was not recorded: " + event);
        }
      }
    }
  }

  static boolean matches(Event event, Result answer) {
    if (!answer.hasReceipt()) {
      return event.getType() == Event.Type.BID_REFUSED
          && event.getCode().equals(answer.getRefusal().getCode())
          && event.getAt() == answer.getRefusal().getAt();
    }
    Receipt receipt = answer.getReceipt();
    return SealedBooks.isTaken(event)
        && event.getAmount() == receipt.getAmount()
        && event.getAt() == receipt.getAt()
        && (event.getType() == Event.Type.BID_HELD ? 0 : event.getPrice()) == receipt.getPrice()
        && event.getVersion() == receipt.getVersion()
        && event.getLeading() == receipt.getLeading();
  }

  private void checkClose(Lot lot, LotView view, List<Event> events) {
    int closes = 0;
    long time = 0;
    for (Event event : events) {
      Check.TRUE_TIME.require(event.getAt() >= time, () -> "time went back at " + event);
      time = event.getAt();
      if (event.getType() == Event.Type.CLOSED) {
        closes++;
        evidence.closed(lot, event.getAt());
      }
      Check.ONE_CLOSE.require(
          closes == 0 || event.getType() != Event.Type.BID_ACCEPTED,
          () -> "accepted after the close: " + event);
    }
    Check.ONE_CLOSE.require(closes == 1, () -> lot + " has not exactly one close: " + events);
    Check.FORWARD_ONLY.require(
        view.getVersion() == evidence.newestVersion(lot),
        () -> lot + " has shown a version beyond its last, " + view.getVersion());
  }

  private void checkSettlement(Lot lot, LotView view, Settlement settlement, List<Event> events) {
    Settlement booked = receiver.bookingFor(lot);
    Check.ONE_SETTLEMENT.require(
        settlement.equals(booked), () -> "settled as " + settlement + " but booked as " + booked);
    boolean sold = view.getStatus() == LotStatus.SOLD;
    String leader = "";
    for (Event event : events) {
      if (sold && event.getType() == Event.Type.BID_ACCEPTED && event.getLeading()) {
        leader = event.getBidder();
      }
    }
    Check.ONE_SETTLEMENT.require(
        settlement.getBuyer().equals(leader)
            && settlement.getHammer()
                == (sold ? view.getPrice() * Math.max(1, view.getQuantity()) : 0)
            && settlement.getQuantity() == view.getQuantity(),
        () -> settlement + " does not match " + view);
    if (sold) {
      checkPurchase(lot, view, settlement, events);
    }
    if (settlement.getLinesCount() > 0) {
      checkLines(settlement, events);
    }
  }

  /** In a sale that has lines, a lot bears the fee only if its winning bid was made online. */
  private static void checkLines(Settlement settlement, List<Event> events) {
    Event winning = events.stream().filter(Event::getLeading).toList().getLast();
    boolean due = winning.getSource() == BidSource.INTERNET || !winning.getPlatform().isEmpty();
    Check.ONE_SETTLEMENT.require(
        settlement.getPremium() == settlement.getHammer() / 4 + (due ? Staff.ONLINE_FEE : 0),
        () -> settlement + " is not what " + winning + " comes to");
  }

  /** A purchase counts against its buyer's limit until staff take it away. */
  private void checkPurchase(Lot lot, LotView view, Settlement settlement, List<Event> events) {
    List<Event> adjustments =
        events.stream().filter(it -> it.getType() == Event.Type.ADJUSTED).toList();
    Check.ONE_CLOSE.require(
        view.getReofferedAs().isEmpty()
            || (!adjustments.isEmpty() && adjustments.getLast().getBidder().isEmpty()),
        () -> lot + " is sold, and has been offered again: " + events);
    long until = adjustments.isEmpty() ? Long.MAX_VALUE : adjustments.getFirst().getAt();
    List<Purchase> own =
        purchases.computeIfAbsent(lot.sale() + "/" + settlement.getBuyer(), _ -> new ArrayList<>());
    own.add(new Purchase(settlement.getHammer(), settlement.getClosedAt(), until));
    for (Purchase each : own) {
      long total =
          own.stream()
              .filter(it -> it.from() <= each.from() && each.from() < it.until())
              .mapToLong(Purchase::hammer)
              .sum();
      Check.SPENDING_LIMIT.require(
          total <= limit, () -> settlement.getBuyer() + " won " + total + " in " + lot.sale());
    }
  }
}
