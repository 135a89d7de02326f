package gavel.auction;

import gavel.protocol.auction.Refusal;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.auction.store.ChargeTerms;
import gavel.protocol.auction.store.FormerCharges;
import gavel.protocol.auction.store.LotRecord;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the premiums and taxes that a sale has had, so that no buyer pays more than those under
 * which they bid. They are numbered by the changes before them.
 */
final class Charges {
  /**
   * What is known of the charges that a bidder agreed to.
   *
   * @param readAt when a gateway read the bid
   * @param madeAt when it was made, by its sender's word, or 0
   * @param madeAgo its age when it was sent, by its sender's word
   * @param maxTotal the most that its amount may come to, or 0
   */
  record Consent(long readAt, long madeAt, long madeAgo, long maxTotal) {
    /** Of a bid in the room. */
    static final Consent PRESENT = new Consent(Long.MAX_VALUE, 0, 0, 0);
  }

  private final Books books;

  Charges(Books books) {
    this.books = books;
  }

  /** Call before the sale takes these terms. Its first bid may be on its way. */
  void replace(Sale sale, SaleTerms next) {
    var state = sale.state;
    SaleTerms present = only(sale.terms());
    if (books.shard.rules().guardsCharges() && state.getLots() > 0 && !present.equals(only(next))) {
      books.records.put(
          Keys.formerTerms(sale.id, state.getChargeChanges()),
          FormerCharges.newBuilder()
              .setTerms(present)
              .setSince(state.getChargesChangedAt())
              .build());
      state.setChargeChanges(state.getChargeChanges() + 1).setChargesChangedAt(books.shard.now());
    }
  }

  /** Call before the lot takes this code. Its first bid may be on its way. */
  void replaceTaxCode(Sale sale, Lot lot, String next) {
    if (books.shard.rules().guardsCharges() && !next.equals(lot.state.getTaxCode())) {
      long at = sale.isInstalling() ? sale.state.getImport().getCommittedAt() : books.shard.now();
      lot.state.setTaxCodeChange(
          LotRecord.TaxCodeChange.newBuilder()
              .setFrom(lot.state.getTaxCode())
              .setAt(at)
              .setPreviousAt(lot.state.getTaxCodeChange().getAt()));
    }
  }

  /** Refuses a bid whose tax code is no longer known, or that would cost more than it allows. */
  Refusal.@Nullable Builder check(Sale sale, Lot lot, long amount, Consent consent) {
    long readAt = consent.readAt();
    long byAge = consent.madeAgo() > 0 ? Math.max(1, readAt - consent.madeAgo()) : readAt;
    long madeAt = consent.madeAt() > 0 ? Math.min(consent.madeAt(), byAge) : byAge;
    if (lot.state.hasTaxCodeChange() && madeAt < lot.state.getTaxCodeChange().getPreviousAt()) {
      return Code.CHARGES_CHANGED.refusal("the lot's tax changed while the bid was on its way");
    }
    // The sender's word can only refuse a bid, or anyone could claim the cheapest terms of all.
    if (roseBetween(sale, lot, madeAt, readAt, amount)) {
      return Code.CHARGES_CHANGED.refusal("the premium or tax rose while the bid was on its way");
    }
    long maxTotal = consent.maxTotal();
    if (maxTotal == 0 || !books.shard.rules().guardsCharges()) {
      return null;
    }
    long total =
        total(
            cheaper(sale, lot, numberAt(sale, readAt), isBeforeTaxCode(lot, readAt), amount),
            amount);
    return total > maxTotal
        ? Code.CHARGES_CHANGED.refusal("with premium and tax it now comes to " + sale.money(total))
        : null;
  }

  /** Notes those in force when a gateway read the bid that now leads. */
  void noteLead(Sale sale, Lot lot, long readAt) {
    lot.state
        .setChargeChanges(numberAt(sale, readAt))
        .setLedBeforeTaxCode(isBeforeTaxCode(lot, readAt));
  }

  /** What a lot's buyer is charged by: those of their bid, or the present ones if cheaper. */
  ChargeTerms ofClose(Sale sale, Lot lot) {
    var state = lot.state;
    return lot.hasBids()
        ? cheaper(
            sale, lot, state.getChargeChanges(), state.getLedBeforeTaxCode(), state.getPrice())
        : Money.chargeTerms(sale.terms(), state.getTaxCode());
  }

  private boolean roseBetween(Sale sale, Lot lot, long earlier, long later, long amount) {
    int number = numberAt(sale, later);
    int numberBefore = numberAt(sale, earlier);
    boolean formerCode = isBeforeTaxCode(lot, later);
    boolean formerCodeBefore = isBeforeTaxCode(lot, earlier);
    return (number != numberBefore || formerCode != formerCodeBefore)
        && Money.hasHigherRate(
            terms(sale, lot, number, formerCode),
            terms(sale, lot, numberBefore, formerCodeBefore),
            amount);
  }

  private int numberAt(Sale sale, long readAt) {
    int number = sale.state.getChargeChanges();
    for (long since = sale.state.getChargesChangedAt(); number > 0 && readAt < since; ) {
      since = former(sale, --number).getSince();
    }
    return number;
  }

  private static boolean isBeforeTaxCode(Lot lot, long readAt) {
    return lot.state.hasTaxCodeChange() && readAt < lot.state.getTaxCodeChange().getAt();
  }

  private ChargeTerms cheaper(Sale sale, Lot lot, int number, boolean formerCode, long hammer) {
    ChargeTerms present = Money.chargeTerms(sale.terms(), lot.state.getTaxCode());
    if (number == sale.state.getChargeChanges() && !formerCode) {
      return present;
    }
    ChargeTerms atBid = terms(sale, lot, number, formerCode);
    return total(atBid, hammer) < total(present, hammer) ? atBid : present;
  }

  private ChargeTerms terms(Sale sale, Lot lot, int number, boolean formerCode) {
    return Money.chargeTerms(
        number == sale.state.getChargeChanges() ? sale.terms() : former(sale, number).getTerms(),
        formerCode ? lot.state.getTaxCodeChange().getFrom() : lot.state.getTaxCode());
  }

  private static long total(ChargeTerms terms, long hammer) {
    return Money.charge(terms, hammer).getTotal();
  }

  private FormerCharges former(Sale sale, int number) {
    return books.records.get(Keys.formerTerms(sale.id, number), FormerCharges.parser());
  }

  private static SaleTerms only(SaleTerms terms) {
    return SaleTerms.newBuilder()
        .addAllPremium(terms.getPremiumList())
        .setTaxBps(terms.getTaxBps())
        .addAllTaxCodes(terms.getTaxCodesList())
        .build();
  }
}
