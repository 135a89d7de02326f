package gavel.gateway.api;

import gavel.auction.state.SizeLimits;
import gavel.gateway.auth.Role;
import gavel.gateway.json.BidderJson;
import gavel.gateway.json.Fields;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.PutBidders;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Register;
import gavel.protocol.auction.Result;
import io.netty.handler.codec.http.FullHttpResponse;

/** Registration for a sale, by bidders themselves and by staff. */
final class BidderRoutes {
  private BidderRoutes() {}

  static void register(ApiCall call) {
    Fields fields = call.request().fields().only("name", "email", "accepts_conditions");
    var register =
        Register.newBuilder()
            .setAcceptsConditions(
                (int) fields.optionalNumber("accepts_conditions", 1, Integer.MAX_VALUE, 0))
            .setName(fields.optionalText("name", Fields.MAX_LINE_CHARS))
            .setEmail(fields.optionalText("email", Fields.MAX_LINE_CHARS));
    Command command = call.request().command().setRegister(register).build();
    call.lane().bidRates().admit(call.request().caller(), command.getSerializedSize());
    call.command(command, BidderRoutes::saved);
  }

  static void put(ApiCall call) {
    Request request = call.request();
    Fields fields =
        request
            .fields()
            .only(
                "name",
                "email",
                "status",
                "paddle",
                "limit",
                "clear_limit",
                "clear_name",
                "clear_email",
                "consignor",
                "buyer_class",
                "create",
                "reason");
    call.command(
        request.command(fields).setPutBidder(BidderJson.spec(request.id("bidder"), fields)).build(),
        BidderRoutes::saved);
  }

  static void putMany(ApiCall call) {
    LotRoutes.putList(call, () -> putBidders(call.request()));
  }

  private static Command putBidders(Request request) {
    var bidders = PutBidders.newBuilder();
    for (Fields bidder : Fields.parseArray(request.body(), SizeLimits.MAX_LIST)) {
      bidder.only(
          "bidder",
          "name",
          "email",
          "status",
          "paddle",
          "limit",
          "clear_limit",
          "consignor",
          "buyer_class");
      bidders.addBidders(BidderJson.spec(bidder.id("bidder"), bidder));
    }
    return request.command().setPutBidders(bidders).build();
  }

  static void registration(ApiCall call) {
    call.query(about(call.request(), Query.Kind.REGISTRATION), BidderRoutes::saved);
  }

  private static FullHttpResponse saved(Result result) {
    return Responses.saved(
        result.getCreated(), out -> BidderJson.registration(out, result.getRegistration()));
  }

  static void list(ApiCall call) {
    call.query(
        call.request().query(Query.Kind.REGISTRATIONS),
        result -> {
          var page = result.getRegistrations();
          return Responses.page(
              "bidders", page.getRegistrationsList(), BidderJson::registration, page.getNext());
        });
  }

  static void bids(ApiCall call) {
    call.query(
        about(call.request(), Query.Kind.MY_BIDS),
        result -> Responses.ok(out -> BidderJson.bids(out, result.getMyBids())));
  }

  /** A query about one bidder: the caller, or the one whom staff name in the path. */
  static Query.Builder about(Request request, Query.Kind kind) {
    Query.Builder query = request.query(kind);
    return request.caller().role() == Role.BIDDER ? query : query.setBidder(request.id("bidder"));
  }
}
