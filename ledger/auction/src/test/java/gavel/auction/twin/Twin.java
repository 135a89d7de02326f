package gavel.auction.twin;

import gavel.protocol.auction.LotStatus;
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
 * One sale, by the slow and obvious reading of the rules: no index, no cache and no running sum.
 * Amounts are in a currency with no minor unit. A rule returns its refusal's code, or "".
 */
final class Twin {
  enum Kind {
    TIMED,
    OPEN_BOOK,
    SEALED_BOOK
  }

  /** What staff have decided about a bidder, and what the bidder has said. */
  static final class Person {
    boolean registered;
    boolean approved = true;
    int accepted;
    String buyerClass = "";
    @Nullable Long limit;
    String consignor = "";
    final Set<String> watching = new TreeSet<>();

    /** Either/or groups of goods, by their names in small letters. */
    final SequencedMap<String, List<String>> groups = new LinkedHashMap<>();
  }

  private static final NavigableSet<Long> LADDER = ladder();

  final String id;
  final Kind kind;
  final SequencedMap<String, TwinLot> lots = new LinkedHashMap<>();
  final long softClose;
  final TwinClock clock = new TwinClock(this);
  final TwinBidding bidding = new TwinBidding(this);
  final TwinBook book = new TwinBook(this);
  final TwinCorrections corrections = new TwinCorrections(this);
  final TwinRostrum rostrum = new TwinRostrum(this);
  final TwinAccounts accounts = new TwinAccounts(this);

  Rates rates;
  long now;
  long defaultLimit;
  long opensAt;

  /** The version in force, or 0. */
  int conditions;

  int lastConditions;
  List<String> runningOrder = List.of();
  String roomMessage = "";
  String biddersMessage = "";

  private final Map<String, Person> people = new TreeMap<>();

  /** The sale's one increment, or 0 for the ladder. */
  private final long increment;

  Twin(String id, Kind kind, long increment, long softClose, Rates rates) {
    this.id = id;
    this.kind = kind;
    this.increment = increment;
    this.softClose = softClose;
    this.rates = rates;
  }

  static boolean isPlatforms(String bidder) {
    return bidder.startsWith("platform:");
  }

  /** The group named "two" is of lots of which its client buys two. */
  static int toBuy(String group) {
    return group.equals("two") ? 2 : 1;
  }

  boolean isTimed() {
    return kind == Kind.TIMED;
  }

  boolean isSealed(TwinLot lot) {
    return kind == Kind.SEALED_BOOK && lot.status == LotStatus.UPCOMING;
  }

  TwinLot add(String lotId, String goods) {
    lots.put(lotId, new TwinLot(lotId, goods, isTimed() ? LotStatus.OPEN : LotStatus.UPCOMING));
    return lot(lotId);
  }

  TwinLot lot(String lotId) {
    return Objects.requireNonNull(lots.get(lotId));
  }

  TwinLot lastOffering(String lotId) {
    return lot(lotId).reofferedAs.isEmpty() ? lot(lotId) : lastOffering(lot(lotId).reofferedAs);
  }

  List<TwinLot> unclosed() {
    return lots.values().stream().filter(lot -> !lot.isClosed()).toList();
  }

  Person person(String bidder) {
    return people.computeIfAbsent(bidder, _ -> new Person());
  }

  boolean sells(String bidder, TwinLot lot) {
    String code = person(bidder).consignor;
    return !bidder.isEmpty() && lot.consignor.equals(code.isEmpty() ? bidder : code);
  }

  /** Why a bidder may not have this amount on a lot, in place of any that they have there. */
  String objection(TwinLot lot, String bidder, long amount) {
    if (bidder.isEmpty()) {
      return "";
    } else if (sells(bidder, lot)) {
      return "own_lot";
    } else if (!person(bidder).approved) {
      return "not_approved";
    }
    return amount > room(lot, bidder) ? "over_limit" : "";
  }

  /** The most that their limit lets them bid for each piece. */
  long room(TwinLot lot, String bidder) {
    long limit = Objects.requireNonNullElse(person(bidder).limit, defaultLimit);
    return Math.floorDiv(limit - committed(bidder, lot), lot.pieces);
  }

  /** What a bidder has won or is leading, leaving out one lot. */
  long committed(String bidder, @Nullable TwinLot except) {
    return lots.values().stream()
        .filter(lot -> !lot.equals(except) && (has(bidder, lot) || lot.standsFor.equals(bidder)))
        .mapToLong(lot -> lot.isClosed() ? lot.hammer : lot.maximum * lot.pieces)
        .sum();
  }

  /** A lead on a sealed lot counts for nothing until that opens. */
  boolean has(String bidder, TwinLot lot) {
    return lot.isClosed() ? lot.buyer.equals(bidder) : lot.isLedBy(bidder) && !isSealed(lot);
  }

  /** Whether the lot is in an either/or group of which the bidder has enough others. */
  boolean hasEnough(TwinLot lot, String bidder) {
    return person(bidder).groups.entrySet().stream()
        .anyMatch(it -> it.getValue().contains(lot.goods) && isFull(it.getKey(), lot, bidder));
  }

  boolean isFull(String group, TwinLot except, String bidder) {
    return person(bidder).groups.getOrDefault(group, List.of()).stream()
            .filter(goods -> !goods.equals(except.goods) && has(bidder, lastOffering(goods)))
            .count()
        >= toBuy(group);
  }

  long ask(TwinLot lot) {
    if (lot.clerkAsk > 0) {
      return lot.clerkAsk;
    }
    return lot.price == 0 ? lot.opening : next(lot, lot.price);
  }

  long next(TwinLot lot, long price) {
    return lot.step > 0 ? price + lot.step : next(price);
  }

  long next(long price) {
    return increment > 0 ? price + increment : Objects.requireNonNull(LADDER.higher(price));
  }

  /** The highest amount up to this one that the increments allow. */
  long floor(long amount) {
    return increment > 0 ? amount : Objects.requireNonNullElse(LADDER.floor(amount), 0L);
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
