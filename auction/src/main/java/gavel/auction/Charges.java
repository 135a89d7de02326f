package gavel.auction;

import gavel.protocol.auction.SaleTerms;
import gavel.protocol.auction.store.ChargeTerms;
import gavel.protocol.auction.store.FormerCharges;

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

  /** The number of those in force when a gateway read a bid, or of the present ones if cheaper. */
  int ofBid(Sale sale, Lot lot, long amount, long readAt) {
    int number = sale.state.getChargeChanges();
    for (long since = sale.state.getChargesChangedAt(); number > 0 && readAt < since; ) {
      since = former(sale, --number).getSince();
    }
    return cheaper(sale, lot, number, amount);
  }

  /** What a lot's buyer is charged by: those of their bid, or the present ones if cheaper. */
  ChargeTerms ofClose(Sale sale, Lot lot) {
    int number = lot.hasBids() ? lot.state.getChargeChanges() : sale.state.getChargeChanges();
    return terms(sale, lot, cheaper(sale, lot, number, lot.state.getPrice()));
  }

  long total(Sale sale, Lot lot, int number, long hammer) {
    return Money.charge(terms(sale, lot, number), hammer).getTotal();
  }

  private int cheaper(Sale sale, Lot lot, int number, long hammer) {
    int present = sale.state.getChargeChanges();
    return number != present && total(sale, lot, number, hammer) < total(sale, lot, present, hammer)
        ? number
        : present;
  }

  private ChargeTerms terms(Sale sale, Lot lot, int number) {
    SaleTerms terms =
        number == sale.state.getChargeChanges() ? sale.terms() : former(sale, number).getTerms();
    return Money.chargeTerms(terms, lot.state.getTaxCode());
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
