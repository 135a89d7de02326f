package gavel.simulator;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * A cluster of cells with a timed sale in every shard, while one machine in 50 stays sick. Clients
 * are steered, and one sale also has bidders on a third of all gateways.
 */
final class LargeEvening {
  /** What a sale has to put up with. */
  enum Company {
    HEALTHY_CELL,
    SICK_GATEWAY,
    SICK_LEDGER,
    /** The sale whose crowd has spread. */
    MANY_GUESTS
  }

  private static final int ONE_SICK_IN = 50;
  private static final int SALES_PER_LEDGER = 4;
  private static final int LOTS = 12;
  private static final long STAGGER_MILLIS = 4100;
  private static final long SET_UP_MILLIS = 20_000;
  private static final long MILLIS = (LOTS + 2) * STAGGER_MILLIS + Punctuality.MAX_MOVE_MILLIS;
  private static final List<Sickness> SICKNESSES =
      List.of(
          Sickness.FREEZES_2000_MS,
          Sickness.LAGS_3000_MS,
          Sickness.CRASH_LOOP,
          Sickness.STARVED,
          Sickness.LOSES_20_PERCENT,
          Sickness.CANNOT_START,
          Sickness.LINK_FLAPS,
          Sickness.FROZEN);

  private final World world = new World(0, null);
  private final Evidence evidence = new Evidence(world, true);
  private final Cluster cluster;
  private final Map<Lot, Long> plannedEnds = new LinkedHashMap<>();
  private final Map<String, List<Gateway>> gatewaysOfSale = new TreeMap<>();
  private final Map<String, Company> sickCells = new HashMap<>();
  private final Map<String, Bidders> bidders = new HashMap<>();
  private final long from;

  /** From the first node's start until every shard was whole. */
  final long formingMillis;

  LargeEvening(int ledgers, GatewayTier tier, int cells) {
    world.allow(ledgers * tier.gateways());
    long began = world.time();
    cluster = new Cluster(world, Scenario.calm(3, ledgers, CellPlan.of(cells)), tier, evidence);
    await(cluster::isWhole, "the cluster did not form");
    formingMillis = world.time() - began;
    world.run(5000);
    from = world.time() + SET_UP_MILLIS;
    openSales(ledgers * SALES_PER_LEDGER);
    attend();
    world.run(from - world.time());
    sicken();
  }

  private void openSales(int count) {
    var staff = new Clients(world, cluster.gateways);
    for (int sale = 0; sale < count; sale++) {
      List<Long> ends = new ArrayList<>();
      for (int lot = 1; lot <= LOTS; lot++) {
        ends.add(from + lot * STAGGER_MILLIS + sale * STAGGER_MILLIS / count);
        plannedEnds.put(new Lot(sale(sale), String.valueOf(lot)), ends.getLast());
      }
      PlainSale.open(staff, sale(sale), ends);
    }
    await(staff::isIdle, "the sales were not set up");
    world.run(2000);
    IntStream.range(0, count).mapToObj(LargeEvening::sale).forEach(this::steer);
    await(() -> gatewaysOfSale.size() == count, "some sale has no list of gateways");
  }

  private void steer(String sale) {
    world
        .pick(cluster.gateways)
        .steer(
            sale,
            names ->
                gatewaysOfSale.put(
                    sale,
                    cluster.gateways.stream()
                        .filter(it -> names.contains(it.process.name))
                        .toList()));
  }

  private void attend() {
    gatewaysOfSale.put(
        sale(0),
        List.copyOf(cluster.gateways.subList(0, Math.ceilDiv(cluster.gateways.size(), 3))));
    plannedEnds.forEach(
        (lot, end) -> {
          List<Gateway> gateways = Objects.requireNonNull(gatewaysOfSale.get(lot.sale()));
          gateways.forEach(gateway -> gateway.visit(lot.sale()));
          gateways.forEach(gateway -> gateway.watch(lot));
          Bidders own =
              bidders.computeIfAbsent(
                  lot.sale(),
                  _ -> new Bidders(world, new Clients(world, gateways), evidence, true));
          world.after(end - world.time() - 1000, () -> own.snipe(lot, () -> true));
        });
  }

  /** The directory's owner is the first ledger node to fall sick. Each freezes for 2 s in 3. */
  private void sicken() {
    for (int n = 0; n < Math.ceilDiv(cluster.gateways.size(), ONE_SICK_IN); n++) {
      // Gateways take the cells in turn, so some cells are passed over.
      int index = (2 * n + 1) % cluster.gateways.size();
      sickCells.put(cluster.gateways.get(index).cell.name(), Company.SICK_GATEWAY);
      var _ = new SickGateway(cluster, index, SICKNESSES.get(n % SICKNESSES.size()));
    }
    for (int index = 0; index < cluster.machines.size(); index += ONE_SICK_IN) {
      Machine machine =
          index == 0
              ? cluster.machines.stream().filter(Cluster::ownsDirectory).findFirst().orElseThrow()
              : cluster.machines.get(index);
      sickCells.put(machine.startedIn(), Company.SICK_LEDGER);
      keepFreezing(Objects.requireNonNull(machine.running()).process());
    }
  }

  private void keepFreezing(SimProcess process) {
    process.pause();
    world.after(2000, process::resume);
    world.after(3000, () -> keepFreezing(process));
  }

  /** Runs on to the middle of the evening, and counts there. */
  Traffic traffic() {
    world.run(from + MILLIS / 2 - world.time());
    return Traffic.count(cluster);
  }

  /** Runs to the end. */
  Map<Company, Punctuality> closes() {
    world.run(from + MILLIS - world.time());
    Map<Company, Punctuality> seen = new EnumMap<>(Company.class);
    plannedEnds.forEach(
        (lot, planned) ->
            seen.computeIfAbsent(companyOf(lot.sale()), _ -> new Punctuality(from, from + MILLIS))
                .addLot(
                    lot.sale(),
                    planned,
                    Objects.requireNonNull(evidence.newestView(lot)).getEndsAt(),
                    0,
                    evidence.firstSeenClosed(lot)));
    return seen;
  }

  private Company companyOf(String sale) {
    String cell = Objects.requireNonNull(gatewaysOfSale.get(sale)).getFirst().cell.name();
    return sale.equals(sale(0))
        ? Company.MANY_GUESTS
        : sickCells.getOrDefault(cell, Company.HEALTHY_CELL);
  }

  private static String sale(int number) {
    return "sale" + number;
  }

  private void await(BooleanSupplier goal, String otherwise) {
    Check.PROGRESS.require(world.poll(goal, 120_000), () -> otherwise);
  }
}
