package gavel.auction.settlement;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.at;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.parse;
import static gavel.auction.Saleroom.terms;
import static gavel.auction.settlement.Histories.adjust;
import static gavel.auction.settlement.Histories.books;
import static gavel.auction.settlement.Histories.charged;
import static gavel.auction.settlement.Histories.history;
import static gavel.auction.settlement.Histories.reoffer;
import static gavel.auction.settlement.Histories.reofferedAs9000;
import static gavel.auction.settlement.Histories.sell;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.OwnerCommands;
import gavel.auction.Saleroom;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Settlement;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard recovers from one history's books, and then resends to those of another. */
abstract class ResendScenarios {
  final List<Settlement> toBob = books(sell(history(), "1", "bob"));
  Saleroom room = Saleroom.withFirstRules();

  /** Brings the room to the format under test. */
  abstract void upgrade();

  /** Lets the sale's charges go on after a disagreement, and withdraws nothing. */
  abstract void release();

  /** Gives a booking that overrules a void, and names the lot that re-offered it, or "". */
  abstract Result name(Settlement booking, String reoffer);

  /** Likewise, though the resend may have stopped before that lot. */
  void nameBeyondTheResend(Settlement booking, String reoffer) {
    name(booking, reoffer);
  }

  @BeforeEach
  void begin() {
    upgrade();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKeptBookingGivesWayToTheBooksThatRefuseItsCopy(boolean enteredMeanwhile) {
    give(books(adjust(sell(history(), "1", "ann"), 80)));
    resend();
    resend();
    if (enteredMeanwhile) {
      enter("1");
    }
    assertThat(sendable()).extracting(Settlement::getId).containsExactly(toBob.getFirst().getId());

    assertThat(give(toBob).getSettlement().getBuyer()).as("the loser").isEqualTo("ann");
    release();

    assertThat(room.machine.unsettledLots()).isZero();
    assertThat(resent()).isEqualTo(toBob);
    if (!enteredMeanwhile) {
      enter("1");
    }
    assertThat(room.settlement("1").getBuyer()).isEqualTo("bob");
  }

  @Test
  void aKeptAdjustmentGivesWayAlone() {
    give(books(adjust(sell(history(), "1", "ann"), 80)));
    List<Settlement> other = books(adjust(sell(history(), "1", "ann"), 70));
    resend();

    give(other);
    release();

    assertThat(books(room)).containsExactly(other.getFirst());
    assertThat(resent()).isEqualTo(other);
  }

  @Test
  void aKeptBookingThatNoReceiverHasRefusedStands() {
    List<Settlement> toAnn = books(sell(history(), "1", "ann"));
    give(toAnn);

    assertThat(Saleroom.code(give(toBob))).isEqualTo("booking_differs");
    release();

    assertThat(resent()).isEqualTo(toAnn);
  }

  @Test
  void booksThatTakeTheVoidAreSentAll() {
    List<Settlement> all = books(sell(reoffer(history(), "1", ""), "1-R", "ann"));
    give(all);

    assertThat(resent()).isEqualTo(all);
  }

  @Test
  void aLotThatWasThereBeforeTheVoidIsNotItsReoffer() {
    enter("1 1-R");
    give(books(sell(reoffer(Saleroom.of(terms(), lot("1"), lot("1-R")), "1", "2"), "1-R", "ann")));

    resend();
    give(toBob);
    release();

    assertThat(charged(books(room))).extracting(Settlement::getLot).containsExactly("1-R");
  }

  @Test
  void aReofferWhoseSequenceWasLostGoesWithItsVoid() {
    room = reoffer(Saleroom.withFirstRules().open(terms(), lot("1")), "1", "");
    books(room);
    restore(List.of(books(sell(reoffer(history(), "1", ""), "1-R", "ann")).getLast()));
    upgrade();
    resend();

    give(toBob);
    release();

    assertThat(room.view("1-R").getStatus()).isEqualTo(LotStatus.WITHDRAWN);
    assertThat(charged(books(room))).isEmpty();
  }

  @Test
  void booksThatTakeALostVoidAreSentAllThatWaitedForIt() {
    List<Settlement> lost = reofferedAs9000();
    restore(lost);

    assertThat(resent()).containsExactlyInAnyOrderElementsOf(lost);
  }

  @Test
  void anOperatorMaySayThatNoLotReofferedIt() {
    restore(reofferedAs9000().stream().filter(it -> !it.getLot().equals("9000")).toList());
    resend();

    accepted(name(toBob.getFirst(), ""));

    assertThat(charged(books(room))).extracting(Settlement::getLot).containsExactly("2");
  }

  @ParameterizedTest
  @CsvSource({"1,9000", "9000,1"})
  void aResendThatStopsAfterOneStepSendsNoNamedReofferAlone(String voided, String reoffer) {
    IntStream.range(200, 500).forEach(n -> enter("" + n));
    enter(voided);
    restore(
        books(sell(reoffer(Saleroom.of(terms(), lot(voided)), voided, reoffer), reoffer, "ann")));
    enter(reoffer);
    Settlement other = books(sell(Saleroom.of(terms(), lot(voided)), voided, "bob")).getFirst();

    resend();

    assertThat(sendable()).extracting(Settlement::getLot).containsExactly(voided);
    nameBeyondTheResend(other, reoffer);
    assertThat(room.view(reoffer).getStatus()).isEqualTo(LotStatus.WITHDRAWN);
    assertThat(charged(books(room))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aLostVoidDoesNotWaitForAChargeThatItHoldsUp(int knownVoids) {
    Saleroom lost = history();
    enter("1");
    String last = "1";
    for (int i = 0; i < knownVoids; i++, last += "-R") {
      reoffer(room, last, "");
      reoffer(lost, last, "");
    }
    books(room);
    restore(books(reoffer(lost, last, "")));
    resend();
    accepted(name(toBob.getFirst(), ""));
    books(room);

    resend();

    assertThat(charged(sendable())).isEmpty();
    assertThat(charged(books(room))).isEqualTo(toBob);
  }

  @Test
  void voidsThatSeemToReofferEachOtherAreSent() {
    restore(books(reoffer(history(), "1", "")));
    enter("1-R");
    reoffer(room, "1-R", "1");

    assertThat(resent()).extracting(Settlement::getLot).containsExactlyInAnyOrder("1", "1-R");
  }

  void restore(List<Settlement> books) {
    room.entry(OwnerCommands.restored(1));
    give(books);
  }

  void enter(String lots) {
    for (String id : lots == null ? new String[0] : lots.split(" ")) {
      room.open(terms(), lot(id).setEndsAt(at("22:00:00")));
    }
  }

  /** Returns the answer to the first. */
  Result give(List<Settlement> books) {
    return books.stream()
        .map(booking -> parse(room.entry(OwnerCommands.booked(booking)).getFirst()))
        .toList()
        .getFirst();
  }

  void resend() {
    room.entry(OwnerCommands.resend(Saleroom.SALE, ""));
  }

  List<Settlement> resent() {
    resend();
    return books(room);
  }

  List<Settlement> sendable() {
    return Histories.sendable(room);
  }
}
