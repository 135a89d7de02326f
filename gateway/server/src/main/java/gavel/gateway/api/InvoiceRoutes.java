package gavel.gateway.api;

import gavel.auction.state.Money;
import gavel.gateway.json.MoneyJson;
import gavel.gateway.json.Problem;
import gavel.protocol.auction.Invoice;
import gavel.protocol.auction.InvoicePage;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Whole invoices, read from the ledger a few lines at a time so that no bid waits behind them.
 * Every read is as of the first one's moment.
 */
final class InvoiceRoutes {
  private static final int LINES_A_READ = 100;

  /** A page ends with the read that brings it to this many lines. */
  private static final int LINES_A_PAGE = 5_000;

  /** Lines take this many times their encoded size, once decoded and rendered. */
  private static final int HEAP_GROWTH = 5;

  private final ApiCall call;
  private final List<Invoice> invoices = new ArrayList<>();

  private long moment;

  private InvoiceRoutes(ApiCall call) {
    this.call = call;
  }

  static void one(ApiCall call) {
    var reader = new InvoiceRoutes(call);
    reader.read(
        BidderRoutes.about(call.request(), Query.Kind.INVOICE),
        start -> reader.complete(start.toBuilder(), reader::reply));
  }

  private void reply(Invoice invoice) {
    if (invoice.getLinesCount() == 0) {
      throw new Problem(404, "no_invoice", "the bidder has bought nothing in this sale");
    }
    call.offLane(() -> Responses.ok(out -> MoneyJson.invoice(out, invoice)), call::reply);
  }

  static void list(ApiCall call) {
    var reader = new InvoiceRoutes(call);
    Query.Builder start = MomentCursor.split(call.request().query(Query.Kind.INVOICES));
    reader.moment = start.getMoment();
    reader.readAfter(start.getAfter());
  }

  private void readAfter(String buyer) {
    ask(
        call.request()
            .query(Query.Kind.INVOICES)
            .setAfter(buyer)
            .setLimit(call.request().limit() - invoices.size()),
        result -> add(result.getInvoices()));
  }

  private void add(InvoicePage page) {
    if (page.getInvoicesCount() == 0) {
      carryOn(page.getNext());
      return;
    }
    invoices.addAll(page.getInvoicesList());
    complete(
        invoices.removeLast().toBuilder(),
        whole -> {
          if (whole.getLinesCount() > 0) {
            invoices.add(whole);
          }
          carryOn(page.getNext());
        });
  }

  private void carryOn(String next) {
    int lines = invoices.stream().mapToInt(Invoice::getLinesCount).sum();
    if (next.isEmpty() || invoices.size() == call.request().limit() || lines >= LINES_A_PAGE) {
      call.offLane(
          () ->
              Responses.page(
                  "invoices", invoices, MoneyJson::invoice, MomentCursor.of(moment, next)),
          call::reply);
    } else {
      readAfter(next);
    }
  }

  /** Adds the lines that did not fit the invoice's first read. */
  private void complete(Invoice.Builder invoice, Consumer<Invoice> done) {
    if (invoice.getNext().isEmpty()) {
      done.accept(invoice.build());
      return;
    }
    read(
        call.request()
            .query(Query.Kind.INVOICE)
            .setBidder(invoice.getBuyer().getBidder())
            .setAfter(invoice.getNext()),
        more ->
            complete(
                invoice
                    .addAllLines(more.getLinesList())
                    .setTotals(Money.add(invoice.getTotals(), 1, more.getTotals()))
                    .setNext(more.getNext()),
                done));
  }

  private void read(Query.Builder query, Consumer<Invoice> next) {
    ask(query, result -> next.accept(result.getInvoice()));
  }

  private void ask(Query.Builder query, Consumer<Result> next) {
    call.read(
        query.setMaxLines(LINES_A_READ).setMoment(moment),
        ApiCall::unrefused,
        result -> {
          call.gather((long) result.getSerializedSize() * HEAP_GROWTH);
          moment = result.getMoment();
          next.accept(result);
        });
  }
}
