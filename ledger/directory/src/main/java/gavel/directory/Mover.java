package gavel.directory;

import gavel.protocol.Epoch;
import gavel.protocol.directory.Change;
import gavel.protocol.directory.Orders;
import gavel.protocol.directory.ReplicaStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries out orders on this node's replicas. It remembers nothing, so any owner can go on. */
final class Mover {
  private static final Logger LOG = LoggerFactory.getLogger(Mover.class);

  private final String self;
  private final Host host;

  Mover(String self, Host host) {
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
    orders.getTransferList().stream()
        .filter(order -> !hasSuspectDisk(order.getTo()))
        .forEach(order -> transfer(order.getShard(), order.getTo()));
    if (orders.getMoveCount() > 0) {
      List<ReplicaStatus> replicas = host.replicas();
      for (Change.Assign move : orders.getMoveList()) {
        replicas.stream()
            .filter(r -> r.getShard() == move.getShard() && r.getOwner() && !r.getChanging())
            .forEach(replica -> step(replica, move.getWantedList()));
      }
    }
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
    for (String node : wanted) {
      if (!replica.getVotersList().contains(node)) {
        if (!replica.getLearnersList().contains(node)) {
          host.addLearner(shard, node);
        } else if (Shards.current(replica, node)) {
          host.promote(shard, node);
        }
        return;
      }
    }
    Optional<String> extra =
        replica.getVotersList().stream()
            .filter(voter -> !wanted.contains(voter))
            .min(Comparator.comparing(self::equals));
    long healthy = wanted.stream().filter(node -> Shards.current(replica, node)).count();
    if (extra.isEmpty() || healthy <= wanted.size() / 2) {
      return;
    }
    if (extra.get().equals(self)) {
      Successors.best(replica, wanted, Map.of()).ifPresent(successor -> transfer(shard, successor));
    } else {
      host.remove(shard, extra.get());
    }
  }

  private void transfer(int shard, String to) {
    LOG.atInfo().addKeyValue("shard", shard).addKeyValue("to", to).log("handing over");
    host.transfer(shard, to);
  }
}
