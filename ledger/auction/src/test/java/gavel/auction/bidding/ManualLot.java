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

  enum From {
    ROOM,
    COMMISSION,
    INTERNET
  }

  /**
   * @param bidder "" for a hand with no paddle
   * @param uncut the amount before any cut
   * @param percent the premium when it was made
   */
  record Bid(String bidder, long amount, long uncut, boolean exact, From from, int percent) {
    Bid exactly(long amount) {
      return new Bid(bidder, amount, amount, true, from, percent);
    }

    Bid asMaximum() {
      return new Bid(bidder, amount, uncut, false, from, percent);
    }

    Bid of(String bidder, long amount) {
      return new Bid(bidder, amount, uncut, exact, from, percent);
    }
  }

  /**
   * A bid, the ask that it met, the price that it left, whether its bidder led under the reserve,
   * and whether it took the lead.
   */
  record Placed(Bid bid, long ask, long price, boolean byLeader, boolean led) {}

  final List<Placed> bids = new ArrayList<>();

  /** Those of the bids as they were placed, which no later cut changes. */
  final List<Long> amounts = new ArrayList<>();

  final long reserve;
  LotStatus status = LotStatus.OPEN;
  long price;
  long maximum;
  String leader = "";
  int leading = -1;

  /** The bids that kept a cut when they were corrected under the hammer. */
  private final Set<Integer> stillCut = new TreeSet<>();

  /** Those whose bids a second offer drops. */
  final Set<String> formerBuyers = new TreeSet<>();

  /** By bidder: the premium at their last bid. */
  final Map<String, Integer> percents = new TreeMap<>();

  /** By bidder: the most that they may bid for a piece. Every offering shares it. */
  final Map<String, Long> limits;

  ManualLot(long reserve, Map<String, Long> limits) {
    this.limits = limits;
    this.reserve = reserve;
  }

  long ask() {
    return price == 0 ? OPENING : price + STEP;
  }

  boolean leads(Bid bid) {
    return !leader.isEmpty() && leader.equals(bid.bidder());
  }

  long limit(String bidder) {
    return limits.getOrDefault(bidder, Long.MAX_VALUE);
  }

  boolean takes(Bid bid) {
    boolean meetsReserve = price < reserve && bid.amount() >= reserve;
    return status == LotStatus.OPEN
        && bid.amount() <= limit(bid.bidder())
        && (leads(bid)
            ? bid.amount() > maximum && (!bid.exact() || meetsReserve)
            : bid.amount() >= ask());
  }

  /** "Maximums left earlier". */
  private void checkMaximum() {
    if (maximum > limit(leader)) {
      maximum = Math.max(price, limit(leader));
      bids.replaceAll(
          it ->
              leads(it.bid()) && it.bid().amount() > maximum
                  ? new Placed(
                      it.bid().of(leader, maximum), it.ask(), it.price(), it.byLeader(), it.led())
                  : it);
    }
  }

  void place(Bid bid) {
    if (!leads(bid)) {
      checkMaximum();
    }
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
    bids.add(new Placed(bid, ask, price, byLeader, leading == bids.size()));
    amounts.add(bid.amount());
  }

  void hammer(String named) {
    status = LotStatus.HAMMERED;
    leader = leader.isEmpty() ? named : leader;
  }

  /** If the hammer held anything back, a reopening is a strike of nothing. */
  ManualLot reopened() {
    if (!stillCut.isEmpty() || unhammeredPrice() > price) {
      return without(-1);
    }
    status = LotStatus.OPEN;
    leader = leadingBid().bidder();
    return this;
  }

  private long unhammeredPrice() {
    var next = new ManualLot(reserve, limits);
    bids.forEach(it -> next.place(it.bid(), it.price(), Long.MAX_VALUE));
    return next.price;
  }

  private Bid freed(int index) {
    Bid bid = bids.get(index).bid();
    return stillCut.contains(index) ? bid.of(bid.bidder(), bid.uncut()) : bid;
  }

  Bid leadingBid() {
    return bids.get(leading).bid();
  }

  /** "Striking a bid", and with -1 a second offer with the bids. */
  ManualLot without(int struck) {
    var next = new ManualLot(reserve, limits);
    boolean slipped = false;
    for (int i = 0; i < bids.size(); i++) {
      Bid bid = freed(i);
      if (i == struck || formerBuyers.contains(i == leading ? leader : bid.bidder())) {
        slipped = true;
        continue;
      }
      boolean answers = slipped && next.ask() < bids.get(i).ask();
      boolean againstSelf = next.leads(bid) && next.bids.size() < i;
      if (answers || againstSelf) {
        bid =
            bid.from() == From.ROOM
                ? next.handWithoutSlip(
                    bid, bid.amount() > bids.get(i).ask(), answers && !bids.get(i).byLeader())
                : bid.asMaximum();
      }
      long limit = limit(bid.bidder());
      long held = next.leads(bid) ? next.maximum : 0;
      if (!bid.exact() && limit >= next.ask() && limit > held) {
        bid = bid.of(bid.bidder(), Math.min(bid.amount(), limit));
      }
      if (bid.amount() >= held && bid.amount() <= limit) {
        next.place(bid);
      }
    }
    return next;
  }

  private Bid handWithoutSlip(Bid bid, boolean jumped, boolean answers) {
    long met = (jumped || !answers) && bid.amount() >= reserve ? reserve : 0;
    if (leads(bid)) {
      return bid.exactly(Math.min(bid.amount(), met > maximum ? met : price));
    }
    long least = jumped && price > 0 ? maximum + STEP : ask();
    return bid.exactly(Math.min(bid.amount(), Math.max(least, met)));
  }

  /** "Correcting a paddle". */
  ManualLot renamed(int wrong, String right) {
    var next = new ManualLot(reserve, limits);
    boolean hammered = status == LotStatus.HAMMERED;
    Bid slip = bids.get(wrong).bid();
    if (!hammered && (leads(slip) || slip.uncut() >= price)) {
      checkMaximum();
    }
    for (int i = 0; i < bids.size(); i++) {
      Bid bid = bids.get(i).bid();
      next.place(
          i == wrong ? bid.of(right, hammered ? bid.amount() : bid.uncut()) : bid,
          bids.get(i).price(),
          hammered ? price : Long.MAX_VALUE);
      if (hammered && bids.get(i).led() && bid.amount() == next.maximum) {
        // Under the hammer, a bid keeps its lead over an equal one.
        next.leading = i;
        next.leader = next.leadingBid().bidder();
      }
    }
    if (hammered) {
      next.hammer(leader);
      next.stillCut.addAll(stillCut);
      if (slip.amount() < slip.uncut()) {
        next.stillCut.add(wrong);
      }
    }
    return next;
  }
}
