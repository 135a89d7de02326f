package gavel.ledger.owning;

import com.google.protobuf.ByteString;
import gavel.auction.state.PastSales;
import gavel.auction.state.RetiredSale;
import gavel.ledger.proposing.CommandQueue;
import gavel.ledger.proposing.Proposer;
import gavel.ports.Deadlines;
import gavel.ports.Loop;
import gavel.ports.Packs;
import gavel.protocol.wire.Reply.Status;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Logs the rows of retired sales again, for the commands that would change them. */
public final class Revivals {
  /** What is in the log at once. A bid that comes next waits for it. */
  private static final int ROUND_BYTES = 256 << 10;

  private static final int MAX_WAITING = 10_000;

  /** Time enough for a fellow member to give a pack. */
  private static final long MISSING_MILLIS = 500;

  private static final long LOOK_MILLIS = 25;

  /** {@code revived} hears once whether the sale has been. */
  private record Waiter(long until, Consumer<Boolean> revived) {}

  private static final class Wanted {
    final List<Waiter> waiters = new ArrayList<>();
    long progressAt;
  }

  private final Proposer proposer;
  private final PastSales past;
  private final Loop loop;

  /** The sale whose turn is next comes first. */
  private final SequencedMap<String, Wanted> bySale = new LinkedHashMap<>();

  private int waiting;
  private boolean working;
  private boolean deposed;

  Revivals(Proposer proposer, PastSales past, Loop loop) {
    this.proposer = proposer;
    this.past = past;
    this.loop = loop;
  }

  public boolean isIdle() {
    return bySale.isEmpty();
  }

  /** Logs a command again once its sale is back. A client is told to retry before it gives up. */
  void hold(CommandQueue.Waiting command, RetiredSale why) {
    boolean own = command.sender().equals(CommandQueue.Sender.OWNER);
    Consumer<Boolean> then =
        revived -> {
          if (deposed) {
            command.answer().fail(Status.NOT_OWNER);
          } else if (!revived) {
            command.answer().give(Status.OK, why.bytes());
          } else if (own) {
            proposer.enqueue(command.command(), command.answer());
          } else {
            var sender = new CommandQueue.Sender(null, Deadlines.QUEUE, command.sender().barred());
            proposer.offer(command.command(), command.readAt(), sender, command.answer());
          }
        };
    if (own || waiting < MAX_WAITING) {
      add(why.sale(), new Waiter(own ? Long.MAX_VALUE : command.readAt() + Deadlines.GAP, then));
    } else {
      then.accept(false);
    }
  }

  /** {@code revived} hears false only if a pack stays missing, or the owner is deposed. */
  public void revive(String sale, Consumer<Boolean> revived) {
    add(sale, new Waiter(Long.MAX_VALUE, revived));
  }

  private void add(String sale, Waiter waiter) {
    if (deposed) {
      waiter.revived().accept(false);
      return;
    }
    Wanted wanted = bySale.computeIfAbsent(sale, _ -> new Wanted());
    wanted.progressAt = wanted.waiters.isEmpty() ? loop.millis() : wanted.progressAt;
    wanted.waiters.add(waiter);
    waiting++;
    if (!working) {
      working = true;
      loop.execute(this::step);
    }
  }

  /** Each call leads to one more, while any sale is wanted. */
  private void step() {
    working = !bySale.isEmpty();
    if (!working) {
      return;
    }
    var next = bySale.pollFirstEntry();
    Wanted wanted = next.getValue();
    bySale.put(next.getKey(), wanted);
    if (!past.isRetired(next.getKey())) {
      end(next.getKey(), true);
      loop.execute(this::step);
      return;
    }
    long now = loop.millis();
    tell(wanted, waiter -> now >= waiter.until(), false);
    try {
      List<ByteString> round = past.revival(next.getKey(), ROUND_BYTES);
      ByteString last = round.removeLast();
      round.forEach(command -> proposer.enqueue(command, (_, _) -> {}));
      proposer.enqueue(
          last,
          (_, _) -> {
            wanted.progressAt = loop.millis();
            loop.execute(this::step);
          });
    } catch (Packs.MissingException _) {
      if (loop.millis() - wanted.progressAt >= MISSING_MILLIS) {
        end(next.getKey(), false);
      }
      loop.schedule(LOOK_MILLIS * 1_000_000 / Math.max(1, bySale.size()), this::step);
    }
  }

  private void end(String sale, boolean revived) {
    tell(Objects.requireNonNull(bySale.remove(sale)), _ -> true, revived);
  }

  private void tell(Wanted wanted, Predicate<Waiter> whom, boolean revived) {
    List<Waiter> told = wanted.waiters.stream().filter(whom).toList();
    wanted.waiters.removeIf(whom);
    waiting -= told.size();
    told.forEach(waiter -> waiter.revived().accept(revived));
    proposer.wake();
  }

  void abandon() {
    deposed = true;
    List.copyOf(bySale.keySet()).forEach(sale -> end(sale, false));
  }
}
