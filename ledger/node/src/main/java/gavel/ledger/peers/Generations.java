package gavel.ledger.peers;

import gavel.ledger.disk.Recovered;
import gavel.ledger.disk.WalWriter;
import gavel.ports.Loop;
import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * The newest generation of each node, this one included. A node begins a new generation whenever it
 * cannot trust its disk, so an earlier generation's disk lacks what has been promised under that
 * name since. Its own witness cannot tell it so if the later generation ran somewhere else. Its
 * peers can.
 */
public final class Generations {
  /**
   * The low bits are random, so that two processes under one name do not draw the same generation.
   */
  private static final int RANDOM_BITS = 16;

  private final String self;
  private final Loop loop;
  private final RandomGenerator random;
  private final WalWriter walWriter;
  private final PeerClocks clocks;
  private final Map<String, Long> newest;
  private final Map<String, Long> synced;

  public Generations(
      String self, Loop loop, RandomGenerator random, WalWriter walWriter, Recovered recovered) {
    this.self = self;
    this.loop = loop;
    this.random = random;
    this.walWriter = walWriter;
    newest = new HashMap<>(recovered.generations());
    synced = new HashMap<>(newest);
    clocks = new PeerClocks(loop, walWriter);
    if (!recovered.trusted()) {
      // This machine's own clock may have begun again.
      newest.keySet().forEach(clocks::forget);
      beginAfter(of(self));
    }
  }

  /**
   * The lowest generation that can begin at this time. The clock only saves a peer's correction.
   */
  public static long firstAt(long wallMillis) {
    return wallMillis << RANDOM_BITS;
  }

  /** Each node's clock in its newest generation. */
  PeerClocks clocks() {
    return clocks;
  }

  /** Zero if none is known. */
  long of(String node) {
    return newest.getOrDefault(node, 0L);
  }

  boolean isSynced(String node) {
    return synced.getOrDefault(node, 0L) == of(node);
  }

  /** Notes how far a node's log has got in one of its generations. */
  void heardProgress(String node, long generation, long progress) {
    if (generation == of(node) && progress > walWriter.progressOf(node)) {
      walWriter.setProgressOf(node, progress);
    }
  }

  long progressOf(String node) {
    return node.equals(self) ? walWriter.progress() : walWriter.progressOf(node);
  }

  /** Every replica must be unproven by the WAL writer's next sync. */
  void beginAfter(long generation) {
    long first = Math.max(generation + 1, firstAt(loop.wallMillis()));
    record(self, first + random.nextInt(1 << RANDOM_BITS));
  }

  /** It is on disk no later than any entry that this node takes from now on. */
  void record(String node, long generation) {
    newest.put(node, generation);
    clocks.forget(node);
    walWriter.addGeneration(node, generation, () -> synced.put(node, generation));
  }
}
