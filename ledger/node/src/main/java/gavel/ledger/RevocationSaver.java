package gavel.ledger;

import gavel.directory.Agent;
import gavel.ledger.disk.Keyspaces;
import gavel.ports.Loop;
import gavel.protocol.directory.Facts;

/**
 * Saves this node's copy of the directory as soon as it has gained a revocation. After a crash,
 * gateways read that copy before any quorum can bring it up to date.
 */
final class RevocationSaver {
  /** Each save flushes the database, so a run of revocations shares a few. */
  private static final long REST_NANOS = 250_000_000;

  private RevocationSaver() {}

  /** Call before the agent starts, while its copy is as the disk has it. */
  static void start(Loop loop, Agent agent, Keyspaces keyspaces) {
    watch(loop, agent, keyspaces, agent.revocationsSince(Long.MAX_VALUE).getThrough());
  }

  private static void watch(Loop loop, Agent agent, Keyspaces keyspaces, long savedThrough) {
    agent.setRevocationsSaved(savedThrough);
    loop.schedule(
        REST_NANOS,
        () -> {
          Facts news = agent.revocationsSince(savedThrough);
          Runnable again = () -> watch(loop, agent, keyspaces, news.getThrough());
          if (news.getFactsCount() == 0) {
            again.run();
          } else {
            keyspaces.makeDurable(again);
          }
        });
  }
}
