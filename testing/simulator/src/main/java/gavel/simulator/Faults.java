package gavel.simulator;

import gavel.ports.Link;
import gavel.protocol.directory.ReplicaStatus;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Breaks things, and mends each after a while. Any number of faults overlap, except that disks are
 * lost, and clocks wrong, only on a minority of machines at a time.
 */
final class Faults {
  enum Kind {
    BAD_WEATHER,
    ISOLATION,
    PARTITION,
    PAUSE,
    PAUSE_ALL,
    OLD_OWNER_WAKES,
    CRASH,
    CRASH_AT_BOOKING,
    POWER_LOSS,
    BLACKOUT,
    CRASH_AT_ANSWER,
    HAND_OVER,
    DRAIN,
    DISK_STALL,
    DISK_SLOW,
    DISK_WIPE,
    DISK_ROLLBACK,
    VOUCH,
    CLOCK_STEP,
    RECEIVER_TROUBLE,
    GATEWAY_DEATH,
    GATEWAY_PAUSE,
    SILENT_DROP,
    HICCUP,
    UNREACHABLE,
    SICK_GATEWAY,
    BROKEN_PATH,
    VOUCH_FOR_LAGGARD,
    FAR_GATEWAYS,
    CRASH_IN_SNAPSHOT,
    STARVATION,
    LONG_ABSENCE,
    DISTANCE,
    REGION_CUT,
    REGION_FLAPS,
    REGION_LOST,
    COSTS
  }

  /** Each is a rare case of another kind, so a run has it only if it is asked for by name. */
  static final List<Kind> AIMED =
      List.of(
          Kind.BROKEN_PATH,
          Kind.VOUCH_FOR_LAGGARD,
          Kind.FAR_GATEWAYS,
          Kind.CRASH_IN_SNAPSHOT,
          Kind.STARVATION,
          Kind.LONG_ABSENCE,
          Kind.DISTANCE,
          Kind.REGION_CUT,
          Kind.REGION_FLAPS,
          Kind.REGION_LOST,
          Kind.COSTS);

  /** A run that has any of these has its machines in three regions. */
  static final List<Kind> REGIONAL =
      List.of(Kind.DISTANCE, Kind.REGION_CUT, Kind.REGION_FLAPS, Kind.REGION_LOST);

  /** The kinds that affect one ledger node only. */
  static final List<Kind> LOCAL =
      List.of(
          Kind.ISOLATION,
          Kind.PAUSE,
          Kind.CRASH,
          Kind.POWER_LOSS,
          Kind.HAND_OVER,
          Kind.DRAIN,
          Kind.DISK_STALL,
          Kind.DISK_SLOW,
          Kind.DISK_WIPE,
          Kind.DISK_ROLLBACK,
          Kind.CLOCK_STEP,
          Kind.SILENT_DROP);

  private static final int LONGEST_MILLIS = 8000;

  private final World world;
  private final Scenario scenario;
  private final Cluster cluster;
  private final Bidders bidders;
  final Operator operator;
  private final Machine scapegoat;
  private final List<Machine> badClocks;
  private final Map<Machine, List<SimDisk.Image>> backups = new LinkedHashMap<>();
  private final SequencedMap<Object, Runnable> repairs = new LinkedHashMap<>();
  private List<Machine> badDisks;
  private @Nullable LongAbsence absence;
  private int injected;

  Faults(World world, Scenario scenario, Cluster cluster, Bidders bidders) {
    this.bidders = bidders;
    this.world = world;
    this.scenario = scenario;
    this.cluster = cluster;
    operator = new Operator(cluster.network, scenario.ledgers());
    scapegoat = world.pick(cluster.machines);
    badDisks = aMinority();
    badClocks = aMinority();
    if (scenario.faults().stream().anyMatch(REGIONAL::contains)) {
      cluster.network.geography.scatter(scenario.ledgers());
      cluster.network.geography.scatter(gatewayNames());
    }
  }

  /** Reads kinds that are separated by commas. */
  static List<Kind> parse(String names) {
    return Stream.of(names.split(",")).filter(name -> !name.isEmpty()).map(Kind::valueOf).toList();
  }

  int injected() {
    return injected;
  }

  void injectOne() {
    if (scenario.faults().contains(Kind.DISK_ROLLBACK)) {
      for (Machine machine : cluster.machines) {
        backups.computeIfAbsent(machine, _ -> new ArrayList<>()).add(machine.disk.backUp());
      }
    }
    if (!scenario.faults().isEmpty()) {
      Kind kind = world.pick(scenario.faults());
      world.note(() -> "fault: " + kind);
      injected++;
      inject(kind);
    }
  }

  void repairAll() {
    while (!repairs.isEmpty()) {
      repairs.pollFirstEntry().getValue().run();
    }
  }

  /** It is never mended, so the recovery from the other faults pays too. */
  private void chargeForWork() {
    cluster.network.megabitsBetweenLedgers = (int) world.spread(2, 100);
    cluster.machines.forEach(machine -> machine.applyMicros = world.spread(50, 2000));
  }

  private void inject(Kind kind) {
    switch (kind) {
      case BAD_WEATHER -> badWeather();
      case ISOLATION -> isolate();
      case PARTITION -> partition();
      case PAUSE -> pause(processes(List.of(target())));
      case PAUSE_ALL -> pause(processes(cluster.machines));
      case OLD_OWNER_WAKES -> wakeInTheDark();
      case CRASH -> stop(target(), true);
      case CRASH_AT_BOOKING -> crashAtBooking();
      case POWER_LOSS -> stop(target(), false);
      case BLACKOUT -> blackOut();
      case CRASH_AT_ANSWER -> crashAtAnswer();
      case HAND_OVER -> handOver(target());
      case DRAIN -> {
        String node = target().name;
        operator.drain(node, true);
        repairLater(() -> operator.drain(node, false));
      }
      case DISK_STALL -> {
        SimDisk disk = target().disk;
        disk.stall();
        repairLater(disk::unstall);
      }
      case DISK_SLOW -> {
        SimDisk disk = target().disk;
        disk.throttle();
        repairLater(disk::unthrottle);
      }
      case DISK_WIPE -> loseDisk(false);
      case DISK_ROLLBACK -> loseDisk(true);
      case VOUCH, VOUCH_FOR_LAGGARD -> {
        var disaster = new Disaster(cluster, operator, () -> badDisks, kind != Kind.VOUCH);
        repairAfter(LONGEST_MILLIS, disaster::end);
      }
      case CRASH_IN_SNAPSHOT -> crashInSnapshot();
      case CLOCK_STEP -> {
        Machine machine = world.pick(badClocks);
        machine.clockStep = world.spread(1000, 3_600_000) * (world.chance(0.5) ? 1 : -1);
        world.note(() -> machine.name + "'s clock steps by " + machine.clockStep);
        // Half are never put right, and everything must finish all the same.
        if (world.chance(0.5)) {
          repairLater(() -> machine.clockStep = 0);
        }
      }
      case RECEIVER_TROUBLE -> {
        cluster.receiver.health = world.pick(List.of(Receiver.Health.values()));
        repairLater(() -> cluster.receiver.health = Receiver.Health.UP);
      }
      case SILENT_DROP -> dropGatewayLinks(target());
      case STARVATION -> starve();
      case LONG_ABSENCE -> beginLongAbsence();
      case HICCUP -> hiccup();
      case COSTS -> chargeForWork();
      case DISTANCE -> cluster.network.geography.loss = world.pick(List.of(0.0, 0.01));
      case REGION_CUT -> repairLater(new RegionFaults(cluster).cutOneWay());
      case REGION_FLAPS -> repairAfter(LONGEST_MILLIS, new RegionFaults(cluster).flap());
      case REGION_LOST ->
          repairLater(new RegionFaults(cluster).lose(world.pick(Geography.REGIONS)));
      case UNREACHABLE -> cut(List.of(target().name), gatewayNames());
      case BROKEN_PATH -> cut(List.of(target().name), List.of(world.pick(gatewayNames())));
      case FAR_GATEWAYS -> delayGateways();
      case GATEWAY_DEATH -> cluster.restartGateway(anyGateway(), world.chance(0.5));
      case SICK_GATEWAY -> sicken(anyGateway());
      case GATEWAY_PAUSE -> pause(List.of(world.pick(cluster.gateways).process));
    }
  }

  private void beginLongAbsence() {
    if (absence == null || absence.isOver()) {
      Machine a = world.pick(badDisks);
      absence = new LongAbsence(cluster, operator, a, () -> badDisks.contains(a));
      repairAfter(LongAbsence.LONGEST_MILLIS, absence::end);
    }
  }

  private void badWeather() {
    cluster.network.weather =
        new SimNetwork.Weather(
            (int) world.spread(1000, 100_000),
            world.pick(List.of(0.0, 0.02, 0.3)),
            world.pick(List.of(0.0, 0.02, 0.3)));
    repairLater(() -> cluster.network.weather = scenario.calm());
  }

  /** Cuts a node off from the other ledgers, and perhaps from the gateways too. */
  private void isolate() {
    cut(List.of(target().name), world.chance(0.5) ? scenario.ledgers() : everyone());
  }

  private void partition() {
    List<String> some = everyone().stream().filter(_ -> world.chance(0.4)).toList();
    // Leaving some nodes on neither side makes bridges.
    cut(some, everyone().stream().filter(n -> !some.contains(n) && world.chance(0.8)).toList());
  }

  private void cut(List<String> one, List<String> other) {
    var out = new SimNetwork.Cut(one, other);
    var in = new SimNetwork.Cut(other, one);
    List<SimNetwork.Cut> cuts =
        world.chance(0.5) ? List.of(out, in) : List.of(world.chance(0.5) ? out : in);
    world.note(cuts::toString);
    cuts.forEach(cluster.network::cut);
    repairLater(() -> cuts.forEach(cluster.network::mend));
  }

  /** Loses a node's connections to gateways without telling either end, as a firewall may. */
  private static void dropGatewayLinks(Machine machine) {
    for (SimProcess process : processes(List.of(machine))) {
      process.links.stream()
          .filter(link -> link.peerRole() == Link.Role.GATEWAY)
          .forEach(SimLink::sever);
    }
  }

  private void pause(List<SimProcess> processes) {
    processes.forEach(SimProcess::pause);
    repairLater(() -> processes.forEach(SimProcess::resume));
  }

  /**
   * Freezes a node, or all the others, again and again, and each time too briefly for an election.
   */
  private void hiccup() {
    Machine one = target();
    List<Machine> frozen =
        world.chance(0.5)
            ? List.of(one)
            : cluster.machines.stream().filter(m -> !m.equals(one)).toList();
    for (int start = 0; start < 2000; start += 500) {
      repairAfter(
          start,
          () -> {
            List<SimProcess> running =
                processes(frozen).stream().filter(SimProcess::isRunning).toList();
            running.forEach(SimProcess::pause);
            repairAfter(world.between(100, 250), () -> running.forEach(SimProcess::resume));
          });
    }
  }

  /** Every ledger and gateway waits for each turn on a core. */
  private void starve() {
    long longest = world.spread(50, 3000);
    long turn = world.spread(5, 300);
    List<Runnable> remedies =
        Stream.concat(
                processes(cluster.machines).stream(),
                cluster.gateways.stream().map(gateway -> gateway.process))
            .map(
                process ->
                    SickGateway.inSpells(
                        world,
                        () -> SickGateway.freeze(process),
                        () -> world.spread(10, longest),
                        turn))
            .toList();
    repairAfter(world.between(1000, LONGEST_MILLIS), () -> remedies.forEach(Runnable::run));
  }

  /** Pauses a node, which then wakes where only one gateway, as ignorant as itself, can hear it. */
  private void wakeInTheDark() {
    Machine machine = target();
    List<String> dark = List.of(machine.name, world.pick(cluster.gateways).process.name);
    List<String> rest = everyone().stream().filter(name -> !dark.contains(name)).toList();
    var cuts = List.of(new SimNetwork.Cut(dark, rest), new SimNetwork.Cut(rest, dark));
    List<SimProcess> asleep = processes(List.of(machine));
    cuts.forEach(cluster.network::cut);
    asleep.forEach(SimProcess::pause);
    int nap = world.between(500, 2000);
    repairAfter(nap, () -> asleep.forEach(SimProcess::resume));
    repairAfter(nap + 500, () -> cuts.forEach(cluster.network::mend));
  }

  static List<SimProcess> processes(List<Machine> machines) {
    return machines.stream()
        .map(Machine::running)
        .filter(Objects::nonNull)
        .map(Machine.Running::process)
        .toList();
  }

  private void stop(Machine machine, boolean machineLives) {
    machine.stop(machineLives);
    repairLater(machine::start);
  }

  private void blackOut() {
    cluster.machines.forEach(machine -> machine.stop(false));
    repairLater(
        () ->
            cluster.machines.forEach(machine -> world.after(world.spread(1, 500), machine::start)));
  }

  private void crashAtBooking() {
    cluster.receiver.onBooking =
        node -> stop(cluster.machines.get(scenario.ledgers().indexOf(node)), true);
    repairLater(() -> cluster.receiver.onBooking = _ -> {});
  }

  /** Stops every node the moment that a bid is next answered. They return in any order. */
  private void crashAtAnswer() {
    boolean machinesLive = world.chance(0.5);
    bidders.afterNextAnswer =
        () -> cluster.machines.forEach(machine -> stop(machine, machinesLive));
    repairLater(() -> bidders.afterNextAnswer = () -> {});
  }

  /** Keeps a node away until it may need a snapshot, and kills it once part of that is on disk. */
  private void crashInSnapshot() {
    Machine machine = target();
    stop(machine, true);
    machine.disk.onHalfLoaded = () -> world.after(0, () -> stop(machine, true));
    repairAfter(LONGEST_MILLIS, () -> machine.disk.onHalfLoaded = () -> {});
  }

  /** Every gateway falls behind alike, so none is sick and all must be waited for. */
  private void delayGateways() {
    long millis = world.between(500, 2500);
    for (String gateway : gatewayNames()) {
      repairAfter(LONGEST_MILLIS, SickGateway.lag(cluster.network, gateway, millis));
    }
  }

  /** A planned restart. */
  private void handOver(Machine machine) {
    Machine.Running running = machine.running();
    if (running != null) {
      Runnable restart =
          () -> {
            machine.stop(true);
            machine.start();
          };
      running.process().execute(() -> running.node().handOver(() -> world.after(0, restart)));
    }
  }

  private void loseDisk(boolean toABackup) {
    if (cluster.isWhole()) {
      // Every disk that was lost has been made good, so it may be others' turn.
      badDisks = aMinority();
    }
    Machine machine = world.pick(badDisks);
    // The witness survives if the machine does.
    stop(machine, world.chance(0.5));
    if (toABackup) {
      machine.disk.restore(world.pick(backups.getOrDefault(machine, List.of())));
    } else {
      machine.disk.wipe();
    }
    if (world.chance(0.5)) {
      cluster.stopFounding(machine);
    }
  }

  /** Half of all sicknesses last until the storm is over. */
  private void sicken(int gateway) {
    var sick = new SickGateway(cluster, gateway, world.pick(List.of(Sickness.values())));
    if (world.chance(0.5)) {
      repairAfter(scenario.stormMillis(), sick::cure);
    } else {
      repairLater(sick::cure);
    }
  }

  private int anyGateway() {
    return world.between(0, cluster.gateways.size() - 1);
  }

  private void repairLater(Runnable repair) {
    repairAfter(world.spread(20, LONGEST_MILLIS), repair);
  }

  private void repairAfter(long millis, Runnable repair) {
    Object ticket = new Object();
    repairs.put(ticket, repair);
    world.after(
        millis,
        () -> {
          if (repairs.remove(ticket) != null) {
            repair.run();
          }
        });
  }

  /** Any machine, but more often one that owns a shard with open lots. */
  private Machine target() {
    if (scenario.oneBadMachine()) {
      return scapegoat;
    }
    List<Machine> candidates = new ArrayList<>(cluster.machines);
    for (Machine machine : cluster.machines) {
      for (ReplicaStatus replica : Cluster.replicasOn(machine)) {
        if (replica.getOpenLots() > 0) {
          candidates.add(machine);
        }
      }
    }
    return world.pick(candidates);
  }

  private List<Machine> aMinority() {
    if (scenario.oneBadMachine()) {
      return List.of(scapegoat);
    }
    return Stream.generate(() -> world.pick(cluster.machines)).limit(scenario.minority()).toList();
  }

  private List<String> everyone() {
    return Stream.concat(scenario.ledgers().stream(), gatewayNames().stream()).toList();
  }

  private List<String> gatewayNames() {
    return cluster.gateways.stream().map(gateway -> gateway.process.name).toList();
  }
}
