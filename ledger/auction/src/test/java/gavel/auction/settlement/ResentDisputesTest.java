package gavel.auction.settlement;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.parse;
import static gavel.auction.Saleroom.terms;
import static gavel.auction.settlement.Histories.books;
import static gavel.auction.settlement.Histories.charged;
import static gavel.auction.settlement.Histories.history;
import static gavel.auction.settlement.Histories.laterVoid;
import static gavel.auction.settlement.Histories.reoffer;
import static gavel.auction.settlement.Histories.reofferedAs9000;
import static gavel.auction.settlement.Histories.sell;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.OwnerCommands;
import gavel.auction.Saleroom;
import gavel.protocol.auction.Adjust;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Release;
import gavel.protocol.auction.Reoffer;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Settlement;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Resends under today's rules, by which staff name a re-offer when they release the charges. */
class ResentDisputesTest extends ResendScenarios {
  @ParameterizedTest
  @CsvSource({"900,,false", "900,900-R,false", ",,false", "900,,true", "900,900-R,true", ",,true"})
  void aLostReofferWaitsForThePassOrCancellationBeforeIt(
      String known, String enteredAgain, boolean cancelled) {
    Saleroom lost = Saleroom.of(terms(), Saleroom.lot("900"));
    if (cancelled) {
      sell(lost, "900", "bob");
      accepted(
          lost.send(lost.staff().setAdjust(Adjust.newBuilder().setLot("900").setCancel(true))));
    }
    lost.runUntil(Saleroom.at("20:01:00"));
    var again = Reoffer.newBuilder().setLot("900").setEndsAt(Saleroom.at("21:00:00"));
    accepted(lost.send(lost.staff().setReoffer(again)));
    accepted(lost.max("ann", "900-R", 200));
    lost.runUntil(Saleroom.at("21:10:00"));
    enter(known);
    if (known != null && enteredAgain == null) {
      // The resend's first step does not reach the lot.
      IntStream.range(1, 201).forEach(n -> enter("" + n));
    }
    List<Settlement> booked = books(lost);
    restore(booked);
    enter(enteredAgain);

    resend();

    assertThat(sendable()).extracting(Settlement::getLot).containsOnly("900");
    assertThat(books(room))
        .map(Settlement::getId)
        .isEqualTo(booked.stream().map(Settlement::getId).toList());
  }

  @ParameterizedTest
  @ValueSource(strings = {"1-R-R", "9000"})
  void aLostReofferOfAReofferWaitsForTheFirstVoidAndThenForStaff(String last) {
    enter("1");
    restore(books(sell(reoffer(reoffer(history(), "1", ""), "1-R", last), last, "ann")));
    resend();
    assertThat(charged(sendable())).isEmpty();
    give(toBob);
    assertThat(charged(sendable())).isEmpty();

    accepted(name(toBob.getFirst(), last));

    assertThat(charged(books(room))).isEmpty();
    assertThat(charged(resent())).isEqualTo(toBob);
  }

  @ParameterizedTest
  @CsvSource({"1,", "1,1-R", ",", ",1", ",1-R", ",1 1-R", ",1-R 1"})
  void aLostReofferWaitsThoughNoRestoreCameBeforeTheBooks(String known, String enteredAgain) {
    enter(known);
    give(books(sell(reoffer(history(), "1", ""), "1-R", "ann")));
    enter(enteredAgain);
    resend();
    assertThat(sendable()).extracting(Settlement::getLot).containsExactly("1");

    accepted(name(toBob.getFirst(), "1-R"));

    assertThat(charged(books(room))).isEmpty();
    assertThat(charged(resent())).isEqualTo(toBob);
  }

  @Test
  void aLostVoidGivesWayToAnotherVoidAndItsReofferWaitsForStaff() {
    restore(reofferedAs9000());
    resend();
    Settlement other = laterVoid().getFirst();
    give(List.of(other));
    assertThat(charged(sendable())).isEmpty();

    accepted(name(other, "9000"));

    assertThat(charged(books(room))).extracting(Settlement::getLot).containsExactly("2");
  }

  @Test
  void aResentCopyDoesNotShowThatTheBooksLackItsLot() {
    room = Saleroom.of(terms(), Saleroom.lot("1"), Saleroom.lot("2"));
    accepted(room.max("ben", "2", 200));
    List<Settlement> booked = books(sell(room, "1", "ann"));
    resend();
    room.entry(SettlementCommands.refused(sendable().getLast().getSequence()));
    assertThat(withdraw(List.of("1")).getRefusal().getDetail()).contains("--bookings");

    give(List.of(booked.getFirst(), booked.getLast().toBuilder().setBuyer("cy").build()));
    assertThat(Saleroom.code(withdraw(List.of("1")))).isEqualTo("closed");
  }

  @Test
  void aResendDoesNotStopTheRetryOfARefusedAdjustment() {
    room = history();
    books(sell(room, "1", "ann"));
    Histories.adjust(room, 90);
    room.entry(SettlementCommands.refused(sendable().getFirst().getSequence()));
    resend();

    assertThat(books(room)).map(it -> it.getAdjusts().isEmpty()).containsExactly(true, false);
  }

  @Test
  void aChargeThatWasNeverConfirmedMayBeBookedAllTheSame() {
    room = Saleroom.of(terms(), Saleroom.lot("1"), Saleroom.lot("2"));
    accepted(room.max("ben", "2", 200));
    sell(room, "1", "ann");
    Settlement refused = sendable().getLast();
    room.entry(SettlementCommands.refused(refused.getSequence()));
    assertThat(withdraw(List.of("1")).getRefusal().getDetail()).contains("--bookings");

    give(List.of(Disputes.asBooked(refused).toBuilder().setBuyer("cy").build()));
    accepted(withdraw(List.of("1")));
  }

  @Override
  void upgrade() {
    room.upgrade();
  }

  @Override
  void release() {
    accepted(withdraw(List.of()));
  }

  @Override
  Result name(Settlement booking, String reoffer) {
    give(List.of(booking));
    return withdraw(reoffer.isEmpty() ? List.of() : List.of(reoffer));
  }

  /** Only a charge that is queued can be withdrawn, so staff are told to finish the resend. */
  @Override
  void nameBeyondTheResend(Settlement booking, String reoffer) {
    Result first = name(booking, reoffer);
    if (first.hasRefusal()) {
      assertThat(first.getRefusal().getDetail()).contains("gavel resend");
      String after = booking.getLot();
      do {
        var step = OwnerCommands.resend(Saleroom.SALE, after);
        after = parse(room.entry(step).getFirst()).getLots().getNext();
        assertThat(charged(sendable())).isEmpty();
      } while (!after.isEmpty());
      accepted(withdraw(List.of(reoffer)));
    }
  }

  /** A lost sale must be entered again before it can be released. */
  private Result withdraw(List<String> lots) {
    room.open(terms());
    var hold = room.ask(Saleroom.query(Query.Kind.HOLD)).getHold();
    var release = Release.newBuilder().setVersion(hold.getVersion()).addAllWithdraw(lots);
    return room.send(room.staff().setRelease(release));
  }
}
