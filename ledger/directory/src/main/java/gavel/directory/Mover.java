package gavel.directory;

import gavel.protocol.Epoch;
import gavel.protocol.directory.Change;
import gavel.protocol.directory.Orders;
import gavel.protocol.directory.ReplicaStatus;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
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
  private final UnaryOperator<String> zoneOf;

  Mover(String self, Host host, LongSupplier clock, UnaryOperator<String> zoneOf) {
    this.zoneOf = zoneOf;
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

  /**
   * One change toward the wanted members. Each newcomer takes one voter's place, and that voter
   * goes before the next newcomer votes, so no step needs more nodes than the shard did before.
   */
  private void step(ReplicaStatus replica, List<String> wanted) {
    int shard = replica.getShard();
    for (String learner : replica.getLearnersList()) {
      if (!wanted.contains(learner)) {
        host.remove(shard, learner);
        return;
      }
    }
    if (replica.getVotersCount() > wanted.size()) {
      shrink(replica, wanted);
      return;
    }
    for (String node : wanted) {
      if (replica.getLearnersList().contains(node) && Shards.current(replica, node)) {
        List<String> voters =
            Stream.concat(replica.getVotersList().stream(), Stream.of(node)).toList();
        host.promote(
            shard,
            node,
            voters.size() > wanted.size() ? leavers(replica, voters, wanted).getFirst() : "");
        return;
      }
    }
    wanted.stream()
        .filter(node -> !replica.getVotersList().contains(node))
        .filter(node -> !replica.getLearnersList().contains(node))
        .findFirst()
        .ifPresent(node -> host.addLearner(shard, node));
  }

  private void shrink(ReplicaStatus replica, List<String> wanted) {
    for (String leaver : leavers(replica, replica.getVotersList(), wanted)) {
      List<String> rest =
          replica.getVotersList().stream().filter(it -> !it.equals(leaver)).toList();
      if (rest.stream().filter(node -> Shards.current(replica, node)).count() > rest.size() / 2) {
        if (leaver.equals(self)) {
          Successors.best(replica, rest, Map.of())
              .ifPresent(successor -> offer(replica, successor));
        } else {
          host.remove(replica.getShard(), leaver);
        }
        return;
      }
    }
  }

  /** The unwanted voters. Those that share a zone with another go first, then those that lag. */
  private List<String> leavers(ReplicaStatus replica, List<String> voters, List<String> wanted) {
    List<String> zones = voters.stream().map(zoneOf).toList();
    return voters.stream()
        .filter(voter -> !wanted.contains(voter))
        .sorted(
            Comparator.<String, Boolean>comparing(
                    it -> Collections.frequency(zones, zoneOf.apply(it)) == 1)
                .thenComparing(it -> Shards.current(replica, it))
                .thenComparing(self::equals))
        .toList();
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
