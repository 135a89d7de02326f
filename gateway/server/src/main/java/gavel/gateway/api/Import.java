package gavel.gateway.api;

import com.google.protobuf.ByteString;
import gavel.auction.AuctionMachine;
import gavel.auction.catalogue.ImportSteps;
import gavel.gateway.json.Bids;
import gavel.gateway.json.Problem;
import gavel.protocol.auction.Change;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Reading;
import gavel.protocol.auction.Result;
import gavel.routing.Failure;
import gavel.routing.Outcome;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends a list of lots or bidders to its sale, in steps and through a short outage if need be. Only
 * the last step saves anything, so stopping early leaves the sale as it was.
 */
final class Import {
  /** Enough to hide the round trips, and few enough to be applied together without a stall. */
  private static final int STEPS_IN_FLIGHT = 4;

  private static final int HEAP_GROWTH = 4;
  private static final int MAX_RETRIES = 20;
  private static final long RETRY_NANOS = 500_000_000;

  /** Makes the reply. It is given refusals too, and changes only in a dry run. */
  interface Render {
    FullHttpResponse reply(Result result, List<Change> changes);
  }

  private final ApiCall call;
  private final List<ByteString> steps;
  private final Set<String> photographs;
  private final Render render;

  /** In a dry run, by step: what its rows would change. */
  private final SortedMap<Integer, List<Change>> changes = new TreeMap<>();

  private final boolean namesChanges;
  private boolean begun;
  private boolean lastSent;
  private int retries;
  private int unsent;
  private int inFlight;

  /** Taken once every step in flight is answered, so that none outlives the reply. */
  private @Nullable Runnable detour;

  /** Encodes every step, so it belongs on a worker. */
  Import(ApiCall call, Command list, Render render) {
    this(call, list, null, render);
  }

  /** Likewise, with how a file was read, for the sale to keep with its answer. */
  Import(ApiCall call, Command list, @Nullable Reading reading, Render render) {
    this.call = call;
    this.render = render;
    namesChanges = call.request().flag("dry_run");
    List<ByteString> plain = ImportSteps.of(namesChanges ? asDryRun(list) : list);
    photographs = namesChanges ? Set.of() : PhotographAccess.idsIn(list.getPutLots().getLotsList());
    steps = reading == null ? plain : ImportSteps.withReading(plain, reading);
  }

  private static Command asDryRun(Command list) {
    Command.Builder dry = list.toBuilder();
    if (list.hasPutLots()) {
      dry.getPutLotsBuilder().setDryRun(true).setNameChanges(true);
    } else {
      dry.getPutBiddersBuilder().setDryRun(true).setNameChanges(true);
    }
    return dry.build();
  }

  void start() {
    PhotographAccess.recordNew(call, photographs, () -> resume(0));
  }

  /** Sends a step, and as many of those after it as may be in flight. The last goes alone. */
  private void resume(int wanted) {
    int step = namesChanges ? firstUnheard(wanted) : wanted;
    unsent = step;
    lastSent |= begun && step == steps.size() - 1;
    sendNext();
    if (step > 0) {
      sendAhead();
    }
  }

  /** A step whose answer was lost is sent again, or its changes would go unnamed. */
  private int firstUnheard(int wanted) {
    return IntStream.range(0, wanted)
        .filter(n -> !changes.containsKey(n))
        .findFirst()
        .orElse(wanted);
  }

  private void sendAhead() {
    while (inFlight < STEPS_IN_FLIGHT && detour == null && unsent < steps.size() - 1) {
      sendNext();
    }
  }

  private void sendNext() {
    int step = unsent++;
    inFlight++;
    call.send(steps.get(step), outcome -> call.step(() -> answered(step, outcome)));
  }

  private void answered(int step, Outcome<ByteString> outcome) {
    inFlight--;
    if (namesChanges && outcome instanceof Outcome.Done<ByteString>(ByteString bytes)) {
      hear(step, Bids.result(bytes));
    }
    if (detour == null) {
      detour = detourAfter(step, outcome);
    }
    if (inFlight > 0) {
      sendAhead();
    } else if (detour == null) {
      resume(unsent);
    } else {
      Runnable next = detour;
      detour = null;
      next.run();
    }
  }

  private void hear(int step, Result result) {
    if (result.getProgress().getNext() > step) {
      changes.put(step, takesRoomFor(result) ? result.getProgress().getChangesList() : List.of());
    } else if (result.hasProgress() && result.getProgress().getNext() == 0) {
      changes.clear();
    }
  }

  /** A short file can replace long texts, and the changes name both. */
  private boolean takesRoomFor(Result result) {
    if (!call.isAwaited()) {
      return false;
    }
    try {
      call.gather((long) result.getSerializedSize() * HEAP_GROWTH);
      return true;
    } catch (Problem noRoom) {
      detour = () -> call.reply(Api.response(noRoom));
      return false;
    }
  }

  /** What to do in place of sending the following steps, or null if this one went as planned. */
  private @Nullable Runnable detourAfter(int step, Outcome<ByteString> outcome) {
    return switch (outcome) {
      case Outcome.Failed<ByteString>(Failure why) -> () -> retry(step, why);
      case Outcome.Done<ByteString>(ByteString bytes) -> {
        Result result = Bids.result(bytes);
        int wanted = result.getProgress().getNext();
        if (begun
            && result.getRefusal().getCode().equals("outcome_unknown")
            && !bytes.equals(AuctionMachine.UNARCHIVED)) {
          yield () -> retry(step, Failure.OVERLOADED);
        } else if (!result.hasProgress()) {
          yield () -> finish(result);
        } else if (wanted == 0) {
          // The ledger heard nothing for so long that it gave the import up.
          yield () -> retry(0, Failure.NO_QUORUM);
        }
        begun = true;
        yield wanted > step && wanted <= unsent ? null : () -> resume(wanted);
      }
    };
  }

  private void retry(int step, Failure why) {
    if (begun && retries++ < MAX_RETRIES) {
      call.lane().loop().schedule(RETRY_NANOS, () -> resume(step));
    } else if (lastSent || steps.size() == 1) {
      throw Problem.of(lastSent ? Failure.OUTCOME_UNKNOWN : why);
    } else {
      throw Problem.of(why == Failure.OUTCOME_UNKNOWN ? Failure.NO_QUORUM : why);
    }
  }

  /** The list is saved already. Waiting for the sale only spares the caller's next request. */
  private void finish(Result result) {
    Runnable reply = () -> call.step(() -> call.reply(render.reply(result, List.of())));
    if (namesChanges) {
      call.offLane(
          () -> render.reply(result, changes.values().stream().flatMap(List::stream).toList()),
          call::reply);
    } else if (steps.size() == 1 || result.hasRefusal()) {
      reply.run();
    } else {
      call.releaseCloses(false);
      call.fetch(call.request().query(Query.Kind.SUMMARY).build(), _ -> reply.run());
    }
  }
}
