package gavel.auction.state;

import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.EventOrBuilder;
import gavel.protocol.auction.MaximumCut;
import gavel.protocol.auction.store.OwnBid;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A bidder's latest bid on each lot: for their own list, and for an adjustment that names them. */
public final class OwnBids {
  /** How many of a bidder's cuts on one lot outlast their next bid. */
  private static final int MAX_CUTS = 32;

  private OwnBids() {}

  public static void remember(
      Records records, Sale sale, Lot lot, Bidder bidder, Event.Builder bid) {
    OwnBid last = bidder.state.getLastBid();
    if (bidder.state.hasLastBid() && !last.getLot().equals(lot.id())) {
      records.put(Keys.ownBids(sale.id, bidder.id).lot(last.getLot()), last);
    }
    var next = of(lot, bid);
    boolean mayBeCut = (lot.state.getCutBidders() & bit(bidder)) != 0;
    OwnBid replaced = mayBeCut ? find(records, sale, lot, bidder) : null;
    if (replaced != null) {
      cutAmounts(replaced).limit(MAX_CUTS).forEach(next::addCutBefore);
    }
    // An either/or bid goes on waiting beside its client's own.
    OwnBid waiting = lot.hasHeldBids() && sale.isTimed() ? find(records, sale, lot, bidder) : null;
    if (waiting != null) {
      next.setHeld(waiting.getHeld()).setHeldAs(waiting.getHeldAs());
    }
    bidder.state.setLastBid(next);
    sale.tallied(bidder);
  }

  static OwnBid.Builder of(Lot lot, EventOrBuilder bid) {
    var own =
        OwnBid.newBuilder()
            .setLot(lot.id())
            .setAmount(bid.getAmount())
            .setKind(bid.getKind())
            .setChargeChanges(bid.getChargeChanges())
            .setBeforeTaxCode(bid.getBeforeTaxCode());
    return bid.hasChargedAs() ? own.setChargedAs(bid.getChargedAs()) : own;
  }

  /** Changes the bidder's record of the lot, which is blank if they have yet to bid on it. */
  public static void put(
      Records records, Sale sale, Lot lot, Bidder bidder, UnaryOperator<OwnBid.Builder> change) {
    if (!exists(records, sale, lot, bidder)) {
      remember(records, sale, lot, bidder, Event.newBuilder().setKind(BidKind.MAX));
    }
    amend(records, sale, lot, bidder, change);
  }

  /** Records that the bidder's latest bid on the lot is cut. The lot must then be saved. */
  public static void cut(WorkingSet workingSet, Sale sale, Lot lot, Bidder bidder, MaximumCut cut) {
    amend(workingSet.records, sale, lot, bidder, bid -> bid.setCut(cut));
    if (workingSet.shard.features().weighsCells()) {
      lot.state.setCutBidders(lot.state.getCutBidders() | bit(bidder));
    }
  }

  private static long bit(Bidder bidder) {
    return 1L << (bidder.state.getNumber() % Long.SIZE);
  }

  /** The amounts of the bidder's bids on that lot which were cut, the latest first. */
  public static Stream<Long> cutAmounts(OwnBid bid) {
    Stream<Long> own = bid.hasCut() ? Stream.of(bid.getAmount()) : Stream.of();
    return Stream.concat(own, bid.getCutBeforeList().stream()).distinct();
  }

  public static boolean exists(Records records, Sale sale, Lot lot, Bidder bidder) {
    return find(records, sale, lot, bidder) != null;
  }

  public static @Nullable OwnBid find(Records records, Sale sale, Lot lot, Bidder bidder) {
    return bidder.state.getLastBid().getLot().equals(lot.id())
        ? bidder.state.getLastBid()
        : records.find(Keys.ownBids(sale.id, bidder.id).lot(lot.id()), OwnBid.parser());
  }

  /** The bidder must have an accepted bid on the lot. */
  public static void amend(
      Records records, Sale sale, Lot lot, Bidder bidder, UnaryOperator<OwnBid.Builder> change) {
    if (bidder.state.getLastBid().getLot().equals(lot.id())) {
      bidder.state.setLastBid(change.apply(bidder.state.getLastBid().toBuilder()));
      sale.tallied(bidder);
    } else {
      Keys key = Keys.ownBids(sale.id, bidder.id).lot(lot.id());
      records.put(key, change.apply(records.get(key, OwnBid.parser()).toBuilder()).build());
    }
  }
}
