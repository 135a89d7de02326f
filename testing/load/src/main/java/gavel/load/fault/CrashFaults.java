package gavel.load.fault;

import static gavel.load.fault.Stage.SECOND;

import gavel.load.fault.LocalCluster.Node;
import gavel.load.fault.Stage.Shard;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** Processes that die or freeze. Whatever is still dead at the end of the run is started then. */
final class CrashFaults {
  private CrashFaults() {}

  static void killOwner(Stage stage) throws IOException, InterruptedException {
    stage.cluster.kill(List.of(stage.hotShardAtPeak().owner()));
    stage.musts().errorsOnly();
  }

  static void pauseOwner(Stage stage) throws IOException, InterruptedException {
    Shard before = stage.hotShardAtPeak();
    stage.cluster.pause(before.owner());
    stage.hotShardAfterTakeover(before, 8 * SECOND);
    stage.cluster.resume(before.owner());
    // Time for it to act on what it last knew.
    stage.waitFor(2 * SECOND);
    stage.musts().errorsOnly();
  }

  /** The owner is left alive, since it is the one that might guess. */
  static void noQuorum(Stage stage) throws IOException, InterruptedException {
    List<String> followers = stage.hotShardAtPeak().followers();
    stage.cluster.kill(followers);
    long from = stage.now();
    stage.waitFor(5 * SECOND);
    long to = stage.now();
    stage.cluster.start(followers);
    outage(stage, from, to);
    stage.musts().errorsOnly("no_quorum", "outcome_unknown");
  }

  /** A long run's second outage meets what the first has left of its retries. */
  static void noQuorumTwice(Stage stage) throws IOException, InterruptedException {
    List<String> followers = stage.shardAt(stage.peak() / 4, stage.hotSale()).followers();
    for (String follower : followers) {
      stage.cluster.pause(follower);
    }
    long from = stage.now();
    stage.waitFor(5 * SECOND);
    long to = stage.now();
    for (String follower : followers) {
      stage.cluster.resume(follower);
    }
    outage(stage, from, to);
    noQuorum(stage);
  }

  /** As near to a power cut as one machine gets: the page cache survives, the witnesses do not. */
  static void killAll(Stage stage) throws IOException, InterruptedException {
    List<String> ledgers = stage.cluster.names("ledger");
    stage.waitUntil(stage.peak());
    stage.cluster.kill(ledgers);
    long from = stage.now();
    for (String ledger : ledgers) {
      DiskFaults.removeWitness(stage.cluster.node(ledger));
    }
    stage.waitFor(SECOND);
    long to = stage.now();
    stage.cluster.start(ledgers);
    outage(stage, from, to);
  }

  /** The owner and enough others to end the quorum die, and only one of the others returns. */
  static void twoCrash(Stage stage) throws IOException, InterruptedException {
    Shard shard = stage.hotShardAtPeak();
    List<String> dead = new ArrayList<>(shard.followers().subList(0, shard.followers().size() / 2));
    dead.add(shard.owner());
    stage.cluster.kill(dead);
    long from = stage.now();
    stage.waitFor(SECOND);
    long to = stage.now();
    stage.cluster.start(dead.getFirst());
    outage(stage, from, to);
  }

  static void killGateway(Stage stage) throws IOException, InterruptedException {
    killGateways(stage, Integer.MAX_VALUE);
  }

  /** Neighbours in a list of gateways should be in different zones. */
  static void killZoneGateways(Stage stage) throws IOException, InterruptedException {
    killGateways(stage, 3);
  }

  /** Kills the last gateway, and one in {@code every} of those before it. */
  private static void killGateways(Stage stage, int every)
      throws IOException, InterruptedException {
    List<String> gateways = stage.cluster.names("gateway");
    if (gateways.size() < 2) {
      throw new IOException("this fault needs a cluster with at least two gateways");
    }
    stage.waitUntil(stage.peak());
    stage.cluster.kill(
        gateways.stream().filter(name -> gateways.reversed().indexOf(name) % every == 0).toList());
    stage.musts().errorsOnly("disconnected", "overtaken");
  }

  /** Every node dies while a backlog of closes is being worked off, and all start together. */
  static void restart(Stage stage) throws IOException, InterruptedException {
    LocalCluster cluster = stage.cluster;
    List<String> ledgers = cluster.names("ledger");
    stage.waitUntil(stage.peak() + 20_000);
    cluster.kill(cluster.nodes().stream().map(Node::name).toList());
    FutureTask<Long> started =
        new FutureTask<>(
            () -> {
              while (cluster.process(ledgers.getFirst()).isEmpty()) {
                stage.waitFor(5_000);
              }
              return stage.now();
            });
    Thread.ofVirtual().start(started);
    try {
      cluster.up();
      stage.musts().firstAnswerAfter("first_receipt_after_start", started.get());
      stage.musts().bidsDuringBacklog(started.get());
    } catch (ExecutionException e) {
      throw new IOException("cannot tell when the ledgers started", e);
    } finally {
      started.cancel(true);
    }
    stage.waitFor(5 * SECOND);
    long most = 0;
    for (String ledger : ledgers) {
      most = Math.max(most, peakMegabytes(cluster.node(ledger).pid()));
    }
    stage.musts().figure("ledger_peak_memory_mb", most);
  }

  private static long peakMegabytes(long pid) throws IOException {
    return Files.readAllLines(Path.of("/proc", Long.toString(pid), "status")).stream()
        .filter(line -> line.startsWith("VmHWM:"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) / 1024)
        .sum();
  }

  /** The hot sale's shard certainly had no quorum between these times. */
  static void outage(Stage stage, long from, long to) {
    stage.musts().nothingDecided(stage.hotSale(), from, to);
    stage.musts().timeGivenBack(stage.hotSale(), from, to);
    stage.musts().firstAnswerAfter("first_receipt_after_repair", to);
  }
}
