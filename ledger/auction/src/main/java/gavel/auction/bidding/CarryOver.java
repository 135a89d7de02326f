package gavel.auction.bidding;

import gavel.auction.bidders.EitherOrs;
import gavel.auction.bidders.Eligibility;
import gavel.auction.bidders.Registry;
import gavel.auction.settlement.Charges;
import gavel.auction.state.Bidder;
import gavel.auction.state.Code;
import gavel.auction.state.History;
import gavel.auction.state.Keys;
import gavel.auction.state.Lot;
import gavel.auction.state.Moves;
import gavel.auction.state.OwnBids;
import gavel.auction.state.Platforms;
import gavel.auction.state.Records;
import gavel.auction.state.Sale;
import gavel.auction.state.Timeline;
import gavel.auction.state.WorkingSet;
import gavel.protocol.Outcomes;
import gavel.protocol.auction.Adjustment;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.BidSource;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.DroppedBid;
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
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Carries one lot's bids over to its re-offer, in their order, less those that staff strike. It
 * reads them backwards, since a later cut bounds an earlier maximum, and then places them oldest
 * first. Each step does a bounded part of that, and all that the next one needs is in its record.
 */
final class CarryOver {
  static final int MAX_LISTED = 100;
  private static final int PARTS_READ_A_STEP = 3;
  private static final int BIDS_A_STEP_AT_A_REOPENING = 500;
  private static final String STRUCK = "struck";
  private static final String WRONG_PADDLE = "wrong_paddle";

  private final WorkingSet workingSet;
  private final Bidding bidding;
  private final Sale sale;
  private final Lot old;
  private final Command command;
  private final Reoffer reoffer;
  private final int step;
  private final StrikeRecord.Builder progress;
  private final Set<Long> struck;
  private final Set<Long> loweredBids;

  /** The old lot's winner, and any later buyer whose sale was cancelled. */
  private final Set<String> formerBuyers = new HashSet<>();

  /** By the sequences of the bids that had the wrong paddle. */
  private final Map<Long, String> rightBidders = new HashMap<>();

  private final Map<String, Long> ceilings = new TreeMap<>();

  /** Those of the ceilings that staff set. The rest were set for a bidder, and not for a bid. */
  private final Map<String, Long> lowered = new TreeMap<>();

  /**
   * Those bidders whose lowered maximum has been read, so that any more of theirs came before it.
   */
  private final Set<String> pastLoweredBid = new HashSet<>();

  /** The part in hand of the old lot's bids and asks, newest first. */
  private final List<Event> moves = new ArrayList<>();

  /** The last of those that have been dropped. */
  private final List<DroppedBid> dropped;

  private Event.@Nullable Builder leadingBid;

  CarryOver(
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
    reoffer = askedBy(command);
    step =
        reoffer.getBidsAStep() == 0
            ? Moves.MAX_READ
            : Math.clamp(reoffer.getBidsAStep(), 1, Moves.MAX_READ);
    dropped = new ArrayList<>(progress.getLastDroppedList());
    struck = new HashSet<>(reoffer.getStrikeList());
    loweredBids = new HashSet<>(old.state.getLoweredMaximumsList());
    for (int i = 0; i < progress.getRightBiddersCount(); i++) {
      rightBidders.put(reoffer.getPaddles(i).getSequence(), progress.getRightBidders(i));
    }
    progress.getCeilingsList().forEach(cut -> ceilings.put(cut.getBidder(), cut.getAmount()));
    for (Event lowering : progress.getLoweredList()) {
      lowered.put(lowering.getBidder(), lowering.getAmount());
      if (lowering.getLeading()) {
        pastLoweredBid.add(lowering.getBidder());
      }
    }
    String buyer = old.state.getSettlement().getBuyer();
    formerBuyers.add(buyer);
    for (Adjustment adjustment : old.state.getAdjustmentsList()) {
      if (!progress.getReplaysTheRoom()) {
        formerBuyers.add(adjustment.getBuyer());
      } else if (adjustment.getBuyer().isEmpty()) {
        formerBuyers.add(buyer);
      }
      buyer = adjustment.getBuyer();
    }
    formerBuyers.remove("");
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
          reoffer.getPaddlesCount() > 0 || (command.hasRostrum() && !replaysAsStrikes());
      progress
          .setOldAsk(old.state.getOpening())
          .setOnlyRenames(struck.isEmpty() && renames && sameOpening && !old.isClosed());
    }
    MaximumCut cut = makesLeaderAct() ? new Eligibility(workingSet).dueCut(sale, old) : null;
    if (cut != null) {
      ceilings.put(old.state.getLeader(), cut.getMaximum());
    }
    readPart();
    if (isLong() && reoffer.getBidsAStep() == 0) {
      return Code.TOO_LARGE.refusal(
          "the lot has over " + Moves.MAX_READ + " bids to go through; re-offer it without them");
    }
    Map<Long, Event> bySequence = new HashMap<>();
    moves.stream()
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
      long amount = PlusOne.reached(sale, old, bid, keepsHammer() ? bid.getAmount() : uncut(bid));
      var barred = new Eligibility(workingSet).checkNew(sale, old, bidder, amount - held(bidder));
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

  private boolean replaysAsStrikes() {
    return workingSet.shard.features().replaysAsStrikes();
  }

  /** Before format 6 a reopening placed the bids as a paddle's correction does. */
  private boolean isOlderReopening() {
    return command.hasRostrum() && progress.getOnlyRenames();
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
    var refusal = LoweredMaximums.check(old, workingSet.history.of(sale, old), named, struck);
    boolean allListed = sale.record().getListsLowerings() && !old.state.getHasUnlistedLowerings();
    if (refusal != null || allListed || !progress.getReplaysTheRoom()) {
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
    var reader = new CarryOver(workingSet, bidding, sale, old, command, progress.clone());
    long unread =
        Moves.walk(
            workingSet.history.of(sale, old),
            Moves.newest(old),
            Moves.MAX_READ,
            // The oldest may itself be a raise, of the bid that led before it.
            move -> reader.gather(move) && (move.getSequence() >= oldest || !tookTheLead(move)));
    String remedy = "; strike it, and enter the right bidder's maximum";
    if (unread != 0) {
      return Code.TOO_LARGE.refusal(
          "a maximum is over " + Moves.MAX_READ + " bids back, too far to check" + remedy);
    }
    // By bidder: to whom their later bids go.
    Map<String, Set<String>> later = new HashMap<>();
    for (Event bid : reader.moves) {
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

  private static boolean tookTheLead(Event move) {
    return move.getType() == Event.Type.BID_ACCEPTED && move.getLeading();
  }

  /** The leader has yet to answer a bid that is taken from them, or that is freed of a cut. */
  boolean makesLeaderAct() {
    if (isOlderReopening()) {
      return true;
    }
    Timeline timeline = workingSet.history.of(sale, old);
    return progress.getOnlyRenames()
        && !keepsHammer()
        && reoffer.getPaddlesList().stream()
            .map(paddle -> timeline.find(paddle.getSequence()))
            .anyMatch(
                bid ->
                    bid != null
                        && (bid.getBidder().equals(old.state.getLeader())
                            || old.state.hasClerkStep()
                            || sale.increments().next(uncut(bid)) > old.state.getPrice()));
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
      progress.clearLowered();
      lowered.forEach(
          (id, amount) ->
              progress
                  .addLoweredBuilder()
                  .setBidder(id)
                  .setAmount(amount)
                  .setLeading(pastLoweredBid.contains(id)));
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
      var again =
          move.toBuilder().clearKey().clearCode().clearWasHeld().setCarriedFrom(move.getSequence());
      if (move.getType() == Event.Type.ASK_SET) {
        ask(lot, again);
      } else if (move.getType() == Event.Type.BID_ACCEPTED) {
        bid(lot, again);
      }
      if (progress.getReplaysTheRoom()) {
        noteOldStanding(move);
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
    if (progress.getOnlyRenames()) {
      keepPrice(lot);
    }
    if (progress.hasLeadingBid()) {
      new Charges(workingSet).carry(sale, old, lot, progress.getLeadingBidBuilder());
    }
    keepHammer(lot);
    lot.state.setHasUnlistedLowerings(old.state.getHasUnlistedLowerings());
    if (replaysAsStrikes()) {
      lot.state.setBeatsOldLeader(
          isOldLeaderBeaten(lot) ? progress.getLeadingBid().getSequence() : 0);
    }
    old.state.setBidsCarried(true).addAllDroppedBids(progress.getLastDroppedList());
    return LotEntry.Carried.newBuilder()
        .setBids(progress.getCarried())
        .setDropped(progress.getDropped())
        .addAllDroppedBids(progress.getLastDroppedList())
        .build();
  }

  /** One who has no bid left has been told of a drop instead. */
  private boolean isOldLeaderBeaten(Lot lot) {
    String leader = old.state.getLeader();
    return !leader.isEmpty()
        && !leader.equals(lot.state.getLeader())
        && !old.state.getNamedAtHammer()
        && OwnBids.exists(workingSet.records, sale, lot, workingSet.bidder(sale, leader));
  }

  private void readPart() {
    Timeline timeline = workingSet.history.of(sale, old);
    boolean byLinks = !(progress.getReplaysTheRoom() && old.mayHaveOlderEdits(sale));
    progress.setNext(Moves.walk(timeline, progress.getNext(), step, byLinks, this::gather));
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
      case MAXIMUM_CUT -> ceilings.merge(move.getBidder(), move.getAmount(), Math::min);
      case MAXIMUM_LOWERED -> {
        ceilings.merge(move.getBidder(), move.getAmount(), Math::min);
        if (progress.getReplaysTheRoom()
            && lowered.merge(move.getBidder(), move.getAmount(), Math::min) == move.getAmount()) {
          pastLoweredBid.remove(move.getBidder());
        }
      }
      case BID_ACCEPTED -> {
        if (progress.getReplaysTheRoom() && move.getLeading() && progress.getOldLeadingBid() == 0) {
          progress.setOldLeadingBid(move.getSequence());
        }
        moves.add(bounded(move));
        if (move.getLeading() && lowered.containsKey(move.getBidder())) {
          pastLoweredBid.add(move.getBidder());
        }
      }
      case ASK_SET -> moves.add(move);
      // It is not replayed, but may have raised the price, and so the ask that the next bid met.
      case RESERVE_LOWERED -> {
        if (progress.getReplaysTheRoom() && move.getPrice() > 0) {
          moves.add(move);
        }
      }
      default -> {}
    }
    return true;
  }

  private Event bounded(Event bid) {
    long uncut = Math.min(uncut(bid), lowered.getOrDefault(bid.getBidder(), Long.MAX_VALUE));
    long cut = Math.min(bid.getAmount(), ceilings.getOrDefault(bid.getBidder(), Long.MAX_VALUE));
    // A cut that was made for the wrong paddle does not bind the right one, if bidding goes on.
    boolean corrected = isCorrected(bid);
    long amount = cut;
    if (!keepsHammer() && corrected) {
      amount = uncut;
    } else if (isOlderReopening() && wasHeldBack(bid, cut)) {
      long wanted = bid.getAwaitsReopening() ? uncut : cut;
      amount = Math.max(old.state.getPrice(), affordable(bid.getBidder(), wanted));
    } else if (!keepsHammer() && bid.getAwaitsReopening()) {
      // From format 6 the cut is left to Bidding.carry, which records it.
      boolean carryCuts = replaysAsStrikes() && !progress.getOnlyRenames();
      amount = carryCuts ? uncut : Math.max(cut, affordable(bid.getBidder(), uncut));
    }
    long kept = amount < uncut && progress.getReplaysTheRoom() ? uncut : 0;
    boolean awaits = keepsHammer() && kept != 0 && (corrected || bid.getAwaitsReopening());
    boolean withRaise =
        uncut < uncut(bid) ? pastLoweredBid.contains(bid.getBidder()) : bid.getLoweredWithRaise();
    return amount == bid.getAmount() && bid.getUncutAmount() == 0
        ? bid
        : bid.toBuilder()
            .setAmount(amount)
            .setUncutAmount(kept)
            .setAwaitsReopening(awaits)
            .setLoweredWithRaise(withRaise)
            .build();
  }

  /** An underbidder's maximum that is over the hammer price has yet to act. */
  private boolean wasHeldBack(Event bid, long amount) {
    return amount > old.state.getPrice()
        && !bid.getBidder().isEmpty()
        && !bid.getBidder().equals(old.state.getLeader());
  }

  /** As much of this amount as the bidder may bid now. */
  private long affordable(String id, long amount) {
    Bidder bidder = workingSet.bidder(sale, id);
    long room = Eligibility.room(sale, old, bidder, held(bidder));
    if (room <= 0 || new Eligibility(workingSet).check(sale, old, bidder, -held(bidder)) != null) {
      return 0;
    }
    return room >= amount ? amount : sale.increments().floor(room);
  }

  /** What the old lot still counts against the bidder's limit. */
  private long held(Bidder bidder) {
    return bidder.id.equals(old.state.getLeader()) && !old.isClosed() ? old.state.getMaximum() : 0;
  }

  static long uncut(Event bid) {
    return Math.max(bid.getAmount(), bid.getUncutAmount());
  }

  private void noteOldStanding(Event move) {
    if (move.getPrice() >= old.state.getReserve()) {
      progress.clearLeaderUnderReserve();
    } else if (move.getLeading()) {
      progress.setLeaderUnderReserve(move.getBidder());
    }
    if (move.getType() == Event.Type.ASK_SET) {
      progress.setOldAsk(move.getAmount());
      if (move.hasStep()) {
        progress.setOldStep(move.getStep());
      }
    } else {
      long usual = sale.after(move.getPrice(), progress.getOldStep());
      // A leader's raise leaves the clerk's ask as it was.
      boolean askStands = move.getPrice() < progress.getOldAsk() && !move.getOverride();
      progress.setOldAsk(askStands ? Math.max(usual, progress.getOldAsk()) : usual);
    }
  }

  private boolean isCorrected(Event bid) {
    return progress.getReplaysTheRoom()
        && reoffer.getPaddlesList().stream()
            .anyMatch(paddle -> paddle.getSequence() == bid.getSequence());
  }

  private boolean keepsHammer() {
    return progress.getOnlyRenames() && progress.getWasHammered();
  }

  /** An ask that was set over a price which no longer stands may not bring that price back. */
  private void ask(Lot lot, Event.Builder ask) {
    if (struck.contains(ask.getCarriedFrom())) {
      progress.setPastAStrike(true);
      return;
    }
    if (ask.hasStep()) {
      ClerkSteps.replay(workingSet, sale, lot, ask);
      return;
    }
    long price = lot.state.getPrice();
    boolean holds = ask.getPrice() <= price || ask.getAmount() < lot.ask(sale);
    boolean newOpening = !lot.hasBids() && lot.state.getOpening() != old.state.getOpening();
    if (holds && !newOpening && ask.getAmount() > price) {
      progress.setAskIsUsedUp(false);
      lot.setAsk(sale, ask.getAmount());
      workingSet.history.add(sale, lot, ask);
    } else if (ask.getAmount() <= price && progress.getReplaysTheRoom()) {
      // The price has passed it, but it still took the place of the ask before it.
      dropRaisedAsk(lot);
    }
  }

  private void dropRaisedAsk(Lot lot) {
    if (lot.state.getClerkAsk() > lot.usualAsk(sale)) {
      lot.state.clearClerkAsk();
      if (progress.getReplaysTheRoom()) {
        lot.newVersion();
        // What ended the ask is not among this lot's moves, so its next replay must be told.
        var usual = History.byStaff(Event.Type.ASK_SET, command).setAmount(lot.ask(sale));
        workingSet.history.add(sale, lot, usual);
      }
    }
  }

  private void bid(Lot lot, Event.Builder bid) {
    boolean isStruck = struck.contains(bid.getCarriedFrom());
    if (isStruck || formerBuyers.contains(madeBy(bid))) {
      progress
          .setPastAStrike(true)
          .setAskIsUsedUp(progress.getAskIsUsedUp() || tookTheAsk(lot, bid));
      progress.setLastWasDropped(progress.getReplaysTheRoom());
      if (!isStruck && old.state.getNamedAtHammer() && !old.isRecovered()) {
        bid.setBidder(madeBy(bid));
      }
      drop(lot, bid, isStruck ? STRUCK : Outcomes.CANCELLED);
      return;
    }
    if (progress.getAskIsUsedUp()) {
      dropRaisedAsk(lot);
    }
    String first = bid.getBidder();
    String right = rightBidders.getOrDefault(bid.getCarriedFrom(), first);
    Bidder bidder = right.isEmpty() ? null : workingSet.bidder(sale, right);
    if (!right.equals(first)) {
      progress.setWrongPaddles(progress.getWrongPaddles() + 1);
      drop(lot, bid, WRONG_PADDLE);
    }
    var placed = bid.clone().setBidder(bidder == null ? "" : bidder.id);
    if (!right.equals(first)) {
      placed.setPlatform(Platforms.of(sale, right));
      if (placed.hasChargedAs()) {
        placed.getChargedAsBuilder().clearBuyerClass().setPlatform(placed.getPlatform());
      }
    }
    Refusal.Builder refusal = null;
    if (progress.getOnlyRenames()) {
      if (keepsHammer() && (placed.getAwaitsReopening() || wouldPassHammer(lot, placed))) {
        lot.state.setReplaysAtReopening(true);
      }
      bidding.repeat(sale, lot, bidder, placed, keepsHammer() ? old.state.getPrice() : 0);
    } else {
      soften(lot, placed);
      refusal = bidding.carry(sale, lot, bidder, placed);
    }
    progress.setLastWasDropped(refusal != null && progress.getReplaysTheRoom());
    if (refusal == null) {
      progress.setCarried(progress.getCarried() + 1);
      leadingBid = placed.getLeading() ? placed : leadingBid;
      if (loweredBids.contains(bid.getCarriedFrom())) {
        lot.state.addLoweredMaximums(placed.getSequence());
      }
    } else if (placed.getBidder().equals(first)) {
      drop(lot, bid, refusal.getCode());
    } else {
      list(lot, bid.setBidder(placed.getBidder()), refusal.getCode());
    }
  }

  private boolean wouldPassHammer(Lot lot, Event.Builder bid) {
    long hammer = old.state.getPrice();
    long maximum = lot.state.getMaximum();
    return lot.hasBids()
        && !bid.getBidder().equals(lot.state.getLeader())
        && Math.max(maximum, bid.getAmount()) > hammer
        && lot.after(sale, Math.min(maximum, bid.getAmount())) > hammer;
  }

  /** If so, the slip may have been in the ask. An exact bid above it has a figure of its own. */
  private boolean tookTheAsk(Lot lot, Event.Builder bid) {
    long ask = lot.ask(sale);
    boolean jumped = bid.getKind() == BidKind.EXACT && bid.getAmount() > ask;
    return bid.getPrice() >= ask && !(jumped && progress.getReplaysTheRoom());
  }

  /** The room's leading bid is that of the buyer whom the hammer named. */
  private String madeBy(Event.Builder bid) {
    boolean leading = bid.getCarriedFrom() == progress.getOldLeadingBid();
    boolean unnamed = bid.getBidder().isEmpty() && !rightBidders.containsKey(bid.getCarriedFrom());
    return leading && unnamed ? old.state.getLeader() : bid.getBidder();
  }

  /** Nobody pays for having answered a struck bid, or bids against themselves. */
  private void soften(Lot lot, Event.Builder bid) {
    boolean leads = !bid.getBidder().isEmpty() && bid.getBidder().equals(lot.state.getLeader());
    boolean answersASlip =
        progress.getPastAStrike()
            && (!progress.getReplaysTheRoom() || lot.ask(sale) < progress.getOldAsk());
    if (!answersASlip && !(leads && !dropped.isEmpty())) {
      return;
    }
    if (progress.getReplaysTheRoom() && RoomBids.isOne(bid)) {
      bid.setOverride(bid.getOverride() && !progress.getLastWasDropped());
      // Whoever led already was answering nobody, and could bid only to meet the reserve.
      boolean led =
          !bid.getBidder().isEmpty() && bid.getBidder().equals(progress.getLeaderUnderReserve());
      RoomBids.lower(sale, lot, bid, progress.getOldAsk(), leads, answersASlip && !led);
    } else {
      bid.setKind(BidKind.MAX);
    }
  }

  /** A lowered reserve may have raised the price since the last bid. */
  private void keepPrice(Lot lot) {
    if (lot.state.getPrice() < old.state.getPrice()) {
      lot.state.setPrice(old.state.getPrice()).setClerkAsk(old.state.getClerkAsk());
      lot.newVersion();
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
    if (keepsHammer() && lot.state.getLeader().isEmpty()) {
      Bidder buyer = workingSet.bidder(sale, old.state.getLeader());
      bidding.lead(sale, lot, buyer, lot.state.getPrice());
      lot.state.setNamedAtHammer(true);
    }
    if (keepsHammer() || (progress.getWasHammered() && onlyPaddles && sameSale)) {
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
            .setPlatform(bid.getPlatform())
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
