package gavel.auction.catalogue;

import gavel.auction.state.ChargeLines;
import gavel.auction.state.Code;
import gavel.auction.state.Money;
import gavel.auction.state.Problems;
import gavel.auction.state.Sale;
import gavel.auction.state.SizeLimits;
import gavel.protocol.auction.BidSource;
import gavel.protocol.auction.BuyerClass;
import gavel.protocol.auction.Charge;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.SaleTerms;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Checks a sale's charges and buyer classes. Each sold lot keeps a copy, so they are short. */
final class ChargeChecks {
  private static final int MAX_TIERS = 10;
  private static final int MAX_CLASSES = 10;
  private static final int MAX_TITLE = 60;
  private static final Pattern CODE = Pattern.compile("[a-z0-9_-]{1,32}");
  private static final String CODE_RULE = "must be 1 to 32 small letters, digits, - or _";

  private ChargeChecks() {}

  static void check(SaleTerms terms, Problems problems) {
    problems.require(
        terms.getChargesCount() <= ChargeLines.MAX_CHARGES,
        "charges",
        "may list " + ChargeLines.MAX_CHARGES);
    Set<String> codes = new HashSet<>(List.of(ChargeLines.PREMIUM, ChargeLines.TAX));
    long rates = 0;
    for (Charge charge : terms.getChargesList()) {
      checkCode("charges.code", charge.getCode(), problems);
      problems.require(
          codes.add(charge.getCode()), "charges.code", "is listed twice, or is premium or tax");
      check(charge, problems);
      if (!charge.getReplacesPremium()) {
        rates += charge.getTiersList().stream().mapToInt(it -> it.getBps()).max().orElse(0);
      }
    }
    problems.require(rates <= Money.WHOLE_BPS, "charges", "may together come to 100%");
    problems.require(
        terms.getBuyerClassesCount() <= MAX_CLASSES, "buyer_classes", "may list " + MAX_CLASSES);
    Set<String> classes = new HashSet<>();
    for (BuyerClass each : terms.getBuyerClassesList()) {
      checkCode("buyer_classes.code", each.getCode(), problems);
      problems.require(classes.add(each.getCode()), "buyer_classes.code", "is listed twice");
      problems.require(
          namesOnce(each.getExemptFromList(), codes),
          "buyer_classes.exempt_from",
          "may name tax, premium and the sale's charges, each once");
    }
  }

  static void checkCode(String field, String code, Problems problems) {
    problems.require(CODE.matcher(code).matches(), field, CODE_RULE);
  }

  static void checkTitle(String field, String title, Problems problems) {
    problems.require(
        !title.isBlank() && SizeLimits.fits(title, MAX_TITLE),
        field,
        "must have 1 to " + MAX_TITLE + " characters");
  }

  private static void check(Charge charge, Problems problems) {
    checkTitle("charges.title", charge.getTitle(), problems);
    var tiers = charge.getTiersList();
    Sales.checkBands("charges.tiers", tiers.stream().map(it -> it.getFrom()).toList(), problems);
    problems.require(tiers.size() <= MAX_TIERS, "charges.tiers", "may list " + MAX_TIERS);
    tiers.forEach(tier -> problems.within("charges.tiers.bps", tier.getBps(), 0, Money.WHOLE_BPS));
    problems.within("charges.flat", charge.getFlat(), 0, ChargeLines.MAX_FLAT);
    problems.within("charges.minimum", charge.getMinimum(), 0, ChargeLines.MAX_FLAT);
    problems.within("charges.tax_bps", charge.getTaxBps(), 0, Money.WHOLE_BPS);
    problems.amountOrZero("charges.threshold", charge.getThreshold());
    problems.amountOrZero("charges.cap", charge.getCap());
    problems.require(
        charge.getCap() == 0 || charge.getCap() >= charge.getMinimum(),
        "charges.cap",
        "is under the minimum");
    problems.require(
        namesOnce(
            charge.getSourcesList(),
            Set.of(BidSource.INTERNET, BidSource.FLOOR, BidSource.TELEPHONE, BidSource.COMMISSION)),
        "charges.sources",
        "may name each source of bids once");
    if (charge.getReplacesPremium()) {
      // Or a lower price could cost more than the maximum's total that its bidder was shown.
      problems.require(
          charge.getThreshold() == 0,
          "charges.threshold",
          "does not go with replaces_premium; use tiers");
      problems.require(
          charge.getTaxBps() == 0,
          "charges.tax_bps",
          "does not go with replaces_premium, which is taxed as the premium is");
    }
  }

  /** Lots and bidders may name them. */
  static void checkKept(Sale sale, SaleTerms terms, Problems problems) {
    if (sale.state.getLots() > 0 && !codes(terms).containsAll(codes(sale.terms()))) {
      problems.conflict(
          Code.TERMS_FIXED,
          "charges",
          "cannot be removed once the sale has lots; set one to nothing instead");
    }
    if (sale.state.getBidders() > 0 && !classes(terms).containsAll(classes(sale.terms()))) {
      problems.conflict(
          Code.TERMS_FIXED, "buyer_classes", "cannot be removed once the sale has bidders");
    }
  }

  static void check(Sale sale, LotSpec spec, Problems problems) {
    problems.require(
        spec.getChargesCount() == 0 || namesOnce(spec.getChargesList(), codes(sale.terms())),
        "charges",
        "may name only the codes of the sale's charges, each once");
  }

  static <T> boolean namesOnce(List<T> named, Set<T> known) {
    return known.containsAll(named) && new HashSet<>(named).size() == named.size();
  }

  private static Set<String> codes(SaleTerms terms) {
    return new HashSet<>(terms.getChargesList().stream().map(Charge::getCode).toList());
  }

  private static List<String> classes(SaleTerms terms) {
    return terms.getBuyerClassesList().stream().map(BuyerClass::getCode).toList();
  }
}
