package gavel.simulator;

import gavel.auction.AuctionMachine;
import gavel.directory.Settings;
import gavel.ledger.LedgerNode;
import gavel.ledger.LedgerSettings;
import gavel.ledger.disk.Disk;
import gavel.ledger.owning.Retirer;
import gavel.ports.Affiliations;
import gavel.ports.Link;
import gavel.ports.OwnCluster;
import gavel.ports.Region;
import gavel.protocol.cluster.Affiliation;
import gavel.protocol.wire.Node;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A machine that runs the production ledger node, and has a disk and a wall clock. */
final class Machine {
  final String name;
  final SimDisk disk;

  /** How far its wall clock has been stepped from its usual small error. */
  long clockStep;

  /** The newest shard format that the release which it starts next knows. */
  int format = AuctionMachine.FORMAT;

  /** The nodes that its next start is told to found a cluster of, and its seeds. */
  List<String> founders;

  List<String> seeds;

  /** The cell that its next start is given. */
  String cell = "";

  /** Likewise its zone. */
  String zone = "";

  /** Likewise, the quiet after which a finished sale is retired. */
  long retireAfterMillis = Retirer.Settings.DEFAULT_AFTER_MILLIS;

  /** Likewise, how long it takes to apply one command. */
  long applyMicros;

  /** Otherwise they are tiny, so that a sale has many. */
  boolean makesFullPacks;

  private String startedIn = "";

  /** The cluster id in its secrets file, or "". */
  String pin = "";

  /** What its next start finds noted outside its data folder. */
  OwnCluster.Past past = OwnCluster.Past.NONE;

  /** Where its next start is told that the archive is. */
  @Nullable SimStore store;

  private final SimNetwork network;
  private final World world;
  private final HouseSystems systems;
  private final Evidence evidence;
  private final Scenario scenario;
  private final long skew;
  private @Nullable Running running;

  /** Of the monotonic clock, which processes share until a reboot. */
  private @Nullable Long clockOrigin;

  /** A virtual machine, saved with its memory while its node was down. */
  record Snapshot(SimDisk.Image disk, long witness, long nanos) {}

  /** One start of the node. */
  record Running(SimProcess process, LedgerNode node) {}

  Machine(
      SimNetwork network, HouseSystems systems, Evidence evidence, Scenario scenario, String name) {
    this.network = network;
    this.world = network.world;
    this.systems = systems;
    this.evidence = evidence;
    this.scenario = scenario;
    this.name = name;
    seeds = scenario.ledgers().subList(0, scenario.replicas());
    founders = seeds.contains(name) ? seeds : List.of();
    cell = scenario.cells().isLate() && world.chance(0.5) ? "" : plannedCell();
    skew = world.between(-Evidence.SKEW_MILLIS + 1, Evidence.SKEW_MILLIS - 1);
    disk = new SimDisk(world, world.spread(300_000, 20 * World.MILLI));
  }

  private String plannedCell() {
    List<String> all = scenario.ledgers();
    return scenario.cells().ofLedger(Math.max(0, all.indexOf(name)), all.size());
  }

  /** The cell that its latest start was given. */
  String startedIn() {
    return startedIn;
  }

  /** Null while the node is down. */
  @Nullable Running running() {
    return running;
  }

  /** Of no cluster while the node is down. */
  Affiliation affiliation() {
    return running == null ? Affiliations.NONE : running.process().cluster.get();
  }

  void start() {
    if (running != null) {
      return;
    }
    world.note(() -> name + " starts");
    var process = new SimProcess(world, network, name, Link.Role.LEDGER, () -> skew + clockStep);
    process.origin = Objects.requireNonNullElse(clockOrigin, process.origin);
    process.format = format;
    process.cluster = new OwnCluster(pin, "", past);
    Disk opened = disk.open(process);
    var node =
        new LedgerNode(
            settings(),
            process,
            world.split(),
            process,
            process.cluster,
            opened,
            systems.clustersReceiver(name),
            systems.calledBy(name),
            store == null ? null : store.archiveOf(process, opened.database(), scenario));
    process.acceptor = node;
    long applyNanos = applyMicros * 1000;
    if (applyNanos > 0) {
      process.workNanos = () -> applyNanos * node.commandsApplied();
    }
    running = new Running(process, node);
    process.onRunning = evidence::ledgerRuns;
    evidence.ledgerRuns(true);
    startedIn = cell;
    cell = plannedCell();
  }

  /** Kills the process, or with it the machine. */
  void stop(boolean machineLives) {
    world.note(() -> name + (machineLives ? " is killed" : " loses power"));
    if (running != null) {
      clockOrigin = running.process().origin;
      running.process().kill(machineLives);
      running = null;
    }
    clockOrigin = machineLives ? clockOrigin : null;
    disk.interrupt(machineLives);
  }

  /** Shuts the machine down as its service manager does, and then calls back. */
  void shutDown(Operator operator, Runnable done) {
    Running stopping = running;
    Runnable off =
        () -> {
          stop(false);
          done.run();
        };
    operator.leave(
        name,
        () -> {
          if (stopping != null && stopping.process().isRunning()) {
            stopping.node().handOver(() -> world.after(0, off));
          } else {
            off.run();
          }
        });
  }

  /** Kills the node first. */
  Snapshot snapshot() {
    stop(true);
    return new Snapshot(
        disk.backUp(), disk.read(), Objects.requireNonNull(clockOrigin) + world.nanos());
  }

  /** Its monotonic clock goes on from the snapshot, and its wall clock shows it no absence. */
  void revertTo(Snapshot snapshot) {
    stop(true);
    revertFilesTo(snapshot);
    clockOrigin = snapshot.nanos() - world.nanos();
  }

  /** Puts back the disk and the witness's mark, and no clock. */
  void revertFilesTo(Snapshot snapshot) {
    disk.restore(snapshot.disk());
    disk.write(snapshot.witness());
  }

  /** Sets {@link #past} to what the running node knows. */
  void notePeers() {
    List<Node> peers = Objects.requireNonNull(running).node().agent().nodes();
    past = new OwnCluster.Past(List.of(affiliation().getId()), peers);
  }

  /** From now on it starts without being told to found a cluster. */
  void stopFounding() {
    founders = List.of();
  }

  private LedgerSettings settings() {
    var place =
        new Settings(
            name,
            name,
            zone,
            Region.named(network.geography.regionOf(name)),
            cell,
            nodes(seeds),
            nodes(founders),
            scenario.replicas(),
            1,
            scenario.replaceAfterMillis());
    return new LedgerSettings(
        place,
        LedgerSettings.DEFAULT_ELECTION_MILLIS,
        scenario.segmentBytes(),
        scenario.logMemoryBytes(),
        /* cacheBytes= */ 32 << 10,
        scenario.snapshotChunkBytes(),
        makesFullPacks
            ? Retirer.Settings.after(retireAfterMillis)
            : new Retirer.Settings(retireAfterMillis, scenario.snapshotChunkBytes() / 16),
        format);
  }

  private static List<Node> nodes(List<String> names) {
    return names.stream()
        .map(name -> Node.newBuilder().setName(name).setAddress(name).build())
        .toList();
  }
}
