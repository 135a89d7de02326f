package gavel.auction.bidding;

import gavel.auction.catalogue.Cells;
import gavel.auction.state.Bidder;
import gavel.auction.state.Code;
import gavel.auction.state.Keys;
import gavel.auction.state.Lot;
import gavel.auction.state.Sale;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.ClientBid;
import gavel.protocol.auction.OnEdits;
import gavel.protocol.auction.Refusal;
import gavel.protocol.auction.store.OwnBid;
import org.jspecify.annotations.Nullable;

/** Weighs the {@link Cells} of a row of clients' bids against what staff have lowered or struck. */
final class BidCells {
  private static final int AMOUNT = ClientBid.AMOUNT_FIELD_NUMBER;

  /** Bounds the walk along a lot's re-offers. */
  private static final int MAX_OFFERS = 100;

  private final WorkingSet workingSet;
  private final Sale sale;
  private final Bidder client;
  private final Keys key;
  private final Cells cells;

  /** The client's latest bid on the lot, or 0. */
  private final long standing;

  BidCells(WorkingSet workingSet, Sale sale, Lot lot, Bidder client, OnEdits told) {
    this.workingSet = workingSet;
    this.sale = sale;
    this.client = client;
    long struck = 0;
    Lot first = lot;
    for (int i = 0; i < MAX_OFFERS; i++) {
      Lot earlier = workingSet.findLot(sale, first.state.getReofferOf());
      if (earlier == null || !earlier.state.getBidsCarried()) {
        break;
      }
      first = earlier;
      OwnBid own = own(earlier);
      if (struck == 0 && own.getDropped().getCode().equals("struck")) {
        struck = own.getDropped().getAmount();
      }
    }
    key = Keys.bidCells(sale.id, first.id(), client.id);
    cells = new Cells(workingSet.records, key, told);
    if (struck != 0) {
      cells.assume(AMOUNT, struck);
    }
    standing = own(lot).getAmount();
  }

  /** The lot on which the bidding for this one goes on, since a strike carried its bids over. */
  static Lot current(WorkingSet workingSet, Sale sale, Lot lot) {
    for (int i = 0; i < MAX_OFFERS && lot.state.getBidsCarried(); i++) {
      Lot next = workingSet.findLot(sale, lot.state.getReofferedAs());
      if (next == null) {
        break;
      }
      lot = next;
    }
    return lot;
  }

  /** Refuses a row that would undo a correction. One that is no higher than the client's cannot. */
  Refusal.@Nullable Builder refuseOld(long amount) {
    Long last = cells.last(AMOUNT);
    boolean lowered = last != null && standing != 0 && standing < last;
    if (amount <= standing) {
      return null;
    }
    String since = standing == 0 ? "struck or dropped" : "corrected to " + sale.money(standing);
    return switch (cells.weigh(AMOUNT, amount, standing, lowered)) {
      case AGREES, APPLIES -> null;
      case OUTDATED ->
          Code.EDITED_MEANWHILE.refusal(
              "the client's bid has been %s; enter this by hand if it is meant".formatted(since));
      case DOUBTFUL ->
          Code.EDITED_MEANWHILE.refusal(
              "the client's bid has been %s, which may be newer than this row; %s"
                  .formatted(since, Cells.REMEDY));
    };
  }

  /** Tells a row that only repeats the client's bid from one that was meant to lower it. */
  Refusal.Builder explain(Refusal.Builder refusal, long amount) {
    boolean byAmount =
        refusal.getCode().equals(Code.ALREADY_LEADING.word())
            || refusal.getCode().equals(Code.TOO_LOW.word());
    if (!byAmount || amount > standing) {
      return refusal;
    }
    return Refusal.newBuilder()
        .setCode(refusal.getCode())
        .setDetail(
            amount == standing
                ? "the client has this bid already"
                : "the client's bid of %s still stands, for a file lowers none; lower it by hand if that is meant"
                    .formatted(sale.money(standing)));
  }

  /** Call before staff lower the client's maximum, which may not have come from a file. */
  void rememberStanding() {
    remember(standing);
  }

  /** Remembers an amount that the client has bid. */
  void remember(long amount) {
    cells.note(AMOUNT, amount, standing);
    workingSet.records.put(key, cells.toKeep());
  }

  /** A row that agrees with a correction shows that later rows are newer than it. */
  boolean isStanding(long amount) {
    return amount == standing;
  }

  private OwnBid own(Lot on) {
    if (client.state.getLastBid().getLot().equals(on.id())) {
      return client.state.getLastBid();
    }
    OwnBid filed =
        workingSet.records.find(Keys.ownBids(sale.id, client.id).lot(on.id()), OwnBid.parser());
    return filed == null ? OwnBid.getDefaultInstance() : filed;
  }
}
