package gavel.auction;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.at;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.parse;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.protocol.auction.Adjust;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.Reoffer;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Settlement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard recovers from one history's books, and then resends to those of another. */
class ResentLostLotsTest {
  private final Saleroom room = new Saleroom();
  private final List<Settlement> toBob = books(sell(history(), "1", "bob"));

  ResentLostLotsTest() {
    room.entry(AuctionMachine.overruleFully());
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

  /** Expected to fail: its booking is the same as that of any other lost lot. */
  @Test
  void aLostReofferThatStaffNamedWaitsForItsVoid() {
    enter("1");
    give(books(sell(reoffer(history(), "1", "9000"), "9000", "ann")));

    resend();

    List<String> first = sendable().stream().map(Settlement::getLot).toList();
    assertThat(first).contains("1");
    assertThatThrownBy(() -> assertThat(first).doesNotContain("9000"))
        .isInstanceOf(AssertionError.class);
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
    return sendable(room);
  }

  private static List<Settlement> sendable(Saleroom room) {
    return room.machine.pendingSettlements(0, 1000).stream()
        .filter(it -> !room.machine.awaitsItsSettlement(it))
        .toList();
  }

  /** Delivers all that is pending, and returns it as the receiver would. */
  private static List<Settlement> books(Saleroom room) {
    List<Settlement> books = new ArrayList<>();
    while (room.machine.unsettledLots() > 0) {
      List<Settlement> sent = sendable(room);
      assertThat(sent).isNotEmpty();
      room.entry(AuctionMachine.settled(sent.stream().map(Settlement::getSequence).toList()));
      sent.forEach(
          it ->
              books.add(it.toBuilder().setSequence(Outbox.told(it)).clearPublicSequence().build()));
    }
    return books;
  }

  private static List<Settlement> charged(List<Settlement> books) {
    return books.stream().filter(it -> it.getOutcome() == LotStatus.SOLD).toList();
  }

  private static Saleroom history() {
    return Saleroom.of(terms(), lot("1"));
  }

  private static Saleroom sell(Saleroom room, String lot, String buyer) {
    accepted(room.max(buyer, lot, 200));
    room.runUntil(at("20:00:00"));
    return room;
  }

  private static Saleroom reoffer(Saleroom room, String lot, String as) {
    accepted(room.send(room.staff().setReoffer(Reoffer.newBuilder().setLot(lot).setNewLot(as))));
    return room;
  }

  private static Saleroom adjust(Saleroom room, long hammer) {
    var adjust = Adjust.newBuilder().setLot("1").setHammer(pounds(hammer));
    accepted(room.send(room.staff().setAdjust(adjust)));
    return room;
  }
}
