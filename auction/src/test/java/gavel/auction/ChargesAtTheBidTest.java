package gavel.auction;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.at;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.auction.Adjust;
import gavel.protocol.auction.SaleTerms;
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
}
