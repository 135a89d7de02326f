package gavel.auction.query;

import gavel.auction.bidders.Registry;
import gavel.auction.settlement.Settlements;
import gavel.auction.state.Bidder;
import gavel.auction.state.Code;
import gavel.auction.state.Keys;
import gavel.auction.state.Lot;
import gavel.auction.state.Money;
import gavel.auction.state.Platforms;
import gavel.auction.state.Records;
import gavel.auction.state.Sale;
import gavel.auction.state.Standings;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.Amounts;
import gavel.protocol.auction.Invoice;
import gavel.protocol.auction.InvoicePage;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.SettlementView;

/** Gathers buyers' purchases, no more of them for one query than it allows. */
final class Invoices {
  private final WorkingSet workingSet;
  private final Settlements settlements;

  Invoices(WorkingSet workingSet, Settlements settlements) {
    this.workingSet = workingSet;
    this.settlements = settlements;
  }

  Result one(Sale sale, Bidder buyer, Query query) {
    Invoice invoice = gather(sale, buyer, query.getAfter(), new Reading(query));
    return isBlank(invoice) && query.getAfter().isEmpty()
        ? Code.NO_INVOICE.result("the bidder has bought nothing in this sale")
        : Result.newBuilder().setInvoice(invoice).build();
  }

  Result page(Sale sale, Query query) {
    var page = new Page<Invoice>(query);
    var reading = new Reading(query);
    String buyer = nextBuyer(sale, query.getAfter());
    while (!buyer.isEmpty() && reading.left > 0) {
      Invoice invoice = gather(sale, workingSet.bidder(sale, buyer), "", reading);
      if (!(isBlank(invoice) ? page.skip(buyer, false) : page.add(buyer, invoice))) {
        break;
      }
      buyer = nextBuyer(sale, buyer);
    }
    if (!buyer.isEmpty()) {
      page.leaveTheRest();
    }
    return Result.newBuilder()
        .setInvoices(InvoicePage.newBuilder().addAllInvoices(page.items).setNext(page.next()))
        .build();
  }

  /** The moment that a query shows, and how many more purchases it may look at. */
  private static final class Reading {
    final long moment;
    int left;

    Reading(Query query) {
      moment = query.getMoment();
      left = query.getMaxLines() > 0 ? query.getMaxLines() : Integer.MAX_VALUE;
    }
  }

  private static boolean isBlank(Invoice invoice) {
    return invoice.getLinesCount() == 0 && invoice.getNext().isEmpty();
  }

  private String nextBuyer(Sale sale, String after) {
    String[] buyer = {""};
    workingSet.records.scanAfter(
        Keys.purchases(sale.id),
        Keys.purchases(sale.id).text(after),
        (key, _) -> {
          buyer[0] = Keys.purchases(sale.id).textIn(key);
          return false;
        });
    return buyer[0];
  }

  private int platformPaddle(Sale sale, Lot lot, Bidder buyer) {
    return lot.buyer().equals(buyer.id)
        ? Platforms.paddleOf(sale, new Standings(workingSet).paddleBehind(sale, lot, buyer.id))
        : 0;
  }

  private Invoice gather(Sale sale, Bidder buyer, String after, Reading reading) {
    var invoice =
        Invoice.newBuilder()
            .setSale(sale.id)
            .setCurrency(sale.terms().getCurrency())
            .setBuyer(Registry.registration(workingSet.houses, sale, buyer))
            .setReference(buyer.state.getReference())
            .setTotals(Amounts.getDefaultInstance());
    String[] last = {""};
    workingSet.records.scanAfter(
        Keys.purchases(sale.id).text(buyer.id),
        Keys.purchases(sale.id).text(buyer.id).lot(after),
        (_, id) -> {
          if (reading.left == 0) {
            invoice.setNext(last[0]);
            return false;
          }
          reading.left--;
          last[0] = Records.id(id);
          Lot lot = workingSet.lot(sale, last[0]);
          if (!settlements.buyer(lot, reading.moment).equals(buyer.id)) {
            return true;
          }
          SettlementView owed = settlements.view(lot, reading.moment);
          invoice
              .setTotals(Money.add(invoice.getTotals(), 1, owed.getAmounts()))
              .addLines(
                  Invoice.Line.newBuilder()
                      .setLot(lot.id())
                      .setNumber(lot.state.getNumber())
                      .setPaddle(platformPaddle(sale, lot, buyer))
                      .setQuantity(lot.state.getQuantity())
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
