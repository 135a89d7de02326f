package gavel.auction;

import static gavel.auction.Histories.adjust;
import static gavel.auction.Histories.books;
import static gavel.auction.Histories.charged;
import static gavel.auction.Histories.history;
import static gavel.auction.Histories.laterVoid;
import static gavel.auction.Histories.reoffer;
import static gavel.auction.Histories.reofferedAs9000;
import static gavel.auction.Histories.sell;
import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.at;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.parse;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.auction.Command;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.OwnerCommand;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Settlement;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A shard recovers from one history's books, and then resends to those of another, as stored logs
 * of format 3 have it. {@link DisputesTest} has today's rules.
 */
class ResentLostLotsTest {
  private final Saleroom room = Saleroom.withFirstRules();
  private final List<Settlement> toBob = books(sell(history(), "1", "bob"));

  ResentLostLotsTest() {
    room.entry(AuctionMachine.upgrade(3), AuctionMachine.overruleFully());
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

    assertThat(books(room)).containsExactly(other.getFirst());
    assertThat(resent()).isEqualTo(other);
  }

  @Test
  void aKeptBookingThatNoReceiverHasRefusedStands() {
    List<Settlement> toAnn = books(sell(history(), "1", "ann"));
    give(toAnn);

    assertThat(Saleroom.code(give(toBob))).isEqualTo("booking_differs");

    assertThat(resent()).isEqualTo(toAnn);
  }

  @ParameterizedTest
  @CsvSource({"1,", "1,1-R", ",", ",1", ",1-R", ",1 1-R", ",1-R 1"})
  void aLostReofferWaitsForItsVoidAndGoesWithIt(String inBackup, String enteredAgain) {
    enter(inBackup);
    give(books(sell(reoffer(history(), "1", ""), "1-R", "ann")));
    enter(enteredAgain);

    resend();

    assertThat(sendable()).extracting(Settlement::getLot).containsExactly("1");
    give(toBob);
    assertThat(books(room)).extracting(Settlement::getOutcome).containsExactly(LotStatus.WITHDRAWN);
    assertThat(charged(resent())).isEqualTo(toBob);
    if (room.machine.view(Saleroom.SALE, "1-R") == null) {
      enter("1-R");
    }
    assertThat(room.view("1-R").getStatus()).isEqualTo(LotStatus.WITHDRAWN);
  }

  @Test
  void soDoesTheLostReofferOfAReoffer() {
    enter("1");
    give(books(sell(reoffer(reoffer(history(), "1", ""), "1-R", ""), "1-R-R", "ann")));

    resend();

    assertThat(sendable()).extracting(Settlement::getLot).containsExactly("1");
    give(toBob);
    assertThat(charged(resent())).isEqualTo(toBob);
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

    assertThat(charged(books(room))).extracting(Settlement::getLot).containsExactly("1-R");
  }

  @Test
  void aReofferWhoseSequenceWasLostGoesWithItsVoid() {
    Saleroom old = reoffer(Saleroom.withFirstRules().open(terms(), lot("1")), "1", "");
    books(old);
    old.entry(AuctionMachine.restored(1));
    old.entry(
        AuctionMachine.booked(books(sell(reoffer(history(), "1", ""), "1-R", "ann")).getLast()));
    old.upgrade().entry(AuctionMachine.overruleFully(), AuctionMachine.resend(Saleroom.SALE, ""));

    old.entry(AuctionMachine.booked(toBob.getFirst()));

    assertThat(old.view("1-R").getStatus()).isEqualTo(LotStatus.WITHDRAWN);
    assertThat(charged(books(old))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1,", "1,9000", ",", ",1", ",9000", ",1 9000", ",9000 1"})
  void aLostReofferThatStaffNamedWaitsForItsVoid(String inBackup, String enteredAgain) {
    enter(inBackup);
    List<Settlement> lost = reofferedAs9000();
    restore(lost);
    enter(enteredAgain);

    resend();

    assertThat(sendable()).extracting(Settlement::getLot).containsExactly("1");
    assertThat(give(toBob).getRefusal().getDetail()).contains("finish the upgrade");
    assertThat(sendable()).extracting(Settlement::getLot).containsExactly("1");

    assertThat(name("9000").hasSettlement()).as("overruled").isTrue();
    assertThat(charged(books(room))).extracting(Settlement::getLot).containsExactly("2");
    assertThat(charged(resent())).containsExactlyInAnyOrder(toBob.getFirst(), saleOf("2", lost));
    if (room.machine.view(Saleroom.SALE, "9000") == null) {
      enter("9000");
    }
    assertThat(room.view("9000").getStatus()).isEqualTo(LotStatus.WITHDRAWN);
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

    accepted(name(""));

    assertThat(charged(books(room))).extracting(Settlement::getLot).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1", "900", "\t"})
  void aLotThatCannotBeTheReofferChangesNothing(String lot) {
    restore(reofferedAs9000());
    resend();

    assertThat(Saleroom.code(name(lot))).isEqualTo("booking_differs");

    assertThat(sendable()).extracting(Settlement::getLot).containsExactly("1");
  }

  @Test
  void aNamedReofferOfAReofferGoesWithTheFirstVoid() {
    enter("1");
    restore(books(sell(reoffer(reoffer(history(), "1", ""), "1-R", "9000"), "9000", "ann")));
    resend();
    assertThat(Saleroom.code(give(toBob))).isEqualTo("booking_differs");

    accepted(name("9000"));

    assertThat(charged(books(room))).isEmpty();
    assertThat(charged(resent())).isEqualTo(toBob);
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
    name(other, reoffer);
    assertThat(room.view(reoffer).getStatus()).isEqualTo(LotStatus.WITHDRAWN);
    assertThat(charged(books(room))).isEmpty();
  }

  @Test
  void aBookingThatWasLoggedWithNoWordOnReoffersStillOverrules() {
    restore(reofferedAs9000());
    resend();
    var logged = OwnerCommand.newBuilder().setBooked(toBob.getFirst());

    accepted(room.send(Command.newBuilder().setOwner(logged)));

    assertThat(resent()).contains(toBob.getFirst());
  }

  @Test
  void aLostVoidGivesWayToAnotherVoidOnlyWithItsReoffer() {
    restore(reofferedAs9000());
    resend();
    Settlement other = laterVoid().getFirst();
    assertThat(Saleroom.code(give(List.of(other)))).isEqualTo("booking_differs");

    name(other, "9000");

    assertThat(charged(books(room))).extracting(Settlement::getLot).containsExactly("2");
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
    accepted(name(""));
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

  private static Settlement saleOf(String lot, List<Settlement> books) {
    return books.stream().filter(it -> it.getLot().equals(lot)).findFirst().orElseThrow();
  }

  private void restore(List<Settlement> books) {
    room.entry(AuctionMachine.restored(1));
    give(books);
  }

  /** Gives the books in which Bob has lot 1, with an operator's word on its re-offer. */
  private Result name(String reoffer) {
    return name(toBob.getFirst(), reoffer);
  }

  private Result name(Settlement booking, String reoffer) {
    var word = OwnerCommand.LostReoffer.newBuilder().setLot(reoffer);
    return room.send(
        Command.newBuilder()
            .setOwner(OwnerCommand.newBuilder().setBooked(booking).setLostReoffer(word)));
  }

  private void enter(String lots) {
    for (String id : lots == null ? new String[0] : lots.split(" ")) {
      room.open(terms(), lot(id).setEndsAt(at("22:00:00")));
    }
  }

  /** Returns the answer to the first. */
  private Result give(List<Settlement> books) {
    return books.stream()
        .map(booking -> parse(room.entry(AuctionMachine.booked(booking)).getFirst()))
        .toList()
        .getFirst();
  }

  private void resend() {
    room.entry(AuctionMachine.resend(Saleroom.SALE, ""));
  }

  private List<Settlement> resent() {
    resend();
    return books(room);
  }

  private List<Settlement> sendable() {
    return Histories.sendable(room);
  }
}
