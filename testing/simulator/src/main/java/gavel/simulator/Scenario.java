package gavel.simulator;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a seed decides before its run begins. Each run has only some kinds of fault, so that rare
 * combinations get many tries in one run instead of being drowned by the rest.
 *
 * @param ledgers the ledger nodes' names, founders first
 * @param cells how the machines are divided
 * @param oneBadMachine every fault strikes the same machine, so no bidder may see an error
 * @param stormMillis how long bids and faults go on
 * @param bidGapMillis the longest time between two things that clients do
 * @param faultGapMillis the longest time between two faults
 */
record Scenario(
    int replicas,
    List<String> ledgers,
    CellPlan cells,
    long replaceAfterMillis,
    long segmentBytes,
    long logMemoryBytes,
    int snapshotChunkBytes,
    SimNetwork.Weather calm,
    boolean oneBadMachine,
    int stormMillis,
    int bidGapMillis,
    int faultGapMillis,
    List<Faults.Kind> faults) {

  private static final int LEDGERS_IN_A_LARGE_CELL = 21;

  /** If {@code only} names any kinds of fault, the run has those and no others. */
  static Scenario draw(World world, List<Faults.Kind> only) {
    int replicas = world.chance(0.7) ? 3 : 5;
    CellPlan cells = replicas == 3 ? CellPlan.draw(world) : CellPlan.NONE;
    int nodes = replicas * cells.count() + (world.chance(0.7) ? 0 : world.between(1, 2));
    boolean oneBadMachine = world.chance(0.15) && only.isEmpty();
    double variety = world.pick(List.of(0.2, 0.5, 1.0));
    return new Scenario(
        replicas,
        names(nodes),
        cells,
        world.pick(List.of(1500L, 60_000L)),
        world.spread(4_000, 1_000_000),
        world.spread(500, 200_000),
        (int) world.spread(500, 50_000),
        new SimNetwork.Weather((int) world.spread(100, 10_000), 0, 0),
        oneBadMachine,
        world.between(4000, 12_000)
            + (only.contains(Faults.Kind.LONG_ABSENCE) ? LongAbsence.LONGEST_MILLIS : 0),
        (int) world.spread(20, 200),
        (int) world.spread(300, 6000),
        Arrays.stream(Faults.Kind.values())
            .filter(kind -> !oneBadMachine || Faults.LOCAL.contains(kind))
            .filter(kind -> !Faults.AIMED.contains(kind) || only.contains(kind))
            .filter(kind -> only.isEmpty() ? world.chance(variety) : only.contains(kind))
            .toList());
  }

  /** Many nodes and brisk bidding, with faults that each strike one node and often overlap. */
  static Scenario large(int nodes) {
    return new Scenario(
        3,
        names(nodes),
        CellPlan.of(nodes / LEDGERS_IN_A_LARGE_CELL),
        5000,
        1_000_000,
        200_000,
        50_000,
        new SimNetwork.Weather(2000, 0, 0),
        false,
        15_000,
        Math.ceilDiv(1000, nodes),
        Math.ceilDiv(300_000, nodes + 300),
        // Rolling back needs a copy of every disk at every fault.
        Stream.concat(Faults.LOCAL.stream(), Stream.of(Faults.Kind.SICK_GATEWAY))
            .filter(kind -> kind != Faults.Kind.DISK_ROLLBACK)
            .toList());
  }

  /** One node for each replica and no faults, for a test that scripts its own. */
  static Scenario calm(int replicas) {
    return calm(replicas, replicas);
  }

  static Scenario calm(int replicas, int nodes) {
    return calm(replicas, nodes, CellPlan.NONE);
  }

  static Scenario calm(int replicas, int nodes, CellPlan cells) {
    var weather = new SimNetwork.Weather(2000, 0, 0);
    return new Scenario(
        replicas,
        names(nodes),
        cells,
        60_000,
        1_000_000,
        200_000,
        50_000,
        weather,
        false,
        0,
        0,
        0,
        List.of());
  }

  private static List<String> names(int nodes) {
    return IntStream.rangeClosed(1, nodes).mapToObj(i -> "ledger-" + i).toList();
  }

  /** The most machines whose disks, or whose clocks, may be wrong. */
  int minority() {
    return replicas / 2;
  }
}
