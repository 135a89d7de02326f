package gavel.auction.twin;

import gavel.protocol.auction.BidSource;
import gavel.protocol.auction.LotStatus;
import java.util.stream.Stream;

/** Decides a twin's bids. */
final class TwinBidding {
  private final Twin sale;
  private int serial;

  TwinBidding(Twin sale) {
    this.sale = sale;
  }

  /** Returns "leading", "outbid" or "held", or else the refusal's code. */
  String bid(TwinLot lot, TwinBid bid) {
    boolean waits = sale.isTimed() && !bid.eitherOr.isEmpty() && sale.hasEnough(lot, bid.bidder);
    boolean held = waits || sale.isSealed(lot);
    String refusal =
        firstOf(
            checkLot(lot, bid),
            sale.objection(lot, bid.bidder, waits ? 0 : bid.amount),
            !held && sale.hasEnough(lot, bid.bidder) ? "either_or" : "",
            lacksConditions(bid) ? "conditions_not_accepted" : "",
            bid.override ? checkOverride(lot, bid) : checkAmount(lot, bid));
    if (refusal.equals("closed") && !lot.isClosed()) {
      sale.book.noteTold(lot);
    }
    if (!refusal.isEmpty()) {
      return refusal;
    }
    if (held) {
      TwinBid before = lot.held.get(bid.bidder);
      if (before != null && before.amount >= bid.amount) {
        return "already_held";
      }
      hold(lot, bid);
      return "held";
    }
    if (!lot.isLedBy(bid.bidder)) {
      cutLeader(lot);
    }
    long price = lot.price;
    boolean leads = place(lot, bid);
    show(lot, price, bid.override);
    return leads ? "leading" : "outbid";
  }

  static String firstOf(String... refusals) {
    return Stream.of(refusals).filter(it -> !it.isEmpty()).findFirst().orElse("");
  }

  void hold(TwinLot lot, TwinBid bid) {
    bid.serial = ++serial;
    lot.held.putLast(bid.bidder, bid);
  }

  /** Tells the public of a new price, and gives rivals time to answer it. */
  void show(TwinLot lot, long priceBefore, boolean override) {
    if (lot.price != priceBefore || override) {
      lot.shown.add(lot.price);
      sale.clock.leave(lot, sale.softClose);
    }
  }

  private boolean lacksConditions(TwinBid bid) {
    return bid.source == BidSource.INTERNET
        && sale.conditions != 0
        && sale.person(bid.bidder).accepted != sale.conditions;
  }

  private String checkLot(TwinLot lot, TwinBid bid) {
    return firstOf(
        sale.clock.isOver(lot) ? "closed" : "",
        sale.now < sale.opensAt ? "not_open_yet" : "",
        lot.status == LotStatus.HAMMERED ? "hammered" : "",
        lot.status == LotStatus.UPCOMING && bid.exact ? "not_on_block" : "",
        sale.clock.pausedAt != 0 ? "paused" : "");
  }

  private String checkAmount(TwinLot lot, TwinBid bid) {
    long amount = bid.amount;
    boolean valid =
        sale.floor(amount) == amount || amount == lot.opening || amount == sale.ask(lot);
    if (lot.isLedBy(bid.bidder)) {
      boolean meetsReserve = lot.price < lot.reserve && lot.reserve <= amount;
      boolean raises = amount > lot.maximum && (!bid.exact || meetsReserve);
      return firstOf(valid ? "" : "off_increment", raises ? "" : "already_leading");
    }
    return !sale.isSealed(lot) && steps(lot, bid)
        ? ""
        : firstOf(amount < sale.ask(lot) ? "too_low" : "", valid ? "" : "off_increment");
  }

  private String checkOverride(TwinLot lot, TwinBid bid) {
    if (lot.leading == null) {
      return "no_bids";
    }
    boolean same = lot.leader.equals(bid.bidder) && lot.leading.byPlatform == bid.byPlatform;
    boolean holds =
        allowed(lot) > lot.price || (lot.plusOneAt == lot.maximum && lot.maximum == lot.price);
    return firstOf(same ? "already_leading" : "", holds ? "too_low" : "");
  }

  /** Whether a "plus one" bid ties with the leader's maximum, and may take its extra increment. */
  boolean steps(TwinLot lot, TwinBid bid) {
    long next = plusOne(lot, bid.amount);
    return bid.plusOneAt == bid.amount
        && lot.price > 0
        && !lot.isLedBy(bid.bidder)
        && bid.amount == allowed(lot)
        && next >= sale.ask(lot)
        && sale.objection(lot, bid.bidder, next).isEmpty();
  }

  private long plusOne(TwinLot lot, long amount) {
    return Math.min(sale.next(amount), sale.next(lot, amount));
  }

  /** As much of a maximum as its bidder's limit allows, if that would be worth bidding. */
  long affordable(TwinLot lot, TwinBid bid) {
    if (bid.exact || sale.room(lot, bid.bidder) >= bid.amount) {
      return bid.amount;
    }
    long cut = sale.floor(sale.room(lot, bid.bidder));
    return cut >= sale.ask(lot) && cut > (lot.isLedBy(bid.bidder) ? lot.maximum : 0)
        ? cut
        : bid.amount;
  }

  /** Places a bid that was made earlier, if it is still allowed, and returns whether it was. */
  boolean placeAgain(TwinLot lot, TwinBid bid) {
    return placeAgain(lot, bid, false);
  }

  /** The bids of a lot whose lead rests meet no limit or group until it opens. */
  boolean placeAgain(TwinLot lot, TwinBid bid, boolean rests) {
    bid.amount = rests ? bid.amount : affordable(lot, bid);
    String objection = sale.objection(lot, bid.bidder, bid.amount);
    boolean allowed =
        (objection.isEmpty() || (rests && objection.equals("over_limit")))
            && (rests || !sale.hasEnough(lot, bid.bidder))
            && !(lot.isLedBy(bid.bidder) && bid.amount < lot.maximum)
            && (lot.price > 0 || bid.amount >= sale.ask(lot));
    if (allowed) {
      place(lot, bid);
    }
    return allowed;
  }

  /** Moves the price and the lead, and returns whether the bid leads. */
  boolean place(TwinLot lot, TwinBid bid) {
    bid.serial = ++serial;
    bid.askMet = sale.ask(lot);
    bid.priceMet = lot.price;
    bid.byLeader = lot.isLedBy(bid.bidder);
    bid.stepped = bid.mayStep && bid.amount == lot.maximum && steps(lot, bid);
    long amount = bid.stepped ? plusOne(lot, bid.amount) : bid.amount;
    if (bid.stepped
        && lot.plusOneAt == lot.maximum
        && sale.objection(lot, lot.leader, amount).isEmpty()) {
      lead(lot, lot.leader, amount);
    }
    boolean wins = amount > lot.maximum || bid.byLeader || (amount == lot.maximum && bid.override);
    if (!wins) {
      lot.price = Math.max(lot.price, Math.min(lot.maximum, sale.next(lot, amount)));
    } else {
      if (bid.exact || lot.price == 0) {
        lot.price = bid.exact ? amount : bid.askMet;
      } else if (!bid.byLeader) {
        lot.price = Math.min(amount, Math.max(sale.next(lot, lot.maximum), lot.clerkAsk));
      }
      lead(lot, bid.bidder, amount);
      lot.plusOneAt = bid.plusOneAt;
      lot.leading = bid;
      lot.tookTheLead = bid.byLeader ? lot.tookTheLead : bid;
    }
    meetReserve(lot);
    if (lot.price != bid.priceMet || wins != bid.byLeader) {
      count(lot);
    }
    bid.priceAfter = lot.price;
    lot.placed.add(bid);
    return wins;
  }

  static void count(TwinLot lot) {
    lot.bids++;
    lot.version++;
    lot.clerkAsk = 0;
    lot.fairWarningEnd = 0;
  }

  void lead(TwinLot lot, String bidder, long maximum) {
    sale.book.noteFreed(lot.leader);
    lot.leader = bidder;
    lot.maximum = maximum;
    lot.plusOneAt = 0;
  }

  static void meetReserve(TwinLot lot) {
    if (lot.price < lot.reserve && lot.reserve <= lot.maximum) {
      lot.price = lot.reserve;
    }
  }

  /** How far the leader's maximum would go if it had to act now. */
  long allowed(TwinLot lot) {
    String objection =
        sale.hasEnough(lot, lot.leader)
            ? "either_or"
            : sale.objection(lot, lot.leader, lot.maximum);
    if (objection.isEmpty()) {
      return lot.maximum;
    }
    long cut = objection.equals("over_limit") ? sale.floor(sale.room(lot, lot.leader)) : 0;
    return cut < sale.ask(lot) ? lot.price : cut;
  }

  void cutLeader(TwinLot lot) {
    if (allowed(lot) < lot.maximum) {
      reduce(lot, allowed(lot));
    }
  }

  /** Cuts or lowers the leader's maximum, and so every bid that led up to it. */
  void reduce(TwinLot lot, long maximum) {
    sale.book.noteFreed(lot.leader);
    lot.maximum = maximum;
    for (TwinBid bid : lot.placed) {
      bid.amount = lot.isLedBy(bid.bidder) ? Math.min(bid.amount, maximum) : bid.amount;
    }
  }
}
