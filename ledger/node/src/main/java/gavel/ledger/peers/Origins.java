package gavel.ledger.peers;

import gavel.consensus.Raft;
import gavel.directory.Agent;
import gavel.ports.Link;
import gavel.ports.OwnCluster;
import gavel.protocol.Epoch;
import gavel.protocol.cluster.Origin;
import gavel.protocol.directory.Policy;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.PeerHeartbeat;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Guards a cluster that began under 0.4.0 or earlier. Its handshake must admit ledgers that state
 * no id, so their peer heartbeats have to name the same founding and the same restore.
 */
public final class Origins {
  private static final Logger LOG = LoggerFactory.getLogger(Origins.class);

  private final OwnCluster cluster;
  private final Agent agent;
  private final Map<Link, Origin> stated = new HashMap<>();
  private final Set<Link> foreign = new HashSet<>();

  /** The logs on this disk follow no restore after this epoch, whatever its directory says. */
  private final long logsEpoch;

  public Origins(OwnCluster cluster, Agent agent, List<Raft> logs) {
    this.cluster = cluster;
    this.agent = agent;
    long committed = logs.stream().mapToLong(Raft::committedTerm).max().orElse(0);
    long term = committed > 0 ? committed : logs.stream().mapToLong(Raft::term).max().orElse(0);
    logsEpoch = term > 0 && cluster.get().getId().isEmpty() ? Epoch.of(term) : Long.MAX_VALUE;
  }

  /** Until there is an id, gateways and commands tell clusters apart by their origins. */
  public void stateInHandshakes() {
    if (cluster.isMember() && cluster.get().getId().isEmpty()) {
      own().ifPresent(origin -> cluster.set(cluster.get().toBuilder().setOrigin(origin).build()));
    }
  }

  /** Empty until it is known, and in a cluster that has always had an id. */
  public Optional<Origin> own() {
    if (!cluster.get().getId().isEmpty()) {
      return Optional.of(cluster.get().getOrigin()).filter(_ -> cluster.get().hasOrigin());
    }
    return Optional.ofNullable(agent.policy())
        .map(policy -> of(policy).toBuilder())
        .map(origin -> origin.setRestoredIn(Math.min(origin.getRestoredIn(), logsEpoch)).build());
  }

  public static Origin of(Policy policy) {
    return Origin.newBuilder()
        .setFoundedAt(policy.getFoundedAt())
        .setRestoredIn(policy.getRestoredIn())
        .setRestoredAt(policy.getRestoredAt())
        .build();
  }

  public void describe(PeerHeartbeat.Builder heartbeat) {
    own()
        .ifPresent(
            origin ->
                heartbeat
                    .setFoundedAt(origin.getFoundedAt())
                    .setRestoredIn(origin.getRestoredIn())
                    .setRestoredAt(origin.getRestoredAt()));
  }

  /** Whether this message, or an earlier one, shows that the ledger has another origin. */
  public boolean isForeign(Link link, Message message) {
    PeerHeartbeat heartbeat = message.getPeerHeartbeat();
    if (heartbeat.hasFoundedAt() && heartbeat.hasRestoredIn()) {
      stated.put(
          link,
          Origin.newBuilder()
              .setFoundedAt(heartbeat.getFoundedAt())
              .setRestoredIn(heartbeat.getRestoredIn())
              .setRestoredAt(heartbeat.getRestoredAt())
              .build());
    }
    Origin theirs = stated.get(link);
    Origin ours = theirs == null && !message.hasFoundedAt() ? null : own().orElse(null);
    boolean differs =
        heartbeat.getRestoredIn() > logsEpoch
            || (ours != null && theirs != null && !ours.equals(theirs))
            || (ours != null
                && message.hasFoundedAt()
                && message.getFoundedAt() != ours.getFoundedAt());
    if (differs && foreign.add(link)) {
      LOG.atError()
          .addKeyValue("node", link.peer())
          .addKeyValue("address", link.peerAddress())
          .log("ignoring a ledger node of another cluster, or from the other side of a restore");
    }
    return foreign.contains(link);
  }

  public void closed(Link link) {
    stated.remove(link);
    foreign.remove(link);
  }
}
