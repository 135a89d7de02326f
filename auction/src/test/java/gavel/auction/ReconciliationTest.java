package gavel.auction;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.at;
import static gavel.auction.Saleroom.code;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.parse;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.query;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.ports.MemoryStore;
import gavel.protocol.auction.Adjust;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Invoice;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Resume;
import gavel.protocol.auction.Settlement;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Lot 1 closes before a backup. Lots 2 and 3 close, and 2 is adjusted, in the time that is lost.
 */
class ReconciliationTest {
  private final List<Settlement> booked;
  private final Result invoices;
  private final Saleroom restored;

  ReconciliationTest() {
    var store = new MemoryStore();
    var lost =
        new Saleroom(store, AuctionMachine.Listener.NONE)
            .open(terms(), lot("1").setEndsAt(at("19:30:00")), lot("2"), lot("3"));
    lost.max("A", "1", 200);
    lost.max("A", "2", 200);
    lost.runUntil(at("19:45:00"));
    restored = new Saleroom(store.copy(), AuctionMachine.Listener.NONE);
    lost.max("B", "2", 300);
    lost.runUntil(at("20:00:00"));
    lost.send(adjust(lost, 240));
    booked = lost.machine.pendingSettlements(0, 10);
    lost.entry(AuctionMachine.settled(booked.stream().map(Settlement::getSequence).toList()));
    invoices = lost.ask(query(Query.Kind.INVOICES));

    restored.now = at("22:00:00");
    restored.entry(AuctionMachine.restored(1));
  }

  @Test
  void lotsCloseAsTheyWereBookedAndNothingIsDeliveredAgain() {
    for (int round = 0; round < 2; round++) {
      booked.forEach(booking -> accepted(book(booking)));
    }
    accepted(restored.send(restored.staff().setKey("r").setResume(Resume.getDefaultInstance())));
    restored.runUntil(at("23:00:00"));

    assertThat(restored.machine.openLots()).isZero();
    assertThat(restored.machine.pendingSettlements(0, 10)).isEmpty();
    assertThat(restored.view("2"))
        .extracting(LotView::getStatus, LotView::getLeader, LotView::getPrice)
        .containsExactly(LotStatus.SOLD, "B", pounds(220));
    assertThat(lines(restored.ask(query(Query.Kind.INVOICES)))).isEqualTo(lines(invoices));
  }

  @Test
  void aLaterAdjustmentHasANewIdAndOutranksTheLostOnes() {
    booked.forEach(this::book);
    accepted(restored.send(adjust(restored, 260)));

    Settlement next = restored.machine.pendingSettlements(0, 10).getFirst();
    assertThat(next.getId()).isEqualTo(booked.get(1).getId() + "_2");
    assertThat(next.getSequence()).isGreaterThan(booked.getLast().getSequence());
  }

  @Test
  void aBookingThatDoesNotFitIsRefused() {
    Settlement first = booked.getFirst();
    assertThat(
            Stream.of(
                    first.toBuilder().setLot("9"),
                    first.toBuilder().setLot("2"),
                    first.toBuilder().setTotal(1),
                    first.toBuilder().setBuyer("B"),
                    booked.getLast().toBuilder())
                .map(booking -> code(book(booking.build()))))
        .containsExactly("no_such_lot", "invalid", "invalid", "booking_differs", "not_sold");
    assertThat(restored.machine.unsettledLots()).isOne();
  }

  private Result book(Settlement booking) {
    return parse(restored.entry(AuctionMachine.booked(booking)).getFirst());
  }

  private static Command.Builder adjust(Saleroom room, long hammer) {
    var adjust = Adjust.newBuilder().setLot("2").setHammer(pounds(hammer));
    return room.staff().setKey("adjust to " + hammer).setAdjust(adjust);
  }

  private static List<List<Invoice.Line>> lines(Result invoices) {
    return invoices.getInvoices().getInvoicesList().stream().map(Invoice::getLinesList).toList();
  }
}
