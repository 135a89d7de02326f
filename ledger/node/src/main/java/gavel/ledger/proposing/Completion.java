package gavel.ledger.proposing;

import com.google.protobuf.ByteString;
import gavel.protocol.wire.Reply;

/**
 * Hears, exactly once, how a command or a read ended. The result is empty unless it is OK, or a
 * recovery withholds a watch.
 */
public interface Completion {
  void give(Reply.Status status, ByteString result);

  default void fail(Reply.Status status) {
    give(status, ByteString.EMPTY);
  }
}
