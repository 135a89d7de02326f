package gavel.ledger.proposing;

import com.google.protobuf.ByteString;
import gavel.ports.SharedBytes;
import gavel.ports.StateMachine;

/** The bytes of commands that all of a node's owners may hold. */
public final class QueueRoom {
  /** What waits in the queues. */
  static final long MAX_BYTES = 64L << 20;

  /** Long commands, until they are applied. Bids that come after them wait for this much. */
  public static final long MAX_BULK_BYTES = 8L << 20;

  /** Commands that have been applied, and wait for a strike or a past sale. */
  static final long MAX_SET_ASIDE_BYTES = 32L << 20;

  /** By sale. */
  final SharedBytes setAside = new SharedBytes(MAX_SET_ASIDE_BYTES);

  long bytes;
  private long bulkBytes;

  public static boolean isBulk(ByteString command) {
    return command.size() >= StateMachine.BULK_COMMAND_BYTES;
  }

  boolean hasRoomForBulk() {
    return bulkBytes < MAX_BULK_BYTES;
  }

  /** Counts a long command until the answer that this returns is given. */
  Completion holdBulk(ByteString command, Completion answer) {
    int size = command.size();
    bulkBytes += size;
    return (status, result) -> {
      bulkBytes -= size;
      answer.give(status, result);
    };
  }
}
