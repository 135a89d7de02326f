package gavel.auction.bidding;

import gavel.auction.bidders.EitherOrs;
import gavel.auction.bidders.Eligibility;
import gavel.auction.bidders.Registry;
import gavel.auction.state.Bidder;
import gavel.auction.state.Code;
import gavel.auction.state.Lot;
import gavel.auction.state.Moves;
import gavel.auction.state.Sale;
import gavel.auction.state.Timeline;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.BidSource;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotEntry;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.MaximumCut;
import gavel.protocol.auction.Refusal;
import gavel.protocol.auction.Reoffer;
import gavel.protocol.auction.store.StrikeRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Carries one lot's bids over to its re-offer, in their order, less those that staff strike. It
 * checks the command, has {@link OldMoves} read the bids and then {@link Replay} place them. Each
 * step does a bounded part of that, and all that the next one needs is in its record.
 */
final class CarryOver {
  private static final int BIDS_A_STEP_AT_A_REOPENING = 500;

  private final Carrying carrying;
  private final WorkingSet workingSet;
  private final Sale sale;
  private final Lot old;
  private final Reoffer reoffer;
  private final StrikeRecord.Builder progress;
  private final Command command;
  private final Set<Long> struck;
  private final OldMoves moves;
  private final Replay replay;

  /** By the sequences of the bids that had the wrong paddle. */
  private final Map<Long, String> rightBidders = new HashMap<>();

  CarryOver(
      WorkingSet workingSet,
      Bidding bidding,
      Sale sale,
      Lot old,
      Command command,
      StrikeRecord.Builder progress) {
    this.workingSet = workingSet;
    this.sale = sale;
    this.old = old;
    this.command = command;
    this.progress = progress;
    reoffer = askedBy(command);
    struck = new HashSet<>(reoffer.getStrikeList());
    for (int i = 0; i < progress.getRightBiddersCount(); i++) {
      rightBidders.put(reoffer.getPaddles(i).getSequence(), progress.getRightBidders(i));
    }
    carrying = new Carrying(workingSet, sale, old, command, progress);
    moves = new OldMoves(carrying);
    replay = new Replay(carrying, bidding, struck, rightBidders);
  }

  /** A reopening asks for all of its lot's bids as they are. */
  static Reoffer askedBy(Command command) {
    return command.hasRostrum()
        ? Reoffer.newBuilder()
            .setLot(command.getRostrum().getLot())
            .setCarryBids(true)
            .setBidsAStep(BIDS_A_STEP_AT_A_REOPENING)
            .build()
        : command.getReoffer();
  }

  /** Reads the bids and checks what the command says of them. It changes nothing in the sale. */
  Refusal.@Nullable Builder prepare(Registry registry) {
    if (!reoffer.getCarryBids()) {
      return reoffer.getStrikeCount() + reoffer.getPaddlesCount() == 0
          ? null
          : Code.INVALID.refusal("strike and paddles need carry_bids");
    }
    progress
        .setWasHammered(old.is(LotStatus.HAMMERED) && !command.hasRostrum())
        .setNext(Moves.newest(old));
    if (progress.getReplaysTheRoom()) {
      boolean sameOpening =
          reoffer.getOpening() == 0 || reoffer.getOpening() == old.state.getOpening();
      boolean renames =
          reoffer.getPaddlesCount() > 0 || (command.hasRostrum() && !carrying.replaysAsStrikes());
      progress
          .setOldAsk(old.state.getOpening())
          .setOnlyRenames(struck.isEmpty() && renames && sameOpening && !old.isClosed());
    }
    MaximumCut cut = makesLeaderAct() ? new Eligibility(workingSet).dueCut(sale, old) : null;
    if (cut != null) {
      moves.cut(old.state.getLeader(), cut.getMaximum());
    }
    moves.readPart();
    if (isLong() && reoffer.getBidsAStep() == 0) {
      return Code.TOO_LARGE.refusal(
          "the lot has over " + Moves.MAX_READ + " bids to go through; re-offer it without them");
    }
    Map<Long, Event> bySequence = new HashMap<>();
    moves.inHand().stream()
        .filter(move -> move.getType() != Event.Type.RESERVE_LOWERED)
        .forEach(move -> bySequence.put(move.getSequence(), move));
    for (long sequence : reoffer.getStrikeList()) {
      if (bySequence.computeIfAbsent(sequence, this::findUnread) == null) {
        return badSequence(sequence, "is not an accepted bid or an ask of this lot");
      }
    }
    for (Reoffer.Paddle paddle : reoffer.getPaddlesList()) {
      long sequence = paddle.getSequence();
      Event bid = bySequence.computeIfAbsent(sequence, this::findUnread);
      if (bid == null || bid.getSource() == BidSource.INTERNET) {
        return badSequence(sequence, "is not a bid that the rostrum took on this lot");
      }
      Bidder bidder = registry.find(sale, "", paddle.getPaddle());
      if (bidder == null) {
        return Code.noSuchBidder().getRefusal().toBuilder();
      }
      if (!bid.getEitherOr().isEmpty() && !bidder.id.equals(bid.getBidder())) {
        return Code.EITHER_OR.refusal(
            "an either/or bid cannot change hands; strike it, and enter the right client's");
      }
      long amount =
          PlusOne.reached(
              sale, old, bid, carrying.keepsHammer() ? bid.getAmount() : OldMoves.uncut(bid));
      var barred =
          new Eligibility(workingSet).checkNew(sale, old, bidder, amount - carrying.held(bidder));
      if (barred == null) {
        barred = new EitherOrs(workingSet).check(sale, old, bidder);
      }
      if (barred != null) {
        return barred;
      }
      if (struck.contains(sequence) || rightBidders.put(sequence, bidder.id) != null) {
        return badSequence(sequence, "is named twice");
      }
      progress.addRightBidders(bidder.id);
    }
    return checkLowerings(bySequence);
  }

  private Refusal.@Nullable Builder checkLowerings(Map<Long, Event> bySequence) {
    List<Event> moved =
        rightBidders.keySet().stream()
            .map(bySequence::get)
            .filter(bid -> !rightBidder(bid).equals(bid.getBidder()))
            .toList();
    List<Event> named =
        Stream.concat(moved.stream(), struck.stream().map(bySequence::get))
            .sorted(Comparator.comparingLong(Event::getSequence))
            .toList();
    Timeline history = workingSet.history.of(sale, old);
    var refusal = LoweredMaximums.searchOn(sale, old, history, named);
    if (refusal == null) {
      refusal = LoweredMaximums.check(old, history, named, struck);
    }
    boolean allListed = sale.record().getListsLowerings() && !old.state.getHasUnlistedLowerings();
    if (refusal != null || allListed || !progress.getReplaysTheRoom()) {
      return refusal;
    }
    refusal = workingSet.shard.features().keepsStandings() ? checkUnlistedRaises(named) : null;
    if (refusal != null) {
      return refusal;
    }
    long oldestMoved =
        moved.stream()
            .filter(bid -> bid.getKind() == BidKind.MAX)
            .mapToLong(Event::getSequence)
            .min()
            .orElse(0);
    return oldestMoved == 0 ? null : checkUnlistedLowerings(oldestMoved);
  }

  private String rightBidder(Event bid) {
    return rightBidders.getOrDefault(bid.getSequence(), bid.getBidder());
  }

  /**
   * Refuses to part a maximum from the raise with which it was lowered. Either of the two bidders
   * may have asked for that.
   */
  private Refusal.@Nullable Builder checkUnlistedLowerings(long oldest) {
    List<Event> bids = new ArrayList<>();
    long unread = readBack(oldest, bids);
    String remedy = "; strike it, and enter the right bidder's maximum";
    if (unread != 0) {
      return Code.TOO_LARGE.refusal(
          "a maximum is over " + Moves.MAX_READ + " bids back, too far to check" + remedy);
    }
    // By bidder: to whom their later bids go.
    Map<String, Set<String>> later = new HashMap<>();
    for (Event bid : bids) {
      String right = rightBidder(bid);
      Set<String> heirs = later.computeIfAbsent(bid.getBidder(), _ -> new HashSet<>());
      boolean stays = right.equals(bid.getBidder());
      boolean parted = heirs.isEmpty() ? !stays : !heirs.equals(Set.of(right));
      if (bid.getLoweredWithRaise() && parted) {
        return Code.LOT_CONFLICT.refusal(
            "bid %s was lowered along with a later raise, which either bidder may have asked for%s"
                .formatted(
                    Long.toUnsignedString(bid.getSequence()),
                    stays ? "; strike both, and enter each bidder's maximum" : remedy));
      }
      heirs.add(right);
    }
    return null;
  }

  /**
   * Refuses to strike a raise and leave the earlier maximum that was lowered only along with it.
   */
  private Refusal.@Nullable Builder checkUnlistedRaises(List<Event> named) {
    List<Event> bids = new ArrayList<>();
    named.stream()
        .filter(bid -> struck.contains(bid.getSequence()) && bid.getKind() == BidKind.MAX)
        .findFirst()
        .ifPresent(oldest -> readBack(oldest.getSequence(), bids));
    Set<String> losingARaise = new HashSet<>();
    for (Event bid : bids) {
      if (struck.contains(bid.getSequence())) {
        losingARaise.add(bid.getBidder());
      } else if (bid.getLoweredWithRaise() && losingARaise.contains(bid.getBidder())) {
        return Code.LOT_CONFLICT.refusal(
            "bid %s was lowered along with this raise; strike both, and enter the right maximum afresh"
                .formatted(Long.toUnsignedString(bid.getSequence())));
      }
    }
    return null;
  }

  /** Adds the moves from the newest back to this one, and returns where it gave up, or 0. */
  private long readBack(long oldest, List<Event> into) {
    var reader = new OldMoves(new Carrying(workingSet, sale, old, command, progress.clone()));
    long unread =
        Moves.walk(
            workingSet.history.of(sale, old),
            Moves.newest(old),
            Moves.MAX_READ,
            // The oldest may itself be a raise, of the bid that led before it.
            move -> reader.gather(move) && (move.getSequence() >= oldest || !tookTheLead(move)));
    into.addAll(reader.inHand());
    return unread;
  }

  private static boolean tookTheLead(Event move) {
    return move.getType() == Event.Type.BID_ACCEPTED && move.getLeading();
  }

  /** The leader has yet to answer a bid that is taken from them, or that is freed of a cut. */
  boolean makesLeaderAct() {
    if (carrying.isOlderReopening()) {
      return true;
    }
    Timeline timeline = workingSet.history.of(sale, old);
    return progress.getOnlyRenames()
        && !carrying.keepsHammer()
        && reoffer.getPaddlesList().stream()
            .map(paddle -> timeline.find(paddle.getSequence()))
            .anyMatch(
                bid ->
                    bid != null
                        && (bid.getBidder().equals(old.state.getLeader())
                            || old.state.hasClerkStep()
                            || sale.increments().next(OldMoves.uncut(bid)) > old.state.getPrice()));
  }

  /** Whether more of the old lot's history has yet to be read. */
  boolean isLong() {
    return progress.getNext() != 0;
  }

  /** Takes the next step, and returns what was carried if that was the last. */
  LotEntry.@Nullable Carried advance(Lot lot) {
    if (isLong()) {
      moves.readOn();
      return null;
    }
    replay.place(lot, moves.takeOldestPart());
    return progress.getParts() > 0 ? null : replay.finish(lot);
  }

  private @Nullable Event findUnread(long sequence) {
    Event event =
        sequence > progress.getNext() ? null : workingSet.history.of(sale, old).find(sequence);
    return event != null
            && (event.getType() == Event.Type.BID_ACCEPTED || event.getType() == Event.Type.ASK_SET)
        ? event
        : null;
  }

  private static Refusal.Builder badSequence(long sequence, String fault) {
    return Code.INVALID.refusal("event " + Long.toUnsignedString(sequence) + " " + fault);
  }
}
