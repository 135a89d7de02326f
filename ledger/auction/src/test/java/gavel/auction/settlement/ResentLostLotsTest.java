package gavel.auction.settlement;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.lot;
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
import gavel.protocol.auction.Command;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.OwnerCommand;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Settlement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Resends as stored logs of format 3 have them, with re-offers guessed or named by an operator. */
class ResentLostLotsTest extends ResendScenarios {
  @Override
  void upgrade() {
    room.entry(OwnerCommands.upgrade(3), OwnerCommands.overruleFully());
  }

  /** Format 3 holds no charges. */
  @Override
  void release() {}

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

  private static Settlement saleOf(String lot, List<Settlement> books) {
    return books.stream().filter(it -> it.getLot().equals(lot)).findFirst().orElseThrow();
  }

  /** Gives the books in which Bob has lot 1, with an operator's word on its re-offer. */
  private Result name(String reoffer) {
    return name(toBob.getFirst(), reoffer);
  }

  @Override
  Result name(Settlement booking, String reoffer) {
    var word = OwnerCommand.LostReoffer.newBuilder().setLot(reoffer);
    return room.send(
        Command.newBuilder()
            .setOwner(OwnerCommand.newBuilder().setBooked(booking).setLostReoffer(word)));
  }
}
