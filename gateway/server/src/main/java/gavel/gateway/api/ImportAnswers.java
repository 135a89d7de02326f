package gavel.gateway.api;

import gavel.catalogue.BadFile;
import gavel.catalogue.Fault;
import gavel.catalogue.Listing;
import gavel.catalogue.Preview;
import gavel.catalogue.Question;
import gavel.gateway.json.JsonWriter;
import gavel.gateway.json.RenderedAnswer;
import gavel.gateway.json.SaleJson;
import gavel.protocol.auction.Change;
import gavel.protocol.auction.Imported;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.PlacedBids;
import gavel.protocol.auction.Reading;
import gavel.protocol.auction.Refusal;
import gavel.protocol.auction.Result;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Words the answers to an uploaded file. */
final class ImportAnswers {
  private static final List<String> NAME_THE_GOODS =
      List.of("title", "description", "condition", "images", "attributes");

  private ImportAnswers() {}

  static FullHttpResponse of(Listing<?> listing, Result result, List<Change> changes) {
    Refusal refusal = result.getRefusal();
    if (refusal.getProblemsCount() > 0 && !refusal.getCode().equals("edited_meanwhile")) {
      return refusedBySale(listing, refusal);
    }
    Imported.Builder imported = ApiCall.unrefused(result).getImported().toBuilder();
    if (imported.getDryRun()) {
      List<Change> newEnds = changes.stream().filter(Change::getOfNewLot).toList();
      return Responses.ok(
          out ->
              summary(
                      out,
                      imported.setReading(listing.reading()).build(),
                      ofOwnRows(listing, changes),
                      listing::row)
                  .objects("preview", listing.preview(newEnds), ImportAnswers::line));
    }
    if (!imported.hasReading()) {
      // Before format 4 the sale kept no reading, and the answer named no encoding.
      imported.setReading(
          listing.reading().toBuilder().clearAssumedEncoding().clearIgnoredSheets());
    }
    return of(imported.build());
  }

  static FullHttpResponse ofBids(Listing<?> listing, Result result) {
    if (result.getRefusal().getProblemsCount() > 0) {
      return refusedBySale(listing, result.getRefusal());
    }
    return ofPlaced(result, listing);
  }

  /** Only a dry run needs its listing. */
  static FullHttpResponse ofPlaced(Result result, @Nullable Listing<?> listing) {
    PlacedBids placed = ApiCall.unrefused(result).getPlaced();
    return Responses.ok(
        out -> {
          out.number("rows", placed.getAccepted() + placed.getRefusedCount())
              .number("accepted", placed.getAccepted())
              .numberIfAny("unchanged", placed.getUnchanged())
              .objects("refused", placed.getRefusedList(), ImportAnswers::refusedBid)
              .flag("dry_run", placed.getDryRun())
              .texts("ignored_columns", placed.getReading().getIgnoredColumnsList());
          reading(out, placed.getReading());
          if (listing != null && !listing.passedOver().isEmpty()) {
            out.objects(
                "ignored_rows", listing.passedOver(), (inner, row) -> inner.number("row", row));
          }
          if (placed.getDryRun() && listing != null) {
            out.objects("preview", listing.preview(List.of()), ImportAnswers::line);
          }
        });
  }

  private static void refusedBid(JsonWriter out, PlacedBids.Refused bid) {
    out.number("row", bid.getRow())
        .text("lot", bid.getLot())
        .text("bidder", bid.getBidder())
        .number("amount", bid.getAmount())
        .text("code", bid.getCode())
        .text("detail", bid.getDetail());
  }

  static FullHttpResponse of(Imported saved) {
    return Responses.ok(out -> summary(out, saved, List.of(), _ -> 0));
  }

  static FullHttpResponse of(BadFile bad) {
    return refusal(
        bad.faults(),
        0,
        out -> {
          encoding(out, bad.assumedEncoding());
          if (!bad.questions().isEmpty()) {
            out.objects("questions", bad.questions(), ImportAnswers::question);
          }
        });
  }

  private static JsonWriter summary(
      JsonWriter out, Imported imported, List<Change> changes, IntUnaryOperator rows) {
    out.number("rows", imported.getCreated() + imported.getUpdated() + imported.getUnchanged());
    SaleJson.imported(out, imported, changes, rows)
        .numberIfAny("approved", imported.getApproved())
        .numberIfAny("still_declined", imported.getStillDeclined())
        .numberIfAny("still_erased", imported.getStillErased())
        .numberIfAny("kept_edits", imported.getKeptEdits())
        .texts("ignored_columns", imported.getReading().getIgnoredColumnsList());
    reading(out, imported.getReading());
    return out;
  }

  private static void reading(JsonWriter out, Reading reading) {
    if (reading.getIgnoredSheetsCount() > 0) {
      out.texts("ignored_sheets", reading.getIgnoredSheetsList());
    }
    encoding(out, reading.getAssumedEncoding());
  }

  /** A re-offer moves with its void lot's row only if it has no row of its own. */
  private static List<Change> ofOwnRows(Listing<?> listing, List<Change> changes) {
    Map<String, Integer> indexes = new HashMap<>();
    List<LotSpec> lots = listing.command().getPutLots().getLotsList();
    for (int i = 0; i < lots.size(); i++) {
      indexes.put(lots.get(i).getLot(), i);
    }
    return changes.stream()
        .filter(change -> !change.getOfNewLot())
        .filter(
            change -> indexes.getOrDefault(change.getId(), change.getIndex()) == change.getIndex())
        .toList();
  }

  private static void encoding(JsonWriter out, String assumed) {
    if (!assumed.isEmpty()) {
      out.text("encoding", assumed);
    }
  }

  private static FullHttpResponse refusedBySale(Listing<?> listing, Refusal refusal) {
    List<Refusal.Problem> problems = refusal.getProblemsList();
    boolean changesGoods =
        refusal.getCode().equals("lot_conflict")
            && problems.stream().anyMatch(ImportAnswers::concernsTheGoods);
    return refusal(
        problems.stream().map(listing::locate).sorted(Comparator.comparingInt(Fault::row)).toList(),
        refusal.getUnlistedProblems(),
        out -> {
          if (changesGoods) {
            out.flag("needs_same_goods", true);
          }
          List<Question> questions = listing.questions(problems);
          if (!questions.isEmpty()) {
            out.objects("questions", questions, ImportAnswers::question);
          }
        });
  }

  private static boolean concernsTheGoods(Refusal.Problem problem) {
    return NAME_THE_GOODS.contains(problem.getField())
        || problem.getDetail().contains("(same_goods)");
  }

  private static FullHttpResponse refusal(
      List<Fault> faults, int unlisted, Consumer<JsonWriter> more) {
    int count = faults.size() + unlisted;
    String detail =
        "nothing was imported, because of %d %s in the file%s"
            .formatted(
                count,
                count == 1 ? "fault" : "faults",
                unlisted == 0 ? "" : "; the first " + faults.size() + " are listed");
    return Responses.json(
        422,
        JsonWriter.object(
            out ->
                more.accept(
                    RenderedAnswer.heading(out, 422, "invalid_file", detail)
                        .objects("errors", faults, ImportAnswers::fault))));
  }

  private static void fault(JsonWriter out, Fault fault) {
    out.numberOrNull("row", fault.row())
        .textOrNull("column", fault.column())
        .textOrNull("cell", fault.cell())
        .text("message", fault.message());
  }

  private static void question(JsonWriter out, Question question) {
    out.text("name", question.name())
        .text("example", question.example())
        .textOrNull("field", question.field())
        .texts("choices", question.choices());
  }

  private static void line(JsonWriter out, Preview.Line line) {
    out.number("row", line.row()).text("about", line.about()).text("text", line.text());
  }
}
