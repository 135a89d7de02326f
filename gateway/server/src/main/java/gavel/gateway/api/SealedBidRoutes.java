package gavel.gateway.api;

import gavel.gateway.json.BidderJson;
import gavel.gateway.json.Fields;
import gavel.gateway.json.LotJson;
import gavel.protocol.auction.CancelBid;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import io.netty.handler.codec.http.FullHttpResponse;

/** The bids in a lot's sealed book, and their cancellation. */
final class SealedBidRoutes {
  private SealedBidRoutes() {}

  static void list(ApiCall call) {
    call.query(
        call.request().query(Query.Kind.BOOK).setLot(call.request().lot()).setSealedBids(true),
        result ->
            Responses.page(
                "bids",
                result.getHistory().getEventsList(),
                LotJson::event,
                result.getHistory().getNext()));
  }

  static void cancelOwn(ApiCall call) {
    Request request = call.request();
    Command command =
        request.command().setCancelBid(bid(request, request.fields().only("amount"))).build();
    call.lane().bidRates().admit(request.caller(), command.getSerializedSize());
    call.command(command, SealedBidRoutes::cancelled);
  }

  static void cancelForClient(ApiCall call) {
    Request request = call.request();
    Fields fields = request.fields().only("amount", "bidder", "paddle", "reason");
    var cancel =
        bid(request, fields)
            .setBidder(fields.optionalId("bidder"))
            .setPaddle(BidderJson.paddle(fields));
    call.command(
        request.command(fields).setCancelClientBid(cancel).build(), SealedBidRoutes::cancelled);
  }

  private static CancelBid.Builder bid(Request request, Fields fields) {
    return CancelBid.newBuilder().setLot(request.lot()).setAmount(fields.money("amount"));
  }

  private static FullHttpResponse cancelled(Result result) {
    return Responses.ok(out -> LotJson.ownDroppedBid(out, result.getCancelled()));
  }
}
