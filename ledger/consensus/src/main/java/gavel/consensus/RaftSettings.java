package gavel.consensus;

/**
 * How one replica runs.
 *
 * @param self this replica's node name
 * @param incarnation random, not zero, and new at each start
 * @param electionTicks the silence after which the first follower stands and a leader steps down
 * @param heartbeatTicks the time between heartbeats, and between one follower's turn and the next's
 * @param maxAppendBytes the most entry bytes in one message; a larger entry travels alone
 * @param maxInflight the most unacknowledged appends to one peer
 */
public record RaftSettings(
    String self,
    long incarnation,
    int electionTicks,
    int heartbeatTicks,
    int maxAppendBytes,
    int maxInflight) {

  public RaftSettings {
    if (self.isEmpty() || incarnation == 0) {
      throw new IllegalArgumentException("a replica needs a name and an incarnation");
    }
    if (heartbeatTicks < 1 || electionTicks < 3 * heartbeatTicks) {
      throw new IllegalArgumentException("an election timeout must span at least three heartbeats");
    }
    if (maxAppendBytes < 1 || maxInflight < 1) {
      throw new IllegalArgumentException("append limits must be positive");
    }
  }

  /**
   * For how long a coalesced heartbeat, or what it reports, counts as new. It allows for one that
   * is late.
   */
  int coalescedTicks() {
    return 2 * heartbeatTicks;
  }

  RaftSettings withElectionTicks(int ticks) {
    return new RaftSettings(self, incarnation, ticks, heartbeatTicks, maxAppendBytes, maxInflight);
  }

  RaftSettings withIncarnation(long next) {
    return new RaftSettings(self, next, electionTicks, heartbeatTicks, maxAppendBytes, maxInflight);
  }
}
