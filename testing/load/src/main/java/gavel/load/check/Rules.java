package gavel.load.check;

import static gavel.load.plan.Lot.Sale.STEP;

import gavel.load.plan.Lot;

/**
 * The published rules for who leads a lot and at what price. They are written from the rules' text
 * and share nothing with the server, so that one mistake is not made twice.
 */
final class Rules {
  private final Lot lot;
  private String leader = "";
  private long price;
  private long maximum;

  Rules(Lot lot) {
    this.lot = lot;
  }

  String leader() {
    return leader;
  }

  long price() {
    return price;
  }

  long ask() {
    return leader.isEmpty() ? lot.opening() : price + STEP;
  }

  boolean wouldSell() {
    return !leader.isEmpty() && price >= lot.reserve();
  }

  /** The code with which a bid that is in time must be refused, or nothing if it is good. */
  String objection(String bidder, long amount, boolean max) {
    if (!bidder.equals(leader)) {
      return amount < ask() ? "too_low" : "";
    }
    boolean meetsReserve = price < lot.reserve() && amount >= lot.reserve();
    return amount > maximum && (max || meetsReserve) ? "" : "already_leading";
  }

  void accept(String bidder, long amount, boolean max) {
    if (bidder.equals(leader)) {
      price = max ? price : amount;
      maximum = amount;
    } else if (amount > maximum) {
      long enough = leader.isEmpty() ? lot.opening() : Math.min(amount, maximum + STEP);
      price = max ? enough : amount;
      maximum = amount;
      leader = bidder;
    } else {
      price = Math.min(maximum, amount + STEP);
    }
    if (price < lot.reserve() && lot.reserve() <= maximum) {
      price = lot.reserve();
    }
  }
}
