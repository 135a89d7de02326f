package gavel.auction.twin;

import gavel.protocol.auction.BidSource;
import gavel.protocol.auction.Charge;
import gavel.protocol.auction.SaleTerms;
import org.jspecify.annotations.Nullable;

/**
 * A sale's charges. Tax is 20% on the premium and any fee. An itemised sale has a premium of at
 * least 9, a royalty on some lots, a fee for bidding online or on the platform, and one for bidding
 * through the desk. The trade pays neither the online fee nor tax, and an exporter pays no tax.
 */
record Rates(int percent, boolean itemised, long onlineFee, long deskFee, boolean listsExport) {
  /** What a buyer owes beyond the hammer price. */
  record Bill(long premium, long royalty, long fee, long tax) {
    long sum() {
      return premium + royalty + fee + tax;
    }

    Bill restated(long newPremium, long newTax) {
      return new Bill(newPremium, royalty, fee, newTax);
    }
  }

  /** {@code bid} is null for a buyer who made none. */
  Bill bill(TwinLot lot, long hammer, String buyer, @Nullable TwinBid bid, String buyerClass) {
    long premium = Math.max(itemised ? 9 : 0, (hammer * percent + 50) / 100);
    long royalty = lot.royalty && hammer >= 100 ? Math.min(7, (hammer * 4 + 50) / 100) : 0;
    BidSource source = bid == null ? BidSource.FLOOR : bid.source;
    long fee;
    if (Twin.isPlatforms(buyer) || source == BidSource.INTERNET) {
      fee = buyerClass.equals("trade") ? 0 : onlineFee;
    } else {
      fee = source == BidSource.FLOOR ? 0 : deskFee;
    }
    return new Bill(premium, royalty, fee, tax(premium + fee, buyerClass));
  }

  static long tax(long taxed, String buyerClass) {
    return buyerClass.isEmpty() ? (taxed * 20 + 50) / 100 : 0;
  }

  SaleTerms.Builder in(SaleTerms.Builder terms) {
    terms.clearPremium().clearCharges().clearBuyerClasses().clearPlatforms().setTaxBps(2_000);
    terms.addPremiumBuilder().setBps(100 * percent);
    if (!itemised) {
      return terms;
    }
    terms
        .addPlatformsBuilder()
        .setCode("mart")
        .setTitle("Mart")
        .setFirstPaddle(5000)
        .setLastPaddle(5999);
    charge(terms, "least")
        .setReplacesPremium(true)
        .setMinimum(9)
        .addTiersBuilder()
        .setBps(100 * percent);
    charge(terms, "royalty")
        .clearEveryLot()
        .setThreshold(100)
        .setCap(7)
        .addTiersBuilder()
        .setBps(400);
    charge(terms, "online")
        .addSources(BidSource.INTERNET)
        .addPlatforms("mart")
        .setFlat(onlineFee)
        .setTaxBps(2_000);
    charge(terms, "desk")
        .addSources(BidSource.COMMISSION)
        .addSources(BidSource.TELEPHONE)
        .setFlat(deskFee)
        .setTaxBps(2_000);
    terms.addBuyerClassesBuilder().setCode("trade").addExemptFrom("tax").addExemptFrom("online");
    if (listsExport) {
      terms.addBuyerClassesBuilder().setCode("export").addExemptFrom("tax");
    }
    return terms;
  }

  private static Charge.Builder charge(SaleTerms.Builder terms, String code) {
    return terms.addChargesBuilder().setCode(code).setTitle(code).setEveryLot(true);
  }
}
