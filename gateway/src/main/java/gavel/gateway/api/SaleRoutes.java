package gavel.gateway.api;

import gavel.gateway.json.SaleJson;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import gavel.routing.Owner;
import io.netty.handler.codec.http.FullHttpResponse;

/** A sale as a whole. */
final class SaleRoutes {
  private SaleRoutes() {}

  static void put(Call call) {
    Request request = call.request();
    call.create(
        request.command().setPutSale(SaleJson.terms(request.fields())).build(), SaleRoutes::sale);
  }

  static void get(Call call) {
    call.query(call.request().query(Query.Kind.SALE), SaleRoutes::sale);
  }

  static FullHttpResponse sale(Result result) {
    return Responses.saved(result.getCreated(), out -> SaleJson.sale(out, result.getSale()));
  }

  static void summary(Call call) {
    call.query(
        call.request().query(Query.Kind.SUMMARY),
        result -> Responses.ok(out -> SaleJson.summary(out, result.getSummary())));
  }

  static void history(Call call) {
    call.query(call.request().query(Query.Kind.HISTORY), LotRoutes::events);
  }

  static void owner(Call call) {
    call.withSale(
        sale ->
            call.lane()
                .router()
                .owner(sale.getSale(), call.then(owner -> call.reply(owner(owner)))));
  }

  private static FullHttpResponse owner(Owner owner) {
    return Responses.ok(
        out ->
            out.text("node", owner.node())
                .number("fencing_token", owner.token())
                .texts("replicas", owner.replicas())
                .number("shard", owner.shard()));
  }
}
