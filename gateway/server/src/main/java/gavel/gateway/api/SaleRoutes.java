package gavel.gateway.api;

import com.google.protobuf.ByteString;
import gavel.catalogue.Currencies;
import gavel.gateway.json.Bids;
import gavel.gateway.json.Problem;
import gavel.gateway.json.SaleJson;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import gavel.routing.ConfirmedOwner;
import gavel.routing.Failure;
import gavel.routing.Outcome;
import io.netty.handler.codec.http.FullHttpResponse;

/** A sale as a whole. */
final class SaleRoutes {
  private SaleRoutes() {}

  static void delete(ApiCall call) {
    Request request = call.request();
    call.command(
        request.command(request.fields().only("reason")).setDeleteSale(true).build(),
        _ -> Responses.ok(out -> out.text("sale", request.sale()).flag("deleted", true)));
  }

  static void put(ApiCall call) {
    Request request = call.request();
    Command command = request.command().setPutSale(SaleJson.terms(request.fields())).build();
    String currency = command.getPutSale().getCurrency();
    if (Currencies.isCode(currency)) {
      call.create(command, SaleRoutes::sale);
      return;
    }
    // A sale that was stored with a code that is none cannot change it, and keeps it.
    call.fetch(
        request.query(Query.Kind.SALE).build(),
        outcome ->
            call.step(
                () -> {
                  if (!currency.equals(storedCurrency(outcome))) {
                    throw Problem.invalid(
                        "currency must be an ISO 4217 code, such as GBP, EUR, USD or JPY");
                  }
                  call.create(command, SaleRoutes::sale);
                }));
  }

  private static String storedCurrency(Outcome<ByteString> sale) {
    return switch (sale) {
      case Outcome.Done<ByteString>(ByteString bytes) ->
          Bids.result(bytes).getSale().getTerms().getCurrency();
      case Outcome.Failed<ByteString>(Failure why) -> {
        if (why != Failure.NO_SUCH_SALE) {
          throw Problem.of(why);
        }
        yield "";
      }
    };
  }

  static void get(ApiCall call) {
    call.publicQuery(call.request().query(Query.Kind.SALE), SaleRoutes::sale);
  }

  static FullHttpResponse sale(Result result) {
    return Responses.saved(result.getCreated(), out -> SaleJson.sale(out, result.getSale()));
  }

  static void summary(ApiCall call) {
    call.query(
        call.request().query(Query.Kind.SUMMARY),
        result -> Responses.ok(out -> SaleJson.summary(out, result.getSummary())));
  }

  static void history(ApiCall call) {
    call.query(call.request().query(Query.Kind.HISTORY), LotRoutes::events);
  }

  static void owner(ApiCall call) {
    call.withSale(
        sale ->
            call.route(
                router ->
                    router.owner(sale.getSale(), call.then(owner -> call.reply(owner(owner))))));
  }

  private static FullHttpResponse owner(ConfirmedOwner owner) {
    return Responses.ok(
        out ->
            out.text("node", owner.node())
                .textOrNull("cell", owner.cell())
                .number("fencing_token", owner.fencingToken())
                .texts("replicas", owner.replicas())
                .number("shard", owner.shard()));
  }
}
