package gavel.gateway.api;

import com.google.protobuf.ByteString;
import gavel.catalogue.Listing;
import gavel.gateway.json.Bids;
import gavel.gateway.json.Problem;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.PlacedBids;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Refusal;
import gavel.protocol.auction.Result;
import gavel.routing.Failure;
import gavel.routing.Outcome;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends a file whose rows stand alone as several commands, so that other sales get their turns in
 * between. Each has a key of its own, so a retry of the file gets each one's first answer. See
 * journal/sealed-book.md.
 */
final class FileParts<T> {
  private final ApiCall call;
  private final Listing<T> listing;
  private final int size;
  private final Function<List<T>, Command.Builder> partOf;
  private final String key;
  private final ByteString first;
  private final PlacedBids.Builder total = PlacedBids.newBuilder();

  /** The whole file, as it would be sent for real. */
  private @Nullable Query rehearsal;

  /**
   * @param size the most rows in a part
   * @param first only this is checked against what its sender saw
   */
  FileParts(
      ApiCall call,
      Listing<T> listing,
      int size,
      Command.Builder first,
      Function<List<T>, Command.Builder> partOf) {
    this.call = call;
    this.listing = listing;
    this.size = size;
    this.partOf = partOf;
    this.first = first.build().toByteString();
    key = first.getKey();
  }

  /** Has a dry run end by playing the rows on a copy of the sale, where each meets those before. */
  void rehearse(Command.Builder whole) {
    whole.clearBasedOn().setKey(UUID.randomUUID().toString());
    rehearsal = call.request().query(Query.Kind.BOOK).setRehearsal(whole).build();
  }

  void send() {
    call.sendPart(first, size >= rows(), outcome -> call.step(() -> firstAnswered(outcome)));
  }

  private void firstAnswered(Outcome<ByteString> outcome) {
    if (outcome instanceof Outcome.Failed<ByteString>(Failure why)) {
      Problem problem = Problem.of(why);
      boolean inDoubt = problem.code().equals("outcome_unknown");
      throw inDoubt && size < rows() && !call.request().flag("dry_run")
          ? new Problem(
              503,
              problem.code(),
              "no row after %d was sent, and %s".formatted(listing.row(size - 1), problem.detail()))
          : problem;
    }
    Result result = HouseShards.resultOf(outcome);
    if (result.hasRefusal()) {
      call.reply(ImportAnswers.ofBids(listing, result));
    } else {
      total.mergeFrom(result.getPlaced());
      sendNext();
    }
  }

  private int rows() {
    return listing.items().size();
  }

  private int judged() {
    return total.getAccepted() + total.getRefusedCount();
  }

  /**
   * It goes by the answers, since an earlier release may have placed the whole file under its key.
   */
  private void sendNext() {
    int from = judged();
    if (from < rows()) {
      int to = Math.min(rows(), from + size);
      byte[] name = (from + " " + key).getBytes(StandardCharsets.UTF_8);
      Command.Builder part = partOf.apply(listing.items().subList(from, to));
      part.clearBasedOn().setKey(UUID.nameUUIDFromBytes(name).toString());
      if (part.hasFile()) {
        part.getFileBuilder().setLaterPart(true);
      }
      call.sendPart(
          part.build().toByteString(),
          to == rows(),
          outcome -> call.step(() -> answered(outcome, to)));
      return;
    }
    if (rehearsal == null) {
      reply();
      return;
    }
    call.fetch(rehearsal, call.then(bytes -> rehearsed(Bids.result(bytes))));
  }

  /** If the rows would have had to wait, what each got by itself stands. */
  private void rehearsed(Result result) {
    if (result.hasPlaced()) {
      PlacedBids played = result.getPlaced();
      total.setAccepted(played.getAccepted()).clearRefused().addAllRefused(played.getRefusedList());
    }
    reply();
  }

  private void reply() {
    if (!total.hasReading()) {
      total.setReading(listing.reading());
    }
    call.reply(ImportAnswers.ofPlaced(Result.newBuilder().setPlaced(total).build(), listing));
  }

  /** No failure may say that nothing was recorded, once a part has been. */
  private void answered(Outcome<ByteString> outcome, int to) {
    if (outcome instanceof Outcome.Failed<ByteString>(Failure why)) {
      throw total.getDryRun()
          ? Problem.of(why)
          : stopped(
              503,
              "outcome_unknown",
              "those up to row %d may yet be taken, and no later one was sent"
                  .formatted(listing.row(to - 1)));
    }
    Result result = HouseShards.resultOf(outcome);
    if (result.hasRefusal() && !total.getDryRun()) {
      Refusal refusal = result.getRefusal();
      throw stopped(
          refusal.getStatus(),
          refusal.getCode(),
          "the rest were not taken (%s)".formatted(Problem.detailOf(refusal)));
    }
    PlacedBids placed = ApiCall.unrefused(result).getPlaced();
    total
        .setAccepted(total.getAccepted() + placed.getAccepted())
        .setUnchanged(total.getUnchanged() + placed.getUnchanged())
        .addAllRefused(placed.getRefusedList());
    sendNext();
  }

  private Problem stopped(int status, String code, String theRest) {
    return new Problem(
        status,
        code,
        "of the rows before row %d, %d were taken and %d refused; %s. Import the file again to finish it, and no row will count twice"
            .formatted(
                listing.row(judged()), total.getAccepted(), total.getRefusedCount(), theRest));
  }
}
