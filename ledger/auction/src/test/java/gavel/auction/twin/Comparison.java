package gavel.auction.twin;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.Saleroom;
import gavel.auction.state.ChargeLines;
import gavel.protocol.auction.Amounts;
import gavel.protocol.auction.BidSource;
import gavel.protocol.auction.BookLine;
import gavel.protocol.auction.Call;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotEntry;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.MyBid;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Registration;
import gavel.protocol.auction.SaleView;
import gavel.protocol.auction.SettlementView;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Holds what the machine says of a sale against its twin. */
record Comparison(Saleroom room, Twin sale) {
  void all() {
    sale.lots.values().forEach(this::lot);
    whole();
  }

  /** Leaves out the offerings that can no longer change. */
  void unsettled() {
    sale.lots.values().stream().filter(lot -> lot.reofferedAs.isEmpty()).forEach(this::lot);
    whole();
  }

  private Query.Builder query(Query.Kind kind) {
    return Saleroom.query(kind).setSale(sale.id);
  }

  private void lot(TwinLot lot) {
    String name = sale.id + " lot " + lot.id;
    LotEntry entry = room.ask(query(Query.Kind.LOT).setLot(lot.id)).getLot();
    assertThat(entry.getView())
        .as("the view of %s", name)
        .isEqualTo(
            LotView.newBuilder()
                .setHouse(Saleroom.ADMIN.getHouse())
                .setSale(sale.id)
                .setLot(lot.id)
                .setTitle("Lot " + lot.goods)
                .setNumber(lot.number)
                .setQuantity(lot.pieces == 1 ? 0 : lot.pieces)
                .setReofferOf(lot.reofferOf)
                .setReofferedAs(lot.reofferedAs)
                .setBidsCarried(lot.bidsCarried)
                .setVersion(lot.version)
                .setStatus(lot.status)
                .setPrice(lot.price)
                .setAsk(sale.ask(lot))
                .setBids(lot.bids)
                .setReserveMet(lot.price >= lot.reserve)
                .setEndsAt(lot.end)
                .setFairWarningEndsAt(lot.fairWarningEnd)
                .setPausedAt(lot.isClosed() ? 0 : sale.clock.pausedAt)
                .setLeader(lot.leader)
                .build());
    assertThat(entry.getStep()).isEqualTo(lot.step);
    if (!sale.isTimed() && lot.tookTheLead != null && lot.tookTheLead.rates.itemised()) {
      assertThat(entry.getLeaderSource() == BidSource.INTERNET)
          .as("the source of %s", name)
          .isEqualTo(lot.tookTheLead.source == BidSource.INTERNET);
    } else if (lot.price == 0) {
      assertThat(entry.hasLeaderSource()).as("the source of %s", name).isFalse();
    }
    SettlementView owed = entry.getSettlement();
    Amounts amounts = owed.getAmounts();
    assertThat(
            List.of(
                owed.getBuyer(),
                amounts.getHammer(),
                ChargeLines.premiumOf(amounts),
                amounts.getTax(),
                amounts.getTotal()))
        .as("the charge for %s", name)
        .isEqualTo(
            List.of(
                lot.buyer,
                lot.hammer,
                lot.bill.premium(),
                lot.bill.tax(),
                lot.hammer + lot.bill.sum()));
    assertThat(events(query(Query.Kind.PUBLIC_BIDS), lot).map(Event::getPrice).toList())
        .as("the public bids of %s", name)
        .isEqualTo(lot.shown.reversed());
    book(lot, name);
  }

  private Stream<Event> events(Query.Builder query, TwinLot lot) {
    return room.ask(query.setLot(lot.id).setLimit(1_000)).getHistory().getEventsList().stream();
  }

  private void book(TwinLot lot, String name) {
    List<Event> held = events(query(Query.Kind.BOOK).setSealedBids(true), lot).toList();
    assertThat(held.stream().map(it -> Map.entry(it.getBidder(), it.getAmount())).toList())
        .as("the held bids of %s", name)
        .isEqualTo(
            lot.held.values().stream()
                .sorted(Comparator.comparingLong(it -> -it.amount))
                .map(it -> Map.entry(it.bidder, it.amount))
                .toList());
    // Viewers read this order, so it may not depend on the amounts.
    assertThat(
            held.stream()
                .sorted(Comparator.comparingLong(Event::getSequence))
                .map(Event::getBidder)
                .toList())
        .as("the order of the held bids of %s", name)
        .isEqualTo(List.copyOf(lot.held.keySet()));
    if (lot.isClosed()) {
      return;
    }
    List<BookLine> lines =
        room.ask(query(Query.Kind.BOOK).addLots(lot.id)).getBook().getLinesList();
    assertThat(lines)
        .flatExtracting(BookLine::getCallsList)
        .extracting(Call::getBidder)
        .as("the calls of %s", name)
        .isEqualTo(lot.calls);
    if (lot.price == 0 && sale.isSealed(lot) && !lot.held.isEmpty()) {
      assertThat(lines.getFirst().getMaximum())
          .as("the sealed book of %s", name)
          .isEqualTo(sale.book.highestToPlay(lot));
    } else if (lot.price > 0 && (sale.isTimed() || lot.held.isEmpty())) {
      assertThat(lines.getFirst().getMaximum())
          .as("the book of %s", name)
          .isEqualTo(sale.bidding.allowed(lot));
    }
  }

  private void whole() {
    var summary = room.ask(query(Query.Kind.SUMMARY)).getSummary();
    SaleView view = summary.getSale();
    assertThat(view.getOpenLots()).isEqualTo(sale.unclosed().size());
    assertThat(summary.getSold())
        .isEqualTo(sale.lots.values().stream().filter(it -> !it.buyer.isEmpty()).count());
    assertThat(summary.getTotals().getHammer())
        .isEqualTo(sale.lots.values().stream().mapToLong(it -> it.hammer).sum());
    assertThat(summary.getTotals().getTotal())
        .isEqualTo(sale.lots.values().stream().mapToLong(it -> it.hammer + it.bill.sum()).sum());
    assertThat(List.of(view.getRoomMessage(), view.getBiddersMessage()))
        .containsExactly(sale.roomMessage, sale.biddersMessage);
    if (sale.isTimed()) {
      timedBook();
    } else {
      order(view);
    }
    Draws.BIDDERS.forEach(this::bidder);
  }

  private void timedBook() {
    assertThat(room.ask(query(Query.Kind.BOOK).setLimit(1_000)).getBook().getLinesList())
        .extracting(BookLine::getMaximum)
        .as("the book of %s", sale.id)
        .containsExactlyInAnyOrderElementsOf(
            sale.unclosed().stream()
                .filter(lot -> lot.price > 0 || !lot.held.isEmpty())
                .map(lot -> lot.price == 0 ? 0 : sale.bidding.allowed(lot))
                .toList());
  }

  private void order(SaleView view) {
    List<String> toCome =
        sale.runningOrder.stream()
            .map(sale::lastOffering)
            .filter(lot -> !lot.isClosed())
            .map(lot -> lot.id)
            .toList();
    assertThat(room.ask(query(Query.Kind.RUNNING_ORDER)).getRunningOrder().getLotsList())
        .as("the running order of %s", sale.id)
        .isEqualTo(toCome);
    if (sale.rostrum.current != null) {
      assertThat(view.getCurrentLot()).isEqualTo(sale.rostrum.current.id);
    } else if (!toCome.isEmpty()) {
      assertThat(view.getCurrentLot()).isEqualTo(toCome.getFirst());
    } else if (!sale.unclosed().isEmpty()) {
      TwinLot first =
          sale.unclosed().stream()
              .min(Comparator.comparingInt(lot -> Integer.parseInt(lot.goods)))
              .orElseThrow();
      assertThat(view.getCurrentLot()).as("the first lot of %s", sale.id).isEqualTo(first.id);
    }
  }

  private void bidder(String id) {
    String name = sale.id + " bidder " + id;
    var query = query(Query.Kind.REGISTRATION).setBidder(id);
    Registration registration = room.ask(query).getRegistration();
    assertThat(registration.getCommitted())
        .as("the sum committed by %s", name)
        .isEqualTo(sale.committed(id, null));
    assertThat(
            registration.getEitherOrsList().stream()
                .map(it -> List.copyOf(it.getLotsList()))
                .toList())
        .as("the groups of %s", name)
        .isEqualTo(List.copyOf(sale.person(id).groups.values()));
    var own = room.ask(query.setKind(Query.Kind.MY_BIDS)).getMyBids();
    for (MyBid mine : own.getBidsList()) {
      TwinLot lot = sale.lot(mine.getView().getLot());
      // A leader is shown how far their maximum will really go.
      if (mine.getStanding() == MyBid.Standing.LEADING
          && lot.leading != null
          && lot.leading.bidder.equals(id)) {
        long shown = mine.hasCut() ? mine.getCut().getMaximum() : mine.getAmount();
        // A "plus one" that has taken its step is still shown as it was left.
        boolean stepped = lot.placed.stream().anyMatch(bid -> bid.stepped);
        assertThat(sale.bidding.allowed(lot))
            .as("the own bid of %s", name)
            .isBetween(shown, stepped ? sale.next(shown) : shown);
      }
    }
    assertThat(own.getWatchingList())
        .as("the watch list of %s", name)
        .containsExactlyInAnyOrderElementsOf(
            sale.person(id).watching.stream()
                .map(sale::lastOffering)
                .map(lot -> lot.number.isEmpty() ? lot.id : lot.number)
                .toList());
    assertThat(room.ask(query.setKind(Query.Kind.WATCHLIST)).getLots().getLotsList())
        .hasSameSizeAs(own.getWatchingList())
        .noneMatch(lot -> lot.getView().getBidsCarried());
  }
}
