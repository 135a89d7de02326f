package gavel.gateway.api;

import com.google.protobuf.ByteString;
import gavel.auction.catalogue.ImportSteps;
import gavel.auction.state.BidRequest;
import gavel.auction.state.SizeLimits;
import gavel.catalogue.BadFile;
import gavel.catalogue.BidList;
import gavel.catalogue.Hints;
import gavel.catalogue.Listing;
import gavel.gateway.json.BidderJson;
import gavel.gateway.json.Bids;
import gavel.gateway.json.Fields;
import gavel.gateway.json.JsonWriter;
import gavel.gateway.json.LotJson;
import gavel.gateway.json.Problem;
import gavel.gateway.json.RenderedAnswer;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.BidSource;
import gavel.protocol.auction.BookLine;
import gavel.protocol.auction.ClientBid;
import gavel.protocol.auction.ClientBids;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.EndEitherOr;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.SaleView;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.List;
import java.util.function.Consumer;

/** Bids that staff enter for clients, and the auctioneer's book. */
final class ClientBidRoutes {
  private static final List<BidSource> SOURCES = List.of(BidSource.COMMISSION, BidSource.TELEPHONE);

  private static final int BIDS_A_PART = 100;

  private ClientBidRoutes() {}

  static void one(ApiCall call) {
    Request request = call.request();
    Fields fields = request.fields();
    if (!fields.has("bidder") && !fields.has("paddle")) {
      throw new Problem(
          403, "forbidden", "staff bid only for a client; give a bidder or a paddle, and a source");
    }
    fields.only(
        "bidder", "paddle", "amount", "kind", "source", "plus_one", "either_or", "buy", "reason");
    boolean telephone = fields.choice("source", SOURCES) == BidSource.TELEPHONE;
    List<BidKind> kinds = List.of(BidKind.EXACT, BidKind.MAX);
    var bid =
        ClientBid.newBuilder()
            .setLot(request.lot())
            .setBidder(fields.optionalId("bidder"))
            .setPaddle(BidderJson.paddle(fields))
            .setAmount(fields.money("amount"))
            .setKind(fields.optionalChoice("kind", telephone ? kinds : kinds.reversed()))
            .setPlusOne(fields.flag("plus_one"))
            .setEitherOr(fields.optionalId("either_or"))
            .setBuy((int) fields.optionalNumber("buy", 1, Integer.MAX_VALUE, 0))
            .setTelephone(telephone);
    place(call, request.command(fields).setClientBid(bid));
  }

  static void place(ApiCall call, Command.Builder command) {
    Command.Seen seen = seen(LotRoutes.withConditions(call.request(), new BidRequest()));
    if (!seen.equals(Command.Seen.getDefaultInstance())) {
      command.setClientSaw(seen);
    }
    call.bidForClient(
        command.build(), result -> Responses.of(RenderedAnswer.of(result.getReceipt())));
  }

  private static Command.Seen seen(BidRequest conditions) {
    var seen =
        Command.Seen.newBuilder()
            .setMaxTotal(conditions.maxTotal)
            .setMadeAt(conditions.madeAt)
            .setMadeAgo(conditions.madeAgo);
    return (conditions.edition == BidRequest.NO_EDITION
            ? seen
            : seen.setEdition(conditions.edition))
        .build();
  }

  /** Whether a request is a file of bids, and no dry run. */
  static boolean placesFile(Request request) {
    return request.route().path().endsWith("/bids/import") && !request.flag("dry_run");
  }

  static void file(ApiCall call) {
    Request request = call.request();
    Hints hints = ImportFile.hints(request);
    call.withTerms(
        sale ->
            call.offLane(call.lane().fileReaders(), () -> read(call, sale, hints), Runnable::run));
  }

  /** Returns what the lane is to do next. */
  private static Runnable read(ApiCall call, SaleView sale, Hints hints) {
    Request request = call.request();
    try {
      Listing<ClientBid> listing = BidList.read(request.body(), sale, hints);
      Command.Builder command =
          listing.marked(request.command().mergeFrom(listing.command()), sale);
      if (command.hasFile()) {
        // A bid's row bears its own marks.
        command.getFileBuilder().clearLotsAsNumbers().clearBiddersAsNumbers();
      }
      command
          .getClientBidsBuilder()
          .setDryRun(request.flag("dry_run"))
          .setReading(listing.readingFor(sale));
      return inParts(call, sale, listing, request.readBy(sale, command))::send;
    } catch (BadFile bad) {
      if (request.key() != null && placesFile(request)) {
        return recalling(call, sale, bad);
      }
      FullHttpResponse refusal = ImportAnswers.of(bad);
      return () -> call.reply(refusal);
    }
  }

  /** The first part has every row, so that none is placed unless all can be. */
  private static FileParts<ClientBid> inParts(
      ApiCall call, SaleView sale, Listing<ClientBid> listing, Command whole) {
    Command.Builder first = whole.toBuilder();
    boolean isSplit = sale.getTakesParts() && listing.items().size() > BIDS_A_PART;
    first.getClientBidsBuilder().setFirstPart(isSplit ? BIDS_A_PART : 0);
    ClientBids blank = whole.getClientBids().toBuilder().clearBasis().clearBids().build();
    var parts =
        new FileParts<>(
            call,
            listing,
            isSplit ? BIDS_A_PART : SizeLimits.MAX_CLIENT_BIDS,
            first,
            rows -> whole.toBuilder().setClientBids(blank.toBuilder().addAllBids(rows)));
    if (blank.getDryRun() && sale.getGatesFiles()) {
      parts.rehearse(
          whole.toBuilder().setClientBids(whole.getClientBids().toBuilder().clearDryRun()));
    }
    return parts;
  }

  /** An earlier release may have placed a file that this one refuses, so its key is asked first. */
  private static Runnable recalling(ApiCall call, SaleView sale, BadFile bad) {
    ByteString recall = ImportSteps.recall(call.request().readBy(sale, call.request().command()));
    Consumer<ByteString> answer =
        bytes -> {
          Result first = Bids.result(bytes);
          boolean unplaced = first.hasProgress() || first.getRefusal().getProblemsCount() > 0;
          call.reply(unplaced ? ImportAnswers.of(bad) : ImportAnswers.ofPlaced(first, null));
        };
    return () -> call.send(recall, call.then(answer));
  }

  static void endEitherOr(ApiCall call) {
    Request request = call.request();
    var end = EndEitherOr.newBuilder().setBidder(request.id("bidder")).setName(request.id("group"));
    call.command(
        request.command().setEndEitherOr(end).build(),
        result -> Responses.ok(out -> BidderJson.registration(out, result.getRegistration())));
  }

  static void book(ApiCall call) {
    String from = call.request().parameter("from");
    call.query(
        call.request()
            .query(Query.Kind.BOOK)
            .addAllLots(
                call.request().parameters("lot").stream()
                    .map(id -> Fields.checkId("lot", id))
                    .toList())
            .setLot(from.isEmpty() ? "" : Fields.checkId("from", from)),
        result ->
            Responses.page(
                "book",
                result.getBook().getLinesList(),
                ClientBidRoutes::line,
                result.getBook().getNext()));
  }

  static void line(JsonWriter out, BookLine line) {
    LotJson.state(out, line.getView());
    out.numberIfAny("maximum", line.getMaximum())
        .numberIfAny("reserve", line.getReserve())
        .numberIfAny("sealed_bids", line.getSealedBids())
        .textIfAny("leader", line.getView().getLeader())
        .numberIfAny("paddle", line.getPaddle())
        .textIfAny("name", line.getName());
    if (line.hasSource()) {
      LotJson.source(out, line.getSource(), line.getPlatform());
    }
    LotJson.instructions(out, line.getEitherOr(), line.getPlusOne());
    if (line.getCallsCount() > 0) {
      out.objects("calls", line.getCallsList(), RostrumAidRoutes::call);
    }
  }
}
