package gavel.gateway.api;

import gavel.auction.state.BidRequest;
import gavel.auction.state.SizeLimits;
import gavel.gateway.bids.BidParser;
import gavel.gateway.json.Fields;
import gavel.gateway.json.LotJson;
import gavel.gateway.json.Problem;
import gavel.gateway.json.SaleJson;
import gavel.protocol.auction.Change;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.DeleteLot;
import gavel.protocol.auction.Imported;
import gavel.protocol.auction.PutLots;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.RenumberLot;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.SaleView;
import gavel.protocol.wire.Topic;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Cataloguing lots, reading them and bidding on them. */
final class LotRoutes {
  private static final Pattern NUMBER = Pattern.compile("0|[1-9][0-9]{0,17}");
  private static final Pattern PARAMETER = Pattern.compile(";\\s*([\\w-]+)=([^;,\\s]*)");

  private LotRoutes() {}

  static void bid(ApiCall call) {
    call.bid(readBid(call.request()));
  }

  /** {@link PlainPosts} reads most bids, so it too must know of any header that is read here. */
  static BidRequest readBid(Request request) {
    String key = request.key();
    if (key == null) {
      throw Problem.invalid("a bid needs an Idempotency-Key header");
    }
    Fields fields = BidParser.checkBody(request.fields());
    BidRequest bid = BidParser.read(request.caller(), request.sale(), request.lot(), key, fields);
    return withConditions(request, bid);
  }

  /** Adds what the request says that its bidder saw. */
  static BidRequest withConditions(Request request, BidRequest bid) {
    bid.edition = condition(request, "Edition", 0).orElse(BidRequest.NO_EDITION);
    bid.maxTotal = condition(request, "Max-Total", 1).orElse(0);
    bid.madeAt = condition(request, "Made-At", 1).orElse(0);
    bid.madeAgo = condition(request, "Made-Ago", 1).orElse(0);
    return bid;
  }

  /**
   * The number in a header. An older gateway would refuse it in the body, and lets no page of
   * another origin send a header that it does not know, so pages put it in Accept.
   */
  private static OptionalLong condition(Request request, String name, int least) {
    String value = request.header(name);
    String accept = request.header("accept");
    if (value == null && accept != null) {
      for (Matcher parameter = PARAMETER.matcher(accept); value == null && parameter.find(); ) {
        value = parameter.group(1).equalsIgnoreCase(name) ? parameter.group(2) : null;
      }
    }
    if (value == null) {
      return OptionalLong.empty();
    }
    if (!NUMBER.matcher(value).matches() || Long.parseLong(value) < least) {
      throw Problem.invalid(name + " must be a whole number, at least " + least);
    }
    return OptionalLong.of(Long.parseLong(value));
  }

  /** Goes by the router's confirmation, which all who ask at once can share. */
  static void state(ApiCall call) {
    Request request = call.request();
    Topic topic = Topic.newBuilder().setSale(request.sale()).setLot(request.lot()).build();
    call.lane()
        .router()
        .confirm(
            topic,
            call.then(
                view -> {
                  if (view.isEmpty()) {
                    unwatched(call);
                  } else {
                    call.reply(Responses.ok(out -> LotJson.state(out, LotJson.view(view))));
                  }
                }));
  }

  /** A draft's lots cannot be watched, and only a query knows whether the caller may see them. */
  private static void unwatched(ApiCall call) {
    call.query(
        call.request().query(Query.Kind.LOT).setLot(call.request().lot()),
        result -> Responses.ok(out -> LotJson.state(out, result.getLot().getView())));
  }

  static void delete(ApiCall call) {
    Request request = call.request();
    var command = request.command(request.fields().only("reason"));
    call.command(
        command.setDeleteLot(DeleteLot.newBuilder().setLot(request.lot())).build(),
        SaleRoutes::sale);
  }

  static void renumber(ApiCall call) {
    Request request = call.request();
    Fields fields = request.fields().only("new_lot", "reason");
    var renumber = RenumberLot.newBuilder().setLot(request.lot()).setNewLot(fields.id("new_lot"));
    call.command(request.command(fields).setRenumberLot(renumber).build(), LotRoutes::fullEntry);
  }

  static void entry(ApiCall call) {
    call.publicQuery(
        call.request().query(Query.Kind.LOT).setLot(call.request().lot()), LotRoutes::fullEntry);
  }

  static FullHttpResponse fullEntry(Result result) {
    return Responses.ok(out -> LotJson.fullEntry(out, result.getLot()));
  }

  static FullHttpResponse page(Result result) {
    String next = MomentCursor.of(result.getMoment(), result.getLots().getNext());
    return Responses.page("lots", result.getLots().getLotsList(), LotJson::fullEntry, next);
  }

  static void history(ApiCall call) {
    call.query(
        call.request().query(Query.Kind.HISTORY).setLot(call.request().lot()), LotRoutes::events);
  }

  static void bids(ApiCall call) {
    call.query(
        call.request().query(Query.Kind.BIDS).setLot(call.request().lot()), LotRoutes::events);
  }

  static FullHttpResponse events(Result result) {
    var page = result.getHistory();
    return Responses.ok(
        out -> {
          out.objects("events", page.getEventsList(), LotJson::event)
              .textOrNull("next", page.getNext());
          if (page.getUnconfirmedCount() > 0) {
            out.numbers("unconfirmed", page.getUnconfirmedList());
          }
        });
  }

  static void put(ApiCall call) {
    Request request = call.request();
    request.requireObject();
    call.withTerms(
        sale -> {
          var spec = LotJson.spec(request.lot(), request.fields(), SaleJson.zone(sale));
          Command save = request.readBy(sale, request.command().setPutLot(spec));
          PhotographAccess.recordNewInLot(
              call,
              PhotographAccess.idsIn(List.of(spec)),
              () -> call.command(save, LotRoutes::saved));
        });
  }

  private static FullHttpResponse saved(Result result) {
    return Responses.saved(result.getCreated(), out -> LotJson.entry(out, result.getLot()));
  }

  static void putMany(ApiCall call) {
    call.withTerms(sale -> putList(call, () -> putLots(call.request(), sale)));
  }

  /** Sends the list of lots or bidders that a worker reads from the request. */
  static void putList(ApiCall call, Supplier<Command> list) {
    call.offLane(
        call.lane().fileReaders(),
        () ->
            new Import(
                call,
                list.get(),
                (result, changes) -> ApiCall.respond(result, saved -> imported(saved, changes))),
        Import::start);
  }

  private static Command putLots(Request request, SaleView sale) {
    var zone = SaleJson.zone(sale);
    var lots = PutLots.newBuilder();
    for (Fields lot : Fields.parseArray(request.body(), SizeLimits.MAX_LIST)) {
      lots.addLots(LotJson.spec(lot.id("lot"), lot, zone));
    }
    return request.readBy(sale, request.command().setPutLots(lots));
  }

  private static FullHttpResponse imported(Result result, List<Change> changes) {
    Imported imported = result.getImported();
    return Responses.saved(
        imported.getCreated() > 0 && !imported.getDryRun(),
        out -> SaleJson.imported(out, imported, changes, _ -> 0));
  }
}
