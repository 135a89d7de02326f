package gavel.auction.bidding;

import gavel.auction.settlement.Charges;
import gavel.auction.state.Bidder;
import gavel.auction.state.History;
import gavel.auction.state.Lot;
import gavel.auction.state.OwnBids;
import gavel.auction.state.Platforms;
import gavel.auction.state.Sale;
import gavel.auction.state.Standings;
import gavel.auction.state.WorkingSet;
import gavel.protocol.Outcomes;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.DroppedBid;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotEntry;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.Refusal;
import gavel.protocol.auction.store.StrikeRecord;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Places the moves that a {@link CarryOver} has read on the new lot, and lists those that it drops.
 */
final class Replay {
  static final int MAX_LISTED = 100;
  private static final String STRUCK = "struck";
  private static final String WRONG_PADDLE = "wrong_paddle";

  private final Carrying carrying;
  private final WorkingSet workingSet;
  private final Sale sale;
  private final Lot old;
  private final StrikeRecord.Builder progress;
  private final Command command;
  private final Bidding bidding;
  private final Set<Long> struck;
  private final Set<Long> loweredBids;

  private final Set<String> formerBuyers;

  /** By the sequences of the bids that had the wrong paddle. */
  private final Map<Long, String> rightBidders;

  /** The last bids that have been dropped. */
  private final List<DroppedBid> dropped;

  private Event.@Nullable Builder leadingBid;

  Replay(Carrying carrying, Bidding bidding, Set<Long> struck, Map<Long, String> rightBidders) {
    this.carrying = carrying;
    workingSet = carrying.workingSet();
    sale = carrying.sale();
    old = carrying.old();
    progress = carrying.progress();
    command = carrying.command();
    this.bidding = bidding;
    this.struck = struck;
    this.rightBidders = rightBidders;
    dropped = new ArrayList<>(progress.getLastDroppedList());
    loweredBids = new HashSet<>(old.state.getLoweredMaximumsList());
    formerBuyers = new Standings(workingSet).formerBuyers(sale, old, !progress.getReplaysTheRoom());
  }

  void place(Lot lot, List<Event> oldestFirst) {
    for (Event move : oldestFirst) {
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
  }

  LotEntry.Carried finish(Lot lot) {
    if (progress.getOnlyRenames()) {
      keepPrice(lot);
    }
    if (progress.hasLeadingBid()) {
      new Charges(workingSet).carry(sale, old, lot, progress.getLeadingBidBuilder());
    }
    keepHammer(lot);
    new RestingLeads(workingSet).rest(sale, lot);
    lot.state.setHasUnlistedLowerings(old.state.getHasUnlistedLowerings());
    if (carrying.replaysAsStrikes()) {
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
      if (workingSet.shard.features().keepsStandings()) {
        Platforms.attribute(workingSet.shard, placed, placed.getPlatform());
      }
      if (placed.hasChargedAs()) {
        placed
            .getChargedAsBuilder()
            .clearBuyerClass()
            .setSource(placed.getSource())
            .setPlatform(placed.getPlatform());
      }
    }
    Refusal.Builder refusal = null;
    if (progress.getOnlyRenames()) {
      freePlusOne(lot, bidder, placed);
      if (carrying.keepsHammer() && (placed.getAwaitsReopening() || wouldPassHammer(lot, placed))) {
        lot.state.setReplaysAtReopening(true);
      }
      bidding.repeat(sale, lot, bidder, placed, carrying.keepsHammer() ? old.state.getPrice() : 0);
    } else {
      soften(lot, placed);
      refusal = bidding.carry(sale, lot, bidder, placed, rests(lot));
    }
    progress.setLastWasDropped(refusal != null && progress.getReplaysTheRoom());
    if (refusal == null) {
      progress.setCarried(progress.getCarried() + 1);
      leadingBid = placed.getLeading() ? placed : leadingBid;
      if (loweredBids.contains(bid.getCarriedFrom()) || isSought(bid)) {
        lot.state.addLoweredMaximums(placed.getSequence());
      }
    } else if (placed.getBidder().equals(first)) {
      drop(lot, bid, refusal.getCode());
    } else {
      list(lot, bid.setBidder(placed.getBidder()), refusal.getCode());
    }
  }

  /** Whether it is a lowered maximum that the old lot's search had yet to reach. */
  private boolean isSought(Event.Builder bid) {
    return old.state.getUnfinishedLoweringsList().stream()
        .anyMatch(
            it ->
                it.getBidder().equals(bid.getBidder())
                    && bid.getCarriedFrom() <= it.getNext()
                    && bid.getLoweredWithRaise());
  }

  /** Whether the old lot was waiting to open too. One that closed unopened is offered anew. */
  private boolean rests(Lot lot) {
    return old.is(LotStatus.VOID)
        && lot.isSealed(sale)
        && workingSet.shard.features().keepsStandings();
  }

  /** The wrong bidder's limit may have kept either side of a tie from its extra increment. */
  private void freePlusOne(Lot lot, @Nullable Bidder bidder, Event.Builder bid) {
    boolean corrected =
        rightBidders.containsKey(bid.getCarriedFrom())
            || rightBidders.containsValue(lot.state.getLeader());
    if (!corrected || bid.getPlusOneAt() == 0 || !workingSet.shard.features().keepsStandings()) {
      return;
    }
    var again = bid.clone();
    new PlusOne(workingSet).decide(sale, lot, bidder, again);
    boolean freed =
        (again.getStepped() && !bid.getStepped())
            || (again.getLeaderStepped() && !bid.getLeaderStepped());
    if (freed && carrying.keepsHammer()) {
      lot.state.setReplaysAtReopening(true);
    } else if (freed) {
      bid.setStepped(true).setLeaderStepped(again.getLeaderStepped());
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
    if (carrying.keepsHammer() && lot.state.getLeader().isEmpty()) {
      Bidder buyer = workingSet.bidder(sale, old.state.getLeader());
      bidding.lead(sale, lot, buyer, lot.state.getPrice());
      lot.state.setNamedAtHammer(true);
    }
    if (carrying.keepsHammer() || (progress.getWasHammered() && onlyPaddles && sameSale)) {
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
}
