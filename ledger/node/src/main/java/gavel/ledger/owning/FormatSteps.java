package gavel.ledger.owning;

import gavel.auction.OwnerCommands;
import gavel.consensus.Raft;
import gavel.ledger.proposing.Proposer;
import gavel.ledger.services.Services;
import gavel.ports.Release;
import gavel.protocol.raft.Membership;
import java.util.stream.Stream;

/** Logs a shard's steps to newer formats, while it has one owner. */
final class FormatSteps {
  private final Proposer proposer;
  private final Raft raft;
  private final Services services;
  private int format;

  FormatSteps(int applied, Proposer proposer, Raft raft, Services services) {
    format = applied;
    this.proposer = proposer;
    this.raft = raft;
    this.services = services;
    // No node that can link is older, so no client's command meets the rules before these.
    stepTo(Release.OLDEST_SERVED_FORMAT);
  }

  /** The format in which a command that is queued now will be applied. */
  int format() {
    return format;
  }

  /**
   * Moves the shard to the newest rules, once the cluster has agreed on them. A member that is away
   * does not hold that up, since {@code FormatGate} shuts it out if it returns on an old release.
   */
  void upgrade() {
    int agreed = services.agreedFormat().getAsInt();
    if (agreed <= format) {
      return;
    }
    Membership members = raft.membership();
    if (Stream.concat(members.getVotersList().stream(), members.getLearnersList().stream())
        .map(services.peers()::lastPeerHeartbeat)
        .allMatch(heartbeat -> heartbeat == null || heartbeat.getFormat() >= agreed)) {
      stepTo(agreed);
    }
  }

  private void stepTo(int next) {
    if (next > format) {
      format = next;
      proposer.enqueue(OwnerCommands.upgrade(next), (_, _) -> {});
    }
  }
}
