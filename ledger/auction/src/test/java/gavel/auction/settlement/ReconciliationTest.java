package gavel.auction.settlement;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.at;
import static gavel.auction.Saleroom.code;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.parse;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.query;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import gavel.auction.AuctionMachine;
import gavel.auction.OwnerCommands;
import gavel.auction.Saleroom;
import gavel.ports.MemoryStore;
import gavel.protocol.auction.Adjust;
import gavel.protocol.auction.BidKind;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Lot 1 closes before a backup. Lots 2 and 3 close, and 2 is adjusted, in the time that is lost.
 */
class ReconciliationTest {
  private final List<Settlement> booked;
  private final Result invoices;
  private final String lostReceipt;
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
    lostReceipt = lost.max("B", "2", 300).getReceipt().getReceipt();
    lost.runUntil(at("20:00:00"));
    lost.send(adjust(lost, 240));
    booked = lost.machine.pendingSettlements(0, 10);
    lost.entry(OwnerCommands.settled(booked.stream().map(Settlement::getSequence).toList()));
    invoices = lost.ask(query(Query.Kind.INVOICES));

    restored.now = at("22:00:00");
    restored.entry(OwnerCommands.restored(1));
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
    assertThat(next.getId()).isEqualTo(booked.get(1).getId() + "_1_2");
    assertThat(next.getSequence()).isGreaterThan(booked.getLast().getSequence());
  }

  @Test
  void anAdjustmentThatOvertookItsSettlementClosesTheLot() {
    Settlement overtaken = booked.get(1);
    assertThat(overtaken.getLot()).isEqualTo("2");
    for (int round = 0; round < 2; round++) {
      booked.stream().filter(it -> !it.equals(overtaken)).forEach(it -> accepted(book(it)));
    }
    accepted(restored.send(restored.staff().setKey("r").setResume(Resume.getDefaultInstance())));

    assertThat(code(restored.send(restored.bid("C", "2", pounds(500), BidKind.MAX).setKey("c"))))
        .isEqualTo("closed");
    assertThat(restored.machine.pendingSettlements(0, 10)).isEmpty();
    assertThat(lines(restored.ask(query(Query.Kind.INVOICES)))).isEqualTo(lines(invoices));
    accepted(restored.send(adjust(restored, 260)));
    assertThat(restored.machine.pendingSettlements(0, 10))
        .extracting(Settlement::getId)
        .containsExactly(overtaken.getId() + "_1_2");
  }

  @Test
  void aSaleStaysPausedOnlyWhileItHasALotToSell() {
    book(booked.get(1));
    assertThat(isPausedOnceReconciled(restored)).isTrue();

    book(booked.get(2));
    assertThat(isPausedOnceReconciled(restored)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSaleThatFinishedBeforeTheBackupIsAsStaffLeftIt(boolean paused) {
    var room = Saleroom.of(terms(), lot("1"));
    room.runUntil(at("20:00:00"));
    if (paused) {
      room.pause();
    }
    room.runUntil(at("20:00:01"));

    room.entry(OwnerCommands.restored(1));

    assertThat(isPausedOnceReconciled(room)).isEqualTo(paused);
  }

  @Test
  void aTokenOfALaterEpochLiftsVersionsAndSequencesWithoutAPause() {
    var room = Saleroom.of(terms(), lot("1"));
    long version = room.view("1").getVersion();

    room.machine.apply((7L << 32) + 5, room.now, List.of());

    assertThat(room.view("1").getVersion()).isEqualTo((7L << 32) + version);
    room.runUntil(at("20:00:00"));
    assertThat(room.settlement("1").getSettlement().getSequence()).isEqualTo((7L << 32) + 1);
  }

  /** An event's id is made of its sale, lot and sequence. */
  @Test
  void aLotThatIsEnteredAgainTakesNoLostEventsId() {
    var room = Saleroom.of(terms(), lot("1"));
    room.machine.apply((7L << 32) + 5, room.now, List.of());

    accepted(room.send(room.staff().setPutLot(lot("2"))));

    assertThat(
            room.ask(Saleroom.query(Query.Kind.HISTORY).setLot("2")).getHistory().getEventsList())
        .isNotEmpty()
        .allMatch(it -> it.getSequence() > 7L << 32);
  }

  @Test
  void aNewReceiptDoesNotTakeTheIdOfALostOne() {
    accepted(restored.send(restored.staff().setKey("r").setResume(Resume.getDefaultInstance())));

    Result result = restored.send(restored.bid("C", "2", pounds(500), BidKind.MAX).setKey("c"));

    assertThat(accepted(result).getReceipt().getReceipt()).isNotEmpty().isNotEqualTo(lostReceipt);
  }

  @Test
  void whatAnEarlierFormatRecoveredIsSentAgainInItsOrder() {
    Saleroom old = restoredInTheFirstFormat();

    old.entry(OwnerCommands.resend(Saleroom.SALE, ""));

    List<Settlement> again = old.machine.pendingSettlements(0, 10);
    assertThat(again)
        .allMatch(Settlement::getSequenceLost)
        .extracting(Settlement::getId, Settlement::getTotal)
        .containsExactly(
            tuple(booked.get(1).getId(), booked.get(1).getTotal()),
            tuple(booked.getLast().getId(), booked.getLast().getTotal()));
    assertThat(again).extracting(Settlement::getPublicSequence).containsExactly(1L, 1L << 32);
  }

  @Test
  void theBooksGiveBackSequencesThatAnEarlierFormatDropped() {
    Saleroom old = restoredInTheFirstFormat();
    List<Settlement> ofLot = List.of(booked.get(1), booked.getLast());
    ofLot.forEach(booking -> old.entry(OwnerCommands.booked(booking)));

    old.entry(OwnerCommands.resend(Saleroom.SALE, ""));

    assertThat(old.machine.pendingSettlements(0, 10))
        .map(it -> it.toBuilder().clearSequence().build())
        .isEqualTo(ofLot.stream().map(it -> it.toBuilder().clearSequence().build()).toList());
  }

  private Saleroom restoredInTheFirstFormat() {
    var old = Saleroom.withFirstRules().open(terms(), lot("2"));
    old.entry(OwnerCommands.restored(1));
    for (Settlement booking : List.of(booked.get(1), booked.getLast())) {
      old.entry(OwnerCommands.booked(booking.toBuilder().clearPublicSequence().build()));
    }
    return old.upgrade();
  }

  @Test
  void theRulesFromBeforeAfterSalesRefuseABookingThatAdjustsAPassedLot() {
    Saleroom old = Saleroom.inFormat(3).open(terms(), lot("3"));
    Settlement passed = booked.get(2);
    var adjustment =
        booked.getLast().toBuilder().setAdjusts(passed.getId()).setId(passed.getId() + "_1");
    old.entry(OwnerCommands.restored(1), OwnerCommands.booked(passed));
    var answer = old.entry(OwnerCommands.booked(adjustment.setLot("3").build())).getFirst();
    assertThat(code(Saleroom.parse(answer))).isEqualTo("not_sold");
  }

  @Test
  void aBookingThatDoesNotFitIsRefused() {
    Settlement first = booked.getFirst();
    Settlement withdrawn = booked.get(2).toBuilder().setOutcome(LotStatus.WITHDRAWN).build();
    accepted(book(withdrawn));
    accepted(book(first));
    long unsettled = restored.machine.unsettledLots();
    assertThat(
            Stream.of(
                    first.toBuilder().setLot("9").setId(SettlementIds.of(Saleroom.SALE, "9")),
                    first.toBuilder().setLot("8"),
                    first.toBuilder().setLot("2"),
                    first.toBuilder().setTotal(1),
                    first.toBuilder().setBuyer("B"),
                    booked.getLast().toBuilder()
                        .setAdjusts(withdrawn.getId())
                        .setId(withdrawn.getId() + "_1")
                        .setLot("3"))
                .map(booking -> code(book(booking.build()))))
        .containsExactly(
            "no_such_lot", "invalid", "invalid", "invalid", "booking_differs", "not_sold");
    assertThat(restored.machine.unsettledLots()).isEqualTo(unsettled);
    assertThat(restored.settlement("1").getBuyer()).isEqualTo("A");
    assertThat(restored.view("2").getStatus()).isEqualTo(LotStatus.OPEN);
  }

  private static boolean isPausedOnceReconciled(Saleroom room) {
    room.entry(OwnerCommands.reconciled(Saleroom.SALE));
    return room.ask(query(Query.Kind.SALE)).getSale().getPaused();
  }

  private Result book(Settlement booking) {
    return parse(restored.entry(OwnerCommands.booked(booking)).getFirst());
  }

  private static Command.Builder adjust(Saleroom room, long hammer) {
    var adjust = Adjust.newBuilder().setLot("2").setHammer(pounds(hammer)).setPremium(0).setTax(0);
    return room.staff().setKey("adjust to " + hammer).setAdjust(adjust);
  }

  private static List<List<Invoice.Line>> lines(Result invoices) {
    return invoices.getInvoices().getInvoicesList().stream().map(Invoice::getLinesList).toList();
  }
}
