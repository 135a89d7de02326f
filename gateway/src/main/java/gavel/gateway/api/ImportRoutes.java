package gavel.gateway.api;

import com.google.protobuf.MessageLite;
import gavel.catalogue.BadFile;
import gavel.catalogue.BidderList;
import gavel.catalogue.Catalogue;
import gavel.catalogue.Fault;
import gavel.catalogue.Hints;
import gavel.catalogue.Listing;
import gavel.gateway.json.Answer;
import gavel.gateway.json.Json;
import gavel.gateway.json.Problem;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.PutBidders;
import gavel.protocol.auction.PutLots;
import gavel.protocol.auction.SaleView;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.List;
import java.util.stream.Stream;

/** Catalogues and lists of bidders, sent as the files that a house saved. */
final class ImportRoutes {
  static final String[] QUERY =
      Stream.concat(Stream.of("dry_run"), Hints.NAMES.stream()).toArray(String[]::new);

  private interface Reader<T> {
    Listing<T> read(byte[] file, SaleView sale, Hints hints) throws BadFile;
  }

  private ImportRoutes() {}

  static void catalogue(Call call) {
    start(
        call,
        Catalogue::read,
        (lots, dryRun) ->
            Command.newBuilder()
                .setPutLots(PutLots.newBuilder().addAllLots(lots).setDryRun(dryRun)));
  }

  static void bidders(Call call) {
    start(
        call,
        BidderList::read,
        (bidders, dryRun) ->
            Command.newBuilder()
                .setPutBidders(PutBidders.newBuilder().addAllBidders(bidders).setDryRun(dryRun)));
  }

  private static <T extends MessageLite> void start(
      Call call, Reader<T> reader, Import.Commands<T> commands) {
    Hints hints = hints(call.request());
    boolean dryRun = call.request().flag("dry_run");
    call.withSale(
        sale ->
            call.<Runnable>offLane(
                () -> {
                  try {
                    Listing<T> listing = reader.read(call.request().body(), sale, hints);
                    return new Import<>(call, listing, commands, dryRun)::proceed;
                  } catch (BadFile bad) {
                    FullHttpResponse refusal = refusal(bad.faults());
                    return () -> call.reply(refusal);
                  }
                },
                Runnable::run));
  }

  private static Hints hints(Request request) {
    try {
      return Hints.parse(request::parameter);
    } catch (IllegalArgumentException e) {
      throw Problem.invalid(String.valueOf(e.getMessage()));
    }
  }

  static FullHttpResponse refusal(List<Fault> faults) {
    String detail =
        "nothing was imported, because of %d %s in the file"
            .formatted(faults.size(), faults.size() == 1 ? "fault" : "faults");
    return Responses.json(
        422,
        Json.object(
            out ->
                Answer.heading(out, 422, "invalid_file", detail)
                    .objects("errors", faults, ImportRoutes::fault)));
  }

  private static void fault(Json out, Fault fault) {
    out.numberOrNull("row", fault.row())
        .textOrNull("column", fault.column())
        .textOrNull("cell", fault.cell())
        .text("message", fault.message());
  }
}
