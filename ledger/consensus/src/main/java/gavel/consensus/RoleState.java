package gavel.consensus;

import gavel.protocol.raft.RaftMessage;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How a replica behaves in one {@link RaftRole}, with the state that lasts only as long as the
 * role.
 */
sealed interface RoleState permits Recovering, Follower, Candidate, Leader, Removed {
  RaftRole role();

  /** Runs once this is the replica's role state, so it may move straight on to another. */
  default void enter() {}

  default void tick() {}

  /** Takes a message that {@link RaftState} does not answer the same way in every role. */
  default void receive(String from, RaftMessage message) {}

  /** The replica has just moved to a term that it learned from someone else. */
  default void termRaised() {}

  default void peerLost(String name) {}

  /** Whether ticks have left {@link #flush} nothing to do. */
  default boolean isQuiet() {
    return false;
  }

  default void coalesceHeartbeats(Consumer<String> to) {}

  /** Takes a coalesced heartbeat of the current term. */
  default void takeCoalesced(String from, long incarnation) {}

  /** Sends what has built up since the last poll. */
  default void flush() {}

  default @Nullable String leader() {
    return null;
  }

  default boolean isSettled() {
    return false;
  }

  /** Whether an election in favour of this replica would disturb a working group. */
  default boolean objectsTo(String preCandidate) {
    return false;
  }
}
