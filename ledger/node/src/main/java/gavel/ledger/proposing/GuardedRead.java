package gavel.ledger.proposing;

import com.google.protobuf.ByteString;
import gavel.ledger.disk.DamagedDiskException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a read that throws from stopping the node, since its gateway would repeat it at each
 * successor. A damaged disk still does: that is this node's alone, and a restart mends it.
 */
public final class GuardedRead {
  private static final Logger LOG = LoggerFactory.getLogger(GuardedRead.class);

  private GuardedRead() {}

  /** What the read gives, or null if it failed. */
  public static @Nullable ByteString orNull(Supplier<ByteString> read) {
    try {
      return read.get();
    } catch (DamagedDiskException e) {
      throw e;
    } catch (RuntimeException e) {
      LOG.error("a read failed", e);
      return null;
    }
  }
}
