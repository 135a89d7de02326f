package gavel.auction.twin;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.Saleroom;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.BidSource;
import gavel.protocol.auction.CancelBid;
import gavel.protocol.auction.ClientBid;
import gavel.protocol.auction.ClientBids;
import gavel.protocol.auction.EndEitherOr;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.PlacedBids;
import gavel.protocol.auction.Rostrum;
import gavel.protocol.auction.Rostrum.Action;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Draws bids from every source, and the clerk's actions at the rostrum. */
final class BidDraws {
  private final Draws draws;
  private final Evening evening;
  private final Twin sale;

  /** The goods and bidders that have been drawn together. */
  final Set<List<String>> tried = new HashSet<>();

  BidDraws(Draws draws) {
    this.draws = draws;
    evening = draws.evening;
    sale = draws.sale;
  }

  /** Its amount often ties with another bid's. */
  private TwinBid draw(TwinLot lot, String bidder, BidSource source, boolean exact) {
    long round = 20L * (1 + evening.random.nextInt(12));
    long ask = sale.ask(lot);
    long amount =
        evening.pick(
            ask,
            exact ? ask : round,
            round,
            Math.max(ask, lot.maximum),
            lot.maximum + 1,
            sale.next(lot.maximum + round),
            150L);
    var bid = new TwinBid(bidder, amount, source, sale.rates, sale.person(bidder).buyerClass);
    bid.exact = exact;
    tried.add(List.of(lot.goods, bidder));
    return bid;
  }

  private static BidKind kind(TwinBid bid) {
    return bid.exact ? BidKind.EXACT : BidKind.MAX;
  }

  void online() {
    online(draws.lot(), evening.pick("A", "B", "C", "D"));
  }

  /** Returns the bid's standing, or its refusal's code. */
  String online(TwinLot lot, String bidder) {
    TwinBid bid =
        draw(
            lot,
            bidder,
            BidSource.INTERNET,
            draws.chance(lot.status == LotStatus.UPCOMING ? 12 : 3));
    sale.person(bid.bidder).registered = true;
    String outcome = sale.bidding.bid(lot, bid);
    evening.expect(sale, evening.room.bid(bid.bidder, lot.id, bid.amount, kind(bid)), outcome);
    return outcome;
  }

  void forClient() {
    TwinLot lot = draws.lot();
    TwinBid bid = instruct(lot, draws.registered());
    evening.expect(sale, draws.staff().setClientBid(entered(lot, bid)), sale.book.bid(lot, bid));
  }

  private TwinBid instruct(TwinLot lot, String client) {
    TwinBid bid =
        draw(lot, client, evening.pick(BidSource.COMMISSION, BidSource.TELEPHONE), draws.chance(8));
    if (!bid.exact && sale.rates.itemised()) {
      bid.plusOneAt = draws.chance(3) ? bid.amount : 0;
      boolean grouped = !bid.byPlatform && !draws.chance(sale.kind == Twin.Kind.OPEN_BOOK ? 1 : 3);
      bid.eitherOr =
          grouped || (!bid.byPlatform && draws.chance(20))
              ? evening.pick("one", "one", "one", "One", "two")
              : "";
    }
    return bid;
  }

  private static ClientBid.Builder entered(TwinLot lot, TwinBid bid) {
    return ClientBid.newBuilder()
        .setLot(lot.id)
        .setBidder(bid.bidder)
        .setAmount(bid.amount)
        .setKind(kind(bid))
        .setTelephone(bid.source == BidSource.TELEPHONE)
        .setPlusOne(bid.plusOneAt != 0)
        .setEitherOr(bid.eitherOr)
        .setBuy(bid.eitherOr.equals("two") ? 2 : 0);
  }

  /** Rows that repeat nothing count just as if they had been entered one at a time. */
  void file() {
    evening.flush();
    var list = ClientBids.newBuilder();
    List<List<String>> hadGroups =
        Draws.BIDDERS.stream()
            .flatMap(id -> sale.person(id).groups.keySet().stream().map(name -> List.of(id, name)))
            .toList();
    List<String> refused = new ArrayList<>();
    for (int n = 0; n < 8; n++) {
      TwinLot lot = draws.lot();
      String client = draws.registered();
      if (!tried.contains(List.of(lot.goods, client))) {
        TwinBid bid = instruct(lot, client);
        // A file may not begin a group with a single lot.
        bid.eitherOr = hadGroups.contains(List.of(client, bid.eitherOr)) ? bid.eitherOr : "";
        list.addBids(entered(lot, bid));
        refused.add(sale.book.bid(lot, bid));
        sale.book.placeWaiting();
      }
    }
    refused.removeAll(List.of("leading", "outbid", "held"));
    evening.send(
        sale,
        draws.staff().setClientBids(list),
        result ->
            assertThat(result.getPlaced().getRefusedList())
                .extracting(PlacedBids.Refused::getCode)
                .as("a file's rows")
                .isEqualTo(refused));
  }

  void fromPlatform() {
    TwinLot lot = onTheBlock();
    boolean paddle = sale.isTimed() || draws.chance(2);
    TwinBid bid =
        draw(lot, paddle ? Draws.RELAYED : "", BidSource.FLOOR, !paddle || draws.chance(2));
    bid.byPlatform = true;
    var key = Saleroom.actor("platform:mart", Actor.Role.ANONYMOUS).toBuilder().setPlatform("mart");
    var relayed = entered(lot, bid).clearBidder().setPaddle(paddle ? 5001 : 0);
    evening.expect(
        sale, draws.staff().setActor(key).setClientBid(relayed), sale.bidding.bid(lot, bid));
  }

  void cancel() {
    TwinLot lot = draws.lot();
    String bidder =
        lot.held.isEmpty() || draws.chance(6)
            ? draws.registered()
            : evening.oneOf(List.copyOf(lot.held.keySet()));
    TwinBid held = lot.held.get(bidder);
    var cancel =
        CancelBid.newBuilder()
            .setLot(lot.id)
            .setAmount(held == null || draws.chance(5) ? 100 : held.amount);
    boolean own = draws.chance(2) && !Twin.isPlatforms(bidder);
    String outcome = sale.book.cancel(lot, bidder, cancel.getAmount(), !own);
    evening.expect(
        sale,
        own
            ? evening.room.bidder(bidder).setCancelBid(cancel)
            : draws.staff().setCancelClientBid(cancel.setBidder(bidder)),
        outcome);
  }

  void endGroup() {
    var end =
        EndEitherOr.newBuilder()
            .setBidder(draws.registered())
            .setName(evening.pick("one", "ONE", "two"));
    evening.expect(
        sale,
        draws.staff().setEndEitherOr(end),
        sale.book.endGroup(end.getBidder(), end.getName()));
  }

  private TwinLot onTheBlock() {
    TwinLot current = sale.rostrum.current;
    return current == null
            || current.isClosed()
            || current.status == LotStatus.UPCOMING
            || draws.chance(10)
        ? draws.lot()
        : current;
  }

  void rostrum() {
    TwinLot lot = onTheBlock();
    Action action = action(lot);
    String named =
        draws.chance(action == Action.HAMMER && lot.leader.isEmpty() ? 5 : 2)
            ? ""
            : draws.registered();
    boolean telephone = draws.chance(4);
    var act =
        Rostrum.newBuilder()
            .setLot(lot.id)
            .setAction(action)
            .setVersion(lot.version)
            .setPutBack(action == Action.UNSPECIFIED);
    TwinBid bid = draw(lot, named, telephone ? BidSource.TELEPHONE : BidSource.FLOOR, true);
    if (action == Action.BID) {
      bid.override = draws.chance(4);
      bid.amount = bid.override ? lot.price : bid.amount;
      bid.uncut = bid.amount;
      act.setOverride(bid.override)
          .setAmount(bid.amount)
          .setSource(telephone ? Rostrum.Source.TELEPHONE : Rostrum.Source.FLOOR);
    } else if (action == Action.ASK && draws.chance(2)) {
      act.setStep(7L * evening.random.nextInt(4));
    } else if (action == Action.ASK) {
      act.setAmount(Math.max(1, lot.price + evening.random.nextInt(30)));
    }
    act.setBidder(action == Action.BID || action == Action.HAMMER ? named : "");
    evening.expect(sale, draws.staff().setRostrum(act), sale.rostrum.act(lot, act.build(), bid));
  }

  /** Mostly one that suits the lot, so that the sale moves on. */
  private Action action(TwinLot lot) {
    if (sale.isTimed() || draws.chance(6)) {
      return Action.forNumber(evening.random.nextInt(Action.values().length - 1));
    }
    return switch (lot.status) {
      case UPCOMING -> draws.chance(3) ? Action.OPEN : Action.FAIR_WARNING;
      case HAMMERED -> evening.pick(Action.CONFIRM, Action.CONFIRM, Action.REOPEN);
      default ->
          evening.pick(
              Action.BID,
              Action.BID,
              Action.BID,
              Action.HAMMER,
              Action.HAMMER,
              Action.PASS,
              Action.UNSPECIFIED,
              Action.UNSPECIFIED,
              Action.ASK);
    };
  }
}
