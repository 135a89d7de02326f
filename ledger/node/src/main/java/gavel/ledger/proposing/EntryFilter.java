package gavel.ledger.proposing;

import com.google.protobuf.ByteString;
import gavel.protocol.disk.Batch;
import org.jspecify.annotations.Nullable;

/** An owner's say in what goes into one entry of the log. */
public interface EntryFilter {
  /** Takes every command. */
  EntryFilter NONE = new EntryFilter() {};

  /** Gives the filter for each entry. */
  interface Source {
    /**
     * Adds the owner's own fields to an entry that has its stamp.
     *
     * @param followsOthers whether earlier entries have yet to be applied
     */
    EntryFilter begin(Batch.Builder entry, boolean followsOthers);
  }

  /** Whether further commands must go into another entry. */
  default boolean isFull() {
    return false;
  }

  /** The answer to a command that need not be logged, which gets it when the entry commits. */
  default @Nullable ByteString knownAnswer(CommandQueue.Waiting command) {
    return null;
  }
}
