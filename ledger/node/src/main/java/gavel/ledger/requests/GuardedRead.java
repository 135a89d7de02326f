package gavel.ledger.requests;

import com.google.protobuf.ByteString;
import gavel.auction.state.Code;
import gavel.ledger.disk.DamagedDiskException;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a read that throws from stopping the node, since its gateway would repeat it at each
 * successor. A damaged disk still does: that is this node's alone, and a restart mends it.
 */
final class GuardedRead {
  private static final Logger LOG = LoggerFactory.getLogger(GuardedRead.class);
  private static final ByteString FAILED =
      Code.INTERNAL.result("the read failed; the log of the sale's owner says how").toByteString();

  private GuardedRead() {}

  /** What the read gives, or null if it failed. */
  static @Nullable ByteString orNull(Supplier<ByteString> read) {
    try {
      return read.get();
    } catch (DamagedDiskException e) {
      throw e;
    } catch (RuntimeException e) {
      LOG.error("a read failed", e);
      return null;
    }
  }

  /** A query's result, or a refusal if it failed. */
  static ByteString orRefusal(Supplier<ByteString> query) {
    return Objects.requireNonNullElse(orNull(query), FAILED);
  }
}
