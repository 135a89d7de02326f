package gavel.directory;

import gavel.protocol.Epoch;
import gavel.protocol.directory.Change;
import gavel.protocol.directory.Orders;
import gavel.protocol.directory.ReplicaStatus;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries out orders on this node's replicas. It keeps no plan, so any owner can go on. */
final class Mover {
  private static final Logger LOG = LoggerFactory.getLogger(Mover.class);

  /** A shard logs nothing while it is handed over, so one that failed is not soon repeated. */
  static final long RETRY_MILLIS = 10_000;

  private record Attempt(long fencingToken, long at) {}

  private final Map<Integer, Attempt> attempts = new HashMap<>();
  private final LongSupplier clock;
  private final String self;
  private final Host host;

  Mover(String self, Host host, LongSupplier clock) {
    this.clock = clock;
    this.self = self;
    this.host = host;
  }

  void obey(Orders orders) {
    orders.getFoundList().forEach(found -> host.found(found.getShard(), found.getWantedList()));
    if (orders.getEpoch() > 0) {
      long fencingToken = Epoch.start(orders.getEpoch());
      orders.getFoundList().forEach(found -> host.raiseToken(found.getShard(), fencingToken));
      orders.getLiftList().forEach(shard -> host.raiseToken(shard, fencingToken));
    }
    for (Orders.Transfer order : orders.getTransferList()) {
      if (!hasSuspectDisk(order.getTo())) {
        owned(order.getShard()).ifPresent(replica -> offer(replica, order.getTo()));
      }
    }
    for (Change.Assign move : orders.getMoveList()) {
      owned(move.getShard())
          .filter(replica -> !replica.getChanging())
          .ifPresent(replica -> step(replica, move.getWantedList()));
    }
  }

  private Optional<ReplicaStatus> owned(int shard) {
    return host.replicas().stream().filter(it -> it.getShard() == shard && it.getOwner()).findAny();
  }

  /** Fellow members hear of it sooner than the directory, whose order may be older. */
  private boolean hasSuspectDisk(String node) {
    return host.replicas().stream()
        .flatMap(replica -> replica.getPeersList().stream())
        .anyMatch(peer -> peer.getName().equals(node) && peer.getSuspectDisk());
  }

  /** Offers each shard that this node owns to a voter, and returns whether any could be offered. */
  boolean handOver() {
    Map<Integer, String> successors = Successors.of(host.replicas());
    successors.forEach(this::transfer);
    return !successors.isEmpty();
  }

  /** One change toward the wanted members. A voter goes only once every newcomer votes. */
  private void step(ReplicaStatus replica, List<String> wanted) {
    int shard = replica.getShard();
    for (String learner : replica.getLearnersList()) {
      if (!wanted.contains(learner)) {
        host.remove(shard, learner);
        return;
      }
    }
    List<String> extras =
        replica.getVotersList().stream().filter(voter -> !wanted.contains(voter)).toList();
    for (String node : wanted) {
      if (!replica.getVotersList().contains(node)) {
        if (!replica.getLearnersList().contains(node)) {
          host.addLearner(shard, node);
        } else if (Shards.current(replica, node)) {
          boolean swaps = extras.size() == 1 && replica.getVotersCount() == wanted.size();
          host.promote(shard, node, swaps ? extras.getFirst() : "");
        }
        return;
      }
    }
    Optional<String> extra = extras.stream().min(Comparator.comparing(self::equals));
    long healthy = wanted.stream().filter(node -> Shards.current(replica, node)).count();
    if (extra.isEmpty() || healthy <= wanted.size() / 2) {
      return;
    }
    if (extra.get().equals(self)) {
      Successors.best(replica, wanted, Map.of()).ifPresent(successor -> offer(replica, successor));
    } else {
      host.remove(shard, extra.get());
    }
  }

  private void offer(ReplicaStatus replica, String to) {
    var attempt = new Attempt(replica.getFencingToken(), clock.getAsLong());
    Attempt last = attempts.get(replica.getShard());
    boolean due =
        last == null
            || last.fencingToken != attempt.fencingToken
            || attempt.at - last.at >= RETRY_MILLIS;
    if (due && transfer(replica.getShard(), to)) {
      attempts.put(replica.getShard(), attempt);
    }
  }

  private boolean transfer(int shard, String to) {
    boolean began = host.transfer(shard, to);
    if (began) {
      LOG.atInfo().addKeyValue("shard", shard).addKeyValue("to", to).log("handing over");
    }
    return began;
  }
}
