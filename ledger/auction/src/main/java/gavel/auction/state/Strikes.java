package gavel.auction.state;

import gavel.protocol.auction.Command;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.store.ShardRecord;
import gavel.protocol.auction.store.StrikeRecord;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a {@link CarryOver} that takes several entries look like one step. Until its last, the sale
 * is shown as it was before, and whatever could see or change the outcome waits. Other bids go on.
 */
public final class Strikes {

  /** How long the owner has, after a strike, to log again the commands that waited for it. */
  private static final long RELOG_MS = 250;

  private Strikes() {}

  /** Part-way through, the wrong bidder has the lot counted against their limit. */
  public static boolean holdUp(WorkingSet workingSet, Sale sale, BidRequest bid) {
    if (sale.importWaitedMs() > 0 && awaitsAList(workingSet, sale, bid)) {
      return true;
    }
    if (awaitsFreedClients(workingSet, sale, bid.lot)) {
      return true;
    }
    if (!sale.isStriking()) {
      return workingSet.shard.now() - RELOG_MS < sale.state.getStrikeHeldThrough()
          && isPastAHeldEnd(workingSet, sale, bid, sale.state.getStrikeHeldThrough());
    }
    return concerns(sale, bid.lot)
        || turnsOnALimit(workingSet, sale, bid)
        || (sale.state.getStrikeHoldsCloses()
            && isPastAHeldEnd(workingSet, sale, bid, Long.MAX_VALUE));
  }

  /** Whether a lot's end is final but for the waiting bids that are still to be placed. */
  public static boolean awaitsFreedClients(WorkingSet workingSet, Sale sale, String id) {
    Lot lot = sale.state.getFreedAtCount() == 0 ? null : workingSet.findLot(sale, id);
    return lot != null
        && !lot.isClosed()
        && sale.firstFreedAt() < lot.state.getEndsAt()
        && lot.state.getEndsAt() <= workingSet.shard.heard(sale);
  }

  /**
   * A bid uses its bidder's limit or either/or group, and frees or uses those of the lot's leader.
   */
  private static boolean turnsOnALimit(WorkingSet workingSet, Sale sale, BidRequest bid) {
    StrikeRecord strike = workingSet.records.get(Keys.strike(sale.id), StrikeRecord.parser());
    if (!strike.getReplaysTheRoom()) {
      return sale.terms().hasDefaultLimit() || workingSet.bidder(sale, bid.bidder).state.hasLimit();
    }
    if (usesLimitOf(workingSet, sale, strike, bid.bidder)) {
      return true;
    }
    Lot lot = workingSet.findLot(sale, bid.lot);
    return lot != null && usesLimitOf(workingSet, sale, strike, lot.state.getLeader());
  }

  private static boolean usesLimitOf(
      WorkingSet workingSet, Sale sale, StrikeRecord strike, String id) {
    if (id.isEmpty()) {
      return false;
    }
    Bidder bidder = workingSet.bidder(sale, id);
    Lot old = workingSet.lot(sale, sale.state.getStriking(0));
    return (bidder.limit(sale) != SizeLimits.MAX_COMMITTED || bidder.state.getEitherOrsCount() > 0)
        && (OwnBids.exists(workingSet.records, sale, old, bidder)
            || strike.getRightBiddersList().contains(id));
  }

  /** A command that is waiting may yet move that end. */
  private static boolean isPastAHeldEnd(
      WorkingSet workingSet, Sale sale, BidRequest bid, long heldThrough) {
    Lot lot = workingSet.findLot(sale, bid.lot);
    return lot != null && !lot.isClosed() && lot.isOver(sale, Math.min(bid.readAt, heldThrough));
  }

  /** So may a list that waited, until it has had that time again. */
  private static boolean awaitsAList(WorkingSet workingSet, Sale sale, BidRequest bid) {
    return isPastAHeldEnd(workingSet, sale, bid, Long.MAX_VALUE)
        && !isPastAHeldEnd(workingSet, sale, bid, workingSet.shard.now() - sale.importWaitedMs());
  }

  /** Call after a step of a list of lots that is to be saved. */
  public static void noteStep(Shard shard, Sale sale, long readAt) {
    if (sale.isStaging() && readAt < sale.state.getStrikeHeldThrough()) {
      var list = sale.state.getImportBuilder();
      // Several steps may have waited side by side.
      long waited = shard.now() - Math.max(readAt, list.getWaitedUntil());
      list.setWaitedMs(list.getWaitedMs() + waited).setWaitedUntil(shard.now());
    }
  }

  /** Call for a bid that waits. It may have come in time, so no lot closes before it is judged. */
  public static void noteWaiting(Shard shard, Sale sale, BidRequest bid) {
    if (shard.features().closesDuringStrikes() && sale.isStriking() && !concerns(sale, bid.lot)) {
      sale.state.setStrikeHoldsCloses(true);
    }
  }

  /** Likewise for staff's command, unless it is a copy of the strike. */
  public static void noteWaiting(Shard shard, Sale sale, Command command) {
    if (shard.features().closesDuringStrikes() && !concerns(sale, command.getReoffer().getLot())) {
      sale.state.setStrikeHoldsCloses(true);
    }
  }

  /** Whether a lot's close comes to the same before, during or after the sale's strike. */
  public static boolean mayClose(WorkingSet workingSet, Sale sale, Lot lot) {
    Lot old = workingSet.lot(sale, sale.state.getStriking(0));
    String group = lot.state.getClosingGroup();
    if (sale.state.getStrikeHoldsCloses()
        || concerns(sale, lot.id())
        || (!group.isEmpty() && group.equals(old.state.getClosingGroup()))) {
      return false;
    }
    StrikeRecord strike = workingSet.records.get(Keys.strike(sale.id), StrikeRecord.parser());
    // Nothing noted what waits for a strike from before format 5. A close frees some of its
    // leader's limit, by which their carried bids are judged.
    return strike.getReplaysTheRoom()
        && !usesLimitOf(workingSet, sale, strike, lot.state.getLeader());
  }

  /**
   * Whether this is the first batch of closes after a strike for which something waited. The owner
   * may have logged it before it could log those commands again, so it must pass the sale over.
   */
  public static boolean holdsOneMoreBatch(Sale sale) {
    if (sale.isStriking() || !sale.state.getStrikeHoldsCloses()) {
      return false;
    }
    sale.state.clearStrikeHoldsCloses();
    return true;
  }

  /** Lists a strike that has taken its first step. Its events follow this position. */
  public static void begun(Shard shard, Sale sale, long after) {
    sale.state.clearStrikeHoldsCloses();
    if (shard.features().listsStrikes()) {
      shard
          .state
          .addStrikesBuilder()
          .setHouse(sale.record().getHouse())
          .setSale(sale.id)
          .setAfter(after);
    }
  }

  public static void ended(Shard shard, Sale sale) {
    if (sale.state.getStrikeHoldsCloses()) {
      sale.state.setStrikeHeldThrough(shard.now());
    }
    var others =
        shard.state.getStrikesList().stream().filter(it -> !it.getSale().equals(sale.id)).toList();
    shard.state.clearStrikes().addAllStrikes(others);
  }

  /** The sequence of the last settlement, less those from the void of an unfinished strike on. */
  public static long lastSettlement(WorkingSet workingSet) {
    long last = workingSet.shard.state.getSettlements();
    for (ShardRecord.Strike strike : workingSet.shard.state.getStrikesList()) {
      Sale sale = Objects.requireNonNull(workingSet.findSale(strike.getSale()));
      Lot old = workingSet.peekLot(sale, sale.state.getStriking(0));
      if (old.is(LotStatus.VOID)) {
        last = Math.min(last, old.state.getSettlement().getSequence() - 1);
      }
    }
    return last;
  }

  /** Those that are under way in a house's sales. */
  public static Stream<ShardRecord.Strike> of(Shard shard, String house) {
    return shard.state.getStrikesList().stream().filter(it -> it.getHouse().equals(house));
  }

  /** Whether this is the old lot or the new one of a replay that is under way. */
  public static boolean concerns(Sale sale, String lot) {
    return sale.isStriking() && sale.state.getStrikingList().contains(lot);
  }

  /** What a topic that leads to either lot showed before. The new lot's own had nothing. */
  public static @Nullable LotView before(Records records, Sale sale, String topic) {
    StrikeRecord strike = records.get(Keys.strike(sale.id), StrikeRecord.parser());
    if (topic.isEmpty()) {
      return strike.hasCurrentBefore() ? strike.getCurrentBefore() : null;
    }
    return topic.equals(strike.getLotBefore().getLot()) ? strike.getLotBefore() : null;
  }
}
