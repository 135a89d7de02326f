package gavel.ledger;

import gavel.consensus.Raft;
import gavel.directory.Agent;
import gavel.ledger.clocks.WallClocks;
import gavel.ledger.health.CpuContention;
import gavel.ledger.health.ElectionTimeout;
import gavel.ledger.health.PeerDistances;
import gavel.ledger.packs.PackCopier;
import gavel.ledger.peers.Absences;
import gavel.ledger.peers.NameConflicts;
import gavel.ledger.peers.Peers;
import gavel.ledger.peers.Silences;
import gavel.ledger.peers.Vetting;
import gavel.ledger.replication.CoalescedHeartbeats;
import gavel.ledger.replication.Replica;
import gavel.ledger.replication.ReplicaServices;
import gavel.ledger.replication.Replicas;
import gavel.ledger.replication.SnapshotSender;
import gavel.ports.Deadlines;
import gavel.ports.Link;
import gavel.protocol.raft.RaftMessage;
import gavel.protocol.wire.Message;
import java.util.List;

/**
 * Vets what other ledger nodes send, and hands it to the replicas and to those who judge health.
 */
final class PeerMessages {
  private final String name;
  private final Peers peers;
  private final SnapshotSender snapshots;
  private final WallClocks wallClocks;
  private final ElectionTimeout electionTimeout;
  private final CpuContention contention;
  private final PeerDistances distances;
  private final Replicas replicas;
  private final Agent agent;
  private final Vetting vetting;
  private final NameConflicts nameConflicts;
  private final PeerHeartbeats heartbeats;
  private final Silences silences;
  private final PackCopier packs;

  PeerMessages(
      ReplicaServices services,
      Replicas replicas,
      Agent agent,
      Vetting vetting,
      NameConflicts nameConflicts,
      PeerHeartbeats heartbeats,
      Silences silences,
      PackCopier packs) {
    this.packs = packs;
    name = services.name();
    peers = services.peers();
    snapshots = services.snapshots();
    wallClocks = services.wallClocks();
    electionTimeout = services.electionTimeout();
    contention = services.contention();
    distances = services.distances();
    this.replicas = replicas;
    this.agent = agent;
    this.vetting = vetting;
    this.nameConflicts = nameConflicts;
    this.heartbeats = heartbeats;
    this.silences = silences;
  }

  void received(Link link, Message message) {
    checkForAbsence();
    if (isBelieved(link, message) && !isInQuestion()) {
      fromPeer(link, message);
    }
  }

  /** One that is not may still ask the directory, which is how a second process learns to stop. */
  private boolean isBelieved(Link link, Message message) {
    if (message.hasPeerHeartbeat()) {
      vetting.introduced(link, message.getPeerHeartbeat());
      if (agent.isElsewhere(link.peer(), message.getPeerHeartbeat().getRegion())) {
        peers.shun(link);
      }
    }
    if (link.peer().equals(name)
        || (message.hasReplication() && vetting.isLater(link) && nameConflicts.isContested(link))
        || !peers.admits(link)) {
      return false;
    }
    if (message.hasPeerHeartbeat()) {
      switch (vetting.heard(link, message.getPeerHeartbeat())) {
        case LATER_GENERATION -> heartbeats.send();
        case SENDER_OUTLIVED -> link.send(heartbeats.messageFor(link.peer()));
        case OUTLIVED -> distrustDisk();
        case NONE -> {}
      }
    } else if (message.hasReplication() && vetting.takesPart(link)) {
      heartbeats.send();
    }
    return !vetting.isOutlived(link);
  }

  /** Takes how late this node's own tick has come. */
  void ticked(long lateMillis) {
    checkForAbsence();
    vetting.noteReturn(this::groups);
    stalled(lateMillis);
  }

  private void checkForAbsence() {
    switch (vetting.checkForAbsence(this::groups, peers::isAnyLinked)) {
      case ASK_FELLOWS -> peers.closeAll();
      case DISTRUST_UNEXCUSED ->
          replicas.all().stream()
              .filter(replica -> !vetting.isExcusedIn(group(replica.raft())))
              .forEach(replica -> replica.drive(Raft::distrust));
      case DISTRUST_DISK -> distrustDisk();
      case NONE -> {}
    }
  }

  /** The message that has just been vetted may have settled it. */
  private boolean isInQuestion() {
    if (vetting.isInQuestion()) {
      checkForAbsence();
    }
    return vetting.isInQuestion();
  }

  private List<Absences.Group> groups() {
    return replicas.all().stream().map(replica -> group(replica.raft())).toList();
  }

  private Absences.Group group(Raft raft) {
    List<String> voters = raft.membership().getVotersList();
    return new Absences.Group(
        voters.stream().filter(voter -> !voter.equals(name)).toList(),
        raft.proven() && raft.leader() != null,
        !raft.proven() && !raft.isHardStateSynced());
  }

  void outlivedInStore(long generation) {
    vetting.outlivedBy(generation, "the archive");
    distrustDisk();
  }

  private void distrustDisk() {
    replicas.all().forEach(replica -> replica.drive(Raft::distrust));
    heartbeats.sendOnEveryLink();
  }

  private void fromPeer(Link link, Message message) {
    String peer = link.peer();
    switch (message.getBodyCase()) {
      case REPLICATION -> {
        Replica replica = replicas.getOrCreate(message.getReplication().getShard());
        RaftMessage raft = message.getReplication().getRaft();
        heartbeats.noteDonor(peer, replica, raft);
        if (!raft.hasSurvey() || vetting.mayAnswerSurvey(peer)) {
          replica.receive(peer, raft);
        }
      }
      case COALESCED_HEARTBEAT ->
          CoalescedHeartbeats.received(replicas, peer, message.getCoalescedHeartbeat());
      case SNAPSHOT_CHUNK ->
          replicas
              .getOrCreate(message.getSnapshotChunk().getShard())
              .receiver()
              .received(peer, message.getSnapshotChunk());
      case SNAPSHOT_ACK -> {
        // A node that awaits its first snapshot knows no fellows, and so sends no peer heartbeats.
        peers.heardFrom(peer);
        snapshots.acknowledged(peer, message.getSnapshotAck());
      }
      case PACKS_WANTED -> packs.received(peer, message.getPacksWanted());
      case PACKS_GIVEN -> packs.received(message.getPacksGiven());
      case PEER_HEARTBEAT -> {
        peers.heard(link, message.getPeerHeartbeat());
        silences.heard(peer, message.getPeerHeartbeat());
        contention.heard(peer, message.getPeerHeartbeat());
        replicas.diskHealth().heard(peer, message.getPeerHeartbeat());
        distances.heard(peer, message.getPeerHeartbeat());
        long silence =
            wallClocks.heard(peer, message.getPeerHeartbeat().getWallTime(), distances.to(peer));
        if (!isWarmingUpAside(peer, message.getPeerHeartbeat().getCold())) {
          stalled(silence - Deadlines.PEER_HEARTBEAT);
        }
      }
      default -> {}
    }
  }

  /** Notes how much later than expected a peer heartbeat, or this node's own tick, has come. */
  private void stalled(long millis) {
    if (!isWarmingUpAside(name, agent.isCold())) {
      electionTimeout.late(millis);
    }
  }

  /** Such a node stalls, but only for a while, and that says nothing about any owner. */
  private boolean isWarmingUpAside(String node, boolean cold) {
    return cold && replicas.all().stream().noneMatch(each -> node.equals(each.raft().leader()));
  }
}
