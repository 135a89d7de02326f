package gavel.ledger.closing;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import gavel.auction.state.Wait;
import gavel.ledger.leases.LaneReport;
import gavel.ledger.proposing.CommandQueue;
import gavel.ledger.proposing.Completion;
import gavel.ledger.proposing.QueueRoom;
import gavel.ports.Deadlines;
import gavel.ports.Loop;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Rostrum;
import gavel.protocol.wire.Reply.Status;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A live lot ends when the clerk hammers or passes it. That end waits for the watermark, and is put
 * off by a gap, as a timed one is. Only then is the command logged. If a bid was accepted
 * meanwhile, it names a stale version. Times are the loop's.
 */
public final class HammerQueue {
  private static final long REMEMBER_MILLIS = 30_000;
  private static final int MAX_HELD = 4096;

  private static final Completion NOBODY = (_, _) -> {};

  /** One attempt. Its answer goes to {@link #NOBODY} once it has been told to try again. */
  private record Held(
      String sale, ByteString command, Completion answer, long firstCameAt, long cameAt) {
    boolean isAnswered() {
      return answer.equals(NOBODY);
    }
  }

  private final Finality finality;
  private final CommandQueue commandQueue;
  private final Loop loop;
  private final List<Held> held = new ArrayList<>();

  /** For commands that were told to try again. */
  private final Map<ByteString, Long> firstCameAt = new LinkedHashMap<>();

  public HammerQueue(Finality finality, CommandQueue commandQueue, Loop loop) {
    this.finality = finality;
    this.commandQueue = commandQueue;
    this.loop = loop;
  }

  /** Takes the command if it ends a live lot, and returns whether it does. */
  public boolean offer(ByteString bytes, Completion answer) {
    if (QueueRoom.isBulk(bytes)) {
      return false;
    }
    Command command;
    try {
      command = Command.parseFrom(bytes);
    } catch (InvalidProtocolBufferException _) {
      return false;
    }
    Rostrum.Action action = command.getRostrum().getAction();
    boolean endsALot = action == Rostrum.Action.HAMMER || action == Rostrum.Action.PASS;
    if (endsALot) {
      add(command.getSale(), bytes, answer);
    }
    return endsALot;
  }

  private void add(String sale, ByteString command, Completion answer) {
    long now = loop.millis();
    firstCameAt.values().removeIf(at -> now - at >= REMEMBER_MILLIS);
    if (held.size() + firstCameAt.size() >= MAX_HELD) {
      answer.fail(Status.OVERLOADED);
    } else {
      held.add(new Held(sale, command, answer, firstCameAt.getOrDefault(command, now), now));
    }
  }

  public boolean isHolding() {
    return !held.isEmpty();
  }

  public Set<String> sales() {
    return held.isEmpty() ? Set.of() : held.stream().map(Held::sale).collect(Collectors.toSet());
  }

  /** The latest end for which watermarks can be had by now, or {@code NEVER}. */
  public long wanted() {
    long wanted = LaneReport.NEVER;
    for (Held each : held) {
      long end = endOf(each);
      wanted = end - Deadlines.SLACK <= loop.millis() ? Math.max(wanted, end) : wanted;
    }
    return wanted;
  }

  private long endOf(Held attempt) {
    return Math.max(attempt.cameAt, finality.retriesUntil(attempt.sale));
  }

  /** Call on each turn. */
  public void drive() {
    if (held.isEmpty()) {
      return;
    }
    long now = loop.millis();
    Set<ByteString> logged = new HashSet<>();
    List<Held> attempts = List.copyOf(held);
    held.clear();
    for (Held each : attempts) {
      boolean isFinal = endOf(each) <= finality.watermark(each.sale) && finality.isOpen(each.sale);
      if (isFinal || logged.contains(each.command)) {
        firstCameAt.remove(each.command);
        if (logged.add(each.command) || !each.isAnswered()) {
          commandQueue.offer(each.command, Long.MAX_VALUE, each.answer);
        }
      } else if (each.isAnswered()) {
        // After a gap, bidders come back with newer dates.
        if (endOf(each) == each.cameAt && now - each.cameAt < REMEMBER_MILLIS) {
          held.add(each);
        }
      } else if (now - each.cameAt >= Undecided.LONGEST_MILLIS) {
        tellToRetry(each);
      } else {
        held.add(each);
      }
    }
  }

  /**
   * A first attempt ends here. A retry goes on waiting for lanes that lag, or one that lags by more
   * than any attempt can wait would stop the sale.
   */
  private void tellToRetry(Held attempt) {
    firstCameAt.put(attempt.command, attempt.firstCameAt);
    if (attempt.firstCameAt < attempt.cameAt) {
      held.add(
          new Held(attempt.sale, attempt.command, NOBODY, attempt.firstCameAt, attempt.cameAt));
    }
    attempt.answer.give(Status.OK, Wait.OPEN_END.bytes());
  }

  public void abandon() {
    held.forEach(each -> each.answer.fail(Status.NOT_OWNER));
  }
}
