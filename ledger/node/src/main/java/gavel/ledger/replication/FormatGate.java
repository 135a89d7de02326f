package gavel.ledger.replication;

import gavel.ports.Release;
import gavel.protocol.raft.Append;
import gavel.protocol.raft.Entry;
import gavel.protocol.raft.RaftMessage;

/**
 * Keeps a shard's log and state from a node whose release would misread them. Such a node hears
 * nothing from the leader, and so counts as down, until it is upgraded.
 */
final class FormatGate {
  private FormatGate() {}

  /** Whether a node that knows formats up to {@code known} can read this state and its log. */
  private static boolean canRead(int known, ShardState state) {
    return state.format() <= known;
  }

  /** Likewise for a message, which may carry a step to a newer format that is not yet applied. */
  static boolean canRead(int known, ShardState state, RaftMessage message) {
    if (known >= Release.FORMAT) {
      return true;
    }
    return switch (message.getBodyCase()) {
      case HEARTBEAT, SNAPSHOT -> canRead(known, state);
      case APPEND -> canRead(known, state, message.getAppend());
      case FETCH_REPLY -> canRead(known, state, message.getFetchReply().getAppend());
      // A blank node names its format only once its survey has been answered.
      default -> true;
    };
  }

  private static boolean canRead(int known, ShardState state, Append append) {
    return canRead(known, state)
        && append.getEntriesList().stream()
            .filter(Entry::hasCommand)
            .flatMap(entry -> ShardState.batchOf(entry).getCommandsList().stream())
            .mapToInt(state.machine()::formatToRead)
            .allMatch(format -> format <= known);
  }
}
