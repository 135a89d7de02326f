package gavel.auction.state;

import gavel.protocol.auction.Amounts;
import gavel.protocol.auction.Charge;
import gavel.protocol.auction.ChargeLine;
import gavel.protocol.auction.ChargedAs;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.auction.store.ChargeTerms;
import java.util.ArrayList;
import java.util.List;

/**
 * What one buyer owes for one lot, line by line. In a sale with only a premium and tax there are no
 * lines. The pages' money.js must agree with this. See journal/charge-lines.md.
 */
public final class ChargeLines {
  public static final String PREMIUM = "premium";
  public static final String TAX = "tax";
  public static final int MAX_CHARGES = 12;

  /** The most for a flat part or a minimum, which keeps every invoice within a long. */
  public static final long MAX_FLAT = 10_000_000_000L;

  private ChargeLines() {}

  public static boolean isItemised(SaleTerms terms) {
    return terms.getChargesCount() + terms.getBuyerClassesCount() > 0;
  }

  public static Amounts charge(ChargeTerms terms, ChargedAs buyer, long hammer) {
    if (!terms.getItemised()) {
      return Money.charge(terms, hammer);
    }
    long premium = Money.byTiers(terms.getPremiumList(), hammer);
    for (Charge charge : terms.getChargesList()) {
      if (charge.getReplacesPremium() && applies(terms, charge, buyer, hammer)) {
        premium = amount(charge, hammer);
      }
    }
    return withPremium(terms, buyer, hammer, isExempt(terms, buyer, PREMIUM) ? 0 : premium);
  }

  /** The other charges and the tax that go with this premium. */
  public static Amounts withPremium(ChargeTerms terms, ChargedAs buyer, long hammer, long premium) {
    if (!terms.getItemised()) {
      return Money.withTax(terms, hammer, premium);
    }
    List<ChargeLine> others = new ArrayList<>();
    for (Charge charge : terms.getChargesList()) {
      long amount = amount(charge, hammer);
      if (!charge.getReplacesPremium() && amount > 0 && applies(terms, charge, buyer, hammer)) {
        others.add(line(charge.getCode(), charge.getTitle(), amount));
      }
    }
    return itemised(hammer, premium, others, tax(terms, buyer, hammer, premium, others));
  }

  /** The tax that goes with another premium, if the hammer price and the other charges stay. */
  public static long taxOn(ChargeTerms terms, ChargedAs buyer, Amounts due, long premium) {
    return tax(terms, buyer, due.getHammer(), premium, others(due));
  }

  private static long tax(
      ChargeTerms terms, ChargedAs buyer, long hammer, long premium, List<ChargeLine> others) {
    var tax = new Money.Line();
    tax.add(hammer, terms.getHammerTaxBps());
    tax.add(premium, terms.getPremiumTaxBps());
    for (ChargeLine line : others) {
      terms.getChargesList().stream()
          .filter(charge -> charge.getCode().equals(line.getCode()))
          .forEach(charge -> tax.add(line.getAmount(), charge.getTaxBps()));
    }
    return isExempt(terms, buyer, TAX) ? 0 : tax.rounded();
  }

  private static List<ChargeLine> others(Amounts due) {
    return due.getLinesCount() == 0
        ? List.of()
        : due.getLinesList().subList(1, due.getLinesCount() - 1);
  }

  /** The same amounts with another premium and tax. Any other charges stay. */
  public static Amounts restate(Amounts due, long premium, long tax) {
    return due.getLinesCount() == 0
        ? Money.amounts(due.getHammer(), premium, tax)
        : itemised(due.getHammer(), premium, others(due), tax);
  }

  /** Without the other charges. */
  public static long premiumOf(Amounts amounts) {
    return amounts.getLinesCount() == 0 ? amounts.getPremium() : amounts.getLines(0).getAmount();
  }

  /** As {@link Money#isWithinRates}, except that a minimum premium may pass the hammer price. */
  public static boolean isWithinRates(Amounts amounts) {
    long premium = premiumOf(amounts);
    return amounts.getLinesCount() == 0
        ? Money.isWithinRates(amounts)
        : premium >= 0
            && premium <= amounts.getHammer() + MAX_FLAT
            && amounts.getTax() >= 0
            && amounts.getTax() <= amounts.getHammer() + amounts.getPremium();
  }

  /** Whether any lines have the order and the sums that they are given here. */
  public static boolean addUp(Amounts amounts) {
    List<ChargeLine> lines = amounts.getLinesList();
    return lines.isEmpty()
        || (lines.size() >= 2
            && lines.size() <= MAX_CHARGES + 2
            && lines.stream()
                .allMatch(it -> it.getAmount() >= 0 && it.getAmount() <= amounts.getTotal())
            && restate(amounts, premiumOf(amounts), amounts.getTax()).equals(amounts));
  }

  /** The most that any terms make a settlement's premium or its tax. */
  public static long mostFor(long hammer) {
    return 3 * hammer + (MAX_CHARGES + 1) * MAX_FLAT;
  }

  /** Any new or changed charge may, and so may the loss of a lot's own premium or an exemption. */
  static boolean mayCostMore(ChargeTerms terms, ChargeTerms than) {
    return !than.getChargesList().containsAll(terms.getChargesList())
        || !premiums(terms).equals(premiums(than))
        || !terms.getBuyerClassesList().containsAll(than.getBuyerClassesList());
  }

  private static List<Charge> premiums(ChargeTerms terms) {
    return terms.getChargesList().stream().filter(Charge::getReplacesPremium).toList();
  }

  private static boolean applies(ChargeTerms terms, Charge charge, ChargedAs buyer, long hammer) {
    boolean byItsSource =
        buyer.getPlatform().isEmpty()
            ? !buyer.getWithoutBid() && charge.getSourcesList().contains(buyer.getSource())
            : charge.getPlatformsList().contains(buyer.getPlatform());
    return hammer >= charge.getThreshold()
        && (charge.getSourcesCount() + charge.getPlatformsCount() == 0 || byItsSource)
        && !isExempt(terms, buyer, charge.getCode());
  }

  private static boolean isExempt(ChargeTerms terms, ChargedAs buyer, String code) {
    return terms.getBuyerClassesList().stream()
        .anyMatch(
            it ->
                it.getCode().equals(buyer.getBuyerClass())
                    && it.getExemptFromList().contains(code));
  }

  private static long amount(Charge charge, long hammer) {
    long plain = Money.byTiers(charge.getTiersList(), hammer) + charge.getFlat();
    return Math.clamp(
        plain, charge.getMinimum(), charge.getCap() == 0 ? Long.MAX_VALUE : charge.getCap());
  }

  /** The other charges count as premium too, so that those who know no lines still add up. */
  private static Amounts itemised(long hammer, long premium, List<ChargeLine> others, long tax) {
    long all = premium + others.stream().mapToLong(ChargeLine::getAmount).sum();
    return Money.amounts(hammer, all, tax).toBuilder()
        .addLines(line(PREMIUM, "Buyer's premium", premium))
        .addAllLines(others)
        .addLines(line(TAX, "Tax", tax))
        .build();
  }

  private static ChargeLine line(String code, String title, long amount) {
    return ChargeLine.newBuilder().setCode(code).setTitle(title).setAmount(amount).build();
  }
}
