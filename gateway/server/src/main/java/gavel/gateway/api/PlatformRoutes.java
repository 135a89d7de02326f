package gavel.gateway.api;

import static java.util.stream.Collectors.toSet;

import gavel.auction.bidding.PlatformBuyers;
import gavel.auction.state.Access;
import gavel.catalogue.BadFile;
import gavel.catalogue.Hints;
import gavel.catalogue.Listing;
import gavel.catalogue.ResultList;
import gavel.gateway.auth.Caller;
import gavel.gateway.json.BidderJson;
import gavel.gateway.json.Fields;
import gavel.gateway.json.Problem;
import gavel.protocol.PlatformIds;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.ClientBid;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.PlatformResults;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.SaleView;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** What another platform sends: its bids, and its results. */
final class PlatformRoutes {
  private PlatformRoutes() {}

  static void bid(ApiCall call) {
    Request request = call.request();
    Fields fields = request.fields().only("amount", "kind", "paddle");
    if (request.key() == null) {
      throw Problem.invalid("a bid needs an Idempotency-Key");
    }
    var bid =
        ClientBid.newBuilder()
            .setLot(request.lot())
            .setPaddle(BidderJson.paddle(fields))
            .setAmount(fields.money("amount"))
            .setKind(fields.optionalChoice("kind", List.of(BidKind.EXACT, BidKind.MAX)));
    ClientBidRoutes.place(call, request.command().setClientBid(bid));
  }

  static void results(ApiCall call) {
    Request request = call.request();
    Caller caller = request.caller();
    if (!caller.role().isStaff()
        && !caller.name().equals(PlatformIds.ofKey(request.id("platform")))) {
      throw Problem.forbidden("this key is another platform's");
    }
    Hints hints = ImportFile.hints(request);
    // A platform may read only what the public may.
    call.read(
        request.query(Query.Kind.SALE),
        result -> {
          SaleView sale = ApiCall.unrefused(result).getSale();
          ApiCall.unrefused(
              sale.getHouse().equals(caller.house()) ? result : Access.noSuchSale(sale.getSale()));
          return sale;
        },
        sale ->
            call.offLane(call.lane().fileReaders(), () -> read(call, sale, hints), Runnable::run));
  }

  /** Returns what the lane is to do next. */
  private static Runnable read(ApiCall call, SaleView sale, Hints hints) {
    try {
      Request request = call.request();
      Listing<PlatformResults.Row> listing = ResultList.read(request.body(), sale, hints);
      var results =
          PlatformResults.newBuilder()
              .setPlatform(request.id("platform"))
              .setDryRun(request.flag("dry_run"));
      Command.Builder command = listing.marked(request.command(), sale);
      // No part has every row, so only this tells two files apart under one key.
      Command blank = (command.hasFile() ? command.setAsSent(request.digest()) : command).build();
      Function<List<PlatformResults.Row>, Command.Builder> partOf =
          rows -> withOwnMarks(blank, rows).setPlatformResults(results.clone().addAllRows(rows));
      int size = PlatformBuyers.MAX_ROWS;
      Command.Builder first = partOf.apply(listing.items().stream().limit(size).toList());
      return new FileParts<>(call, listing, size, first, partOf)::send;
    } catch (BadFile bad) {
      FullHttpResponse refusal = ImportAnswers.of(bad);
      return () -> call.reply(refusal);
    }
  }

  /** A part repeats only the marks of its own rows. */
  private static Command.Builder withOwnMarks(Command blank, List<PlatformResults.Row> rows) {
    Command.Builder part = blank.toBuilder();
    if (blank.hasFile()) {
      Set<String> lots = rows.stream().map(PlatformResults.Row::getLot).collect(toSet());
      part.getFileBuilder()
          .clearBiddersAsNumbers()
          .clearLotsAsNumbers()
          .addAllLotsAsNumbers(
              blank.getFile().getLotsAsNumbersList().stream().filter(lots::contains).toList());
    }
    return part;
  }
}
