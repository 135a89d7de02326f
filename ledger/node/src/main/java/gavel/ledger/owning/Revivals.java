package gavel.ledger.owning;

import com.google.protobuf.ByteString;
import gavel.auction.state.PastSales;
import gavel.auction.state.RetiredSale;
import gavel.ledger.proposing.CommandQueue;
import gavel.ledger.proposing.Proposer;
import gavel.ports.Deadlines;
import gavel.ports.Loop;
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

  /**
   * Time enough for a busy store to give a pack. A sale that is left half revived is packed again.
   */
  private static final long MISSING_MILLIS = 3000;

  private static final long LOOK_MILLIS = 25;
  private static final long NO_ROOM_MILLIS = 250;

  /** How a wait for a sale ends. */
  public enum End {
    REVIVED,
    /** A pack stays missing, a client has waited too long, or the owner is deposed. */
    UNAVAILABLE,
    NO_ROOM
  }

  private record Waiter(long until, Consumer<End> ended) {}

  private static final class Wanted {
    final List<Waiter> waiters = new ArrayList<>();
    long progressAt;
  }

  private final Proposer proposer;
  private final PastSales past;
  private final RevivalBudget budget;
  private final Loop loop;

  /** The sale whose turn is next comes first. */
  private final SequencedMap<String, Wanted> bySale = new LinkedHashMap<>();

  private int waiting;
  private boolean working;
  private boolean deposed;

  Revivals(Proposer proposer, PastSales past, RevivalBudget budget, Loop loop) {
    this.budget = budget;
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
    Consumer<End> then =
        end -> {
          if (deposed) {
            command.answer().fail(Status.NOT_OWNER);
          } else if (end != End.REVIVED) {
            command
                .answer()
                .give(Status.OK, end == End.NO_ROOM ? RetiredSale.NO_ROOM : why.bytes());
          } else if (own) {
            proposer.enqueue(command.command(), command.answer());
          } else {
            var sender = new CommandQueue.Sender(null, Deadlines.QUEUE, command.sender().barred());
            proposer.offer(command.command(), command.readAt(), sender, command.answer());
          }
        };
    if (own) {
      revive(why.sale(), then);
    } else if (waiting < MAX_WAITING && proposer.queue().setAside(why.sale(), command)) {
      Consumer<End> takeUp = _ -> proposer.queue().takeUp(why.sale(), command);
      var waiter = new Waiter(command.readAt() + Deadlines.GAP, takeUp.andThen(then));
      add(why.sale(), RevivalBudget.Asker.of(command.command()), waiter);
    } else {
      then.accept(End.UNAVAILABLE);
    }
  }

  /** For the owner's own work, which asks again at once, and so hears of no room after a rest. */
  public void revive(String sale, Consumer<End> ended) {
    Consumer<End> rested =
        end -> {
          if (end == End.NO_ROOM) {
            loop.schedule(NO_ROOM_MILLIS * 1_000_000, () -> ended.accept(end));
          } else {
            ended.accept(end);
          }
        };
    add(sale, RevivalBudget.Asker.OWNER, new Waiter(Long.MAX_VALUE, rested));
  }

  private void add(String sale, RevivalBudget.Asker asker, Waiter waiter) {
    if (deposed) {
      waiter.ended().accept(End.UNAVAILABLE);
      return;
    }
    if (past.isRetired(sale) && !budget.admit(sale, asker)) {
      waiter.ended().accept(End.NO_ROOM);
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
      end(next.getKey(), End.REVIVED);
      loop.execute(this::step);
      return;
    }
    long now = loop.millis();
    tell(wanted, waiter -> now >= waiter.until(), End.UNAVAILABLE);
    List<ByteString> round = past.revival(next.getKey(), ROUND_BYTES);
    if (round.isEmpty()) {
      if (loop.millis() - wanted.progressAt >= MISSING_MILLIS) {
        end(next.getKey(), End.UNAVAILABLE);
      }
      loop.schedule(LOOK_MILLIS * 1_000_000 / Math.max(1, bySale.size()), this::step);
      return;
    }
    budget.charge(next.getKey(), round.stream().mapToLong(ByteString::size).sum());
    ByteString last = round.removeLast();
    round.forEach(command -> proposer.enqueue(command, (_, _) -> {}));
    proposer.enqueue(
        last,
        (_, _) -> {
          wanted.progressAt = loop.millis();
          loop.execute(this::step);
        });
  }

  private void end(String sale, End end) {
    budget.ended(sale);
    tell(Objects.requireNonNull(bySale.remove(sale)), _ -> true, end);
  }

  private void tell(Wanted wanted, Predicate<Waiter> whom, End end) {
    List<Waiter> told = wanted.waiters.stream().filter(whom).toList();
    wanted.waiters.removeIf(whom);
    waiting -= told.size();
    told.forEach(waiter -> waiter.ended().accept(end));
    proposer.wake();
  }

  void abandon() {
    deposed = true;
    List.copyOf(bySale.keySet()).forEach(sale -> end(sale, End.UNAVAILABLE));
  }
}
