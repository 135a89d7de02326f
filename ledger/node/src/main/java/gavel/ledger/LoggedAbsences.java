package gavel.ledger;

import gavel.ledger.archive.Archive;
import gavel.ledger.archive.Archiver;
import gavel.ledger.archive.Releases;
import gavel.ledger.peers.Silences;
import gavel.ledger.peers.Vetting;
import gavel.ledger.replication.AbsenceLogger;
import gavel.ledger.replication.Leave;
import gavel.ledger.replication.Replica;
import gavel.ledger.replication.Replicas;
import gavel.ports.Loop;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.wire.PeerHeartbeat;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A node's part in its shards' logged absences. docs/consensus.md has the rule. */
final class LoggedAbsences {
  private final Replicas replicas;
  private final Vetting vetting;
  private final Silences silences;
  private final Leave leave;
  private final Releases releases;
  private final AbsenceLogger logger;

  /** {@code outlivedBy} hears of a later generation of this node. */
  LoggedAbsences(
      Loop loop,
      String name,
      Replicas replicas,
      Vetting vetting,
      Silences silences,
      @Nullable Archive archive,
      Archiver archiver,
      LongConsumer outlivedBy) {
    this.replicas = replicas;
    this.vetting = vetting;
    this.silences = silences;
    leave = new Leave(loop, name, silences, replicas);
    releases = new Releases(archive, archiver, name, silences, vetting::ownGeneration, outlivedBy);
    logger = new AbsenceLogger(name, silences, leave, releases::storeOf);
  }

  /** A node that is in question hears nobody, so it cannot tell who is silent. */
  void tick() {
    if (!vetting.isInQuestion()) {
      silences.tick();
      for (Replica replica : replicas.all()) {
        releases.tick(replica, leave.isShuttingDown());
        logger.tick(replica);
      }
    }
  }

  /** Answers {@code gavel leave}. */
  Answer expectLeave() {
    List<String> needed = leave.expect();
    return needed.isEmpty()
        ? Answer.getDefaultInstance()
        : Answer.newBuilder()
            .setStatus(Answer.Status.REFUSED)
            .setDetail(
                "after a reboot it would wait for %s, since no absence is logged before format 6"
                    .formatted(String.join(", ", needed)))
            .build();
  }

  Leave leave() {
    return leave;
  }

  void describe(PeerHeartbeat.Builder heartbeat) {
    heartbeat.setShuttingDown(leave.isShuttingDown()).setStoreSilent(releases.isStoreSilent());
  }

  void describe(Replica replica, ReplicaStatus.Builder status) {
    status.addAllAbsent(replica.raft().excused());
    String trouble = releases.trouble(replica);
    if (!trouble.isEmpty() && status.getArchive().getTrouble().isEmpty()) {
      status.getArchiveBuilder().setTrouble(trouble);
    }
  }
}
