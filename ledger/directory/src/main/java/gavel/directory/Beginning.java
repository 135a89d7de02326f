package gavel.directory;

import gavel.ports.Loop;
import gavel.protocol.directory.NodeStatus;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.raft.Bearings;
import gavel.protocol.wire.Node;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Founds a new cluster, and orients replicas that wait to be proven. Either could otherwise start a
 * second history beside one that other nodes hold.
 */
final class Beginning {
  private static final Logger LOG = LoggerFactory.getLogger(Beginning.class);

  /** Fellow members call several times a second, so a sole founder listens for them first. */
  private static final long LISTEN_MILLIS = 1000;

  private static final int MOST_NAMED = 10;

  private final Loop loop;
  private final Settings settings;
  private final Records copy;
  private final Host host;
  private final Inquiry inquiry;
  private final List<String> founders;
  private final long startedAt;
  private boolean toFound;
  private boolean hasFounded;
  private boolean warned;
  private String waiting = "";

  Beginning(Loop loop, Settings settings, Records copy, Host host, Inquiry inquiry) {
    this.loop = loop;
    this.settings = settings;
    this.copy = copy;
    this.host = host;
    this.inquiry = inquiry;
    founders =
        settings.founders().stream()
            .map(Node::getName)
            .sorted()
            .limit(settings.replicas())
            .toList();
    toFound = copy.revision() == 0 && founders.contains(settings.name());
    startedAt = loop.millis();
  }

  boolean hasFellowFounders() {
    return founders.size() > 1;
  }

  /** Whether it has begun a cluster that has no date yet, and so cannot be told from another. */
  boolean isFounding() {
    return hasFounded && copy.policy() == null;
  }

  /** Whom it is waiting for and what an operator can do, or "". */
  String waiting() {
    return waiting;
  }

  void tick(NodeStatus status) {
    waiting = "";
    if (toFound) {
      foundIfNew(status);
    }
    for (ReplicaStatus replica : status.getReplicasList()) {
      boolean hasPast = replica.getVotersCount() > 0 || replica.getToken() > 0;
      if (hasPast && !replica.getProven() && replica.getLeader().isEmpty()) {
        orient(replica);
      }
    }
  }

  private void foundIfNew(NodeStatus status) {
    if (copy.revision() > 0 || status.getReplicasList().stream().anyMatch(r -> r.getToken() > 0)) {
      toFound = false;
      LOG.info("the cluster exists, so this node joins it and founds none");
      return;
    }
    boolean sole = founders.size() == 1;
    List<String> unheard =
        inquiry.silent().stream()
            .filter(this::isNoFounder)
            .map(Node::getAddress)
            .distinct()
            .toList();
    if (!unheard.isEmpty()) {
      inquiry.ask();
    }
    if (!unheard.isEmpty() && (sole || !inquiry.isOutOfPatience())) {
      warn(
          "not founding a cluster until these seeds say that there is none; start them, or leave"
              + " them out of --seed and of any .peers folder beside the secrets: "
              + String.join(", ", unheard));
    } else if (!sole || settings.replicas() == 1 || loop.millis() - startedAt >= LISTEN_MILLIS) {
      toFound = false;
      hasFounded = true;
      host.found(Shards.DIRECTORY, founders);
    }
  }

  private boolean isNoFounder(Node seed) {
    return settings.founders().stream()
        .noneMatch(
            founder ->
                founder.getName().equals(seed.getName())
                    || founder.getAddress().equals(seed.getAddress()));
  }

  private void orient(ReplicaStatus replica) {
    Bearings bearings = inquiry.bearings(replica);
    host.orient(replica.getShard(), bearings);
    if (replica.getVotersCount() == 1 && !bearings.getMayBeAlone()) {
      warn(
          "this disk may be older than the cluster's other ledger nodes, so it waits for them; if"
              + " there have never been any, run gavel vouch");
    } else if (!bearings.getAsked() && waiting.isEmpty()) {
      List<String> awaited = inquiry.awaited();
      warn(
          "this disk may be an old copy whose shards have since moved, so it waits to hear from "
              + String.join(", ", awaited.stream().limit(MOST_NAMED).toList())
              + (awaited.size() > MOST_NAMED ? " and others" : "")
              + "; start them, or if no ledger node was put back on an old disk, run"
              + " gavel vouch --no-old-disks");
    }
  }

  private void warn(String advice) {
    if (!inquiry.isOutOfPatience()) {
      return;
    }
    waiting = advice;
    if (!warned) {
      warned = true;
      LOG.warn(advice);
    }
  }
}
