package gavel.auction.settlement;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.at;
import static gavel.auction.Saleroom.code;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.query;
import static gavel.auction.Saleroom.terms;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.OwnerCommands;
import gavel.auction.Saleroom;
import gavel.protocol.auction.Adjust;
import gavel.protocol.auction.Amounts;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.BidSource;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.BuyerClass;
import gavel.protocol.auction.Charge;
import gavel.protocol.auction.ClientBid;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.auction.Settlement;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChargeLinesTest {
  private static SaleTerms.PremiumTier.Builder tier(long from, int bps) {
    return SaleTerms.PremiumTier.newBuilder().setFrom(pounds(from)).setBps(bps);
  }

  private static Charge.Builder charge(String code) {
    return Charge.newBuilder().setCode(code).setTitle(code);
  }

  private static SaleTerms.Builder art() {
    return terms()
        .addPremium(tier(0, 2_600))
        .setTaxBps(2_000)
        .addCharges(
            charge("royalty")
                .addTiers(tier(0, 400))
                .addTiers(tier(50_000, 300))
                .setThreshold(pounds(1_000))
                .setCap(pounds(12_500)));
  }

  private static SaleTerms.Builder online() {
    return terms()
        .addPremium(tier(0, 2_000))
        .addCharges(
            charge("online")
                .setEveryLot(true)
                .addSources(BidSource.INTERNET)
                .setFlat(pounds(5))
                .setTaxBps(2_000))
        .addBuyerClasses(BuyerClass.newBuilder().setCode("trade").addExemptFrom("premium"));
  }

  /**
   * Checks that the settlement, what is delivered and the statement agree, and gives their lines.
   */
  private static String lines(Saleroom room) {
    room.runUntil(at("20:00:00"));
    Amounts owed = room.settlement("1").getAmounts();
    String buyer = room.settlement("1").getBuyer();
    assertThat(
            room.ask(query(Query.Kind.INVOICE).setBidder(buyer))
                .getInvoice()
                .getLines(0)
                .getAmounts())
        .isEqualTo(owed);
    assertThat(Settlements.amounts(room.machine.pendingSettlements(0, 100).getLast()))
        .isEqualTo(owed);
    assertThat(owed.getHammer() + owed.getPremium() + owed.getTax()).isEqualTo(owed.getTotal());
    return owed.getLinesList().stream()
            .map(it -> it.getCode() + " " + it.getAmount())
            .collect(joining(", "))
        + " = "
        + owed.getTotal();
  }

  private static Saleroom painting(long hammer) {
    Saleroom room = Saleroom.of(art(), lot("1").addCharges("royalty"));
    accepted(room.exact("A", "1", hammer));
    return room;
  }

  @Test
  void aRoyaltyHasTiersAThresholdAndACapAndOnlyTheLotsThatNameIt() {
    assertThat(lines(painting(60_000)))
        .isEqualTo("premium 1560000, royalty 230000, tax 312000 = 8102000");
    assertThat(lines(painting(950))).isEqualTo("premium 24700, tax 4940 = 124640");
    assertThat(lines(painting(1_000_000))).contains("royalty 1250000,");
    Saleroom room = Saleroom.of(art(), lot("1"));
    room.exact("A", "1", 60_000);
    assertThat(lines(room)).doesNotContain("royalty");
  }

  @Test
  void aPremiumMayHaveAMinimum() {
    var least = charge("least").setEveryLot(true).setReplacesPremium(true).addTiers(tier(0, 2_000));
    Saleroom room = Saleroom.of(terms().addCharges(least.setMinimum(pounds(29))), lot("1"));
    room.exact("A", "1", 100);
    assertThat(lines(room)).isEqualTo("premium 2900, tax 0 = 12900");
  }

  @Test
  void anExemptBuyerPaysNoTax() {
    var terms =
        terms()
            .addPremium(tier(0, 1_500))
            .addTaxCodes(
                SaleTerms.TaxCode.newBuilder().setCode("all").setHammerBps(700).setPremiumBps(700))
            .addBuyerClasses(BuyerClass.newBuilder().setCode("resale").addExemptFrom("tax"));
    for (String buyerClass : List.of("", "resale")) {
      Saleroom room = Saleroom.of(terms, lot("1").setTaxCode("all"));
      accepted(room.put(BidderSpec.newBuilder().setBidder("A").setBuyerClass(buyerClass)));
      room.exact("A", "1", 1_000);
      assertThat(lines(room)).endsWith(buyerClass.isEmpty() ? "= 123050" : "= 115000");
    }
  }

  @Test
  void aFeeFollowsTheSourceOfEachBuyersBid() {
    Saleroom room = Saleroom.of(online(), lot("1"));
    room.exact("A", "1", 100);
    room.put(BidderSpec.newBuilder().setBidder("B"));
    room.put(BidderSpec.newBuilder().setBidder("C").setBuyerClass("trade"));
    accepted(
        room.send(
            room.staff()
                .setClientBid(
                    ClientBid.newBuilder()
                        .setLot("1")
                        .setBidder("B")
                        .setAmount(pounds(200))
                        .setTelephone(true))));
    assertThat(lines(room)).isEqualTo("premium 4000, tax 0 = 24000");
    assertThat(adjusted(room, Adjust.newBuilder().setBidder("A")))
        .isEqualTo("premium 4000, online 500, tax 100 = 24600");
    assertThat(adjusted(room, Adjust.newBuilder().setPremium(1_000)))
        .isEqualTo("premium 1000, online 500, tax 100 = 21600");
    assertThat(adjusted(room, Adjust.newBuilder().setTax(0)))
        .isEqualTo("premium 1000, online 500, tax 0 = 21500");
    assertThat(adjusted(room, Adjust.newBuilder().setBidder("C")))
        .isEqualTo("premium 0, tax 0 = 20000");
    accepted(room.send(room.staff().setAdjust(Adjust.newBuilder().setLot("1").setCancel(true))));
    assertThat(room.settlement("1").getAmounts()).isEqualTo(Amounts.getDefaultInstance());
  }

  private static String adjusted(Saleroom room, Adjust.Builder adjust) {
    accepted(room.send(room.staff().setAdjust(adjust.setLot("1"))));
    return lines(room);
  }

  @Test
  void nobodyPaysForAFeeOrALostExemptionThatFollowedTheirBid() {
    Saleroom room = Saleroom.of(online(), lot("1"));
    room.put(BidderSpec.newBuilder().setBidder("A").setBuyerClass("trade"));
    var bid = room.bid("A", "1", pounds(100), BidKind.EXACT);
    assertThat(code(room.send(bid.setMaxTotal(10_599)))).isEqualTo("charges_changed");
    accepted(room.send(bid.setKey("again").setMaxTotal(10_600)));
    room.put(BidderSpec.newBuilder().setBidder("A").setBuyerClass(""));
    long edition = room.ask(query(Query.Kind.SALE)).getSale().getEdition();
    room.now++;
    accepted(
        room.send(
            room.staff()
                .setPutSale(online().addCharges(charge("storage").setEveryLot(true).setFlat(1)))));
    room.now++;
    assertThat(code(room.send(room.bid("B", "1", pounds(200), BidKind.EXACT).setEdition(edition))))
        .isEqualTo("charges_changed");
    assertThat(lines(room)).isEqualTo("premium 0, online 500, tax 100 = 10600");
  }

  @Test
  void whatIsUnknownOrReliedOnIsRefused() {
    Saleroom room = painting(100);
    assertThat(code(room.send(room.staff().setPutLot(lot("2").addCharges("other")))))
        .isEqualTo("invalid");
    assertThat(code(room.put(BidderSpec.newBuilder().setBidder("A").setBuyerClass("other"))))
        .isEqualTo("invalid");
    assertThat(code(room.send(room.staff().setPutLot(lot("1"))))).isEqualTo("lot_conflict");
    assertThat(code(room.send(room.staff().setPutSale(art().clearCharges()))))
        .isEqualTo("terms_fixed");
    for (Charge.Builder bad :
        List.of(
            charge("tax"),
            charge("a b"),
            charge("x").setMinimum(2).setCap(1),
            charge("x").addTiers(tier(0, 9_700)),
            charge("x").setReplacesPremium(true).setThreshold(1))) {
      assertThat(code(room.send(room.staff().setPutSale(art().addCharges(bad)))))
          .isEqualTo("invalid");
    }
  }

  @Test
  void aRecoveryTakesAFeeThatIsFarOverItsHammerPriceWithOrWithoutItsLines() {
    var terms = terms().addCharges(charge("crate").setEveryLot(true).setFlat(pounds(900)));
    Saleroom lost = Saleroom.of(terms, lot("1"));
    lost.exact("A", "1", 100);
    lines(lost);
    Settlement booked = lost.machine.pendingSettlements(0, 1).getFirst();
    for (Settlement booking : List.of(booked, booked.toBuilder().clearLines().build())) {
      Saleroom room = Saleroom.of(terms, lot("1"));
      room.entry(OwnerCommands.restored(1));
      accepted(Saleroom.parse(room.entry(OwnerCommands.booked(booking)).getFirst()));
      assertThat(room.settlement("1").getAmounts()).isEqualTo(Settlements.amounts(booking));
    }
  }
}
