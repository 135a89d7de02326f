package gavel.gateway.api;

import com.google.protobuf.ByteString;
import gavel.auction.catalogue.ImportSteps;
import gavel.catalogue.BadFile;
import gavel.catalogue.Hints;
import gavel.catalogue.Listing;
import gavel.gateway.json.Bids;
import gavel.gateway.json.Problem;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Reading;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.SaleView;
import gavel.routing.Failure;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads an uploaded file and imports it. No file is refused until its key is known to have no
 * answer, for a reader of another release, or under other terms, may have taken that very file.
 */
final class ImportFile {
  interface Reader {
    Listing<?> read(byte[] file, SaleView sale, Hints hints) throws BadFile;
  }

  private final ApiCall call;
  private final Request request;
  private final Reader reader;
  private final Hints hints;
  private final Command blank;

  ImportFile(ApiCall call, Reader reader) {
    this.call = call;
    this.reader = reader;
    request = call.request();
    hints = hints(request);
    blank = request.command().build();
  }

  static Hints hints(Request request) {
    try {
      return Hints.parse(request::parameters);
    } catch (IllegalArgumentException e) {
      throw Problem.invalid(String.valueOf(e.getMessage()));
    }
  }

  void start(SaleView sale) {
    offLane(() -> judge(sale));
  }

  /** Returns what the lane is to do next. */
  private Runnable judge(SaleView sale) {
    try {
      Listing<?> listing = read(sale, hints);
      Reading kept = sale.getKeepsReadings() ? listing.readingFor(sale) : null;
      Import.Render render = (result, changes) -> ImportAnswers.of(listing, result, changes);
      return new Import(call, command(sale, listing), kept, render)::start;
    } catch (BadFile bad) {
      boolean mayBeAnswered = request.key() != null && !request.flag("dry_run");
      return mayBeAnswered ? recalling(sale, bad) : replying(ImportAnswers.of(bad));
    }
  }

  private Runnable recalling(SaleView sale, BadFile bad) {
    Listing<?> unjudged = readUnjudged(sale);
    ByteString recall = ImportSteps.recall(command(sale, unjudged));
    Consumer<ByteString> answer =
        first -> offLane(() -> replying(recalled(Bids.result(first), unjudged, bad)));
    return () -> call.send(recall, call.then(answer));
  }

  /**
   * Before format 4 a sale kept no reading, and before format 3 it knew a file only by its rows.
   */
  private @Nullable Listing<?> readUnjudged(SaleView sale) {
    try {
      return read(sale, hints.unjudged());
    } catch (BadFile unreadable) {
      return null;
    }
  }

  private static FullHttpResponse recalled(
      Result first, @Nullable Listing<?> unjudged, BadFile bad) {
    if (first.getProgress().getNext() > 0) {
      throw new Problem(
          503, "outcome_unknown", "an earlier copy is still being imported; ask again in a minute");
    }
    if (first.hasProgress()) {
      return ImportAnswers.of(bad);
    }
    return unjudged == null
        ? ImportAnswers.of(ApiCall.unrefused(first).getImported())
        : ImportAnswers.of(unjudged, first, List.of());
  }

  private Listing<?> read(SaleView sale, Hints how) throws BadFile {
    Listing<?> listing = reader.read(request.body(), sale, how);
    if (!call.reservation.growTo(listing.heapBytes())) {
      throw Problem.of(Failure.OVERLOADED);
    }
    return listing;
  }

  private Command command(SaleView sale, @Nullable Listing<?> listing) {
    Command.Builder command = blank.toBuilder();
    return request.readBy(sale, listing == null ? command : command.mergeFrom(listing.command()));
  }

  private Runnable replying(FullHttpResponse response) {
    return () -> call.reply(response);
  }

  private void offLane(Supplier<Runnable> work) {
    call.offLane(call.lane().fileReaders(), work, Runnable::run);
  }
}
