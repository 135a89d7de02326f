package gavel.auction.settlement;

import static gavel.auction.Saleroom.SALE;
import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.at;
import static gavel.auction.Saleroom.code;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.query;
import static gavel.auction.Saleroom.terms;
import static gavel.auction.settlement.Histories.books;
import static gavel.auction.settlement.Histories.history;
import static gavel.auction.settlement.Histories.sell;
import static gavel.auction.settlement.Histories.sendable;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.OwnerCommands;
import gavel.auction.Saleroom;
import gavel.protocol.Outcomes;
import gavel.protocol.auction.Adjust;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Reoffer;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.SaleSummary;
import gavel.protocol.auction.Settlement;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Cancellations and after-sales, and that the goods never carry two charges. */
class AfterSaleTest {
  @Test
  void aReofferIsNotChargedBeforeTheBooksHaveTheCancellation() {
    Saleroom room = history();
    accepted(room.max("bob", "1", 150));
    books(sell(room, "1", "ann"));
    accepted(cancel(room));
    accepted(offerAgain(room));
    room.runUntil(room.end("1-R"));
    assertThat(room.settlement("1-R").getBuyer()).isEqualTo("bob");
    assertThat(sendable(room)).singleElement().matches(Outcomes::isCancellation);

    books(room);
    room.entry(OwnerCommands.resend(SALE, ""));
    assertThat(books(room))
        .extracting(it -> it.getLot() + " " + Outcomes.word(it))
        .containsExactly("1 sold", "1 cancelled", "1-R sold");
  }

  @Test
  void aVoidedReofferIsSentAfterTheOldLotsCancellation() {
    Saleroom room = sell(history(), "1", "ann");
    accepted(cancel(room));
    accepted(offerAgain(room));

    Histories.reoffer(room, "1-R", "third");

    assertThat(books(room))
        .extracting(it -> it.getLot() + " " + Outcomes.word(it))
        .containsExactly("1 sold", "1 cancelled", "1-R void");
  }

  @Test
  void soItIsInASaleWhereARecoveryFoundTheVoidOfOtherGoods() {
    Saleroom lost = history();
    Saleroom room = history();
    List.of(lost, room).forEach(it -> accepted(it.send(it.staff().setPutLot(lot("jug")))));
    room.entry(OwnerCommands.booked(books(Histories.reoffer(lost, "jug", "ewer")).getFirst()));
    accepted(cancel(sell(room, "1", "ann")));
    accepted(offerAgain(room));
    Histories.reoffer(room, "1-R", "third");

    room.entry(OwnerCommands.resend(SALE, ""));

    assertThat(books(room))
        .extracting(it -> it.getLot() + " " + Outcomes.word(it))
        .containsSubsequence("jug void", "1 sold", "1 cancelled", "1-R void");
  }

  @Test
  void aRecoveredVoidOfAReofferAndTheOldLotDoNotWaitForEachOther() {
    assertThat(resentBesideALostVoid())
        .containsExactlyInAnyOrder("1 sold", "1 cancelled", "1-R void");
  }

  /** An open bug: the old lot's charge waits for any lost void, which must therefore go first. */
  @Test
  @Tag("known-limit")
  void thatVoidStillGoesFirst() {
    assertThat(resentBesideALostVoid()).startsWith("1-R void");
  }

  private static List<String> resentBesideALostVoid() {
    Saleroom lost = history();
    Saleroom room = history();
    for (Saleroom each : List.of(lost, room)) {
      accepted(cancel(sell(each, "1", "ann")));
      accepted(offerAgain(each));
      books(each);
    }
    room.entry(OwnerCommands.booked(books(Histories.reoffer(lost, "1-R", "third")).getFirst()));

    room.entry(OwnerCommands.resend(SALE, ""));

    return books(room).stream().map(it -> it.getLot() + " " + Outcomes.word(it)).toList();
  }

  @Test
  void aResendWhileACancellationIsPendingDoesNotMakeTheReofferWaitForItself() {
    Saleroom room = history();
    accepted(room.max("bob", "1", 150));
    sell(room, "1", "ann");
    accepted(cancel(room));
    accepted(offerAgain(room));
    room.runUntil(room.end("1-R"));

    room.entry(OwnerCommands.resend(SALE, ""));

    assertThat(books(room))
        .extracting(it -> it.getLot() + " " + Outcomes.word(it))
        .containsExactly("1 sold", "1 cancelled", "1-R sold");
  }

  @Test
  void aRecoveryTakesAfterSalesAndCancellationsFromTheBooks() {
    Saleroom lost = passed();
    accepted(sellTo(lost, "ann"));
    accepted(cancel(lost));
    accepted(sellTo(lost, "ann"));
    Saleroom restored = recover(history(), books(lost));

    assertThat(restored.settlement("1").getBuyer()).isEqualTo("ann");
    assertThat(summary(restored).getSold()).isEqualTo(1);
    assertThat(summary(restored).getPassed() + summary(restored).getCancelled()).isZero();
    assertThat(summary(restored).getChargesHeld()).isFalse();
    assertThat(code(offerAgain(restored))).isEqualTo("closed");
    assertThat(accepted(cancel(restored)).getSettlement().getAmounts().getTotal()).isZero();
  }

  @Test
  void aLotWhoseSecondOfferIsOnlyInTheBooksCannotBeSold() {
    Saleroom lost = passed();
    accepted(offerAgain(lost));
    accepted(lost.max("bob", "1-R", 100));
    lost.runUntil(lost.end("1-R"));
    assertThat(code(sellTo(recover(history(), books(lost)), "ann"))).isEqualTo("closed");
  }

  @Test
  void anAfterSaleInTheBooksWithdrawsTheOtherHistorysSecondOffer() {
    Saleroom lost = passed();
    accepted(sellTo(lost, "ann"));
    Saleroom other = passed();
    accepted(offerAgain(other));
    recover(other, books(lost));
    assertThat(other.view("1-R").getStatus()).isEqualTo(LotStatus.WITHDRAWN);
    assertThat(summary(other).getChargesHeld()).isTrue();
  }

  @Test
  void aSecondOfferInTheBooksHoldsTheOtherHistorysAfterSale() {
    Saleroom lost = passed();
    accepted(offerAgain(lost));
    accepted(lost.max("bob", "1-R", 100));
    lost.runUntil(lost.end("1-R"));
    Saleroom other = passed();
    accepted(sellTo(other, "ann"));
    recover(other, books(lost));
    assertThat(sendable(other)).isEmpty();
    assertThat(other.settlement("1").getBuyer()).isEmpty();
    assertThat(summary(other).getChargesHeld()).isTrue();
  }

  @Test
  void anEarlierBuildsLogReplaysAsItWasAnswered() {
    Saleroom room = Saleroom.inFormat(4).open(terms(), lot("1").setConsignor("V1"));
    room.runUntil(at("20:00:00"));
    assertThat(room.settlement("1").getSettlement().getConsignor()).isEmpty();
    assertThat(code(sellTo(room, "ann"))).isEqualTo("not_sold");
    room.entry(OwnerCommands.takeOver(true, 4));
    accepted(sellTo(room, "ann"));
  }

  private static Saleroom recover(Saleroom room, List<Settlement> books) {
    room.entry(OwnerCommands.restored(1));
    books.forEach(booking -> room.entry(OwnerCommands.booked(booking)));
    return room;
  }

  private static Saleroom passed() {
    Saleroom room = history();
    room.runUntil(at("20:00:00"));
    return room;
  }

  private static SaleSummary summary(Saleroom room) {
    return room.ask(query(Query.Kind.SUMMARY)).getSummary();
  }

  private static Result sellTo(Saleroom room, String buyer) {
    accepted(room.put(BidderSpec.newBuilder().setBidder(buyer)));
    return room.send(
        room.staff()
            .setAdjust(Adjust.newBuilder().setLot("1").setBidder(buyer).setHammer(pounds(90))));
  }

  private static Result cancel(Saleroom room) {
    return room.send(room.staff().setAdjust(Adjust.newBuilder().setLot("1").setCancel(true)));
  }

  private static Result offerAgain(Saleroom room) {
    return room.send(room.staff().setReoffer(Reoffer.newBuilder().setLot("1").setCarryBids(true)));
  }
}
