package gavel.auction;

import gavel.protocol.auction.Amounts;
import gavel.protocol.auction.Invoice;
import gavel.protocol.auction.InvoicePage;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.SettlementView;

/** Gathers buyers' purchases, no more of them for one query than it allows. */
final class Invoices {
  private final Books books;
  private final Settlements settlements;

  Invoices(Books books, Settlements settlements) {
    this.books = books;
    this.settlements = settlements;
  }

  Result one(Sale sale, Bidder buyer, Query query) {
    Invoice invoice = gather(sale, buyer, query.getAfter(), maxLines(query));
    return invoice.getLinesCount() == 0 && query.getAfter().isEmpty()
        ? Code.NO_INVOICE.result("the bidder has bought nothing in this sale")
        : Result.newBuilder().setInvoice(invoice).build();
  }

  Result page(Sale sale, Query query) {
    var page = new Page<Invoice>(query);
    int left = maxLines(query);
    String buyer = nextBuyer(sale, query.getAfter());
    while (!buyer.isEmpty() && left > 0) {
      Invoice invoice = gather(sale, books.bidder(sale, buyer), "", left);
      if (!page.add(buyer, invoice)) {
        break;
      }
      left -= invoice.getLinesCount();
      buyer = nextBuyer(sale, buyer);
    }
    if (!buyer.isEmpty()) {
      page.leaveTheRest();
    }
    return Result.newBuilder()
        .setInvoices(InvoicePage.newBuilder().addAllInvoices(page.items).setNext(page.next()))
        .build();
  }

  private static int maxLines(Query query) {
    return query.getMaxLines() > 0 ? query.getMaxLines() : Integer.MAX_VALUE;
  }

  private String nextBuyer(Sale sale, String after) {
    String[] buyer = {""};
    books.records.scanAfter(
        Keys.purchases(sale.id),
        Keys.purchases(sale.id).text(after),
        (_, lot) -> {
          buyer[0] = settlements.view(books.lot(sale, Records.id(lot))).getBuyer();
          return false;
        });
    return buyer[0];
  }

  private Invoice gather(Sale sale, Bidder buyer, String after, int maxLines) {
    var invoice =
        Invoice.newBuilder()
            .setSale(sale.id)
            .setCurrency(sale.terms().getCurrency())
            .setBuyer(Views.registration(sale, buyer))
            .setTotals(Amounts.getDefaultInstance());
    books.records.scanAfter(
        Keys.purchases(sale.id).text(buyer.id),
        Keys.purchases(sale.id).text(buyer.id).lot(after),
        (_, id) -> {
          if (invoice.getLinesCount() == maxLines) {
            invoice.setNext(invoice.getLines(maxLines - 1).getLot());
            return false;
          }
          Lot lot = books.lot(sale, Records.id(id));
          SettlementView owed = settlements.view(lot);
          invoice
              .setTotals(Money.add(invoice.getTotals(), 1, owed.getAmounts()))
              .addLines(
                  Invoice.Line.newBuilder()
                      .setLot(lot.id())
                      .setTitle(lot.state.getTitle())
                      .setSettlement(owed.getSettlement().getId())
                      .setAmounts(owed.getAmounts())
                      .setClosedAt(owed.getSettlement().getClosedAt())
                      .setSettled(owed.getSettled())
                      .setAdjusted(owed.getAdjustmentsCount() > 0));
          return true;
        });
    return invoice.build();
  }
}
