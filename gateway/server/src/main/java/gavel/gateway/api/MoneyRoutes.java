package gavel.gateway.api;

import gavel.gateway.json.BidderJson;
import gavel.gateway.json.Fields;
import gavel.gateway.json.MoneyJson;
import gavel.protocol.auction.Adjust;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.List;

/** Settlements and results. */
final class MoneyRoutes {
  private enum Wanted {
    SOLD,
    CANCELLED
  }

  private MoneyRoutes() {}

  static void settlement(ApiCall call) {
    call.query(
        call.request().query(Query.Kind.SETTLEMENT).setLot(call.request().lot()),
        MoneyRoutes::settlementOf);
  }

  static void adjust(ApiCall call) {
    Fields fields =
        call.request()
            .fields()
            .only(
                "outcome", "bidder", "paddle", "hammer", "premium", "tax", "charged_in", "reason");
    var adjust =
        Adjust.newBuilder()
            .setLot(call.request().lot())
            .setBidder(fields.optionalId("bidder"))
            .setPaddle(BidderJson.paddle(fields))
            .setHammer(fields.optionalMoney("hammer"))
            .setChargedIn(fields.optionalText("charged_in", Fields.MAX_PROSE_CHARS))
            .setCancel(
                fields.optionalChoice("outcome", List.of(Wanted.values())) == Wanted.CANCELLED);
    if (fields.has("premium")) {
      adjust.setPremium(fields.number("premium", 0, Fields.MAX_MONEY));
    }
    if (fields.has("tax")) {
      adjust.setTax(fields.number("tax", 0, Fields.MAX_MONEY));
    }
    call.command(
        call.request().command(fields).setAdjust(adjust).build(), MoneyRoutes::settlementOf);
  }

  private static FullHttpResponse settlementOf(Result result) {
    return Responses.ok(out -> MoneyJson.settlement(out, result.getSettlement()));
  }

  static void results(ApiCall call) {
    call.query(MomentCursor.split(call.request().query(Query.Kind.RESULTS)), LotRoutes::page);
  }
}
