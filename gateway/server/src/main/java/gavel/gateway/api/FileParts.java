package gavel.gateway.api;

import com.google.protobuf.ByteString;
import gavel.catalogue.Listing;
import gavel.gateway.json.Bids;
import gavel.gateway.json.Problem;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.PlacedBids;
import gavel.protocol.auction.Refusal;
import gavel.protocol.auction.Result;
import gavel.routing.Failure;
import gavel.routing.Outcome;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * Sends a file whose rows stand alone as several commands, so that other sales get their turns in
 * between. Each has a key of its own, so a retry of the file gets each one's first answer.
 */
final class FileParts {
  private final ApiCall call;
  private final Listing<?> listing;
  private final List<ByteString> parts = new ArrayList<>();
  private final PlacedBids.Builder total = PlacedBids.newBuilder();

  FileParts(ApiCall call, Listing<?> listing) {
    this.call = call;
    this.listing = listing;
  }

  /** Only the first part is checked against what its sender saw. */
  void add(Command.Builder part) {
    if (!parts.isEmpty()) {
      byte[] name = (parts.size() + " " + part.getKey()).getBytes(StandardCharsets.UTF_8);
      part.clearBasedOn().setKey(UUID.nameUUIDFromBytes(name).toString());
    }
    parts.add(part.build().toByteString());
  }

  void send() {
    call.sendBidFile(
        parts.getFirst(),
        call.then(
            answer -> {
              Result first = Bids.result(answer);
              if (first.hasRefusal()) {
                call.reply(ImportAnswers.ofBids(listing, first));
              } else {
                total.mergeFrom(first.getPlaced());
                sendFrom(1);
              }
            }));
  }

  private void sendFrom(int next) {
    if (next < parts.size()) {
      call.send(parts.get(next), outcome -> call.step(() -> answered(outcome, next)));
      return;
    }
    if (!total.hasReading()) {
      total.setReading(listing.reading());
    }
    call.reply(ImportAnswers.ofPlaced(Result.newBuilder().setPlaced(total).build(), listing));
  }

  /** No failure may say that nothing was recorded, once a part has been. */
  private void answered(Outcome<ByteString> outcome, int part) {
    if (outcome instanceof Outcome.Failed<ByteString>(Failure why)) {
      throw Problem.of(total.getDryRun() ? why : Failure.OUTCOME_UNKNOWN);
    }
    Result result = HouseShards.resultOf(outcome);
    if (result.hasRefusal() && !total.getDryRun()) {
      Refusal refusal = result.getRefusal();
      throw new Problem(
          refusal.getStatus(),
          refusal.getCode(),
          "the rows before row %d have been judged, but then: %s"
              .formatted(
                  listing.row(total.getAccepted() + total.getRefusedCount()),
                  Problem.detailOf(refusal)));
    }
    PlacedBids placed = ApiCall.unrefused(result).getPlaced();
    total
        .setAccepted(total.getAccepted() + placed.getAccepted())
        .setUnchanged(total.getUnchanged() + placed.getUnchanged())
        .addAllRefused(placed.getRefusedList());
    sendFrom(part + 1);
  }
}
