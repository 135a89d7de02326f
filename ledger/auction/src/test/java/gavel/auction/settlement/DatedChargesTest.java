package gavel.auction.settlement;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.at;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.Saleroom;
import gavel.protocol.auction.Adjust;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.Reoffer;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.SaleTerms;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each buyer is charged by the terms of their own bid, of the close, or of the after-sale. */
class DatedChargesTest {
  private Saleroom room = Saleroom.of(terms(), lot("1"));

  private void premium(int percent) {
    room.tickUntil(room.now + 10);
    var tier = SaleTerms.PremiumTier.newBuilder().setBps(100 * percent);
    accepted(room.send(room.staff().setPutSale(terms().addPremium(tier))));
    room.tickUntil(room.now + 10);
  }

  private long premiumOf(String buyer, long hammer) {
    room.put(BidderSpec.newBuilder().setBidder(buyer));
    var adjust = Adjust.newBuilder().setLot("1").setBidder(buyer).setHammer(pounds(hammer));
    Result result = accepted(room.send(room.staff().setAdjust(adjust)));
    return result.getSettlement().getAmounts().getPremium() / 100;
  }

  @Test
  void aBuyerWhoNeverBidPaysWhatWasInForceAtTheClose() {
    premium(10);
    room.max("ada", "1", 100);
    premium(20);
    room.runUntil(at("20:00:01"));
    premium(30);
    assertThat(premiumOf("ben", 100)).isEqualTo(20);
    assertThat(premiumOf("ada", 100)).isEqualTo(10);
  }

  @Test
  void anAfterSaleOfACancelledLotHasTheChargesOfItsDay() {
    premium(25);
    room.max("ada", "1", 100);
    room.runUntil(at("20:00:01"));
    accepted(room.send(room.staff().setAdjust(Adjust.newBuilder().setLot("1").setCancel(true))));
    premium(15);
    assertThat(premiumOf("ben", 100)).isEqualTo(15);
    premium(40);
    assertThat(premiumOf("ben", 200)).isEqualTo(30);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aBidFromFormat3HasTheChargesOfItsOwnTime(int reoffers) {
    room = Saleroom.inFormat(3).open(terms(), lot("1"));
    premium(25);
    room.max("ada", "1", 100);
    room.max("ben", "1", 200);
    premium(30);
    room.upgrade();
    String id = "1";
    for (int i = 0; i < reoffers; i++, id += "-R") {
      accepted(
          room.send(room.staff().setReoffer(Reoffer.newBuilder().setLot(id).setCarryBids(true))));
    }
    room.runUntil(at("20:00:01"));
    assertThat(room.settlement(id).getAmounts().getPremium()).isEqualTo(2750);
    var adjust = Adjust.newBuilder().setLot(id).setBidder("ada").setHammer(pounds(100));
    accepted(room.send(room.staff().setAdjust(adjust)));
    assertThat(room.settlement(id).getAmounts().getPremium()).isEqualTo(pounds(25));
  }
}
