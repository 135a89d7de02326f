package gavel.auction.twin;

import gavel.protocol.auction.LotStatus;
import java.util.List;
import java.util.Objects;

/** Who owes what for a twin's lots. */
final class TwinAccounts {
  private final Twin sale;

  TwinAccounts(Twin sale) {
    this.sale = sale;
  }

  boolean wouldSell(TwinLot lot) {
    return lot.price > 0
        && lot.price >= lot.reserve
        && !sale.sells(lot.leader, lot)
        && !sale.hasEnough(lot, lot.leader);
  }

  void close(TwinLot lot) {
    sale.book.noteTold(lot);
    sale.book.asOf(
        sale.isTimed() && lot.price < lot.reserve ? lot.end : sale.now,
        () -> close(lot, wouldSell(lot) ? LotStatus.SOLD : LotStatus.PASSED));
  }

  void close(TwinLot lot, LotStatus outcome) {
    sale.book.noteFreed(lot.leader);
    lot.status = outcome;
    lot.fairWarningEnd = 0;
    lot.version++;
    if (outcome == LotStatus.SOLD) {
      lot.buyer = lot.leader;
      lot.hammer = lot.price * lot.pieces;
      lot.soldUnder = sale.rates;
      lot.formerBuyers.add(lot.leader);
      charge(lot, List.of(presentClass(lot), Objects.requireNonNull(lot.leading).buyerClass));
    }
  }

  private String presentClass(TwinLot lot) {
    return sale.person(lot.buyer).buyerClass;
  }

  /** The cheapest of the sale's terms and the bid's, in any of these classes. */
  private void charge(TwinLot lot, List<String> classes) {
    TwinBid bid = lot.latestOf(lot.standsFor.isEmpty() ? lot.buyer : lot.standsFor);
    Rates ofSale = Objects.requireNonNull(lot.soldUnder);
    long least = Long.MAX_VALUE;
    for (String buyerClass : classes) {
      for (Rates rates : List.of(ofSale, bid == null ? ofSale : bid.rates)) {
        Rates.Bill bill = rates.bill(lot, lot.hammer, lot.buyer, bid, buyerClass);
        if (bill.sum() < least) {
          least = bill.sum();
          lot.bill = bill;
          lot.chargedClass = buyerClass;
        }
      }
    }
  }

  boolean cancel(TwinLot lot) {
    if (lot.buyer.isEmpty()) {
      return false;
    }
    lot.formerBuyers.add(lot.buyer);
    if (!lot.standsFor.isEmpty()) {
      lot.formerBuyers.add(lot.standsFor);
    }
    give(lot, "");
    lot.hammer = 0;
    lot.bill = new Rates.Bill(0, 0, 0, 0);
    return true;
  }

  /** With no buyer, the lot keeps the one that it has. */
  boolean adjust(TwinLot lot, String named, long hammer) {
    String buyer = named.isEmpty() ? lot.buyer : named;
    boolean forSale =
        (lot.status == LotStatus.SOLD || lot.status == LotStatus.PASSED)
            && lot.reofferedAs.isEmpty();
    if (!forSale
        || buyer.isEmpty()
        || (!buyer.equals(lot.buyer) && (sale.sells(buyer, lot) || sale.hasEnough(lot, buyer)))) {
      return false;
    }
    lot.soldUnder = lot.buyer.isEmpty() ? sale.rates : lot.soldUnder;
    give(lot, buyer);
    lot.hammer = hammer;
    charge(
        lot,
        named.isEmpty()
            ? List.of(presentClass(lot), lot.chargedClass)
            : List.of(presentClass(lot)));
    return true;
  }

  /** Staff state the premium or the tax of a sold lot, and the other charges stay. */
  void restate(TwinLot lot, boolean premium, long amount) {
    sale.book.noteFreed(lot.buyer);
    String exempting = lot.chargedClass.isEmpty() ? presentClass(lot) : lot.chargedClass;
    lot.bill =
        premium
            ? lot.bill.restated(amount, Rates.tax(amount + lot.bill.fee(), exempting))
            : lot.bill.restated(lot.bill.premium(), amount);
  }

  /** A buyer whom the platform names stands for its paddle. */
  void give(TwinLot lot, String buyer) {
    sale.book.noteFreed(lot.buyer);
    if (!buyer.contains(":buyer:")) {
      lot.standsFor = "";
    } else if (lot.buyer.contains(":paddle:")) {
      lot.standsFor = lot.buyer;
    }
    lot.buyer = buyer;
  }
}
