package gavel.auction.bidding;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.at;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.terms;
import static gavel.protocol.auction.BidKind.MAX;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.OwnerCommands;
import gavel.auction.Saleroom;
import gavel.protocol.auction.Adjust;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.SaleTerms;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ChargesAtTheBidTest {
  private final Saleroom room = Saleroom.of(premium(10), lot("1"), lot("2"), lot("3"));

  private static SaleTerms.Builder premium(int percent) {
    return terms().addPremium(SaleTerms.PremiumTier.newBuilder().setBps(100 * percent));
  }

  private void setPremium(int percent) {
    accepted(room.send(room.staff().setPutSale(premium(percent))));
  }

  private long total(String lot) {
    return room.settlement(lot).getAmounts().getTotal();
  }

  @Test
  void aBuyerPaysTheLesserOfTheChargesAtTheirBidAndAtTheClose() {
    accepted(room.max("A", "1", 200));
    setPremium(30);
    accepted(room.max("B", "1", 190));
    accepted(room.max("A", "2", 200));
    setPremium(20);
    accepted(room.max("A", "3", 200));
    setPremium(25);
    room.runUntil(at("20:00:00"));
    assertThat(total("1")).isEqualTo(pounds(220));
    assertThat(total("2")).isEqualTo(pounds(125));
    assertThat(total("3")).isEqualTo(pounds(120));
    accepted(room.send(room.staff().setAdjust(Adjust.newBuilder().setLot("1").setHammer(100))));
    assertThat(total("1")).isEqualTo(110);
  }

  @Test
  void aRaisedMaximumAcceptsTheNewCharges() {
    accepted(room.max("A", "1", 200));
    setPremium(30);
    accepted(room.max("A", "1", 300));
    room.runUntil(at("20:00:00"));
    assertThat(total("1")).isEqualTo(pounds(130));
  }

  @Test
  void aBidThatWaitedInsideGavelIsChargedAsWhenItWasRead() {
    long readAt = room.now + 100;
    room.now += 200;
    setPremium(30);
    room.now += 200;
    setPremium(40);
    accepted(
        room.sendReadAt(readAt, room.bid("A", "1", pounds(100), MAX).setMaxTotal(pounds(110))));
    accepted(room.sendReadAt(readAt + 200, room.bid("A", "2", pounds(100), MAX)));
    room.runUntil(at("20:00:00"));
    assertThat(total("1")).isEqualTo(pounds(110));
    assertThat(total("2")).isEqualTo(pounds(130));
  }

  @Test
  void aRaiseAboveItsTotalLeavesTheEarlierMaximumAndItsCharges() {
    accepted(room.max("A", "1", 200));
    setPremium(30);
    var raise = room.bid("A", "1", pounds(300), MAX).setMaxTotal(pounds(330));
    assertThat(Saleroom.code(room.send(raise))).isEqualTo("charges_changed");
    room.runUntil(at("20:00:00"));
    assertThat(total("1")).isEqualTo(pounds(110));
  }

  @Test
  void aBidThatWaitedKeepsItsTermsThoughNewOnesAreCheaperAtItsMaximum() {
    long readAt = room.now + 100;
    room.now += 200;
    var upper = SaleTerms.PremiumTier.newBuilder().setFrom(pounds(200)).setBps(100);
    accepted(room.send(room.staff().setPutSale(premium(30).addPremium(upper))));
    accepted(room.sendReadAt(readAt, room.bid("A", "1", pounds(5000), MAX)));
    room.runUntil(at("20:00:00"));
    assertThat(total("1")).isEqualTo(pounds(110));
  }

  @Test
  void aBidThatWaitedKeepsTheTaxCodeThatItsLotHad() {
    var code = SaleTerms.TaxCode.newBuilder().setCode("V").setHammerBps(2000);
    accepted(room.send(room.staff().setPutSale(premium(10).addTaxCodes(code))));
    long readAt = room.now + 100;
    room.now += 200;
    for (String id : List.of("1", "2", "3")) {
      accepted(room.send(room.staff().setPutLot(lot(id).setTaxCode("V"))));
    }
    room.now += 200;
    accepted(room.send(room.staff().setPutLot(lot("3"))));
    accepted(
        room.sendReadAt(readAt, room.bid("A", "1", pounds(100), MAX).setMaxTotal(pounds(110))));
    accepted(room.sendReadAt(readAt, room.bid("A", "2", pounds(100), MAX)));
    accepted(room.max("B", "2", 200));
    assertThat(Saleroom.code(room.sendReadAt(readAt, room.bid("A", "3", pounds(100), MAX))))
        .isEqualTo("charges_changed");
    room.runUntil(at("20:00:00"));
    assertThat(total("1")).isEqualTo(pounds(110));
    assertThat(total("2")).isEqualTo(pounds(143));
  }

  @Test
  void aBidMadeBeforeARiseIsRefusedIfAnyPriceUpToItsMaximumCouldCostMore() {
    long madeAt = room.now + 100;
    room.now += 200;
    var upper = SaleTerms.PremiumTier.newBuilder().setFrom(pounds(200)).setBps(100);
    accepted(room.send(room.staff().setPutSale(premium(30).addPremium(upper))));
    long roseAt = room.now;
    room.now += 200;
    var delayed = room.bid("A", "1", pounds(5000), MAX).setMaxTotal(pounds(5500)).setMadeAt(madeAt);
    assertThat(Saleroom.code(room.send(delayed))).isEqualTo("charges_changed");
    accepted(room.send(room.bid("A", "1", pounds(5000), MAX).setMadeAt(roseAt)));
    accepted(room.send(room.bid("A", "2", pounds(5000), MAX).setMadeAt(Long.MAX_VALUE)));
    room.runUntil(at("20:00:00"));
    assertThat(List.of(total("1"), total("2"))).containsOnly(pounds(130));
  }

  @Test
  void aBidsAgeRefusesItOnlyForARiseWithinThatAge() {
    room.now += 200;
    setPremium(30);
    room.now += 200;
    accepted(room.send(room.bid("A", "1", pounds(100), MAX).setMadeAgo(100)));
    var older = room.bid("A", "2", pounds(100), MAX).setMadeAgo(300).setMadeAt(room.now);
    assertThat(Saleroom.code(room.send(older))).isEqualTo("charges_changed");
  }

  @Test
  void aBidsDateRefusesItOnlyForARateThatItCouldPay() {
    room.now += 200;
    var upper = SaleTerms.PremiumTier.newBuilder().setFrom(pounds(200)).setBps(5000);
    var code = SaleTerms.TaxCode.newBuilder().setCode("V").setHammerBps(2000);
    accepted(room.send(room.staff().setPutSale(premium(5).addPremium(upper).addTaxCodes(code))));
    accepted(room.send(room.staff().setPutLot(lot("3").setTaxCode("V"))));
    room.now += 200;
    accepted(room.send(room.bid("A", "1", pounds(200), MAX).setMadeAt(1)));
    assertThat(Saleroom.code(room.send(room.bid("A", "2", pounds(300), MAX).setMadeAt(1))))
        .isEqualTo("charges_changed");
    assertThat(Saleroom.code(room.send(room.bid("A", "3", pounds(100), MAX).setMadeAt(1))))
        .isEqualTo("charges_changed");
  }

  @Test
  void aBidThatNamesNoTermsAcceptsThoseInForceWhenItIsRead() {
    Command.Builder sentAtTenPercent = room.bid("A", "1", pounds(100), MAX);
    room.now += 200;
    setPremium(30);
    room.now += 200;
    accepted(room.sendReadAt(room.now, sentAtTenPercent));
    room.runUntil(at("20:00:00"));
    assertThat(total("1")).isEqualTo(pounds(130));
  }

  @Test
  void anUnderbidderWhoIsGivenTheLotPaysTheChargesOfTheirOwnBid() {
    accepted(room.max("A", "1", 100));
    setPremium(20);
    accepted(room.max("B", "1", 150));
    setPremium(50);
    accepted(room.max("C", "1", 200));
    setPremium(30);
    accepted(room.max("B", "2", 100));
    accepted(room.max("D", "1", 300));
    accepted(room.max("E", "3", 100));
    room.runUntil(at("20:00:00"));
    setPremium(5);
    assertThat(Stream.of("A", "B", "C", "D", "E").map(buyer -> adjusted(room, to(buyer, 100))))
        .containsExactly(110L, 120L, 130L, 130L, 130L);
    assertThat(room.history("1"))
        .filteredOn(event -> event.getType() == Event.Type.BID_ACCEPTED)
        .map(Event::getChargeChanges)
        .containsExactly(0, 1, 2, 3);
  }

  @Test
  void anUnderbidderKeepsTheTaxCodeThatTheirBidCrossed() {
    var code = SaleTerms.TaxCode.newBuilder().setCode("V").setHammerBps(2000);
    accepted(room.send(room.staff().setPutSale(premium(10).addTaxCodes(code))));
    long readAt = room.now + 100;
    room.now += 200;
    accepted(room.send(room.staff().setPutLot(lot("1").setTaxCode("V"))));
    accepted(room.sendReadAt(readAt, room.bid("A", "1", pounds(100), MAX)));
    accepted(room.max("B", "1", 200));
    room.runUntil(at("20:00:00"));
    assertThat(adjusted(room, to("A", 100))).isEqualTo(110);
    assertThat(adjusted(room, to("B", 100))).isEqualTo(130);
  }

  @Test
  void aWinnerWhosePriceIsLoweredPaysNoMoreThanTheirBidsTiers() {
    accepted(room.exact("A", "1", 5000));
    var upper = SaleTerms.PremiumTier.newBuilder().setFrom(pounds(200)).setBps(100);
    accepted(room.send(room.staff().setPutSale(premium(30).addPremium(upper))));
    room.runUntil(at("20:00:00"));
    assertThat(total("1")).isEqualTo(pounds(5108));
    assertThat(adjusted(room, to("A", 100))).isEqualTo(110);
  }

  @Test
  void anUnderbidOfFormat3GetsTheCheapestChargesOfThatTime() {
    Saleroom old = Saleroom.inFormat(3).open(premium(20), lot("1"));
    accepted(old.send(old.staff().setPutSale(premium(10))));
    accepted(old.max("A", "1", 100));
    accepted(old.send(old.staff().setPutSale(premium(30))));
    accepted(old.max("B", "1", 200));
    old.runUntil(at("20:00:00"));
    assertThat(adjusted(old, to("A", 100))).isEqualTo(130);
    accepted(old.upgrade().send(old.staff().setPutSale(premium(5))));
    assertThat(adjusted(old, to("A", 100))).isEqualTo(110);
    assertThat(adjusted(old, to("B", 100))).isEqualTo(130);
  }

  @Test
  void aWinnerOfFormat2DoesNotGainFromACutAfterTheClose() {
    Saleroom old = Saleroom.inFormat(2).open(premium(20), lot("1"));
    accepted(old.max("A", "1", 100));
    old.runUntil(at("20:00:00"));
    accepted(old.send(old.staff().setPutSale(premium(10))));
    assertThat(adjusted(old.upgrade(), to("A", 200))).isEqualTo(240);
  }

  @Test
  void staffGiveTheAmountsOfARecoveredCloseWhoseTermsAreLost() {
    Saleroom lost = Saleroom.of(premium(30), lot("1"));
    accepted(lost.exact("B", "1", 200));
    lost.runUntil(at("20:00:00"));
    accepted(room.max("A", "1", 100));
    room.entry(
        OwnerCommands.restored(1), OwnerCommands.booked(lost.settlement("1").getSettlement()));
    assertThat(adjusted(room, to("A", 200))).isEqualTo(220);
    assertThat(adjusted(room, to("B", 200))).isEqualTo(260);
    for (var unknown : List.of(to("B", 100), to("B", 100).setPremium(pounds(30)))) {
      assertThat(Saleroom.code(room.send(room.staff().setAdjust(unknown))))
          .isEqualTo("terms_unknown");
    }
    assertThat(adjusted(room, to("B", 100).setPremium(pounds(30)).setTax(0))).isEqualTo(130);
  }

  private static Adjust.Builder to(String buyer, long pounds) {
    return Adjust.newBuilder().setLot("1").setBidder(buyer).setHammer(pounds(pounds));
  }

  /** The total, in pounds. */
  private static long adjusted(Saleroom room, Adjust.Builder adjust) {
    Result result = accepted(room.send(room.staff().setAdjust(adjust)));
    return result.getSettlement().getAmounts().getTotal() / pounds(1);
  }
}
