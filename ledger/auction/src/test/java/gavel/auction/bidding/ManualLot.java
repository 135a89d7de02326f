package gavel.auction.bidding;

import gavel.protocol.auction.LotStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** One offering of a live lot as docs/rules.md describes it, in pounds and with a step of 10. */
final class ManualLot {
  private static final long OPENING = 100;
  private static final long STEP = 10;

  /**
   * @param bidder "" for a hand with no paddle
   * @param percent the premium when it was made
   */
  record Bid(String bidder, long amount, boolean exact, boolean inRoom, int percent) {
    Bid at(long amount, boolean exact) {
      return new Bid(bidder, amount, exact, inRoom, percent);
    }
  }

  /**
   * A bid, the ask that it met, the price that it left, and if its bidder led under the reserve.
   */
  record Placed(Bid bid, long ask, long price, boolean byLeader) {}

  final List<Placed> bids = new ArrayList<>();
  final long reserve;
  LotStatus status = LotStatus.OPEN;
  long price;
  long maximum;
  String leader = "";
  int leading = -1;

  /** Those whose bids a second offer drops. */
  final Set<String> formerBuyers = new TreeSet<>();

  /** By bidder: the premium at their last bid. */
  final Map<String, Integer> percents = new TreeMap<>();

  ManualLot(long reserve) {
    this.reserve = reserve;
  }

  long ask() {
    return price == 0 ? OPENING : price + STEP;
  }

  boolean leads(Bid bid) {
    return !leader.isEmpty() && leader.equals(bid.bidder());
  }

  boolean takes(Bid bid) {
    boolean meetsReserve = price < reserve && bid.amount() >= reserve;
    return status == LotStatus.OPEN
        && (leads(bid)
            ? bid.amount() > maximum && (!bid.exact() || meetsReserve)
            : bid.amount() >= ask());
  }

  void place(Bid bid) {
    place(bid, 0, Long.MAX_VALUE);
  }

  private void place(Bid bid, long least, long most) {
    long ask = ask();
    boolean byLeader = leads(bid) && price < reserve;
    if (bid.amount() > maximum || (leads(bid) && bid.amount() == maximum)) {
      if (bid.exact()) {
        price = bid.amount();
      } else if (!leads(bid)) {
        price = price == 0 ? OPENING : Math.min(bid.amount(), maximum + STEP);
      }
      leader = bid.bidder();
      maximum = bid.amount();
      leading = bids.size();
      percents.put(bid.bidder(), bid.percent());
    } else if (!leads(bid)) {
      price = Math.clamp(bid.amount() + STEP, price, maximum);
      percents.put(bid.bidder(), bid.percent());
    }
    price = Math.clamp(maximum >= reserve ? Math.max(price, reserve) : price, least, most);
    bids.add(new Placed(bid, ask, price, byLeader));
  }

  void hammer(String named) {
    status = LotStatus.HAMMERED;
    leader = leader.isEmpty() ? named : leader;
  }

  void reopen() {
    status = LotStatus.OPEN;
    leader = leadingBid().bidder();
  }

  Bid leadingBid() {
    return bids.get(leading).bid();
  }

  /** "Striking a bid", and with -1 a second offer with the bids. */
  ManualLot without(int struck) {
    var next = new ManualLot(reserve);
    boolean slipped = false;
    for (int i = 0; i < bids.size(); i++) {
      Bid bid = bids.get(i).bid();
      if (i == struck || formerBuyers.contains(i == leading ? leader : bid.bidder())) {
        slipped = true;
        continue;
      }
      boolean answers = slipped && next.ask() < bids.get(i).ask();
      boolean againstSelf = next.leads(bid) && next.bids.size() < i;
      if (answers || againstSelf) {
        bid =
            bid.inRoom()
                ? next.handWithoutSlip(
                    bid, bid.amount() > bids.get(i).ask(), answers && !bids.get(i).byLeader())
                : bid.at(bid.amount(), false);
      }
      if (!next.leads(bid) || bid.amount() >= next.maximum) {
        next.place(bid);
      }
    }
    return next;
  }

  private Bid handWithoutSlip(Bid bid, boolean jumped, boolean answers) {
    long met = (jumped || !answers) && bid.amount() >= reserve ? reserve : 0;
    if (leads(bid)) {
      return bid.at(met > maximum ? met : price, true);
    }
    long least = jumped && price > 0 ? maximum + STEP : ask();
    return bid.at(Math.min(bid.amount(), Math.max(least, met)), true);
  }

  /** "Correcting a paddle". */
  ManualLot renamed(int wrong, String right) {
    var next = new ManualLot(reserve);
    boolean hammered = status == LotStatus.HAMMERED;
    for (int i = 0; i < bids.size(); i++) {
      Bid bid = bids.get(i).bid();
      String bidder = i == wrong ? right : bid.bidder();
      next.place(
          new Bid(bidder, bid.amount(), bid.exact(), bid.inRoom(), bid.percent()),
          bids.get(i).price(),
          hammered ? price : Long.MAX_VALUE);
    }
    if (hammered) {
      next.hammer(leader);
    }
    return next;
  }
}
