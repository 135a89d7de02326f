package gavel.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import gavel.auction.AuctionMachine;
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

/**
 * A live lot ends when the clerk hammers or passes it. Such a command is logged only once the bids
 * that were read before it have been, and those that were turned away have had time to come again.
 * If one of them is accepted, the command then names a stale version. Times are the loop's.
 */
final class Hammers {
  /** What a gap gives a timed lot's bidders, to retry or to move to another gateway. */
  private static final long RETRY_MILLIS = AuctionMachine.OUTAGE_MILLIS;

  /** A few lanes that hold a hammer up for this long must stand down. */
  private static final long STAND_DOWN_MILLIS = 10_000;

  private static final long REMEMBER_MILLIS = 30_000;
  private static final int MAX_HELD = 4096;

  private static final Answer NOBODY = (_, _) -> {};

  /** One attempt. Its answer goes to {@link #NOBODY} once it has been told to try again. */
  private record Held(ByteString command, Answer answer, long firstCameAt, long cameAt) {
    boolean isAnswered() {
      return answer.equals(NOBODY);
    }
  }

  private final AuctionMachine auction;
  private final int shard;
  private final Backlog backlog;
  private final Publisher publisher;
  private final Loop loop;
  private final long ownedAt;

  /**
   * Whether lots were open before this owner, so that its node's start may have ended an outage.
   */
  private final boolean inheritedLots;

  private final List<Held> held = new ArrayList<>();

  /** For commands that were told to try again. */
  private final Map<ByteString, Long> firstCameAt = new LinkedHashMap<>();

  private long reviewedAt = Long.MIN_VALUE;

  Hammers(AuctionMachine auction, int shard, Backlog backlog, Services services) {
    this.auction = auction;
    this.shard = shard;
    this.backlog = backlog;
    publisher = services.publisher();
    loop = services.loop();
    ownedAt = loop.millis();
    inheritedLots = auction.openLots() > 0;
  }

  static boolean endsALot(ByteString command) {
    if (QueueRoom.isBulk(command)) {
      return false;
    }
    try {
      Rostrum.Action action = Command.parseFrom(command).getRostrum().getAction();
      return action == Rostrum.Action.HAMMER || action == Rostrum.Action.PASS;
    } catch (InvalidProtocolBufferException _) {
      return false;
    }
  }

  void add(ByteString command, Answer answer) {
    long now = loop.millis();
    firstCameAt.values().removeIf(at -> now - at >= REMEMBER_MILLIS);
    if (held.size() + firstCameAt.size() >= MAX_HELD) {
      answer.fail(Status.OVERLOADED);
    } else {
      held.add(new Held(command, answer, firstCameAt.getOrDefault(command, now), now));
      reviewedAt = Long.MIN_VALUE;
    }
  }

  boolean isHolding() {
    return !held.isEmpty();
  }

  /** Call on each turn. */
  void drive(Owner owner) {
    long now = loop.millis();
    if (held.isEmpty() || now == reviewedAt) {
      return;
    }
    reviewedAt = now;
    long heard = survey(owner, now);
    Set<ByteString> logged = new HashSet<>();
    List<Held> attempts = List.copyOf(held);
    held.clear();
    for (Held each : attempts) {
      if (each.cameAt <= heard || logged.contains(each.command)) {
        firstCameAt.remove(each.command);
        if (logged.add(each.command) || !each.isAnswered()) {
          backlog.offer(each.command, Long.MAX_VALUE, each.answer);
        }
      } else if (each.isAnswered()) {
        if (heard != Long.MIN_VALUE && now - each.cameAt < REMEMBER_MILLIS) {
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
      held.add(new Held(attempt.command, NOBODY, attempt.firstCameAt, attempt.cameAt));
    }
    attempt.answer.give(Status.OK, AuctionMachine.undecided());
  }

  void abandon() {
    held.forEach(each -> each.answer.fail(Status.NOT_OWNER));
  }

  /** Returns the time up to which no bid is still on its way, and asks lanes that are behind. */
  private long survey(Owner owner, long now) {
    Roll roll = publisher.roll();
    // Time in which no lane was a way in gave nobody a chance to retry or to move.
    long reopenedAt = Math.max(roll.reopenedAt(), inheritedLots ? roll.openedAt() : Long.MIN_VALUE);
    long heard = roll.isGathering() || now - reopenedAt < RETRY_MILLIS ? Long.MIN_VALUE : now;
    List<Roll.Lane> turningAway = new ArrayList<>();
    int sound = 0;
    for (Roll.Lane lane : roll.lanes()) {
      long silence = now - Math.max(lane.heardAt, reopenedAt);
      if (lane.watermark == null || silence >= Hearing.WAIT_MILLIS + RETRY_MILLIS) {
        continue;
      }
      LaneReport report = LaneReport.of(lane.watermark, shard, ownedAt, auction);
      long through = report.answered() + Hearing.SLACK_MILLIS;
      if (report.turnedAwayAt() != LaneReport.NEVER
          && report.answered() < report.turnedAwayAt() + RETRY_MILLIS) {
        through = Long.MIN_VALUE;
        turningAway.add(lane);
      } else if (report.serves()) {
        sound++;
      }
      if (through < held.getLast().cameAt) {
        publisher.ask(lane);
      }
      heard = Math.min(heard, through);
    }
    if (now - held.getFirst().firstCameAt >= STAND_DOWN_MILLIS
        && 2 * sound >= roll.lanes().size()
        && !owner.isStrained()) {
      turningAway.forEach(Roll.Lane::standDown);
    }
    return heard;
  }
}
