package gavel.gateway.api;

import com.google.protobuf.ByteString;
import gavel.auction.catalogue.Announcements;
import gavel.auction.state.RunningOrders;
import gavel.auction.state.SizeLimits;
import gavel.catalogue.BadFile;
import gavel.catalogue.CallList;
import gavel.catalogue.Hints;
import gavel.catalogue.Listing;
import gavel.catalogue.RunningOrderList;
import gavel.gateway.json.BidderJson;
import gavel.gateway.json.Bids;
import gavel.gateway.json.Fields;
import gavel.gateway.json.JsonWriter;
import gavel.gateway.json.Problem;
import gavel.gateway.json.SaleJson;
import gavel.protocol.auction.Announce;
import gavel.protocol.auction.Call;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.PutRunningOrder;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.List;
import java.util.function.Consumer;

/** A sale's messages, its running order and its telephone calls. */
final class RostrumAidRoutes {
  private enum Audience {
    EVERYONE,
    ROOM,
    BIDDERS
  }

  private RostrumAidRoutes() {}

  static void announce(ApiCall call) {
    Fields fields = call.request().fields().only("text", "to", "reason");
    if (!fields.isText("text")) {
      throw Problem.invalid("text is required; an empty one takes the message down");
    }
    Audience to = fields.optionalChoice("to", List.of(Audience.values()));
    var announce =
        Announce.newBuilder()
            .setText(fields.optionalText("text", Announcements.MAX_CHARS))
            .setToRoom(to != Audience.BIDDERS)
            .setToBidders(to != Audience.ROOM);
    call.command(call.request().command(fields).setAnnounce(announce).build(), SaleRoutes::sale);
  }

  static void runningOrder(ApiCall call) {
    Query.Builder query = call.request().query(Query.Kind.RUNNING_ORDER);
    call.publicQuery(
        call.request().parameter("limit").isEmpty() ? query.clearLimit() : query,
        result ->
            Responses.ok(
                out ->
                    out.number("version", result.getRunningOrder().getVersion())
                        .texts("lots", result.getRunningOrder().getLotsList())));
  }

  static void putRunningOrder(ApiCall call) {
    Fields fields = call.request().fields().only("lots", "version", "reason");
    if (!fields.has("lots")) {
      throw Problem.invalid("lots is required; with none, the sale runs by lot number");
    }
    var put =
        PutRunningOrder.newBuilder()
            .addAllLots(fields.texts("lots", RunningOrders.MAX_LOTS, SizeLimits.MAX_ID));
    if (fields.has("version")) {
      put.setReplaces(fields.number("version", 0, Fields.MAX_MONEY));
    }
    call.command(
        call.request().command(fields).setPutRunningOrder(put).build(),
        result ->
            Responses.ok(out -> SaleJson.imported(out, result.getImported(), List.of(), _ -> 0)));
  }

  static void importRunningOrder(ApiCall call) {
    boolean dryRun = call.request().flag("dry_run");
    importFile(
        call,
        RunningOrderList::read,
        command -> command.getPutRunningOrderBuilder().setDryRun(dryRun));
  }

  static void calls(ApiCall call) {
    call.query(
        call.request().query(Query.Kind.BOOK).setCalls(true),
        result ->
            Responses.page(
                "lots",
                // An owner of an older release gives its whole book.
                result.getBook().getLinesList().stream()
                    .filter(line -> line.getCallsCount() > 0)
                    .toList(),
                ClientBidRoutes::line,
                result.getBook().getNext()));
  }

  static void bookCall(ApiCall call) {
    Fields fields =
        call.request().fields().only("bidder", "paddle", "telephone", "caller", "reason");
    Call.Builder booking =
        client(call, fields)
            .setTelephone(fields.optionalText("telephone", Fields.MAX_LINE_CHARS).strip())
            .setCaller(fields.optionalText("caller", Fields.MAX_LINE_CHARS).strip());
    call.command(
        call.request().command(fields).setBookCall(booking).build(), RostrumAidRoutes::booked);
  }

  static void cancelCall(ApiCall call) {
    Fields fields = call.request().fields().only("bidder", "paddle", "reason");
    call.command(
        call.request().command(fields).setCancelCall(client(call, fields)).build(),
        RostrumAidRoutes::booked);
  }

  static void importCalls(ApiCall call) {
    boolean dryRun = call.request().flag("dry_run");
    importFile(call, CallList::read, command -> command.getBookCallsBuilder().setDryRun(dryRun));
  }

  static void call(JsonWriter out, Call call) {
    out.text("lot", call.getLot())
        .text("bidder", call.getBidder())
        .numberIfAny("paddle", call.getPaddle())
        .textIfAny("name", call.getName())
        .textIfAny("telephone", call.getTelephone())
        .textIfAny("caller", call.getCaller());
  }

  private static Call.Builder client(ApiCall call, Fields fields) {
    if (!fields.has("bidder") && !fields.has("paddle")) {
      throw Problem.invalid("give a bidder or a paddle");
    }
    return Call.newBuilder()
        .setLot(call.request().lot())
        .setBidder(fields.optionalId("bidder"))
        .setPaddle(BidderJson.paddle(fields));
  }

  private static FullHttpResponse booked(Result result) {
    return Responses.ok(out -> call(out, result.getCall()));
  }

  /** For a file that is short enough to be one command. */
  private static void importFile(
      ApiCall call, ImportFile.Reader reader, Consumer<Command.Builder> finish) {
    Request request = call.request();
    Hints hints = ImportFile.hints(request);
    Command.Builder command = request.command();
    call.withTerms(
        sale ->
            call.offLane(
                call.lane().fileReaders(),
                () -> {
                  try {
                    Listing<?> listing = reader.read(request.body(), sale, hints);
                    finish.accept(listing.marked(command.mergeFrom(listing.command()), sale));
                    ByteString whole = request.readBy(sale, command).toByteString();
                    Consumer<ByteString> answer =
                        bytes ->
                            call.reply(ImportAnswers.of(listing, Bids.result(bytes), List.of()));
                    return (Runnable) () -> call.send(whole, call.then(answer));
                  } catch (BadFile bad) {
                    return (Runnable) () -> call.reply(ImportAnswers.of(bad));
                  }
                },
                Runnable::run));
  }
}
