package gavel.gateway.auth;

import com.google.protobuf.ByteString;
import gavel.gateway.json.Bids;
import gavel.ports.Loop;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.Query;
import gavel.routing.Failure;
import gavel.routing.Intake;
import gavel.routing.Outcome;
import gavel.routing.Router;

/** Lets what one house does keep its own sales open, and no other's. */
public final class OwnSale {
  private static final long RETRY_NANOS = 250_000_000;

  private OwnSale() {}

  /**
   * Has the hold keep the sale open if that is the actor's house's, and otherwise releases it. It
   * asks as a list of sales does, which waits for no import.
   */
  public static void keepOpen(Loop loop, Router router, String sale, Actor by, Intake.Hold hold) {
    hold.keepSaleOpenIfInDoubt();
    var query = Query.newBuilder().setKind(Query.Kind.SALE).setSale(sale).addSales(sale);
    router.query(
        sale,
        query.setActor(by).build().toByteString(),
        outcome -> {
          switch (outcome) {
            case Outcome.Done<ByteString>(ByteString list) when hasOwn(list, by) ->
                hold.keepSaleOpen();
            case Outcome.Failed<ByteString>(Failure why)
                when why != Failure.NO_SUCH_SALE && (hold.isWaiting() || hold.isInForce()) ->
                loop.schedule(RETRY_NANOS, () -> keepOpen(loop, router, sale, by, hold));
            default -> hold.release();
          }
        });
  }

  private static boolean hasOwn(ByteString list, Actor by) {
    return Bids.result(list).getSales().getSalesList().stream()
        .anyMatch(sale -> sale.getHouse().equals(by.getHouse()));
  }
}
