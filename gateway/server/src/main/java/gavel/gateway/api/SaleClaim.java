package gavel.gateway.api;

import com.google.protobuf.ByteString;
import gavel.gateway.json.Bids;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.SaleView;
import gavel.routing.Failure;
import gavel.routing.Outcome;
import java.util.function.Consumer;

/**
 * Whether a house may have the directory list an id for it. Listing another house's sale would move
 * it in that house's list, and hide its shard's counts from them.
 */
final class SaleClaim {
  private SaleClaim() {}

  static void check(ApiCall call, Runnable ifFree, Runnable ifOwn, Runnable ifTaken) {
    Consumer<Outcome<ByteString>> placed =
        call.then(
            bytes -> {
              Result sale = Bids.result(bytes);
              if (sale.getRefusal().getStatus() == 404) {
                // The refusal names another house's draft.
                (sale.getRefusal().getSale().isEmpty() ? ifFree : ifTaken).run();
              } else {
                (isOwn(call, sale) ? ifOwn : ifTaken).run();
              }
            });
    call.fetch(
        call.request().query(Query.Kind.SALE).build(),
        outcome -> {
          if (outcome instanceof Outcome.Failed<ByteString>(Failure why)
              && why == Failure.NO_SUCH_SALE) {
            call.step(ifFree);
          } else {
            placed.accept(outcome);
          }
        });
  }

  /**
   * Carries on with the sale if it is the caller's house's. It asks as a list of sales does, which
   * waits for no import, and it sends no reply.
   */
  static void peek(ApiCall call, Consumer<SaleView> ifOwn, Runnable otherwise) {
    Request request = call.request();
    call.fetch(
        request.query(Query.Kind.SALE).addSales(request.sale()).build(),
        outcome -> {
          if (outcome instanceof Outcome.Done<ByteString>(ByteString bytes)) {
            for (SaleView sale : Bids.result(bytes).getSales().getSalesList()) {
              // An older ledger lists no revision, without which a file could be misread.
              if (sale.getHouse().equals(request.caller().house()) && sale.getRevision() != 0) {
                call.step(() -> ifOwn.accept(sale));
                return;
              }
            }
          }
          call.step(otherwise);
        });
  }

  private static boolean isOwn(ApiCall call, Result sale) {
    return ApiCall.unrefused(sale).getSale().getHouse().equals(call.request().caller().house());
  }
}
