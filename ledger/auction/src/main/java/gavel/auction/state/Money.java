package gavel.auction.state;

import gavel.protocol.auction.Amounts;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.auction.store.ChargeTerms;
import java.util.List;
import java.util.stream.Stream;

/** Premium and tax, in whole minor units. */
public final class Money {
  public static final int WHOLE_BPS = 10_000;

  private Money() {}

  /**
   * A currency's decimal places in ISO 4217. The JDK has this table too, but replicas on different
   * JDKs must not disagree about the ladder.
   */
  public static int minorDigits(String currency) {
    return switch (currency) {
      case "BIF", "CLP", "DJF", "GNF", "ISK", "JPY", "KMF", "KRW", "PYG", "RWF", "UGX", "UYI" -> 0;
      case "VND", "VUV", "XAF", "XOF", "XPF" -> 0;
      case "BHD", "IQD", "JOD", "KWD", "LYD", "OMR", "TND" -> 3;
      case "CLF", "UYW" -> 4;
      default -> 2;
    };
  }

  /** It does without BigDecimal, whose first use stops the thread for 30 to 70 ms. */
  public static String format(long amount, String currency) {
    int places = minorDigits(currency);
    var text = new StringBuilder(Long.toUnsignedString(Math.abs(amount)));
    if (places > 0) {
      text.insert(0, "0".repeat(Math.max(0, places + 1 - text.length())));
      text.insert(text.length() - places, '.');
    }
    return text.insert(0, amount < 0 ? "-" : "").append(' ').append(currency).toString();
  }

  public static ChargeTerms chargeTerms(SaleTerms terms, String taxCode) {
    return chargeTerms(terms, taxCode, List.of());
  }

  public static ChargeTerms chargeTerms(SaleTerms terms, String taxCode, List<String> named) {
    var charges =
        ChargeTerms.newBuilder()
            .addAllPremium(terms.getPremiumList())
            .setPremiumTaxBps(terms.getTaxBps());
    for (var code : terms.getTaxCodesList()) {
      if (code.getCode().equals(taxCode)) {
        charges.setHammerTaxBps(code.getHammerBps()).setPremiumTaxBps(code.getPremiumBps());
      }
    }
    if (ChargeLines.isItemised(terms)) {
      charges.setItemised(true).addAllBuyerClasses(terms.getBuyerClassesList());
      terms.getChargesList().stream()
          .filter(it -> it.getEveryLot() || named.contains(it.getCode()))
          .forEach(charges::addCharges);
    }
    return charges.build();
  }

  public static Amounts charge(ChargeTerms terms, long hammer) {
    return withTax(terms, hammer, byTiers(terms.getPremiumList(), hammer));
  }

  static long byTiers(List<SaleTerms.PremiumTier> tiers, long hammer) {
    var line = new Line();
    long rest = hammer;
    for (var tier : tiers.reversed()) {
      if (rest > tier.getFrom()) {
        line.add(rest - tier.getFrom(), tier.getBps());
        rest = tier.getFrom();
      }
    }
    return line.rounded();
  }

  public static Amounts withTax(ChargeTerms terms, long hammer, long premium) {
    var taxLine = new Line();
    taxLine.add(hammer, terms.getHammerTaxBps());
    taxLine.add(premium, terms.getPremiumTaxBps());
    return amounts(hammer, premium, taxLine.rounded());
  }

  public static Amounts amounts(long hammer, long premium, long tax) {
    return Amounts.newBuilder()
        .setHammer(hammer)
        .setPremium(premium)
        .setTax(tax)
        .setTotal(hammer + premium + tax)
        .build();
  }

  /** Whether rates of up to 100% could give these, which keeps every invoice within a long. */
  public static boolean isWithinRates(Amounts amounts) {
    return amounts.getPremium() >= 0
        && amounts.getPremium() <= amounts.getHammer()
        && amounts.getTax() >= 0
        && amounts.getTax() <= amounts.getHammer() + amounts.getPremium();
  }

  /** Whether any rate up to this hammer is higher. If none is, no such hammer costs more. */
  public static boolean hasHigherRate(ChargeTerms terms, ChargeTerms than, long hammer) {
    return terms.getHammerTaxBps() > than.getHammerTaxBps()
        || ChargeLines.mayCostMore(terms, than)
        || terms.getPremiumTaxBps() > than.getPremiumTaxBps()
        || Stream.concat(terms.getPremiumList().stream(), than.getPremiumList().stream())
            .map(SaleTerms.PremiumTier::getFrom)
            .anyMatch(from -> from < hammer && rateAbove(terms, from) > rateAbove(than, from));
  }

  private static int rateAbove(ChargeTerms terms, long amount) {
    for (var tier : terms.getPremiumList().reversed()) {
      if (tier.getFrom() <= amount) {
        return tier.getBps();
      }
    }
    return 0;
  }

  /** Adds a line to a sum, or with a sign of -1 takes it away. Throws rather than overflow. */
  public static Amounts add(Amounts sum, int sign, Amounts line) {
    return Amounts.newBuilder()
        .setTotal(Math.addExact(sum.getTotal(), sign * line.getTotal()))
        .setHammer(sum.getHammer() + sign * line.getHammer())
        .setPremium(sum.getPremium() + sign * line.getPremium())
        .setTax(sum.getTax() + sign * line.getTax())
        .build();
  }

  /** A sum of percentages, kept in two parts because an amount times a rate can pass 2^63. */
  static final class Line {
    private long whole;
    private long tenThousandths;

    void add(long amount, int bps) {
      whole += amount / WHOLE_BPS * bps;
      tenThousandths += amount % WHOLE_BPS * bps;
    }

    long rounded() {
      return whole + (tenThousandths + WHOLE_BPS / 2) / WHOLE_BPS;
    }
  }
}
