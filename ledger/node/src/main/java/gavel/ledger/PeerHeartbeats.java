package gavel.ledger;

import gavel.directory.Agent;
import gavel.ledger.health.CpuContention;
import gavel.ledger.health.PeerDistances;
import gavel.ledger.owning.DiskShares;
import gavel.ledger.packs.PackHolders;
import gavel.ledger.peers.Origins;
import gavel.ledger.peers.Peers;
import gavel.ledger.peers.Vetting;
import gavel.ledger.replication.Replica;
import gavel.ledger.replication.ReplicaServices;
import gavel.ledger.replication.Replicas;
import gavel.ledger.replication.StartDoubt;
import gavel.ports.Affiliations;
import gavel.ports.Loop;
import gavel.protocol.raft.Membership;
import gavel.protocol.raft.RaftMessage;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.PeerHeartbeat;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;

/** What a node tells other ledger nodes of itself, and which of them it tells. */
final class PeerHeartbeats {
  private final String name;
  private final int format;
  private final Loop loop;
  private final Peers peers;
  private final CpuContention contention;
  private final PeerDistances distances;
  private final Replicas replicas;
  private final DiskShares diskShares;
  private final Agent agent;
  private final Vetting vetting;
  private final Origins origins;
  private final Supplier<LoggedAbsences> absences;

  /**
   * They hold a log that a blank replica lacks, and send none until a peer heartbeat names its
   * format.
   */
  private final Set<String> donors = new TreeSet<>();

  PeerHeartbeats(
      int format,
      ReplicaServices services,
      Replicas replicas,
      DiskShares diskShares,
      Agent agent,
      Vetting vetting,
      Origins origins,
      Supplier<LoggedAbsences> absences) {
    name = services.name();
    this.format = format;
    this.diskShares = diskShares;
    loop = services.loop();
    peers = services.peers();
    contention = services.contention();
    distances = services.distances();
    this.replicas = replicas;
    this.agent = agent;
    this.vetting = vetting;
    this.origins = origins;
    this.absences = absences;
    stateOrigin();
  }

  private void stateOrigin() {
    if (format >= Affiliations.FORMAT) {
      origins.stateInHandshakes();
    }
  }

  /** Call before a replica takes a message. */
  void noteDonor(String peer, Replica replica, RaftMessage message) {
    if (message.getSurveyReply().getLast().getIndex() > 0 && isBlank(replica)) {
      donors.add(peer);
    }
  }

  void forgetDonorsIfFilled() {
    if (!donors.isEmpty() && replicas.all().stream().noneMatch(PeerHeartbeats::isBlank)) {
      donors.clear();
    }
  }

  void sendOnEveryLink() {
    peers.sendOnEveryLink(messageAbout(fellows()));
  }

  private static boolean isBlank(Replica replica) {
    return replica.raft().membership().getVotersCount() == 0;
  }

  void send() {
    stateOrigin();
    Set<String> nodes = fellows();
    nodes.addAll(vetting.untold());
    nodes.addAll(donors);
    Message peerHeartbeat = messageAbout(nodes);
    nodes.forEach(node -> peers.send(node, peerHeartbeat));
  }

  private Set<String> fellows() {
    Set<String> fellows = new TreeSet<>();
    for (Replica replica : replicas.all()) {
      Membership members = replica.raft().membership();
      fellows.addAll(members.getVotersList());
      fellows.addAll(members.getLearnersList());
    }
    fellows.remove(name);
    return fellows;
  }

  Message messageFor(String to) {
    Set<String> others = fellows();
    others.add(to);
    PeerHeartbeat.Builder heartbeat = peerHeartbeatAbout(others);
    vetting.remind(heartbeat, to);
    return Message.newBuilder().setPeerHeartbeat(heartbeat).build();
  }

  private Message messageAbout(Set<String> others) {
    return Message.newBuilder().setPeerHeartbeat(peerHeartbeatAbout(others)).build();
  }

  private PeerHeartbeat.Builder peerHeartbeatAbout(Set<String> others) {
    PeerHeartbeat.Builder heartbeat =
        PeerHeartbeat.newBuilder()
            .setWallTime(loop.wallMillis())
            .setClock(loop.millis())
            .setLeaving(agent.isLeaving())
            .setCold(agent.isCold())
            .setFormat(format)
            .setGraceMillis(contention.graceMillis());
    replicas.diskHealth().describe(heartbeat);
    diskShares.describe(heartbeat);
    PackHolders.describe(replicas.all(), heartbeat);
    StartDoubt.describe(replicas.all(), heartbeat);
    vetting.describe(heartbeat, others);
    origins.describe(heartbeat);
    distances.describe(heartbeat);
    absences.get().describe(heartbeat);
    return heartbeat;
  }
}
