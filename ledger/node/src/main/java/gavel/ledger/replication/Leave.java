package gavel.ledger.replication;

import gavel.ledger.peers.Silences;
import gavel.ports.Deadlines;
import gavel.ports.Loop;
import java.util.List;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's word that its machine is shutting down. Its shards then log their silent members as
 * absent, so that it can be proven again without them. That binds it, so it speaks only as it
 * stops.
 */
public final class Leave {
  private static final Logger LOG = LoggerFactory.getLogger(Leave.class);
  private static final long LOOK_NANOS = 20_000_000;

  private final Loop loop;
  private final String self;
  private final Silences silences;
  private final Replicas replicas;
  private long expectedUntil = Long.MIN_VALUE;
  private boolean isShuttingDown;

  public Leave(Loop loop, String self, Silences silences, Replicas replicas) {
    this.loop = loop;
    this.self = self;
    this.silences = silences;
    this.replicas = replicas;
  }

  public boolean isShuttingDown() {
    return isShuttingDown;
  }

  /**
   * If this node stops soon, its machine is stopping too.
   *
   * @return the members that it would then wait for, since their shards cannot log an absence yet
   */
  public List<String> expect() {
    expectedUntil = loop.millis() + Deadlines.LEAVE;
    return neededAfterReboot(
        replica -> !AbsenceLogger.canLog(replica), node -> !silences.isAtWork(node));
  }

  private List<String> neededAfterReboot(Predicate<Replica> in, Predicate<String> among) {
    return replicas.all().stream()
        .filter(in)
        .flatMap(replica -> replica.raft().neededAfterReboot().stream())
        .filter(node -> !node.equals(self) && among.test(node))
        .distinct()
        .sorted()
        .toList();
  }

  /** Call as the node stops. Calls back once no shard would wait after a reboot, or time is up. */
  public void take(Runnable done) {
    isShuttingDown = loop.millis() < expectedUntil;
    if (isShuttingDown) {
      await(silences.now(), loop.millis() + Deadlines.LEAVING, done);
    } else {
      done.run();
    }
  }

  private void await(long began, long deadline, Runnable done) {
    List<String> needed = neededAfterReboot(_ -> true, node -> !hasWorkedSince(node, began));
    if (!needed.isEmpty() && loop.millis() < deadline) {
      loop.schedule(LOOK_NANOS, () -> await(began, deadline, done));
      return;
    }
    if (!needed.isEmpty()) {
      LOG.atWarn()
          .addKeyValue("nodes", needed)
          .log("after a reboot, it may have to wait for these");
    }
    done.run();
  }

  private boolean hasWorkedSince(String node, long began) {
    return silences.isHeard(node) && silences.now() - silences.stalledFor(node) > began;
  }
}
