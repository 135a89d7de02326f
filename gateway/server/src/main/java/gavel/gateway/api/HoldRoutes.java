package gavel.gateway.api;

import gavel.gateway.json.Fields;
import gavel.gateway.json.HoldJson;
import gavel.gateway.json.Problem;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Release;
import gavel.protocol.auction.Result;
import io.netty.handler.codec.http.FullHttpResponse;

/** Charges that wait because the ledgers and the books may disagree. */
final class HoldRoutes {
  private static final int MOST_WITHDRAWN = 200;

  private HoldRoutes() {}

  static void get(ApiCall call) {
    call.query(call.request().query(Query.Kind.HOLD), HoldRoutes::holdOf);
  }

  static void release(ApiCall call) {
    Fields fields = call.request().fields().only("version", "withdraw", "reason");
    if (!fields.has("withdraw")) {
      throw Problem.invalid("withdraw must list the lots that would sell goods twice, or be []");
    }
    var release =
        Release.newBuilder()
            .setVersion(fields.number("version", 0, Fields.MAX_MONEY))
            .addAllWithdraw(fields.texts("withdraw", MOST_WITHDRAWN, Fields.MAX_LINE_CHARS));
    call.command(call.request().command(fields).setRelease(release).build(), HoldRoutes::holdOf);
  }

  private static FullHttpResponse holdOf(Result result) {
    return Responses.ok(out -> HoldJson.hold(out, result.getHold()));
  }
}
