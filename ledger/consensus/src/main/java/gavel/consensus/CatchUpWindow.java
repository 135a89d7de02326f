package gavel.consensus;

/**
 * How many appends go in one round trip to a replica that a shard is waiting for. It grows until
 * they begin to queue, since the other shards' heartbeats wait in the same link.
 */
final class CatchUpWindow {
  private final RaftState state;
  private final int least;
  private int appends;
  private long quickest = Long.MAX_VALUE;

  CatchUpWindow(RaftState state, int least) {
    this.state = state;
    this.least = least;
    appends = least;
  }

  int appends() {
    return Math.min(appends, state.settings.maxInflight());
  }

  /** Takes the ticks that a whole window needed to be answered. */
  void measured(long ticks) {
    int timeout = state.settings.electionTicks();
    quickest = Math.min(quickest, ticks);
    if (ticks > Math.min(timeout, quickest + timeout / 2)) {
      appends = Math.max(least, appends() / 2);
    } else if (ticks <= quickest + timeout / 4) {
      appends = 2 * appends();
    }
  }
}
