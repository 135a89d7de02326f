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
  private final Books books;

  Charges(Books books) {
    this.books = books;
  }

  /** Call before the sale takes these terms. Its first bid may be on its way. */
  void replace(Sale sale, SaleTerms next) {
    var state = sale.state;
    SaleTerms present = only(sale.terms());
    if (books.shard.hasThirdRules() && state.getLots() > 0 && !present.equals(only(next))) {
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
    if (books.shard.hasThirdRules() && !next.equals(lot.state.getTaxCode())) {
      long at = sale.isInstalling() ? sale.state.getImport().getCommittedAt() : books.shard.now();
      lot.state.setTaxCodeChange(
          LotRecord.TaxCodeChange.newBuilder()
              .setFrom(lot.state.getTaxCode())
              .setAt(at)
              .setPreviousAt(lot.state.getTaxCodeChange().getAt()));
    }
  }

  /** Refuses a bid whose tax code is no longer known, or that would cost more than it allows. */
  Refusal.@Nullable Builder check(Sale sale, Lot lot, long amount, long readAt, long maxTotal) {
    if (lot.state.hasTaxCodeChange() && readAt < lot.state.getTaxCodeChange().getPreviousAt()) {
      return Code.CHARGES_CHANGED.refusal("the lot's tax changed while the bid was on its way");
    }
    if (maxTotal == 0 || !books.shard.hasThirdRules()) {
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
    boolean sameTerms = number == sale.state.getChargeChanges();
    if (sameTerms && !formerCode) {
      return present;
    }
    ChargeTerms atBid =
        Money.chargeTerms(
            sameTerms ? sale.terms() : former(sale, number).getTerms(),
            formerCode ? lot.state.getTaxCodeChange().getFrom() : lot.state.getTaxCode());
    return total(atBid, hammer) < total(present, hammer) ? atBid : present;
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
