package gavel.auction.bidding;

import gavel.auction.state.Lot;
import gavel.auction.state.Sale;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.BidSource;
import gavel.protocol.auction.Event;

/**
 * What a bid from the room or a telephone would have been without a slip before it. Its bidder is
 * there to bid again, so it never becomes a maximum.
 */
final class RoomBids {
  private RoomBids() {}

  static boolean isOne(Event.Builder bid) {
    return bid.getKind() == BidKind.EXACT
        && (bid.getSource() == BidSource.FLOOR || bid.getSource() == BidSource.TELEPHONE);
  }

  /**
   * Lowers the bid to what it comes to on the new lot.
   *
   * @param oldAsk the old lot's when the bid was made
   * @param leads whether its bidder leads the new lot already
   * @param answersASlip whether a slip had raised that ask
   */
  static void lower(
      Sale sale, Lot lot, Event.Builder bid, long oldAsk, boolean leads, boolean answersASlip) {
    long maximum = lot.state.getMaximum();
    long amount;
    if (bid.getOverride()) {
      amount = lot.hasBids() ? lot.state.getPrice() : lot.ask(sale);
    } else if (leads) {
      amount = maximum;
    } else if (bid.getAmount() <= oldAsk || !lot.hasBids()) {
      amount = lot.ask(sale);
    } else {
      amount = Math.max(lot.ask(sale), lot.after(sale, maximum));
    }
    // A figure that no slip put in its bidder's mouth still meets a reserve that it met.
    if ((bid.getAmount() > oldAsk || !answersASlip) && bid.getAmount() >= lot.state.getReserve()) {
      amount = Math.max(amount, lot.state.getReserve());
    }
    if (leads && amount <= maximum) {
      // It adds nothing. Under its bidder's own maximum, it is dropped.
      amount = lot.state.getPrice();
    }
    bid.setAmount(Math.min(bid.getAmount(), amount));
  }
}
