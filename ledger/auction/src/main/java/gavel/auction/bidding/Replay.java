package gavel.auction.bidding;

import gavel.auction.catalogue.Registry;
import gavel.auction.state.Bidder;
import gavel.auction.state.Code;
import gavel.auction.state.History;
import gavel.auction.state.Keys;
import gavel.auction.state.Lot;
import gavel.auction.state.Records;
import gavel.auction.state.Sale;
import gavel.auction.state.Timeline;
import gavel.auction.state.WorkingSet;
import gavel.protocol.Outcomes;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.BidSource;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.DroppedBid;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotEntry;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.Refusal;
import gavel.protocol.auction.Reoffer;
import gavel.protocol.auction.store.StrikeRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Carries one lot's bids over to its re-offer, in their order, less those that staff strike. It
 * reads them backwards, since a later cut bounds an earlier maximum, and then places them oldest
 * first. Each step does a bounded part of that, and all that the next one needs is in its record.
 */
final class Replay {
  private static final int MAX_LISTED = 100;
  private static final int PARTS_READ_A_STEP = 3;
  private static final String STRUCK = "struck";
  private static final String WRONG_PADDLE = "wrong_paddle";

  private final WorkingSet workingSet;
  private final Bidding bidding;
  private final Sale sale;
  private final Lot old;
  private final Command command;
  private final int step;
  private final StrikeRecord.Builder progress;
  private final Set<Long> struck;

  /** Those who have bought the old lot, and whose purchase no longer stands. */
  private final Set<String> formerBuyers = new HashSet<>();

  /** By the sequences of the bids that had the wrong paddle. */
  private final Map<Long, String> rightBidders = new HashMap<>();

  private final Map<String, Long> ceilings = new TreeMap<>();

  /** The part in hand of the old lot's bids and asks, newest first. */
  private final List<Event> moves = new ArrayList<>();

  /** The last of those that have been dropped. */
  private final List<DroppedBid> dropped;

  private Event.@Nullable Builder leadingBid;

  Replay(
      WorkingSet workingSet,
      Bidding bidding,
      Sale sale,
      Lot old,
      Command command,
      StrikeRecord.Builder progress) {
    this.workingSet = workingSet;
    this.bidding = bidding;
    this.sale = sale;
    this.old = old;
    this.command = command;
    this.progress = progress;
    Reoffer reoffer = command.getReoffer();
    step =
        reoffer.getBidsAStep() == 0
            ? Moves.MAX_READ
            : Math.clamp(reoffer.getBidsAStep(), 1, Moves.MAX_READ);
    dropped = new ArrayList<>(progress.getLastDroppedList());
    struck = new HashSet<>(reoffer.getStrikeList());
    for (int i = 0; i < progress.getRightBiddersCount(); i++) {
      rightBidders.put(reoffer.getPaddles(i).getSequence(), progress.getRightBidders(i));
    }
    progress.getCeilingsList().forEach(cut -> ceilings.put(cut.getBidder(), cut.getAmount()));
    formerBuyers.add(old.state.getSettlement().getBuyer());
    old.state.getAdjustmentsList().forEach(it -> formerBuyers.add(it.getBuyer()));
    formerBuyers.remove("");
  }

  /** Reads the bids and checks what the command says of them. It changes nothing in the sale. */
  Refusal.@Nullable Builder prepare(Registry registry) {
    Reoffer reoffer = command.getReoffer();
    if (!reoffer.getCarryBids()) {
      return reoffer.getStrikeCount() + reoffer.getPaddlesCount() == 0
          ? null
          : Code.INVALID.refusal("strike and paddles need carry_bids");
    }
    progress.setWasHammered(old.is(LotStatus.HAMMERED)).setNext(Moves.newest(old));
    readPart();
    if (isLong() && reoffer.getBidsAStep() == 0) {
      return Code.TOO_LARGE.refusal(
          "the lot has over " + Moves.MAX_READ + " bids to go through; re-offer it without them");
    }
    Map<Long, Event> bySequence = new HashMap<>();
    moves.forEach(move -> bySequence.put(move.getSequence(), move));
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
      long held =
          bidder.id.equals(old.state.getLeader()) && !old.isClosed() ? old.state.getMaximum() : 0;
      var barred = new Eligibility(workingSet).check(sale, old, bidder, bid.getAmount() - held);
      if (barred != null) {
        return barred;
      }
      if (struck.contains(sequence) || rightBidders.put(sequence, bidder.id) != null) {
        return badSequence(sequence, "is named twice");
      }
      progress.addRightBidders(bidder.id);
    }
    return null;
  }

  /** Whether more of the old lot's history has yet to be read. */
  boolean isLong() {
    return progress.getNext() != 0;
  }

  /** Takes the next step, and returns what was carried if that was the last. */
  LotEntry.@Nullable Carried advance(Lot lot) {
    Records records = workingSet.records;
    if (isLong()) {
      storePart();
      for (int i = 0; i < PARTS_READ_A_STEP && isLong(); i++) {
        readPart();
        storePart();
      }
      progress.clearCeilings();
      ceilings.forEach(
          (id, amount) -> progress.addCeilingsBuilder().setBidder(id).setAmount(amount));
      return null;
    }
    if (progress.getParts() > 0) {
      Keys key = Keys.strikePart(sale.id, progress.getParts());
      moves.addAll(records.get(key, StrikeRecord.Part.parser()).getMovesList());
      records.delete(key);
      progress.setParts(progress.getParts() - 1);
    }
    for (Event move : moves.reversed()) {
      // The key belongs to the request that was answered on the old lot.
      var again = move.toBuilder().clearKey().clearCode().setCarriedFrom(move.getSequence());
      if (move.getType() == Event.Type.ASK_SET) {
        ask(lot, again);
      } else {
        bid(lot, again);
      }
    }
    var listed = dropped.subList(Math.max(0, dropped.size() - MAX_LISTED), dropped.size());
    progress.clearLastDropped().addAllLastDropped(listed);
    if (leadingBid != null) {
      progress.setLeadingBid(leadingBid);
    }
    return progress.getParts() > 0 ? null : finish(lot);
  }

  private LotEntry.Carried finish(Lot lot) {
    if (progress.hasLeadingBid()) {
      new Charges(workingSet).carry(sale, lot, progress.getLeadingBidBuilder());
    }
    keepHammer(lot);
    old.state.setBidsCarried(true).addAllDroppedBids(progress.getLastDroppedList());
    return LotEntry.Carried.newBuilder()
        .setBids(progress.getCarried())
        .setDropped(progress.getDropped())
        .addAllDroppedBids(progress.getLastDroppedList())
        .build();
  }

  private void readPart() {
    Timeline timeline = workingSet.history.of(sale, old);
    progress.setNext(Moves.walk(timeline, progress.getNext(), step, this::gather));
  }

  private void storePart() {
    if (!moves.isEmpty()) {
      progress.setParts(progress.getParts() + 1);
      var part = StrikeRecord.Part.newBuilder().addAllMoves(moves).build();
      workingSet.records.put(Keys.strikePart(sale.id, progress.getParts()), part);
      moves.clear();
    }
  }

  private @Nullable Event findUnread(long sequence) {
    Event event =
        sequence > progress.getNext() ? null : workingSet.history.of(sale, old).find(sequence);
    return event != null
            && (event.getType() == Event.Type.BID_ACCEPTED || event.getType() == Event.Type.ASK_SET)
        ? event
        : null;
  }

  /**
   * A maximum that was cut or lowered is replayed at what was left of it, so it never bids more.
   */
  private boolean gather(Event move) {
    switch (move.getType()) {
      case MAXIMUM_CUT, MAXIMUM_LOWERED ->
          ceilings.merge(move.getBidder(), move.getAmount(), Math::min);
      case BID_ACCEPTED -> {
        long ceiling = ceilings.getOrDefault(move.getBidder(), Long.MAX_VALUE);
        moves.add(ceiling < move.getAmount() ? move.toBuilder().setAmount(ceiling).build() : move);
      }
      case ASK_SET -> moves.add(move);
      default -> {}
    }
    return true;
  }

  /** An ask that was set over a price which no longer stands may not bring that price back. */
  private void ask(Lot lot, Event.Builder ask) {
    if (struck.contains(ask.getCarriedFrom())) {
      progress.setPastAStrike(true);
      return;
    }
    long price = lot.state.getPrice();
    boolean holds = ask.getPrice() <= price || ask.getAmount() < lot.ask(sale);
    boolean newOpening = !lot.hasBids() && lot.state.getOpening() != old.state.getOpening();
    if (holds && !newOpening && ask.getAmount() > price) {
      progress.setAskIsUsedUp(false);
      lot.setAsk(sale, ask.getAmount());
      workingSet.history.add(sale, lot, ask);
    }
  }

  private void bid(Lot lot, Event.Builder bid) {
    boolean isStruck = struck.contains(bid.getCarriedFrom());
    if (isStruck || formerBuyers.contains(bid.getBidder())) {
      progress
          .setPastAStrike(true)
          .setAskIsUsedUp(progress.getAskIsUsedUp() || bid.getPrice() >= lot.ask(sale));
      drop(lot, bid, isStruck ? STRUCK : Outcomes.CANCELLED);
      return;
    }
    if (progress.getAskIsUsedUp() && lot.state.getClerkAsk() > lot.usualAsk(sale)) {
      lot.state.clearClerkAsk();
    }
    String first = bid.getBidder();
    String right = rightBidders.getOrDefault(bid.getCarriedFrom(), first);
    Bidder bidder = right.isEmpty() ? null : workingSet.bidder(sale, right);
    if (!right.equals(first)) {
      progress.setWrongPaddles(progress.getWrongPaddles() + 1);
      drop(lot, bid, WRONG_PADDLE);
    }
    var placed = bid.clone().setBidder(bidder == null ? "" : bidder.id);
    // Nobody pays for having answered a struck bid, or bids against themselves.
    boolean leads = bidder != null && bidder.id.equals(lot.state.getLeader());
    if (progress.getPastAStrike() || (leads && !dropped.isEmpty())) {
      placed.setKind(BidKind.MAX);
    }
    var refusal = bidding.carry(sale, lot, bidder, placed);
    if (refusal == null) {
      progress.setCarried(progress.getCarried() + 1);
      leadingBid = placed.getLeading() ? placed : leadingBid;
    } else if (placed.getBidder().equals(first)) {
      drop(lot, bid, refusal.getCode());
    } else {
      list(lot, bid.setBidder(placed.getBidder()), refusal.getCode());
    }
  }

  /** A lot that has been knocked down is not put up again only because its paddle was wrong. */
  private void keepHammer(Lot lot) {
    boolean onlyPaddles =
        struck.isEmpty()
            && !rightBidders.isEmpty()
            && progress.getDropped() == progress.getWrongPaddles();
    boolean sameSale =
        lot.state.getPrice() == old.state.getPrice() && !lot.state.getLeader().isEmpty();
    if (progress.getWasHammered() && onlyPaddles && sameSale) {
      lot.state.setStatus(LotStatus.HAMMERED);
      lot.newVersion();
      var hammer = History.byStaff(Event.Type.HAMMERED, command);
      workingSet.history.add(sale, lot, hammer.setBidder(lot.state.getLeader()));
    }
  }

  /** Lists a bid as dropped, and says so among its bidder's own. */
  private void drop(Lot lot, Event.Builder bid, String code) {
    DroppedBid gone = list(lot, bid, code);
    if (!bid.getBidder().isEmpty()) {
      Bidder bidder = workingSet.bidder(sale, bid.getBidder());
      OwnBids.amend(workingSet.records, sale, old, bidder, own -> own.setDropped(gone));
    }
  }

  private DroppedBid list(Lot lot, Event.Builder bid, String code) {
    workingSet.history.add(
        sale,
        lot,
        History.byStaff(Event.Type.BID_DROPPED, command)
            .setCarriedFrom(bid.getCarriedFrom())
            .setBidder(bid.getBidder())
            .setAmount(bid.getAmount())
            .setKind(bid.getKind())
            .setSource(bid.getSource())
            .setCode(code));
    progress.setDropped(progress.getDropped() + 1);
    dropped.add(
        DroppedBid.newBuilder()
            .setSequence(bid.getCarriedFrom())
            .setBidder(bid.getBidder())
            .setAmount(bid.getAmount())
            .setKind(bid.getKind())
            .setCode(code)
            .build());
    return dropped.getLast();
  }

  private static Refusal.Builder badSequence(long sequence, String fault) {
    return Code.INVALID.refusal("event " + Long.toUnsignedString(sequence) + " " + fault);
  }
}
