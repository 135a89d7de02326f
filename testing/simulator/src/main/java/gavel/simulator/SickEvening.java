package gavel.simulator;

import gavel.protocol.auction.Actor;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Rostrum;
import gavel.routing.ConfirmedOwner;
import gavel.routing.Outcome;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Three timed sales and a live one, while one gateway of four stays sick. It measures what staff
 * and watchers on the other three see. The safety checks of a seed apply as well.
 */
final class SickEvening {
  private static final int GATEWAYS = 4;
  private static final int TIMED_SALES = 3;
  private static final String LIVE_SALE = "live";

  /** No sickness has this period, so ends meet each in all its phases. */
  private static final long STAGGER_MILLIS = 1700;

  private static final long CLERKS_REST_MILLIS = 530;
  private static final long SET_UP_MILLIS = 15_000;
  private static final long TIMEOUT_MILLIS = 600_000;

  private final World world;
  private final Evidence evidence;
  private final Cluster cluster;
  private final Clients staff;
  private final Bidders bidders;
  private final StragglerWaits waits;
  private final Map<Lot, Long> plannedEnds = new LinkedHashMap<>();

  /** When each hammer was first sent, and when it was answered. */
  private final Map<Long, Long> hammers = new LinkedHashMap<>();

  private final long from;
  private final long until;

  private SickEvening(World world, boolean withClients, long millis) {
    this.world = world;
    world.allow(10);
    evidence = new Evidence(world, true);
    var tier = new GatewayTier(GATEWAYS, 2, withClients ? 0 : 1);
    cluster = new Cluster(world, Scenario.calm(3), tier, evidence);
    waits = new StragglerWaits(cluster);
    cluster.network.tap = waits;
    staff = new Clients(world, cluster.gateways.subList(0, GATEWAYS - 1));
    bidders = new Bidders(world, new Clients(world, cluster.gatewaysInUse()), evidence, true);
    Check.PROGRESS.require(world.poll(cluster::isWhole, TIMEOUT_MILLIS), () -> "no cluster formed");
    from = world.time() + SET_UP_MILLIS;
    until = from + millis;
  }

  /**
   * Runs an evening of this length.
   *
   * @param sickness null for a healthy evening
   * @param withClients whether a quarter of all attempts to bid go to the sick gateway throughout
   */
  static Punctuality run(
      World world, @Nullable Sickness sickness, boolean withClients, long millis) {
    var evening = new SickEvening(world, withClients, millis);
    evening.setUp();
    Runnable cure =
        sickness == null
            ? () -> {}
            : new SickGateway(evening.cluster, GATEWAYS - 1, sickness)::cure;
    evening.world.run(millis);
    Punctuality seen = evening.measure(withClients && sickness != null);
    cure.run();
    evening.audit();
    return seen;
  }

  private void setUp() {
    // The last lot has time to close, however far it may be moved.
    int lots = (int) ((until - from - Punctuality.MAX_MOVE_MILLIS) / STAGGER_MILLIS) - 1;
    for (int i = 0; i < TIMED_SALES; i++) {
      long offset = from + i * STAGGER_MILLIS / TIMED_SALES;
      String sale = "timed" + i;
      List<Long> ends = new ArrayList<>();
      for (int n = 1; n <= lots; n++) {
        ends.add(offset + n * STAGGER_MILLIS);
        plannedEnds.put(new Lot(sale, String.valueOf(n)), ends.getLast());
      }
      PlainSale.open(staff, sale, ends);
    }
    int liveLots = (int) Math.ceilDiv(until - from, CLERKS_REST_MILLIS);
    PlainSale.open(staff, LIVE_SALE, Collections.nCopies(liveLots, 0L));
    Check.PROGRESS.require(world.poll(staff::isIdle, SET_UP_MILLIS), () -> "no sales were set up");
    for (Lot lot : plannedEnds.keySet()) {
      cluster.gatewaysInUse().forEach(gateway -> gateway.watch(lot));
    }
    world.run(from - world.time());
    plannedEnds.forEach(
        (lot, end) -> world.after(end - from - 1000, () -> bidders.snipe(lot, () -> true)));
    sell(1);
  }

  /** The clerk opens a lot, takes one bid, knocks it down, and goes on to the next. */
  private void sell(int number) {
    if (world.time() >= until) {
      return;
    }
    var bid = Command.newBuilder().setActor(Messages.actor("b1", Actor.Role.BIDDER));
    bid.setSale(LIVE_SALE).setKey(staff.newKey());
    bid.getBidBuilder().setLot(String.valueOf(number)).setAmount(Staff.INCREMENT);
    Consumer<Result> hammer = result -> hammer(number, result.getReceipt().getVersion());
    act(number, Rostrum.Action.OPEN, 1, _ -> staff.insist(bid.build(), hammer));
  }

  private void hammer(int number, long version) {
    long sentAt = world.time();
    hammers.put(sentAt, Long.MAX_VALUE);
    Consumer<Long> next = _ -> world.after(CLERKS_REST_MILLIS, () -> sell(number + 1));
    act(
        number,
        Rostrum.Action.HAMMER,
        version,
        hammered -> {
          hammers.put(sentAt, world.time());
          act(number, Rostrum.Action.CONFIRM, hammered, next);
        });
  }

  /** Yields the lot's new version. */
  private void act(int number, Rostrum.Action action, long version, Consumer<Long> done) {
    var step =
        Rostrum.newBuilder().setLot(String.valueOf(number)).setAction(action).setVersion(version);
    staff.staff(
        LIVE_SALE,
        Command.newBuilder().setRostrum(step),
        result -> {
          Staff.requireAccepted(result);
          done.accept(result.getLot().getView().getVersion());
        });
  }

  private Punctuality measure(boolean mayWait) {
    var seen = new Punctuality(from, until);
    Map<String, Integer> shards = new HashMap<>();
    plannedEnds.forEach(
        (lot, planned) -> {
          long end = Objects.requireNonNull(evidence.newestView(lot)).getEndsAt();
          long needed =
              waits.needed(lot.sale(), shards.computeIfAbsent(lot.sale(), this::shardOf), end);
          seen.addLot(
              lot.sale(), planned, end, mayWait ? needed : 0, evidence.firstSeenClosed(lot));
        });
    hammers.forEach(seen::addHammer);
    return seen;
  }

  private int shardOf(String sale) {
    List<Outcome<ConfirmedOwner>> found = new ArrayList<>();
    cluster.gateways.getFirst().tell(router -> router.owner(sale, found::add));
    Check.PROGRESS.require(world.poll(() -> !found.isEmpty(), TIMEOUT_MILLIS), () -> "no owner");
    return ((Outcome.Done<ConfirmedOwner>) found.getFirst()).value().shard();
  }

  private void audit() {
    var audit =
        new Audit(
            world,
            staff,
            evidence,
            cluster.receiver,
            bidders.bids(),
            new Restrictions(world, staff, _ -> false));
    audit.limit = Long.MAX_VALUE;
    plannedEnds.keySet().forEach(audit::begin);
    Check.PROGRESS.require(
        world.poll(() -> audit.audited() == plannedEnds.size(), TIMEOUT_MILLIS),
        () -> "a lot was not settled");
  }
}
