package gavel.load.fault;

import gavel.client.GavelClient;
import gavel.load.plan.Lot.Sale;
import gavel.load.plan.Workload;
import gavel.load.staff.Staff;
import gavel.load.wire.RunClock;
import java.io.IOException;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** What a fault works with. Times are microseconds from the run's start. */
final class Stage {
  static final long SECOND = 1_000_000;

  /** How long before the peak the owner is looked up, so that the strike itself is on time. */
  private static final long AIM = 300_000;

  private static final long HANG = 60 * SECOND;

  /** A sale's owner, and its other replicas. */
  record Shard(String owner, long token, List<String> followers) {}

  final LocalCluster cluster;
  final Staff staff;
  final Workload workload;
  final RunClock clock;
  final boolean loseWitness;
  private final Musts musts;
  private final Firewall firewall = new Firewall();
  private long start;

  Stage(
      LocalCluster cluster,
      Staff staff,
      Workload workload,
      RunClock clock,
      boolean loseWitness,
      Musts musts) {
    this.cluster = cluster;
    this.staff = staff;
    this.workload = workload;
    this.clock = clock;
    this.loseWitness = loseWitness;
    this.musts = musts;
  }

  void begin(long start) {
    this.start = start;
  }

  Musts musts() {
    return musts;
  }

  Firewall firewall() {
    return firewall;
  }

  long now() {
    return clock.now() - start;
  }

  long peak() {
    return workload.plan().peak();
  }

  void waitUntil(long time) throws InterruptedException {
    clock.sleepUntil(start + time);
  }

  void waitFor(long micros) throws InterruptedException {
    waitUntil(now() + micros);
  }

  /** The busiest sale. */
  Sale hotSale() {
    return workload.rooms().getFirst().sale();
  }

  /** The sale of the closing lots. */
  Sale closingSale() {
    return workload.rooms().getLast().sale();
  }

  Shard shard(Sale sale) throws IOException, InterruptedException {
    JsonNode answer = staff.get(GavelClient.path(sale.id()) + "/owner");
    String owner = answer.path("node").asString();
    return new Shard(
        owner,
        answer.path("fencing_token").asLong(),
        answer
            .path("replicas")
            .valueStream()
            .map(JsonNode::asString)
            .filter(name -> !name.equals(owner))
            .toList());
  }

  /** Waits until the given time, and returns the sale's shard as it was just before. */
  Shard shardAt(long time, Sale sale) throws IOException, InterruptedException {
    waitUntil(time - AIM);
    Shard shard = shard(sale);
    waitUntil(time);
    return shard;
  }

  /** The hot sale's shard after this time, or at any speed once it has another owner. */
  Shard hotShardAfterTakeover(Shard before, long micros) throws IOException, InterruptedException {
    waitFor(micros);
    long deadline = now() + (musts.anySpeed ? HANG : 0);
    Shard shard = shard(hotSale());
    while (shard.token() <= before.token() && now() < deadline) {
      waitFor(SECOND / 10);
      shard = shard(hotSale());
    }
    musts.require(shard.token() > before.token(), "nobody took over from " + before);
    return shard;
  }

  Shard hotShardAtPeak() throws IOException, InterruptedException {
    return shardAt(peak(), hotSale());
  }
}
