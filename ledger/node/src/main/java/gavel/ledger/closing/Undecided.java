package gavel.ledger.closing;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import gavel.auction.AuctionMachine;
import gavel.auction.state.Description;
import gavel.auction.state.SaleTimes;
import gavel.auction.state.Wait;
import gavel.ledger.clocks.ShardClock;
import gavel.ledger.clocks.Ticker;
import gavel.ledger.proposing.CommandQueue;
import gavel.ledger.proposing.Completion;
import gavel.ports.Deadlines;
import gavel.ports.Loop;
import gavel.protocol.auction.Command;
import gavel.protocol.bids.FlatBid;
import gavel.protocol.wire.Reply.Status;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Commands that came after an end which may yet move. They are logged again once that is known, or
 * else told to try again. That must come from here: a gateway that gave up on a bid would report it
 * as turned away, and so a late bid could move the end.
 *
 * <p>Commands that wait for a strike are logged again when that has ended, however long it takes.
 */
public final class Undecided {
  private static final int MAX_HELD = 50_000;

  /** Longer than an owner waits for a lost gateway, and shorter than a gateway waits for a bid. */
  public static final long LONGEST_MILLIS = Deadlines.UNDECIDED;

  /**
   * The answer to a bid whose lane could only date it within a span.
   *
   * @param from the start of that span, on the loop's clock
   */
  public record Vague(Completion answer, long from, long lane) implements Completion {
    @Override
    public void give(Status status, ByteString result) {
      answer.give(status, result);
    }
  }

  private record Held(CommandQueue.Waiting waiting, Wait why) {}

  private final AuctionMachine auction;
  private final Finality finality;
  private final CommandQueue commandQueue;
  private final ShardClock clock;
  private final Loop loop;
  private final List<Held> held = new ArrayList<>();

  /** By sale. */
  private final Map<String, List<CommandQueue.Waiting>> behindStrikes = new TreeMap<>();

  /** By sale, the first time that must become final. */
  private final Map<String, Long> until = new HashMap<>();

  private long gaps;
  private long expiredAt;

  public Undecided(
      AuctionMachine auction,
      Finality finality,
      CommandQueue commandQueue,
      ShardClock clock,
      Loop loop) {
    this.auction = auction;
    this.finality = finality;
    this.commandQueue = commandQueue;
    this.clock = clock;
    this.loop = loop;
    expiredAt = loop.millis();
  }

  /** Takes a command that was applied and must wait. */
  public void add(CommandQueue.Waiting command, Wait why) {
    switch (why) {
      case OPEN_END -> addAtOpenEnd(command);
      case STRIKE -> addBehindStrike(command);
      case OWN_STRIKE -> command.answer().give(Status.OK, why.bytes());
      case IMPORT -> sendBack(command, why, Deadlines.GAP / 2);
      case FULL_ENTRY -> sendBack(command, why, Deadlines.GAP);
    }
  }

  private void addAtOpenEnd(CommandQueue.Waiting command) {
    // Its end came before it was read. The timers may have lost that end, to a pause in the same
    // entry, and no later time can become final while a bid holds back its lane's watermark.
    long lateness = clock.lateness(command.readAt());
    long readAt = command.readAt() - lateness + clock.now() - loop.millis();
    String sale = commandOf(command).getSale();
    long awaited =
        Math.max(Math.min(auction.nextDeadline(sale), readAt), auction.heard().of(sale) + 1);
    if (held.isEmpty()) {
      until.clear();
      gaps = auction.gaps();
    }
    until.merge(sale, awaited, Math::min);
    if (command.answer() instanceof Vague vague
        && !command.sender().barred()
        && endsAfter(command, vague.from())) {
      // Nobody can know whether it was in time, so it is neither refused nor let win unanswered.
      finality.oweShortGap(sale);
      finality.movedAnEnd(vague.lane());
    } else if (lateness > Deadlines.SLACK
        && !command.sender().barred()
        && endsAfter(command, command.readAt())) {
      // Likewise if this node's clock lost time. The watermark's slack covers a smaller loss.
      finality.oweShortGap(sale);
    } else if (!auction.features().datesClientBids()
        && isForAClient(command)
        && !command.sender().barred()
        && endsAfter(command, command.readAt())) {
      // Before format 5 the rules do not date a clerk's bid back, so the end must move for it.
      finality.oweShortGap(sale);
    }
    if (held.size() < MAX_HELD) {
      held.add(new Held(command, Wait.OPEN_END));
    } else {
      giveUp(new Held(command, Wait.OPEN_END));
    }
  }

  /**
   * Keeps a lot open for the retry of a clerk's bid, a file of them or a dated command that was not
   * judged. Its gateway soon repeats one that waits for an import, and a client takes longer.
   */
  private void sendBack(CommandQueue.Waiting waiting, Wait why, long retryMillis) {
    if (!waiting.sender().barred()
        && endsBetween(waiting, waiting.readAt(), loop.millis() + retryMillis)) {
      finality.oweShortGap(commandOf(waiting).getSale());
    }
    waiting.answer().give(Status.OK, why.bytes());
  }

  /**
   * Call for a bid whose date has yet to come. This node's clock has then lost time, which the
   * shard's may not have made up. A late bid would count, so its rivals get time to answer.
   */
  public void datedAhead(CommandQueue.Waiting bid) {
    long from = bid.answer() instanceof Vague vague ? vague.from() : bid.readAt();
    if (from - Deadlines.SLACK > bid.since()
        && !bid.sender().barred()
        && endsBetween(bid, bid.since(), from - Deadlines.SLACK)) {
      finality.oweShortGap(commandOf(bid).getSale());
    }
  }

  private void addBehindStrike(CommandQueue.Waiting command) {
    String sale = commandOf(command).getSale();
    if (!auction.isStriking(sale)) {
      requeue(new Held(command, Wait.STRIKE));
    } else if (commandQueue.setAside(sale, command)) {
      behindStrikes.computeIfAbsent(sale, _ -> new ArrayList<>()).add(command);
    } else {
      turnAway(new Held(command, Wait.STRIKE), ByteString.EMPTY);
    }
  }

  /** Whether another entry would release the commands, after one that is final this far. */
  public boolean wantsEntry(SaleTimes lastHeard) {
    return !held.isEmpty() && !decidesAny(lastHeard) && decidesAny(finality.through(clock.now()));
  }

  private boolean decidesAny(SaleTimes heard) {
    return until.entrySet().stream().anyMatch(sale -> heard.of(sale.getKey()) >= sale.getValue());
  }

  /**
   * Queues the commands again if an end has become final, time has been given back, or their strike
   * has ended.
   */
  public void release() {
    for (var sales = behindStrikes.entrySet().iterator(); sales.hasNext(); ) {
      var sale = sales.next();
      if (!auction.isStriking(sale.getKey())) {
        sale.getValue().forEach(command -> commandQueue.takeUp(sale.getKey(), command));
        sale.getValue().forEach(command -> requeue(new Held(command, Wait.STRIKE)));
        sales.remove();
      }
    }
    if (!held.isEmpty() && (decidesAny(auction.heard()) || auction.gaps() != gaps)) {
      held.forEach(this::requeue);
      held.clear();
    }
  }

  /**
   * Call on each turn. A gap's 2 s run from its stamp, so a retry could miss them while it commits.
   * Commands then wait on, and one that outlasts its gateway's timeout earns another gap.
   */
  public void expire() {
    long now = loop.millis();
    if (!held.isEmpty() && now - expiredAt >= Ticker.TICK_MILLIS && !finality.isGivingBack()) {
      expiredAt = now;
      Predicate<Held> isOld = each -> now - each.waiting.readAt() >= LONGEST_MILLIS;
      held.stream().filter(isOld).forEach(this::giveUp);
      held.removeIf(isOld);
    }
  }

  public void abandon() {
    held.forEach(each -> each.waiting.answer().fail(Status.NOT_OWNER));
    behindStrikes.forEach(
        (sale, all) -> {
          all.forEach(each -> commandQueue.takeUp(sale, each));
          all.forEach(each -> each.answer().fail(Status.UNKNOWN));
        });
    behindStrikes.clear();
  }

  private void giveUp(Held each) {
    if (isNowInTime(each)) {
      requeue(each);
    } else {
      each.waiting.answer().give(Status.OK, each.why.bytes());
    }
  }

  private void requeue(Held each) {
    Completion answer = each.waiting.answer();
    Completion again =
        (status, result) -> {
          if (status == Status.OVERLOADED) {
            turnAway(each, result);
          } else if (status != Status.OK && each.why == Wait.STRIKE) {
            // It may be the strike itself, which has been applied.
            answer.fail(Status.UNKNOWN);
          } else {
            answer.give(status, result);
          }
        };
    // A bid that waited for a strike has yet to be given the gap that a vague date earns.
    commandQueue.offer(
        each.waiting.command(),
        each.waiting.readAt(),
        new CommandQueue.Sender(null, Deadlines.QUEUE, each.waiting.sender().barred()),
        answer instanceof Vague vague && each.why == Wait.STRIKE
            ? new Vague(again, vague.from(), vague.lane())
            : again);
  }

  /** Only a bid that is in time may be called overloaded, since that moves the end. */
  private void turnAway(Held each, ByteString result) {
    if (isNowInTime(each)) {
      each.waiting.answer().give(Status.OVERLOADED, result);
    } else {
      each.waiting.answer().give(Status.OK, each.why.bytes());
    }
  }

  private boolean isNowInTime(Held each) {
    return endsAfter(each.waiting, each.waiting.readAt());
  }

  private boolean endsAfter(CommandQueue.Waiting waiting, long time) {
    return endsBetween(waiting, time, Long.MAX_VALUE);
  }

  /** Whether it races an end that may come between these dates on the loop's clock. */
  private boolean endsBetween(CommandQueue.Waiting waiting, long after, long before) {
    Command command = commandOf(waiting);
    Description description = auction.describe(command);
    long offset = clock.now() - loop.millis();
    long from = after - clock.lateness(after) + offset;
    long until = before == Long.MAX_VALUE ? before : before + offset;
    if (description.isDated() && description.awaits() == Description.Awaits.SALE) {
      return auction.hasEndBetween(command.getSale(), from, until - 1);
    }
    return lotsRaced(command, description)
        .mapToLong(lot -> auction.endOf(command.getSale(), lot))
        .anyMatch(end -> end > from && end < until);
  }

  private static Stream<String> lotsRaced(Command command, Description description) {
    if (command.hasBid()) {
      return Stream.of(command.getBid().getLot());
    }
    boolean bids = description.awaits() == Description.Awaits.BIDS && !description.isDryRun();
    return bids || description.isDated() ? description.lots().stream().distinct() : Stream.empty();
  }

  private static boolean isForAClient(CommandQueue.Waiting waiting) {
    return !FlatBid.is(waiting.command()) && commandOf(waiting).hasClientBid();
  }

  private static Command commandOf(CommandQueue.Waiting waiting) {
    if (FlatBid.is(waiting.command())) {
      return FlatBid.read(waiting.command()).toCommand();
    }
    try {
      return Command.parseFrom(waiting.command());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("an applied command cannot be decoded", e);
    }
  }
}
