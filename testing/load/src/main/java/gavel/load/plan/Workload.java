package gavel.load.plan;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The sales, lots, watchers and bids that follow from a {@link Plan}. */
public final class Workload {
  public static final long OPENING = 10_000;

  /**
   * A page watches a screenful. Quiet lots, which get no bids and stay open, make up the number.
   */
  public static final int LOTS_A_PAGE = 48;

  private static final int LOTS_A_SALE = 5;
  private static final int WARM_LOTS = 40;
  private static final int BURSTS = 4;
  private static final int LOTS_A_CLOSING_WATCHER = 25;
  private static final int BACKGROUND_WATCHERS_A_SALE = 25;
  private static final int BACKGROUND_BIDDERS_A_SALE = 10;
  private static final int BACKGROUND_BIDS_A_SECOND_A_SALE = 20;

  /** Some watchers who all follow the same lots. */
  private record Audience(int firstWatcher, List<Lot> lots) {}

  /** A sale and the range of bidders who take part in it. */
  public record Room(Lot.Sale sale, int firstBidder, int bidders) {}

  private final Plan plan;
  private final List<Lot> lots = new ArrayList<>();
  private final List<Room> rooms = new ArrayList<>();
  private final List<Audience> audiences = new ArrayList<>();
  private final List<Consumer<Bidding>> contests = new ArrayList<>();
  private final int firstClosingWatcher;
  private int watchers;
  private int bidders;

  public Workload(Plan plan) {
    this.plan = plan;
    if (plan.scenario() == Scenario.EVENING || plan.scenario() == Scenario.STEADY) {
      addEvening(plan.sales(), plan.watchers(), plan.bidders(), plan.bids(), true);
    } else {
      switch (plan.scenario()) {
        case LOT_TO_LOT -> addLotsInTurn();
        case WARM_LOTS -> addWarmLots();
        default -> addHotLot();
      }
      int others = plan.sales() - 1;
      addEvening(
          others,
          others * BACKGROUND_WATCHERS_A_SALE,
          others * BACKGROUND_BIDDERS_A_SALE,
          (int) (others * BACKGROUND_BIDS_A_SECOND_A_SALE * plan.seconds()),
          false);
    }
    firstClosingWatcher = watchers;
    addClosingLots();
  }

  private void addHotLot() {
    Room room =
        addRoom("hot", plan.scenario() == Scenario.HARD_CLOSE ? 0 : 500, plan.bidders(), false);
    Pace pace =
        plan.scenario() == Scenario.BURSTS
            ? Pace.bursts(BURSTS, plan.micros())
            : Pace.rising(0, plan.micros());
    Lot lot = addLot(room, "1", 0, pace.nearEnd(), true);
    addAudience(plan.watchers(), lot.index());
    contests.add(
        takesTurns()
            ? bidding -> bidding.turns(room, lot, plan.bids())
            : bidding -> bidding.storm(room, lot, plan.bids(), pace));
  }

  /** Each has its storm while the one before it closes. */
  private void addLotsInTurn() {
    Room room = addRoom("hot", 500, plan.bidders(), false);
    for (int i = 0; i < LOTS_A_SALE; i++) {
      Pace pace =
          Pace.rising(plan.micros() * i / LOTS_A_SALE, plan.micros() * (i + 1) / LOTS_A_SALE);
      Lot lot = addLot(room, Integer.toString(i + 1), 0, pace.nearEnd(), true);
      int bids = share(plan.bids(), (double) i / LOTS_A_SALE, (i + 1.0) / LOTS_A_SALE);
      contests.add(bidding -> bidding.storm(room, lot, bids, pace));
    }
    addAudience(plan.watchers(), IntStream.range(0, LOTS_A_SALE).toArray());
  }

  /** Every page shows them all, and all are bid on until they close together. */
  private void addWarmLots() {
    Room room = addRoom("hot", 1_000, plan.bidders(), false);
    for (int bids : sharesByRank(plan.bids(), WARM_LOTS)) {
      Lot lot = addLot(room, Integer.toString(lots.size() + 1), 0, plan.micros(), true);
      contests.add(bidding -> bidding.contest(room, lot, bids));
    }
    addAudience(plan.watchers(), IntStream.range(0, WARM_LOTS).toArray());
  }

  /** Sales whose shares of the crowd fall off as 1, 1/2, 1/3 and so on. */
  private void addEvening(int sales, int watching, int bidding, int bids, boolean measured) {
    int[] watchersOf = sharesByRank(watching, sales);
    int[] biddersOf = sharesByRank(bidding, sales);
    int[] bidsOf = sharesByRank(bids, sales);
    SplittableRandom random = new SplittableRandom(plan.seed());
    for (int rank = 1; rank <= sales; rank++) {
      Room room = addRoom("s" + rank, 1_000, Math.max(4, biddersOf[rank - 1]), plan.pieces());
      int saleBids = bidsOf[rank - 1];
      int[] indexes = new int[LOTS_A_SALE];
      for (int i = 0; i < LOTS_A_SALE; i++) {
        long staggered = (long) (plan.micros() * (i + random.nextDouble(0.5, 1)) / LOTS_A_SALE);
        long endsAt = plan.scenario() == Scenario.STEADY ? plan.micros() : staggered;
        long reserve = random.nextInt(3) == 0 ? OPENING + random.nextLong(1, 40_000) : 0;
        Lot lot = addLot(room, Integer.toString(i + 1), reserve, endsAt, measured);
        int lotBids = share(saleBids, (double) i / LOTS_A_SALE, (i + 1.0) / LOTS_A_SALE);
        contests.add(each -> each.contest(room, lot, lotBids));
        indexes[i] = lot.index();
      }
      addAudience(watchersOf[rank - 1], indexes);
    }
  }

  private void addClosingLots() {
    if (plan.closing() == 0) {
      return;
    }
    Room room = addRoom("closing", 0, 0, false);
    for (int first = 0; first < plan.closing(); first += LOTS_A_CLOSING_WATCHER) {
      int[] indexes = new int[Math.min(LOTS_A_CLOSING_WATCHER, plan.closing() - first)];
      for (int i = 0; i < indexes.length; i++) {
        double delay = Math.max(0, 2.0 * (first + i) / plan.closing() - 1) * plan.closingSeconds();
        long endsAt = plan.peak() + (long) (delay * 1e6);
        indexes[i] = addLot(room, "" + (first + i + 1), 0, endsAt, false).index();
      }
      addAudience(1, indexes);
    }
  }

  /** Parts of a total that fall off as 1, 1/2, 1/3 and so on. */
  private static int[] sharesByRank(int total, int ranks) {
    double whole = IntStream.rangeClosed(1, ranks).mapToDouble(rank -> 1.0 / rank).sum();
    int[] shares = new int[ranks];
    double before = 0;
    for (int rank = 1; rank <= ranks; rank++) {
      double after = before + 1 / whole / rank;
      shares[rank - 1] = share(total, before, after);
      before = after;
    }
    return shares;
  }

  private static int share(int total, double from, double to) {
    return (int) (Math.round(total * to) - Math.round(total * from));
  }

  private Room addRoom(String name, long softCloseMillis, int size, boolean linked) {
    Room room =
        new Room(
            new Lot.Sale("load-" + plan.run() + "-" + name, softCloseMillis, linked),
            bidders,
            size);
    rooms.add(room);
    bidders += size;
    return room;
  }

  private Lot addLot(Room room, String id, long reserve, long endsAt, boolean measured) {
    Lot lot =
        new Lot(lots.size(), room.sale(), id, OPENING, reserve, endsAt / 1000 * 1000, measured);
    lots.add(lot);
    return lot;
  }

  private void addAudience(int size, int... watched) {
    if (size > 0) {
      audiences.add(new Audience(watchers, IntStream.of(watched).mapToObj(lots::get).toList()));
      watchers += size;
    }
  }

  public Plan plan() {
    return plan;
  }

  public List<Lot> lots() {
    return Collections.unmodifiableList(lots);
  }

  public List<Room> rooms() {
    return Collections.unmodifiableList(rooms);
  }

  /** All watchers, those of background and closing lots included. */
  public int watchers() {
    return watchers;
  }

  /** All bidders, those of background sales included. */
  public int bidders() {
    return bidders;
  }

  public static String bidderName(int bidder) {
    return "b" + bidder;
  }

  /** One bidder in 19 uses HTTP, except where bids must keep their order. */
  public boolean bidsOverHttp(int bidder) {
    return bidder % 19 == 5 && !takesTurns();
  }

  /** Whether the hot lot's bidders bid one after another, in the order of their numbers. */
  public boolean takesTurns() {
    return plan.scenario() == Scenario.ALL_ACCEPTED;
  }

  /** Whether nobody has bid before, and so has a second connection ready. */
  public boolean hasOnlyFirstBids() {
    return plan.scenario() == Scenario.FIRST_BIDS;
  }

  /** Another one in 19 falls back on HTTP for retries. */
  public boolean retriesOverHttp(int bidder) {
    return bidder % 19 == 11;
  }

  /** Those who watch closing lots only time the closes, which no page could see so many of. */
  public boolean watchesOnAPage(int watcher) {
    return plan.clients().arePages() && watcher < firstClosingWatcher;
  }

  /** Bids that must keep their order need a client that keeps to its stream. */
  public boolean bidsOnPages() {
    return plan.clients().arePages() && !takesTurns();
  }

  public List<Lot> lotsOf(Lot.Sale sale) {
    return lots.stream().filter(lot -> lot.sale().equals(sale)).toList();
  }

  /** The lots that a watcher follows. They are of one sale, and their indexes are consecutive. */
  public List<Lot> lotsWatchedBy(int watcher) {
    return audiences.reversed().stream()
        .filter(audience -> audience.firstWatcher() <= watcher)
        .findFirst()
        .orElseThrow()
        .lots();
  }

  /** Generates every bid in the order of their ids, the same each time. */
  public void forEachBid(Consumer<PlannedBid> action) {
    Bidding bidding = new Bidding(plan, action);
    contests.forEach(contest -> contest.accept(bidding));
  }
}
