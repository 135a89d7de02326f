package gavel.simulator;

import com.google.protobuf.ByteString;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.Result;
import gavel.routing.Failure;
import gavel.routing.Outcome;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** People who bid, retry, give up and misuse keys, and remember what they were told. */
final class Bidders {
  static final int COUNT = 6;
  private static final int STEP = Staff.INCREMENT;
  private static final int RETRY_AFTER_MILLIS = 1000;

  /** One key. */
  static final class Bid {
    final Lot lot;
    final Command command;
    final long madeAt;

    /** The receipt or recorded refusal, once there is one. */
    @Nullable Result answer;

    /** Attempts that were not, or not yet, answered with "not recorded". */
    int possiblyRecorded;

    /** Those of them that could place the bid, as one that abandons it cannot. */
    int possiblyPlaced;

    boolean abandoned;

    /** The gateways that its attempts went to, until it was answered. */
    final SequencedSet<Gateway> gateways = new LinkedHashSet<>();

    /** Whether its bidder retries until there is an answer, as the promise of time assumes. */
    boolean insistent;

    /** The gateways whose first contact with the sale it was. That promise leaves out a guest's. */
    final Set<Gateway> firstContacts = new HashSet<>();

    Bid(Lot lot, Command command, long madeAt) {
      this.lot = lot;
      this.command = command;
      this.madeAt = madeAt;
    }
  }

  /** Runs once, when a bid is next answered. */
  Runnable afterNextAnswer = () -> {};

  /** The lots whose bids may go unanswered although no machine's fault should cause an error. */
  Predicate<Lot> mayBeUnreadable = _ -> false;

  private final World world;
  private final Clients clients;
  private final Evidence evidence;
  private final boolean errorsExpected;
  private final List<Bid> bids = new ArrayList<>();

  Bidders(World world, Clients clients, Evidence evidence, boolean errorsExpected) {
    this.errorsExpected = errorsExpected;
    this.world = world;
    this.clients = clients;
    this.evidence = evidence;
  }

  List<Bid> bids() {
    return bids;
  }

  /** Bids in the lot's last moments, if the end that was last seen is still ahead. */
  void snipe(Lot lot, BooleanSupplier stillWanted) {
    LotView view = evidence.newestView(lot);
    long wait = view == null ? 0 : view.getEndsAt() - world.spread(100, 600) - world.time();
    if (wait > 0) {
      world.after(
          wait,
          () -> {
            if (stillWanted.getAsBoolean()) {
              bid(lot).insistent = true;
            }
          });
    }
  }

  Bid bid(Lot lot) {
    return bid(lot, false);
  }

  Bid bid(Lot lot, boolean maximum) {
    LotView view = evidence.newestView(lot);
    long ask = view == null ? STEP : view.getAsk();
    Command.Builder command =
        Command.newBuilder()
            .setActor(Messages.actor("b" + world.between(1, COUNT), Actor.Role.BIDDER))
            .setSale(lot.sale())
            .setKey(clients.newKey());
    command
        .getBidBuilder()
        .setLot(lot.id())
        .setAmount(Math.max(STEP, ask + (long) STEP * world.between(-1, 4)))
        .setKind(maximum || world.chance(0.3) ? BidKind.MAX : BidKind.EXACT);
    Bid bid = new Bid(lot, command.build(), world.time());
    bids.add(bid);
    attempt(bid);
    if (world.chance(0.1)) {
      attempt(bid);
    }
    return bid;
  }

  /** Sends an earlier bid again, or its key with another amount. */
  void repeatOne() {
    Bid bid = bids.isEmpty() ? null : world.pick(bids);
    if (bid == null || bid.answer == null) {
      return;
    }
    if (world.chance(0.7)) {
      attempt(bid);
      return;
    }
    Command.Builder changed = bid.command.toBuilder();
    changed.getBidBuilder().setAmount(bid.command.getBid().getAmount() + STEP);
    clients.insist(
        changed.build(),
        result ->
            Check.SAME_ANSWER.require(
                result.getRefusal().getCode().equals("key_reused"),
                () -> "a key was taken for a second amount: " + result));
  }

  /** Gives up the newest bid that has no answer, whether it has failed or is still on its way. */
  void abandonOne() {
    for (Bid bid : bids.reversed()) {
      if (bid.answer == null && !bid.abandoned) {
        abandon(bid);
        return;
      }
    }
  }

  void abandon(Bid bid) {
    bid.abandoned = true;
    Command.Builder copy = bid.command.toBuilder();
    copy.getBidBuilder().setAbandon(true);
    send(bid, copy.build());
  }

  /** Repeats every bid that was answered or is in doubt, until it is answered. */
  void repeatAll() {
    for (Bid bid : bids) {
      if (bid.possiblyRecorded > 0) {
        bid.possiblyPlaced++;
        clients.insist(bid.command, result -> answered(bid, result));
      }
    }
  }

  /** Whether some bidder has yet to retry, and so to add to a lot's history. */
  boolean areRetrying() {
    return bids.stream().anyMatch(bid -> bid.insistent && bid.answer == null);
  }

  private void attempt(Bid bid) {
    bid.possiblyPlaced++;
    send(bid, bid.command);
  }

  private void send(Bid bid, Command copy) {
    bid.possiblyRecorded++;
    Gateway gateway =
        clients.attempt(
            copy,
            bid.firstContacts::add,
            outcome -> {
              switch (outcome) {
                case Outcome.Done<ByteString>(ByteString bytes) ->
                    answered(bid, Messages.parse(Result.parser(), bytes));
                case Outcome.Failed<ByteString>(Failure why) -> failed(bid, copy, why);
              }
            });
    bid.gateways.add(gateway);
  }

  private void failed(Bid bid, Command copy, Failure why) {
    world.note(() -> bid.command.getKey() + " failed: " + why);
    Check.RECEIPT_KEPT.require(why != Failure.NO_SUCH_SALE, () -> bid.lot.sale() + " is gone");
    Check.NO_ERROR.require(
        errorsExpected || (why == Failure.OUTCOME_UNKNOWN && mayBeUnreadable.test(bid.lot)),
        () -> bid.command.getKey() + " got " + why);
    if (why != Failure.OUTCOME_UNKNOWN && why != Failure.NO_LEASE) {
      bid.possiblyRecorded--;
      bid.possiblyPlaced -= copy.getBid().getAbandon() ? 0 : 1;
    }
    if (bid.insistent && bid.answer == null) {
      world.after(world.spread(1, RETRY_AFTER_MILLIS), () -> attempt(bid));
    } else if (world.chance(0.5)) {
      attempt(bid);
    }
  }

  private void checkInTime(Bid bid, Result result) {
    String sale = bid.lot.sale();
    long end = result.getRefusal().getEndsAt();
    List<Gateway> excusable =
        bid.gateways.stream()
            .filter(g -> !g.wasAwaited(sale, firstSentTo(g, sale), bid.madeAt, end))
            .toList();
    if (bid.firstContacts.stream().noneMatch(g -> g.isGuestIn.test(sale))
        && excusable.stream().allMatch(g -> g.hasWorkedSince(bid.madeAt))) {
      evidence.answeredInTurn(
          result,
          bid.madeAt,
          () -> excusable.stream().anyMatch(g -> g.wasLongCutOff(sale, bid.madeAt, end)));
    }
  }

  /** When each bid was made that went to this gateway first. */
  private LongStream firstSentTo(Gateway gateway, String sale) {
    return bids.stream()
        .filter(bid -> bid.lot.sale().equals(sale) && bid.gateways.getFirst().equals(gateway))
        .mapToLong(bid -> bid.madeAt);
  }

  private void answered(Bid bid, Result result) {
    Check.RECEIPT_KEPT.require(
        result.hasReceipt() || result.getRefusal().getStatus() == 409,
        () -> "a bid on " + bid.lot + " got " + result);
    Check.HONEST_REFUSAL.require(
        result.getRefusal().getCode().equals("abandoned") ? bid.abandoned : bid.possiblyPlaced > 0,
        () -> "no copy that was sent can have got " + result);
    Result first = bid.answer;
    Check.SAME_ANSWER.require(
        first == null || first.equals(result), () -> "one key got " + first + " then " + result);
    bid.answer = result;
    if (first == null) {
      if (bid.insistent && result.getRefusal().getCode().equals("closed")) {
        checkInTime(bid, result);
      }
      Runnable once = afterNextAnswer;
      afterNextAnswer = () -> {};
      once.run();
    }
    if (result.hasReceipt()) {
      evidence.accepted(result.getReceipt(), bid.madeAt);
    } else {
      evidence.refused(result.getRefusal());
    }
  }
}
