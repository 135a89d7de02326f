package gavel.simulator;

import gavel.ports.Deadlines;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Reoffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One run: an evening of bidding under faults, then calm, in which everything must finish. */
final class Simulation {
  /** The most simulated time that any step may take once nothing is broken. */
  private static final long TIMEOUT_MILLIS = 60_000;

  /** Within this time of the last fault's end, every sale must have answered a new bid. */
  private static final long ANSWER_MILLIS = 10_000;

  /** Within this time of the last change, every screen must show it. */
  private static final long CURRENT_MILLIS = 5000;

  /**
   * From this seed on, staff also correct {@link Slips} and make {@link LastCalls}. A void hides a
   * lot's end from the checks. Some lots are also priced by the piece, or linked.
   */
  static final long FIRST_SEED_WITH_SLIPS = 1_000_000_000;

  private static final int SLIP_GAP_MILLIS = 600;
  private static final int STORE_GAP_MILLIS = 4000;

  /**
   * What happened in a run.
   *
   * @param broken the check that failed, or null if none did
   * @param fingerprint the same for every run of the seed
   */
  record Report(
      long seed,
      @Nullable Check broken,
      String detail,
      long fingerprint,
      int faults,
      int bids,
      int receipts,
      int bookings,
      int reoffers,
      int lostWhileCutOff) {}

  private final World world;
  private final Scenario scenario;
  private final Evidence evidence;
  private final Cluster cluster;
  private final Clients clients;
  private final Staff staff;
  private final Bidders bidders;
  private final Restrictions restrictions;
  private final Faults faults;
  private final Slips slips;
  private final LastCalls lastCalls;
  private final SaleLives saleLives;
  private final Commissions commissions;
  private final SealedBooks sealedBooks;
  private final EitherOrClients eitherOrClients;
  private final OtherPlatforms platforms;
  private final House house;
  private final AfterSales afterSales;
  private @Nullable SimStore store;
  private long storeFailedAt;
  private boolean storming;
  private boolean slipping;

  private Simulation(World world, Scenario scenario, GatewayTier tier) {
    world.note(tier::toString);
    this.world = world;
    this.scenario = scenario;
    evidence = new Evidence(world, !scenario.faults().contains(Faults.Kind.CLOCK_STEP));
    cluster = new Cluster(world, scenario, tier, evidence);
    clients = new Clients(world, cluster.gatewaysInUse());
    staff = new Staff(world, clients, evidence);
    bidders = new Bidders(world, clients, evidence, !scenario.oneBadMachine());
    restrictions = new Restrictions(world, clients, staff::isSealed);
    slips = new Slips(world, clients, evidence, staff);
    staff.onReplay =
        (lot, answer) ->
            slips.reoffered(lot, Reoffer.newBuilder().setLot(lot.id()).build(), answer);
    lastCalls = new LastCalls(world, clients, evidence, staff, slips);
    saleLives = new SaleLives(world, clients, evidence, staff);
    commissions = new Commissions(world, clients, evidence, staff);
    eitherOrClients = new EitherOrClients(world, clients, evidence, staff);
    platforms = new OtherPlatforms(world, clients, evidence, staff);
    afterSales = new AfterSales(world, clients, evidence, staff);
    sealedBooks = new SealedBooks(world, clients, evidence, staff, bidders);
    house = new House(world, cluster, clients, staff);
    faults = new Faults(world, scenario, cluster, bidders);
    evidence.afterAVouch = faults.operator::hasVouched;
    Recovery.watch(cluster, faults.operator, staff);
  }

  /** Runs a seed, and tells {@code trace} of every message and fault. */
  static Report run(long seed, List<Faults.Kind> only, @Nullable Consumer<String> trace) {
    World world = new World(seed, trace);
    return run(
        seed,
        new Simulation(world, Scenario.draw(world, only), GatewayTier.draw(world)),
        it -> {
          it.slipping = seed >= FIRST_SEED_WITH_SLIPS;
          it.staff.variesLots = it.slipping;
          it.staff.seals = it.slipping && seed % 3 == 0;
          if (seed % 4 < 2) {
            it.cluster.machines.forEach(machine -> machine.retireAfterMillis = 200);
          }
          if (seed % 2 == 0) {
            it.store = it.cluster.addArchive();
            it.store.cold = seed % 8 == 0;
            // So that objects expire within the run.
            it.store.keepMillis = it.scenario.stormMillis() + 2000L;
          }
        });
  }

  /** Forms a cluster of this many ledger nodes, and runs a sale for every two of them. */
  static Report runLarge(long seed, int nodes) {
    GatewayTier tier = GatewayTier.beside(nodes);
    World world = new World(seed, null);
    world.allow(nodes / 3 + nodes * tier.gateways() * tier.lanes() / 1000);
    return run(seed, new Simulation(world, Scenario.large(nodes), tier), Simulation::fill);
  }

  private static Report run(long seed, Simulation simulation, Consumer<Simulation> setUp) {
    try {
      setUp.accept(simulation);
      simulation.storm();
      simulation.calm();
      return simulation.report(seed, null, "");
    } catch (Check.Violation violation) {
      return simulation.report(seed, violation.check, violation.detail());
    } catch (RuntimeException crash) {
      var top = List.of(crash.getStackTrace()).stream().limit(8).toList();
      return simulation.report(seed, Check.NO_CRASH, crash + " at " + top);
    }
  }

  private void fill() {
    await(cluster::isWhole, () -> "the cluster did not form");
    for (int i = 0; i < scenario.ledgers().size() / 2; i++) {
      staff.openSale(false, scenario.stormMillis());
    }
  }

  private void storm() {
    world.note(scenario::toString);
    staff.openSale(false, scenario.stormMillis());
    // A few runs have faults while the cluster is still forming.
    if (scenario.oneBadMachine() || world.chance(0.9)) {
      await(() -> !staff.lots().isEmpty(), () -> "the first sale was not created");
    }
    if (scenario.oneBadMachine()) {
      await(() -> cluster.unrest() == null, () -> "the cluster did not form");
    }
    staff.openSale(true, scenario.stormMillis());
    storming = true;
    house.begin(scenario.stormMillis());
    duringStorm(scenario.bidGapMillis(), this::act);
    duringStorm(scenario.faultGapMillis(), faults::injectOne);
    if (slipping) {
      duringStorm(SLIP_GAP_MILLIS, slips::correctOne);
      duringStorm(SLIP_GAP_MILLIS, () -> lastCalls.planOne(() -> storming));
      saleLives.draftOne();
      duringStorm(SLIP_GAP_MILLIS, commissions::enterSome);
      duringStorm(SLIP_GAP_MILLIS, new WatchLists(world, clients, staff)::changeOne);
      duringStorm(SLIP_GAP_MILLIS / 4, new Acceptances(world, clients)::takeAStep);
      duringStorm(SLIP_GAP_MILLIS, afterSales::adjustOne);
    }
    if (staff.seals) {
      duringStorm(SLIP_GAP_MILLIS / 4, sealedBooks::leaveOrCancel);
      duringStorm(SLIP_GAP_MILLIS / 2, eitherOrClients::leaveOrEnd);
      duringStorm(SLIP_GAP_MILLIS / 4, platforms::bidOrReport);
      duringStorm(SLIP_GAP_MILLIS / 4, new RostrumAids(world, clients, evidence, staff)::takeAStep);
    }
    SimStore archive = store;
    if (archive != null) {
      duringStorm(
          STORE_GAP_MILLIS,
          () ->
              setHealth(
                  archive,
                  world.chance(0.5)
                      ? SimStore.Health.UP
                      : world.pick(List.of(SimStore.Health.values()))));
      // A cold sale's keys are only in the store, so a bid on it needs that as well as a quorum.
      bidders.mayBeUnreadable =
          lot ->
              archive.cold
                  && (archive.health != SimStore.Health.UP
                      || world.time() <= storeFailedAt + Deadlines.GAP)
                  && cluster.isRetired(lot.sale());
      duringStorm(STORE_GAP_MILLIS, () -> auditArchive(archive));
    }
    world.run(scenario.stormMillis());
    storming = false;
    if (archive != null) {
      setHealth(archive, SimStore.Health.UP);
    }
  }

  private void setHealth(SimStore archive, SimStore.Health health) {
    storeFailedAt = archive.health == SimStore.Health.UP ? storeFailedAt : world.time();
    archive.health = health;
  }

  private void auditArchive(SimStore archive) {
    ArchiveAudit audit = ArchiveAudit.of(archive);
    audit.requireCloses(cluster.receiver.export());
    audit.requireEqualTo(cluster.machines);
  }

  private void duringStorm(int longestGapMillis, Runnable action) {
    world.afterNanos(
        world.between(0, longestGapMillis * 1000) * 1000L,
        () -> {
          if (storming) {
            action.run();
            duringStorm(longestGapMillis, action);
          }
        });
  }

  private void act() {
    if (staff.lots().isEmpty()) {
      return;
    }
    Lot lot = world.pick(staff.lots());
    Lot anyLot = world.chance(0.7) ? lot : staff.firstLots().getLast();
    Gateway gateway = world.pick(cluster.gatewaysInUse());
    int roll = world.between(0, 207);
    if (roll < 20) {
      bidders.snipe(lot, () -> storming);
    } else if (roll < 110) {
      for (int burst = (int) world.spread(1, 4); burst > 0; burst--) {
        bidders.bid(lot);
      }
    } else if (roll < 130) {
      bidders.repeatOne();
    } else if (roll < 133) {
      staff.reviseASale();
    } else if (roll < 170) {
      gateway.read(anyLot);
    } else if (roll < 193) {
      gateway.watch(anyLot);
      if (scenario.cells().count() > 1) {
        gateway.visit(anyLot.sale());
      }
    } else if (roll < 198) {
      gateway.unwatch(lot);
    } else if (roll < 199) {
      staff.pauseASale(world.spread(10, 2000));
    } else if (roll < 200) {
      staff.openSale(false, 4000);
    } else if (roll < 203) {
      bidders.abandon(bidders.bid(lot));
    } else if (roll < 206) {
      bidders.abandonOne();
    } else {
      String bidder = "b" + world.between(1, Bidders.COUNT);
      restrictions.impose(lot.sale(), bidder, world.pick(List.of(0L, Staff.LIMIT / 4)));
    }
  }

  private void calm() {
    world.note(() -> "calm");
    faults.repairAll();
    house.end();
    requireAnswersSoon();
    await(house::isIdle, () -> "a change to the house did not reach every sale");
    await(
        () -> !staff.isBusy() && !saleLives.isBusy() && !lastCalls.isBusy() && clients.isIdle(),
        () -> "staff could not finish");
    bidders.repeatAll();
    await(
        () -> clients.isIdle() && !bidders.areRetrying(), () -> "a repeated bid was not answered");

    Audit audit =
        new Audit(world, clients, evidence, cluster.receiver, bidders.bids(), restrictions);
    staff.lots().forEach(audit::begin);
    await(() -> audit.audited() == staff.lots().size(), () -> "a lot was not closed and settled");
    slips.check(audit.histories());
    commissions.check(audit.histories());
    sealedBooks.check(audit.histories(), restrictions);
    eitherOrClients.check(audit.histories());
    platforms.check(audit.histories());
    audit.histories().forEach(RostrumAids::check);
    house.catchUp();
    await(house::isIdle, () -> "a feed was not read to its end");
    house.checkFeeds(audit.histories());
    house.forEachLog(
        (sale, log) -> {
          restrictions.checkCuts(sale, log, evidence);
          audit.links.check(sale, log);
          OtherPlatforms.checkOfferings(log);
          clients.revivals.check(sale, log);
        });
    Check.EVERY_EVENT.require(
        world.poll(house::hasPostedAll, TIMEOUT_MILLIS), () -> "the webhook lacks an event");
    await(
        () -> cluster.receiver.adjustments() >= afterSales.count(),
        () -> "an adjustment was not booked");
    afterSales.check(cluster.receiver);
    platforms.check(cluster.receiver);
    Check.ONE_SETTLEMENT.require(
        cluster.receiver.bookings() == staff.lots().size(), () -> "a booking has no lot");

    Check.PROGRESS.require(
        world.poll(() -> cluster.gateways.stream().allMatch(Gateway::isCurrent), CURRENT_MILLIS),
        () -> "a screen is still behind or stale");
    Map<Integer, List<Object>> compared = new TreeMap<>();
    await(() -> cluster.compareShardsAtRest(compared), () -> String.valueOf(cluster.unrest()));
    await(() -> cluster.waits().isEmpty(), () -> "replicas still wait: " + cluster.waits());
    if (store != null) {
      auditArchive(store);
    }
    await(
        () -> cluster.gateways.stream().allMatch(Gateway::knowsTheTime),
        () -> "a gateway has the wrong time");
    // With no store there are no notes of snapshots, so all shards must come to rest at once.
    if (store != null) {
      store.health = SimStore.Health.DOWN;
    }
    await(() -> cluster.unrest() == null, () -> String.valueOf(cluster.unrest()));
    cluster.requireEqualReplicas();
  }

  /** The bids name no lot, so they change no history. Their refusals must still be committed. */
  private void requireAnswersSoon() {
    Set<String> silent = new TreeSet<>();
    staff.lots().forEach(lot -> silent.add(lot.sale()));
    for (String sale : List.copyOf(silent)) {
      Command.Builder bid =
          Command.newBuilder()
              .setActor(Messages.actor("b1", Actor.Role.BIDDER))
              .setSale(sale)
              .setKey(clients.newKey());
      bid.getBidBuilder().setLot("none").setAmount(Staff.INCREMENT).setKind(BidKind.EXACT);
      clients.insist(bid.build(), _ -> silent.remove(sale));
    }
    Check.PROGRESS.require(
        world.poll(silent::isEmpty, ANSWER_MILLIS),
        () -> silent + " answered no bid soon after the faults had ended: " + cluster.waits());
  }

  private void await(BooleanSupplier goal, Supplier<String> otherwise) {
    Check.PROGRESS.require(
        world.poll(goal, TIMEOUT_MILLIS), () -> otherwise.get() + cluster.archiveTroubles());
  }

  private Report report(long seed, @Nullable Check broken, String detail) {
    long receipts =
        bidders.bids().stream()
            .filter(bid -> bid.answer != null && bid.answer.hasReceipt())
            .count();
    return new Report(
        seed,
        broken,
        detail,
        world.fingerprint(),
        faults.injected(),
        bidders.bids().size(),
        (int) receipts,
        cluster.receiver.bookings(),
        slips.reoffers(),
        evidence.lostWhileCutOff());
  }
}
