package gavel.gateway.api;

import gavel.catalogue.BadFile;
import gavel.catalogue.BidderList;
import gavel.catalogue.Catalogue;
import gavel.catalogue.Fault;
import gavel.catalogue.Hints;
import gavel.catalogue.Listing;
import gavel.gateway.json.Answer;
import gavel.gateway.json.Json;
import gavel.gateway.json.Problem;
import gavel.gateway.json.SaleJson;
import gavel.protocol.auction.Change;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Imported;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Refusal;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.SaleView;
import gavel.routing.Failure;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.Comparator;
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
    start(call, Catalogue::read);
  }

  static void bidders(Call call) {
    start(call, BidderList::read);
  }

  static void progress(Call call) {
    call.query(
        call.request().query(Query.Kind.IMPORT),
        result ->
            Responses.ok(
                out ->
                    out.number("rows", result.getProgress().getRows())
                        .number("checked", result.getProgress().getChecked())
                        .number("saved", result.getProgress().getSaved())));
  }

  private static <T> void start(Call call, Reader<T> reader) {
    Hints hints = hints(call.request());
    Command.Builder command = call.request().command();
    call.withSale(
        sale ->
            call.<Runnable>offLane(
                call.lane().fileReaders(),
                () -> {
                  try {
                    Listing<T> listing = reader.read(call.request().body(), sale, hints);
                    if (!call.lane().uploads().grow(call.request().body(), listing.heapBytes())) {
                      throw Problem.of(Failure.OVERLOADED);
                    }
                    Command whole =
                        call.request().readBy(sale, command.mergeFrom(listing.command()));
                    return new Import(
                            call, whole, (result, changes) -> answer(listing, result, changes))
                        ::start;
                  } catch (BadFile bad) {
                    FullHttpResponse refusal = refusal(bad.faults(), 0);
                    return () -> call.reply(refusal);
                  }
                },
                Runnable::run));
  }

  private static FullHttpResponse answer(Listing<?> listing, Result result, List<Change> changes) {
    Refusal refusal = result.getRefusal();
    if (refusal.getProblemsCount() > 0 && !refusal.getCode().equals("edited_meanwhile")) {
      List<Fault> faults =
          refusal.getProblemsList().stream()
              .map(listing::locate)
              .sorted(Comparator.comparingInt(Fault::row))
              .toList();
      return refusal(faults, refusal.getUnlistedProblems());
    }
    Imported imported = Call.unrefused(result).getImported();
    return Responses.ok(
        out ->
            SaleJson.imported(
                    out.number("rows", listing.items().size()), imported, changes, listing::row)
                .numberIfAny("approved", imported.getApproved())
                .numberIfAny("still_declined", imported.getStillDeclined())
                .texts("ignored_columns", listing.ignoredColumns()));
  }

  private static Hints hints(Request request) {
    try {
      return Hints.parse(request::parameter);
    } catch (IllegalArgumentException e) {
      throw Problem.invalid(String.valueOf(e.getMessage()));
    }
  }

  private static FullHttpResponse refusal(List<Fault> faults, int unlisted) {
    int count = faults.size() + unlisted;
    String detail =
        "nothing was imported, because of %d %s in the file%s"
            .formatted(
                count,
                count == 1 ? "fault" : "faults",
                unlisted == 0 ? "" : "; the first " + faults.size() + " are listed");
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
