package gavel.auction.settlement;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.at;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.query;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import gavel.auction.OwnerCommands;
import gavel.auction.Saleroom;
import gavel.auction.state.Money;
import gavel.auction.state.SizeLimits;
import gavel.protocol.auction.Adjust;
import gavel.protocol.auction.Amounts;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.Invoice;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.auction.Settlement;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;

class MoneyTest {
  /** Refusals that name a sum are stored, so their bytes may never change. */
  @Property
  void aSumIsWrittenAsAPlainDecimal(@ForAll long amount, @ForAll @IntRange(max = 18) int shift) {
    long sum = amount / (long) Math.pow(10, shift);
    for (String currency : List.of("JPY", "GBP", "KWD", "CLF")) {
      assertThat(Money.format(sum, currency))
          .isEqualTo(
              BigDecimal.valueOf(sum, Money.minorDigits(currency)).toPlainString()
                  + " "
                  + currency);
    }
  }

  @Test
  void taxIsOnThePremium() {
    var terms = terms().addPremium(tier(0, 2400)).setTaxBps(2000);
    assertThat(sell(terms, lot("1")).getTotal()).isEqualTo(128_80);
  }

  @Test
  void aTaxCodeCanTaxTheHammerToo() {
    var code = SaleTerms.TaxCode.newBuilder().setCode("VAT").setHammerBps(2000).setPremiumBps(2000);
    var terms = terms().addPremium(tier(0, 1800)).addTaxCodes(code);
    assertThat(sell(terms, lot("1").setTaxCode("VAT")).getTotal()).isEqualTo(141_60);
  }

  @Test
  void premiumTiersAreMarginal() {
    var terms =
        terms().addPremium(tier(0, 2500)).addPremium(tier(pounds(450_000), 2000)).setTaxBps(2000);
    assertThat(sell(terms, lot("1").setOpening(pounds(500_000))))
        .extracting(Amounts::getPremium, Amounts::getTotal)
        .containsExactly(pounds(122_500), pounds(647_000));
  }

  @Test
  void invoiceExportAndSummaryAllAddUpRoundedLines() {
    var room = Saleroom.of(terms().addPremium(tier(0, 1225)), lot("1"), lot("2"), lot("3"));
    List.of("1", "2", "3").forEach(lot -> room.exact("A", lot, 110));
    room.runUntil(at("20:00:00"));

    assertThat(room.ask(query(Query.Kind.RESULTS)).getLots().getLotsList())
        .map(row -> row.getSettlement().getAmounts().getPremium())
        .containsExactly(13_48L, 13_48L, 13_48L);
    Invoice invoice = room.ask(query(Query.Kind.INVOICE).setBidder("A")).getInvoice();
    assertThat(invoice.getTotals().getPremium()).isEqualTo(40_44);
    assertThat(totals(room)).isEqualTo(invoice.getTotals());
  }

  @Test
  void onlyTheWinnerIsInvoiced() {
    var room = Saleroom.of(terms(), lot("1"));
    room.max("A", "1", 200);
    room.max("B", "1", 300);
    room.max("C", "1", 400);
    room.runUntil(at("20:00:00"));

    assertThat(invoiced(room)).containsExactly("C 32000");
  }

  @Test
  void aWrongPaddleIsAdjustedUnderTheTermsOfTheClose() {
    var room = Saleroom.of(terms().addPremium(tier(0, 2000)), lot("1"), lot("2"));
    room.put(BidderSpec.newBuilder().setBidder("B").setPaddle(86));
    room.exact("A", "1", 100);
    room.exact("A", "2", 100);
    room.runUntil(at("20:00:00"));
    room.entry(OwnerCommands.settled(List.of(1L, 2L)));
    Settlement original = room.settlement("1").getSettlement();
    accepted(room.send(room.staff().setPutSale(terms().addPremium(tier(0, 5000)))));

    var adjust = Adjust.newBuilder().setLot("1").setPaddle(86).setHammer(pounds(200));
    var command = room.staff().setAdjust(adjust);
    accepted(room.send(command));
    room.send(command);

    assertThat(room.settlement("1").getSettlement()).isEqualTo(original);
    assertThat(room.settlement("1").getSettled()).isFalse();
    assertThat(invoiced(room)).containsExactly("A 12000", "B 24000");
    assertThat(totals(room).getTotal()).isEqualTo(pounds(360));
    assertThat(room.machine.pendingSettlements(0, 10))
        .extracting(Settlement::getAdjusts, Settlement::getBuyer, Settlement::getTotal)
        .containsExactly(tuple(original.getId(), "B", pounds(240)));
  }

  @Test
  void aSummaryGivesNoTotalRatherThanAWrongOne() {
    var room = Saleroom.of(terms().addPremium(tier(0, 10_000)).setTaxBps(10_000));
    for (int n = 0; n < 400; n++) {
      room.send(room.staff().setPutLot(lot("" + n).setOpening(SizeLimits.MAX_AMOUNT)));
      accepted(room.send(room.bid("b" + n, "" + n, SizeLimits.MAX_AMOUNT, BidKind.EXACT)));
    }
    room.runUntil(at("20:00:00"));

    assertThat(room.settlement("399").getAmounts().getTotal()).isEqualTo(3 * SizeLimits.MAX_AMOUNT);
    assertThat(room.ask(query(Query.Kind.SUMMARY)).getSummary().hasTotals()).isFalse();
  }

  @Property
  void chargesMatchDecimalArithmetic(
      @ForAll @LongRange(min = 1, max = SizeLimits.MAX_AMOUNT) long hammer,
      @ForAll @LongRange(min = 1, max = SizeLimits.MAX_AMOUNT) long threshold,
      @ForAll @IntRange(max = 10_000) int lower,
      @ForAll @IntRange(max = 10_000) int upper,
      @ForAll @IntRange(max = 10_000) int tax) {
    var terms =
        terms()
            .addPremium(tier(0, lower))
            .addPremium(tier(threshold, upper))
            .addTaxCodes(
                SaleTerms.TaxCode.newBuilder().setCode("T").setHammerBps(tax).setPremiumBps(tax));
    long below = Math.min(hammer, threshold);
    long premium = round(share(below, lower).add(share(hammer - below, upper)));

    assertThat(Money.charge(Money.chargeTerms(terms.build(), "T"), hammer))
        .extracting(Amounts::getPremium, Amounts::getTotal)
        .containsExactly(premium, hammer + premium + round(share(hammer + premium, tax)));
  }

  private static BigDecimal share(long amount, int bps) {
    return BigDecimal.valueOf(amount).multiply(BigDecimal.valueOf(bps, 4));
  }

  private static long round(BigDecimal amount) {
    return amount.setScale(0, RoundingMode.HALF_UP).longValueExact();
  }

  private static SaleTerms.PremiumTier tier(long from, int bps) {
    return SaleTerms.PremiumTier.newBuilder().setFrom(from).setBps(bps).build();
  }

  /** Sells one lot at its opening price. */
  private static Amounts sell(SaleTerms.Builder terms, LotSpec.Builder lot) {
    var room = Saleroom.of(terms, lot);
    room.send(room.bid("A", "1", lot.getOpening(), BidKind.EXACT));
    room.runUntil(at("20:00:00"));
    return room.settlement("1").getAmounts();
  }

  private static Amounts totals(Saleroom room) {
    return room.ask(query(Query.Kind.SUMMARY)).getSummary().getTotals();
  }

  private static List<String> invoiced(Saleroom room) {
    return room.ask(query(Query.Kind.INVOICES)).getInvoices().getInvoicesList().stream()
        .map(invoice -> invoice.getBuyer().getBidder() + " " + invoice.getTotals().getTotal())
        .toList();
  }
}
