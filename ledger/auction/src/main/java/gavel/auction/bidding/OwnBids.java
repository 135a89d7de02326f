package gavel.auction.bidding;

import gavel.auction.state.Bidder;
import gavel.auction.state.Keys;
import gavel.auction.state.Lot;
import gavel.auction.state.Records;
import gavel.auction.state.Sale;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.store.OwnBid;
import java.util.function.UnaryOperator;

/** A bidder's latest bid on each lot: for their own list, and for an adjustment that names them. */
final class OwnBids {
  private OwnBids() {}

  static void remember(Records records, Sale sale, Lot lot, Bidder bidder, Event.Builder bid) {
    OwnBid last = bidder.state.getLastBid();
    if (bidder.state.hasLastBid() && !last.getLot().equals(lot.id())) {
      records.put(Keys.ownBids(sale.id, bidder.id).lot(last.getLot()), last);
    }
    bidder.state.setLastBid(
        OwnBid.newBuilder()
            .setLot(lot.id())
            .setAmount(bid.getAmount())
            .setKind(bid.getKind())
            .setChargeChanges(bid.getChargeChanges())
            .setBeforeTaxCode(bid.getBeforeTaxCode()));
    sale.tallied(bidder);
  }

  static boolean exists(Records records, Sale sale, Lot lot, Bidder bidder) {
    return bidder.state.getLastBid().getLot().equals(lot.id())
        || records.find(Keys.ownBids(sale.id, bidder.id).lot(lot.id()), OwnBid.parser()) != null;
  }

  /** The bidder must have an accepted bid on the lot. */
  static void amend(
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
