package gavel.ledger.peers;

import gavel.ledger.disk.Journal;
import gavel.ledger.disk.Recovered;
import gavel.ports.Loop;
import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * The newest life of each node, this one included. A node begins a new life whenever it cannot
 * trust its disk, so an earlier life's disk lacks what has been promised under that name since. Its
 * own witness cannot tell it so if the later life ran somewhere else. Its peers can.
 */
public final class Lives {
  /** The low bits are random, so that two processes under one name do not draw the same life. */
  private static final int RANDOM_BITS = 16;

  private final String self;
  private final Loop loop;
  private final RandomGenerator random;
  private final Journal journal;
  private final Map<String, Long> newest;
  private final Map<String, Long> synced;

  public Lives(
      String self, Loop loop, RandomGenerator random, Journal journal, Recovered recovered) {
    this.self = self;
    this.loop = loop;
    this.random = random;
    this.journal = journal;
    newest = new HashMap<>(recovered.lives());
    synced = new HashMap<>(newest);
    if (!recovered.trusted()) {
      beginAfter(of(self));
    }
  }

  /** The lowest life that can begin at this time. The clock only saves a peer's correction. */
  public static long firstAt(long wallMillis) {
    return wallMillis << RANDOM_BITS;
  }

  /** Zero if none is known. */
  long of(String node) {
    return newest.getOrDefault(node, 0L);
  }

  boolean isSynced(String node) {
    return synced.getOrDefault(node, 0L) == of(node);
  }

  /** Notes how far a node's log has got in one of its lives. */
  void heardProgress(String node, long life, long progress) {
    if (life == of(node) && progress > journal.progressOf(node)) {
      journal.setProgressOf(node, progress);
    }
  }

  long progressOf(String node) {
    return node.equals(self) ? journal.progress() : journal.progressOf(node);
  }

  /** Every replica must be unproven by the journal's next sync. */
  void beginAfter(long life) {
    long first = Math.max(life + 1, firstAt(loop.wallMillis()));
    record(self, first + random.nextInt(1 << RANDOM_BITS));
  }

  /** It is on disk no later than any entry that this node takes from now on. */
  void record(String node, long life) {
    newest.put(node, life);
    journal.addLife(node, life, () -> synced.put(node, life));
  }
}
