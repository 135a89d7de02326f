package gavel.auction;

import gavel.protocol.auction.LotStatus;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One timed sale, by the slow and obvious reading of the rules: no index, no cache and no folding.
 * A pause or a gap rewrites every lot, and a limit is added up afresh for each bid. Amounts are in
 * a currency with no minor unit.
 */
final class Twin {
  static final NavigableSet<Long> LADDER = ladder();

  static final class Item {
    long opening;
    long reserve;
    int pieces = 1;
    long end;
    long price;
    long maximum;
    long plusOneAt;
    long bids;
    long version = 1;
    String leader = "";
    String consignor = "";
    LotStatus status = LotStatus.OPEN;
    String number = "";
    String group = "";
    String reofferOf = "";
    String reofferedAs = "";
    final List<Placed> placed = new ArrayList<>();

    /** Whether it has yet to open in a live sale, and its sealed bids, oldest first. */
    boolean sealed;

    final SequencedMap<String, Long> held = new LinkedHashMap<>();
    final Map<String, Basis> heldOn = new TreeMap<>();

    boolean royalty;

    /** The clerk's step, each change to it, whether the lead was taken online, and whom to ring. */
    long step;

    final List<Step> steps = new ArrayList<>();
    boolean ledOnline;
    final List<String> calls = new ArrayList<>();

    /** Who owes for it now, and how much. */
    String buyer = "";

    long hammer;
    final Set<String> formerBuyers = new TreeSet<>();
  }

  /**
   * An accepted bid, or what cuts and lowerings have left of it.
   *
   * @param uncut what lowerings alone have left
   */
  record Placed(
      String bidder,
      long amount,
      boolean exact,
      long priceAfter,
      long uncut,
      boolean lowered,
      Basis basis) {
    Placed(String bidder, long amount, boolean exact, long priceAfter, Basis basis) {
      this(bidder, amount, exact, priceAfter, amount, false, basis);
    }

    Placed as(long newAmount, boolean isExact, long newPrice) {
      return new Placed(bidder, newAmount, isExact, newPrice, uncut, lowered, basis);
    }
  }

  /** A step that the clerk set after so many bids, and at this price. */
  record Step(long size, int afterBids, long price) {}

  /** What a bid is charged by: where it came from, its bidder's class, and the online fee then. */
  record Basis(boolean online, boolean trade, long fee, long plusOneAt) {
    Basis(boolean online, boolean trade, long fee) {
      this(online, trade, fee, 0);
    }
  }

  /** What staff have decided about a bidder, and what the bidder watches. */
  static final class Person {
    boolean approved = true;
    int accepted;
    boolean trade;
    @Nullable Long limit;
    String consignor = "";
    final Set<String> watching = new TreeSet<>();

    /** The numbers of lots of which they buy only one. */
    final Set<String> eitherOr = new TreeSet<>();
  }

  final Map<String, Item> lots = new TreeMap<>();
  long pausedAt;
  private long outageShift;
  long defaultLimit;
  long opensAt;

  /** The version in force, or 0. */
  int conditions;

  int lastConditions;

  /** That of the next bid. */
  Basis basis = new Basis(true, false, 0);

  private final Map<String, Person> people = new TreeMap<>();
  private final long step;
  private final long softClose;

  /** A step of 0 is the ladder. */
  Twin(long step, long softClose, long limit) {
    this.step = step;
    this.softClose = softClose;
    defaultLimit = limit;
  }

  void add(String id, long opening, long reserve, long end, String consignor) {
    var lot = new Item();
    lot.opening = opening;
    lot.reserve = reserve;
    lot.end = end;
    lot.consignor = consignor;
    lots.put(id, lot);
  }

  Person person(String bidder) {
    return people.computeIfAbsent(bidder, _ -> new Person());
  }

  /** Why a bidder may not hold this amount on a lot, or "". */
  String objection(Item lot, String bidder, long amount) {
    Person person = person(bidder);
    if (sells(bidder, lot)) {
      return "own_lot";
    }
    if (!person.approved) {
      return "not_approved";
    }
    long limit = Objects.requireNonNullElse(person.limit, defaultLimit);
    return committed(bidder, lot) + amount * lot.pieces > limit ? "over_limit" : "";
  }

  static String number(String id) {
    return id.replace("-R", "");
  }

  /** Whether the lot is one of the bidder's either/or lots, and they lead or own another. */
  boolean hasAnother(Item lot, String bidder) {
    Set<String> group = person(bidder).eitherOr;
    List<Item> items =
        lots.entrySet().stream()
            .filter(it -> group.contains(number(it.getKey())))
            .map(Map.Entry::getValue)
            .toList();
    return items.contains(lot)
        && items.stream()
            .anyMatch(
                it ->
                    !it.equals(lot)
                        && bidder.equals(it.status == LotStatus.OPEN ? it.leader : it.buyer));
  }

  /** What a bid comes to against the leader's maximum. If both are plus one, that rises too. */
  private long plusOne(Item lot, String bidder, long amount, Basis on, long maximum) {
    long next = Math.min(next(amount), next(lot, amount));
    if (on.plusOneAt() != amount
        || next < ask(lot)
        || amount != maximum
        || bidder.equals(lot.leader)
        || !objection(lot, bidder, next).isEmpty()) {
      return amount;
    }
    reduce(lot, maximum);
    if (lot.plusOneAt == maximum && objection(lot, lot.leader, next).isEmpty()) {
      lot.maximum = next;
    }
    return next;
  }

  /**
   * The highest valid amount that the leader could bid now, up to their maximum. A cut goes no
   * lower than the ask, or else to the price.
   */
  long allowed(Item lot) {
    long amount = lot.maximum;
    while (amount > lot.price && !objection(lot, lot.leader, amount).isEmpty()) {
      amount = step > 0 ? amount - 1 : Objects.requireNonNull(LADDER.lower(amount));
    }
    return amount < lot.maximum && amount < next(lot, lot.price) ? lot.price : amount;
  }

  private boolean sells(String bidder, Item lot) {
    String code = person(bidder).consignor;
    return lot.consignor.equals(code.isEmpty() ? bidder : code);
  }

  long ask(Item lot) {
    return lot.leader.isEmpty() ? lot.opening : next(lot, lot.price);
  }

  private long next(Item lot, long price) {
    return lot.step > 0 ? price + lot.step : next(price);
  }

  void setStep(Item lot, long size) {
    lot.step = size;
    lot.steps.add(new Step(size, lot.placed.size(), lot.price));
  }

  /** One that was set at a higher price than the new lot has may not be a larger one. */
  private void carrySteps(Item old, Item lot, int afterBids) {
    for (Step each : old.steps) {
      boolean smaller = each.size() == 0 || lot.price + each.size() <= next(lot, lot.price);
      if (each.afterBids() == afterBids && (each.price() <= lot.price || smaller)) {
        setStep(lot, each.size());
      }
    }
  }

  long next(long price) {
    return step > 0 ? price + step : Objects.requireNonNull(LADDER.higher(price));
  }

  boolean isOver(Item lot, long now) {
    return lot.status != LotStatus.OPEN || lot.end <= (pausedAt == 0 ? now : pausedAt);
  }

  /** Returns the standing, or the refusal's code. */
  String bid(Item lot, String bidder, long amount, boolean exact, boolean byStaff, long now) {
    if (isOver(lot, now)) {
      return "closed";
    }
    if (now < opensAt) {
      return "not_open_yet";
    }
    if (pausedAt != 0) {
      return "paused";
    }
    String objection = objection(lot, bidder, amount);
    if (!objection.isEmpty()) {
      return objection;
    }
    if (hasAnother(lot, bidder)) {
      return "either_or";
    }
    if (!byStaff && conditions != 0 && person(bidder).accepted != conditions) {
      return "conditions_not_accepted";
    }
    long left = amount;
    amount = plusOne(lot, bidder, amount, basis, allowed(lot));
    boolean valid = step > 0 || amount == lot.opening || LADDER.contains(amount);
    long price = lot.price;
    String leader = lot.leader;
    if (bidder.equals(leader)) {
      if (!valid) {
        return "off_increment";
      } else if (!exact && amount > lot.maximum) {
        lot.maximum = amount;
      } else if (amount > lot.maximum && price < lot.reserve && lot.reserve <= amount) {
        lot.maximum = amount;
        lot.price = amount;
      } else {
        return "already_leading";
      }
    } else if (amount < ask(lot)) {
      return "too_low";
    } else if (!valid) {
      return "off_increment";
    } else if (leader.isEmpty() || amount > allowed(lot)) {
      long least = leader.isEmpty() ? lot.opening : Math.min(amount, next(lot, allowed(lot)));
      reduce(lot, allowed(lot));
      lot.price = exact ? amount : least;
      lot.maximum = amount;
      lot.leader = bidder;
      lot.ledOnline = basis.online() && !bidder.startsWith("platform:");
    } else {
      reduce(lot, allowed(lot));
      lot.price = Math.min(lot.maximum, next(lot, amount));
    }
    stepEight(lot);
    if (lot.price != price || !lot.leader.equals(leader)) {
      if (now + softClose > lot.end) {
        lot.end = now + softClose;
        extendGroup(lot, now);
      }
      lot.bids++;
      lot.version++;
    }
    if (lot.leader.equals(bidder)) {
      lot.plusOneAt = basis.plusOneAt();
    }
    lot.placed.add(new Placed(bidder, left, exact, lot.price, basis));
    return lot.leader.equals(bidder) ? "leading" : "outbid";
  }

  /** A maximum on a sealed lot that has no price. Returns "held", or the refusal's code. */
  String hold(Item lot, String bidder, long amount) {
    String objection = objection(lot, bidder, amount);
    if (lot.status != LotStatus.OPEN) {
      return "closed";
    } else if (!objection.isEmpty()) {
      return objection;
    } else if (amount < lot.opening) {
      return "too_low";
    } else if (amount <= lot.held.getOrDefault(bidder, 0L)) {
      return "already_held";
    }
    lot.held.putLast(bidder, amount);
    lot.heldOn.put(bidder, basis);
    return "held";
  }

  /** Plays the sealed bids from the highest down, each cut to its bidder's limit. */
  void unseal(Item lot) {
    lot.sealed = false;
    lot.held.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .forEach(
            bid -> {
              long amount = bid.getValue();
              while (amount > ask(lot)
                  && objection(lot, bid.getKey(), amount).equals("over_limit")) {
                amount--;
              }
              if (objection(lot, bid.getKey(), amount).isEmpty()
                  && !hasAnother(lot, bid.getKey())) {
                replay(
                    lot,
                    new Placed(
                        bid.getKey(),
                        amount,
                        false,
                        0,
                        Objects.requireNonNull(lot.heldOn.get(bid.getKey()))));
              }
            });
    lot.held.clear();
  }

  private void extendGroup(Item lot, long now) {
    for (Item other : lots.values()) {
      boolean linked = !lot.group.isEmpty() && other.group.equals(lot.group);
      if (linked && !isOver(other, now) && other.end < lot.end) {
        other.end = lot.end;
        other.version++;
      }
    }
  }

  /** Cuts or lowers the leader's maximum, and so every bid that led up to it. */
  private static void reduce(Item lot, long maximum) {
    lot.maximum = maximum;
    lot.placed.replaceAll(
        bid ->
            bid.bidder().equals(lot.leader) && bid.amount() > maximum
                ? bid.as(maximum, bid.exact(), bid.priceAfter())
                : bid);
  }

  void lowerMaximum(Item lot, long amount, long now) {
    boolean valid = step > 0 || amount == lot.price || LADDER.contains(amount);
    if (!isOver(lot, now) && valid && lot.price <= amount && amount < lot.maximum) {
      reduce(lot, amount);
      lot.placed.replaceAll(
          bid ->
              bid.bidder().equals(lot.leader) && bid.uncut() > amount
                  ? new Placed(
                      bid.bidder(),
                      bid.amount(),
                      bid.exact(),
                      bid.priceAfter(),
                      amount,
                      true,
                      bid.basis())
                  : bid);
    }
  }

  /** A bidder's lowered maximums may only be struck together. */
  private static boolean mayStrikeAlone(Item lot, int index) {
    Placed bid = lot.placed.get(index);
    return !bid.lowered()
        || lot.placed.stream()
                .filter(it -> it.lowered() && it.bidder().equals(bid.bidder()))
                .count()
            == 1;
  }

  /** Offers a lot again with its bids, less the one at an index if there is one. */
  void carry(String id, int struck, long now) {
    Item old = Objects.requireNonNull(lots.get(id));
    boolean unsold =
        old.status != LotStatus.OPEN && old.status != LotStatus.VOID && old.buyer.isEmpty();
    if ((unsold ? !old.reofferedAs.isEmpty() : isOver(old, now))
        || (struck < old.placed.size() && !mayStrikeAlone(old, struck))) {
      return;
    }
    old.status = unsold ? old.status : LotStatus.VOID;
    old.reofferedAs = id + "-R";
    old.version++;
    long end = Math.max(old.end, (pausedAt == 0 ? now : pausedAt) + 120_000);
    add(old.reofferedAs, old.opening, old.reserve, end, old.consignor);
    Item lot = Objects.requireNonNull(lots.get(old.reofferedAs));
    lot.reofferOf = id;
    lot.pieces = old.pieces;
    lot.group = old.group;
    lot.sealed = old.sealed;
    lot.held.putAll(old.held);
    lot.heldOn.putAll(old.heldOn);
    lot.royalty = old.royalty;
    lot.calls.addAll(old.calls);
    if (!unsold && end > old.end) {
      extendGroup(lot, now);
    }
    lot.number = old.number.isEmpty() ? id : old.number;
    boolean pastAStrike = false;
    for (int i = 0; i < old.placed.size(); i++) {
      carrySteps(old, lot, i);
      Placed bid = old.placed.get(i);
      if (i == struck || old.formerBuyers.contains(bid.bidder())) {
        pastAStrike = true;
        continue;
      }
      boolean leads = bid.bidder().equals(lot.leader);
      boolean answersASlip = pastAStrike && ask(lot) < next(old.placed.get(i - 1).priceAfter());
      boolean exact = bid.exact() && !answersASlip && !(leads && lot.placed.size() < i);
      long least = exact ? bid.amount() : Math.max(ask(lot), leads ? lot.maximum + 1 : 0);
      long amount = bid.amount();
      while (amount > least && objection(lot, bid.bidder(), amount).equals("over_limit")) {
        amount = step > 0 ? amount - 1 : Objects.requireNonNull(LADDER.lower(amount));
      }
      boolean useful = amount == bid.amount() || amount >= least;
      if (useful
          && !hasAnother(lot, bid.bidder())
          && objection(lot, bid.bidder(), amount).isEmpty()) {
        replay(lot, bid.as(amount, exact, 0));
      }
    }
    carrySteps(old, lot, old.placed.size());
  }

  private void replay(Item lot, Placed left) {
    long price = lot.price;
    Placed bid =
        left.as(
            plusOne(lot, left.bidder(), left.amount(), left.basis(), lot.maximum), left.exact(), 0);
    if (bid.amount() <= lot.maximum && !bid.bidder().equals(lot.leader)) {
      lot.price = Math.clamp(next(lot, bid.amount()), price, lot.maximum);
    } else {
      if (bid.exact()) {
        lot.price = bid.amount();
      } else if (!bid.bidder().equals(lot.leader)) {
        lot.price = price == 0 ? lot.opening : Math.min(bid.amount(), next(lot, lot.maximum));
      }
      lot.ledOnline =
          bid.bidder().equals(lot.leader)
              ? lot.ledOnline
              : bid.basis().online() && !bid.bidder().startsWith("platform:");
      lot.leader = bid.bidder();
      lot.maximum = bid.amount();
      lot.plusOneAt = bid.basis().plusOneAt();
    }
    stepEight(lot);
    lot.placed.add(left.as(left.amount(), left.exact(), lot.price));
    if (lot.price != price) {
      lot.bids++;
      lot.version++;
    }
  }

  /** What a bidder has won or is leading, leaving out one lot. */
  long committed(String bidder, @Nullable Item except) {
    return lots.values().stream()
        .filter(lot -> !lot.equals(except))
        .mapToLong(
            lot ->
                lot.status == LotStatus.OPEN
                    ? (lot.leader.equals(bidder) ? lot.maximum * lot.pieces : 0)
                    : (lot.buyer.equals(bidder) ? lot.hammer : 0))
        .sum();
  }

  void lowerReserve(Item lot, long reserve, long now) {
    if (!isOver(lot, now) && reserve <= lot.reserve) {
      long price = lot.price;
      boolean met = price >= lot.reserve;
      lot.reserve = reserve;
      if (price < reserve && reserve <= lot.maximum) {
        reduce(lot, allowed(lot));
      }
      stepEight(lot);
      if (price != lot.price || met != (lot.price >= reserve)) {
        lot.version++;
      }
    }
  }

  /** Returns whether the lot has this many pieces afterwards. */
  boolean recount(Item lot, int pieces, long now) {
    if (pieces != lot.pieces && lot.price == 0 && !isOver(lot, now)) {
      lot.pieces = pieces;
      lot.version++;
    }
    return pieces == lot.pieces;
  }

  void withdraw(Item lot, long now) {
    if (!isOver(lot, now)) {
      lot.status = LotStatus.WITHDRAWN;
      lot.version++;
    }
  }

  boolean isDue(Item lot, long cutoff) {
    return lot.status == LotStatus.OPEN
        && (pausedAt == 0 || lot.end <= pausedAt)
        && lot.end <= cutoff;
  }

  void close(Item lot) {
    boolean sold = !lot.leader.isEmpty() && lot.price >= lot.reserve && !sells(lot.leader, lot);
    lot.status = sold ? LotStatus.SOLD : LotStatus.PASSED;
    if (sold) {
      sell(lot, lot.leader, lot.price * lot.pieces);
      lot.formerBuyers.add(lot.leader);
    }
    lot.version++;
  }

  /**
   * What a sold lot comes to. The premium is 15%, and at least 9. A royalty is 4% from 100 on, up
   * to 7. An online bid bears a fee. Tax is 20% on the premium and the fee, and the trade pays
   * neither fee nor tax.
   */
  long total(Item lot, long presentFee) {
    Basis bid =
        lot.placed.reversed().stream()
            .filter(it -> it.bidder().equals(lot.buyer))
            .findFirst()
            .orElseThrow()
            .basis();
    long premium = Math.max(9, (lot.hammer * 15 + 50) / 100);
    long royalty = lot.royalty && lot.hammer >= 100 ? Math.min(7, (lot.hammer * 4 + 50) / 100) : 0;
    long fee = bid.online() ? Math.min(bid.fee(), presentFee) : 0;
    boolean trade = bid.trade() || person(lot.buyer).trade;
    return lot.hammer + premium + royalty + (trade ? 0 : fee + ((premium + fee) * 20 + 50) / 100);
  }

  /** With no buyer, it cancels the sale. Returns whether it is allowed. */
  boolean adjust(Item lot, String buyer, long hammer) {
    boolean forSale =
        (lot.status == LotStatus.SOLD || lot.status == LotStatus.PASSED)
            && lot.reofferedAs.isEmpty();
    boolean allowed =
        buyer.isEmpty()
            ? !lot.buyer.isEmpty()
            : forSale && (buyer.equals(lot.buyer) || !sells(buyer, lot));
    if (allowed) {
      sell(lot, buyer, hammer);
    }
    return allowed;
  }

  private static void sell(Item lot, String buyer, long hammer) {
    if (buyer.isEmpty()) {
      lot.formerBuyers.add(lot.buyer);
    }
    lot.buyer = buyer;
    lot.hammer = hammer;
  }

  void pause(long now) {
    if (pausedAt == 0) {
      pausedAt = now;
      open().forEach(lot -> lot.version++);
    }
  }

  void resume(long now) {
    if (pausedAt != 0) {
      shift(pausedAt, now, Math.min(now - pausedAt, 120_000));
      open().forEach(lot -> lot.version++);
      pausedAt = 0;
    }
  }

  /** A gap in an outage that has lasted {@code length}, and that it begins unless it runs on. */
  void gap(long from, long to, long length, boolean runsOn) {
    outageShift = runsOn ? outageShift : 0;
    if (pausedAt != 0) {
      return;
    }
    long grace = Math.clamp(length, 2_000, 120_000);
    long first = runningAt(from).stream().mapToLong(lot -> lot.end).min().orElse(Long.MAX_VALUE);
    long shift = to + grace - first;
    if (length >= 2_000 && first <= to + Math.min(grace + outageShift, 120_000)) {
      shift = Math.max(shift, Math.max(to - from, grace - outageShift));
    }
    if (shift > 0) {
      outageShift += shift;
      for (Item lot : runningAt(from)) {
        lot.end += shift;
        lot.version++;
      }
    }
  }

  List<Item> open() {
    return lots.values().stream().filter(lot -> lot.status == LotStatus.OPEN).toList();
  }

  private void shift(long from, long to, long grace) {
    long shift = to - from;
    for (Item lot : runningAt(from)) {
      shift = Math.max(shift, to + grace - lot.end);
    }
    for (Item lot : runningAt(from)) {
      lot.end += shift;
    }
  }

  private List<Item> runningAt(long time) {
    return open().stream().filter(lot -> lot.end > time).toList();
  }

  private static void stepEight(Item lot) {
    if (lot.price < lot.reserve && lot.reserve <= lot.maximum) {
      lot.price = lot.reserve;
    }
  }

  private static NavigableSet<Long> ladder() {
    NavigableSet<Long> rungs = new TreeSet<>();
    for (long n = 1; n < 1_000; n++) {
      boolean rung =
          n <= 10
              || (n <= 100 && n % 5 == 0)
              || (n <= 200 && n % 10 == 0)
              || (n <= 300 && n % 20 == 0)
              || (n > 300 && n < 500 && List.of(0L, 20L, 50L, 80L).contains(n % 100))
              || (n >= 500 && n % 50 == 0);
      for (long scale = 1; rung && scale <= (n < 100 ? 1 : 1_000_000); scale *= 10) {
        rungs.add(n * scale);
      }
    }
    return rungs;
  }
}
