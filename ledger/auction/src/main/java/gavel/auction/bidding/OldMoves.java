package gavel.auction.bidding;

import gavel.auction.bidders.Eligibility;
import gavel.auction.state.Bidder;
import gavel.auction.state.Keys;
import gavel.auction.state.Lot;
import gavel.auction.state.Moves;
import gavel.auction.state.Records;
import gavel.auction.state.Sale;
import gavel.auction.state.Timeline;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.Reoffer;
import gavel.protocol.auction.store.StrikeRecord;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Reads a lot's moves for a {@link CarryOver}, in parts and backwards, since a later cut bounds an
 * earlier maximum.
 */
final class OldMoves {
  private static final int PARTS_READ_A_STEP = 3;

  private final Carrying carrying;
  private final WorkingSet workingSet;
  private final Sale sale;
  private final Lot old;
  private final Reoffer reoffer;
  private final StrikeRecord.Builder progress;
  private final int step;
  private final Map<String, Long> ceilings = new TreeMap<>();

  /** Those of the ceilings that staff set. The rest were set for a bidder, and not for a bid. */
  private final Map<String, Long> lowered = new TreeMap<>();

  /**
   * Those bidders whose lowered maximum has been read, so that any more of theirs came before it.
   */
  private final Set<String> pastLoweredBid = new HashSet<>();

  /** The part in hand of the old lot's bids and asks, newest first. */
  private final List<Event> moves = new ArrayList<>();

  OldMoves(Carrying carrying) {
    this.carrying = carrying;
    workingSet = carrying.workingSet();
    sale = carrying.sale();
    old = carrying.old();
    reoffer = CarryOver.askedBy(carrying.command());
    progress = carrying.progress();
    step =
        reoffer.getBidsAStep() == 0
            ? Moves.MAX_READ
            : Math.clamp(reoffer.getBidsAStep(), 1, Moves.MAX_READ);
    progress.getCeilingsList().forEach(cut -> ceilings.put(cut.getBidder(), cut.getAmount()));
    for (Event lowering : progress.getLoweredList()) {
      lowered.put(lowering.getBidder(), lowering.getAmount());
      if (lowering.getLeading()) {
        pastLoweredBid.add(lowering.getBidder());
      }
    }
  }

  /** Bounds those of a bidder's bids that are read from now on. */
  void cut(String bidder, long amount) {
    ceilings.put(bidder, amount);
  }

  List<Event> inHand() {
    return moves;
  }

  /** Reads and stores some more parts, and records the bounds that it has found so far. */
  void readOn() {
    storePart();
    for (int i = 0; i < PARTS_READ_A_STEP && progress.getNext() != 0; i++) {
      readPart();
      storePart();
    }
    progress.clearCeilings();
    ceilings.forEach((id, amount) -> progress.addCeilingsBuilder().setBidder(id).setAmount(amount));
    progress.clearLowered();
    lowered.forEach(
        (id, amount) ->
            progress
                .addLoweredBuilder()
                .setBidder(id)
                .setAmount(amount)
                .setLeading(pastLoweredBid.contains(id)));
  }

  /** The oldest part that has yet to be placed, oldest first. */
  List<Event> takeOldestPart() {
    Records records = workingSet.records;
    if (progress.getParts() > 0) {
      Keys key = Keys.strikePart(sale.id, progress.getParts());
      moves.addAll(records.get(key, StrikeRecord.Part.parser()).getMovesList());
      records.delete(key);
      progress.setParts(progress.getParts() - 1);
    }
    return moves.reversed();
  }

  void readPart() {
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

  /**
   * A maximum that was cut or lowered is replayed at what was left of it, so it never bids more.
   */
  boolean gather(Event move) {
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
    if (!carrying.keepsHammer() && corrected) {
      amount = uncut;
    } else if (carrying.isOlderReopening() && wasHeldBack(bid, cut)) {
      long wanted = bid.getAwaitsReopening() ? uncut : cut;
      amount = Math.max(old.state.getPrice(), affordable(bid.getBidder(), wanted));
    } else if (!carrying.keepsHammer() && bid.getAwaitsReopening()) {
      // From format 6 the cut is left to Bidding.carry, which records it.
      boolean carryCuts = carrying.replaysAsStrikes() && !progress.getOnlyRenames();
      amount = carryCuts ? uncut : Math.max(cut, affordable(bid.getBidder(), uncut));
    }
    long kept = amount < uncut && progress.getReplaysTheRoom() ? uncut : 0;
    boolean awaits = carrying.keepsHammer() && kept != 0 && (corrected || bid.getAwaitsReopening());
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
    long room = Eligibility.room(sale, old, bidder, carrying.held(bidder));
    if (room <= 0
        || new Eligibility(workingSet).check(sale, old, bidder, -carrying.held(bidder)) != null) {
      return 0;
    }
    return room >= amount ? amount : sale.increments().floor(room);
  }

  static long uncut(Event bid) {
    return Math.max(bid.getAmount(), bid.getUncutAmount());
  }

  private boolean isCorrected(Event bid) {
    return progress.getReplaysTheRoom()
        && reoffer.getPaddlesList().stream()
            .anyMatch(paddle -> paddle.getSequence() == bid.getSequence());
  }
}
