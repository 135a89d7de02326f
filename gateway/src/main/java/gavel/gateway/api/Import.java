package gavel.gateway.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import gavel.auction.Limits;
import gavel.catalogue.Fault;
import gavel.catalogue.Listing;
import gavel.gateway.json.Bids;
import gavel.gateway.json.Problem;
import gavel.gateway.json.SaleJson;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Imported;
import gavel.protocol.auction.Refusal;
import gavel.protocol.auction.Result;
import gavel.routing.Failure;
import gavel.routing.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * Sends one file's rows to the sale. A file that fits one command is saved whole or not at all. A
 * longer one is first tried in full as a dry run, and then saved part by part, through a short
 * outage if need be.
 */
final class Import<T extends MessageLite> {
  private static final int MAX_PART_BYTES = 16 << 20;
  private static final int MAX_RETRIES = 20;
  private static final long RETRY_NANOS = 500_000_000;

  interface Commands<T> {
    Command.Builder of(List<T> items, boolean dryRun);
  }

  private record Step(int first, boolean saves, boolean counts, ByteString command) {}

  private final Call call;
  private final Listing<T> listing;
  private final List<Step> steps = new ArrayList<>();
  private final List<Fault> faults = new ArrayList<>();
  private final Imported.Builder total = Imported.newBuilder();
  private final boolean inParts;
  private int next;
  private int retries;

  /** Encodes every command, so it belongs on a worker. */
  Import(Call call, Listing<T> listing, Commands<T> commands, boolean dryRun) {
    this.call = call;
    this.listing = listing;
    total.setDryRun(dryRun);
    List<Integer> bounds = bounds(listing.items());
    inParts = bounds.size() > 2;
    if (dryRun || inParts) {
      plan(bounds, commands, /* saves= */ false);
    }
    if (!dryRun) {
      plan(bounds, commands, /* saves= */ true);
    }
  }

  /** Where each part starts, and then where the last one ends. */
  private static List<Integer> bounds(List<? extends MessageLite> items) {
    var bounds = new ArrayList<>(List.of(0));
    long bytes = 0;
    for (int i = 0; i < items.size(); i++) {
      if (i - bounds.getLast() == Limits.MAX_LIST || bytes > MAX_PART_BYTES) {
        bounds.add(i);
        bytes = 0;
      }
      bytes += items.get(i).getSerializedSize();
    }
    bounds.add(items.size());
    return bounds;
  }

  private void plan(List<Integer> bounds, Commands<T> commands, boolean saves) {
    for (int part = 1; part < bounds.size(); part++) {
      int first = bounds.get(part - 1);
      Command command =
          commands
              .of(listing.items().subList(first, bounds.get(part)), !saves)
              .setActor(call.request().caller().actor())
              .setSale(call.request().sale())
              .setKey(UUID.randomUUID().toString())
              .build();
      steps.add(new Step(first, saves, saves || total.getDryRun(), command.toByteString()));
    }
  }

  void proceed() {
    boolean checked = next == steps.size() || steps.get(next).saves();
    if (checked && !faults.isEmpty()) {
      call.reply(ImportRoutes.refusal(faults));
    } else if (next == steps.size()) {
      finish();
    } else {
      send(steps.get(next++));
    }
  }

  private void send(Step step) {
    call.lane()
        .router()
        .command(
            call.request().sale(),
            step.command(),
            outcome -> call.step(() -> answered(step, outcome)));
  }

  private void answered(Step step, Outcome<ByteString> outcome) {
    switch (outcome) {
      case Outcome.Failed<ByteString>(Failure why) -> {
        if (!inParts || !step.saves() || retries++ == MAX_RETRIES) {
          throw stopped(step, Problem.of(why));
        }
        // Giving up would leave half a catalogue. The part keeps its key, so it is saved once.
        call.lane().loop().schedule(RETRY_NANOS, () -> send(step));
      }
      case Outcome.Done<ByteString>(ByteString bytes) -> {
        Result result = Bids.result(bytes);
        if (result.hasRefusal()) {
          refused(step, result.getRefusal());
        } else if (step.counts()) {
          count(result.getImported());
        }
        proceed();
      }
    }
  }

  private void refused(Step step, Refusal refusal) {
    if (refusal.getProblemsCount() == 0 || savedBefore(step)) {
      throw stopped(step, new Problem(refusal.getStatus(), refusal.getCode(), refusal.getDetail()));
    }
    refusal.getProblemsList().forEach(problem -> faults.add(listing.locate(problem, step.first())));
  }

  private static boolean savedBefore(Step step) {
    return step.saves() && step.first() > 0;
  }

  private static Problem stopped(Step step, Problem cause) {
    return savedBefore(step)
        ? new Problem(
            cause.status(),
            "partly_imported",
            "the first %d rows were saved, and importing the file again saves the rest: %s"
                .formatted(step.first(), cause.detail()))
        : cause;
  }

  private void count(Imported part) {
    total
        .setCreated(total.getCreated() + part.getCreated())
        .setUpdated(total.getUpdated() + part.getUpdated())
        .setUnchanged(total.getUnchanged() + part.getUnchanged())
        .setApproved(total.getApproved() + part.getApproved());
  }

  private void finish() {
    call.reply(
        Responses.ok(
            out ->
                SaleJson.imported(out.number("rows", listing.items().size()), total.build())
                    .numberIfAny("approved", total.getApproved())
                    .texts("ignored_columns", listing.ignoredColumns())));
  }
}
