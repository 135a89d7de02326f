package gavel.auction.state;

import gavel.protocol.auction.SaleTerms;
import gavel.protocol.auction.store.BidderRecord;
import gavel.protocol.auction.store.LotRecord;
import org.jspecify.annotations.Nullable;

/**
 * How much heap a decoded record takes in the {@link Cache}, erring high. References take eight
 * bytes under the ledger's collector, and text up to twice its stored length.
 */
final class Weights {
  static final int CLOCK_CHANGE = 300;
  static final int INDEX = 300;

  private static final int SALE = 8_000;
  private static final int LOT = 700;
  private static final int BIDDER = 850;
  private static final int SETTLEMENT = 600;
  private static final int LOG = 1_000;
  private static final int BAND = 150;

  /** A charge or a buyer class weighs as much as this many bands. */
  private static final int CHARGE_BANDS = 8;

  private Weights() {}

  /** Without its lots and bidders. Its state may list an import's faults, in many short texts. */
  static int of(Sale sale) {
    SaleTerms terms = sale.terms();
    int bands =
        terms.getIncrementsCount()
            + terms.getPremiumCount()
            + terms.getTaxCodesCount()
            + CHARGE_BANDS * (terms.getChargesCount() + terms.getBuyerClassesCount());
    return SALE
        + 2 * sale.record().getSerializedSize()
        + 8 * sale.saved.getSerializedSize()
        + BAND * bands
        + CLOCK_CHANGE * sale.clockChanges.unsaved();
  }

  static int of(LotRecord lot) {
    return LOT
        + 2 * lot.getSerializedSize()
        + SETTLEMENT * ((lot.hasSettlement() ? 1 : 0) + lot.getAdjustmentsCount())
        + BAND * lot.getCharges().getPremiumCount()
        + BAND
            * CHARGE_BANDS
            * (lot.getCharges().getChargesCount() + lot.getCharges().getBuyerClassesCount());
  }

  static int of(Bidder bidder, BidderRecord record) {
    int text = bidder.id.length() * 2 + record.getSerializedSize();
    return BIDDER + 2 * text + of(bidder.keyFilter);
  }

  /** It errs as a lot's weight does, or the heap would grow as filters take the lots' room. */
  static int of(@Nullable KeyFilter filter) {
    return filter == null ? 0 : filter.bytes() * 7 / 5;
  }

  static int of(EventLog log) {
    return LOG + log.heapBytes();
  }
}
