package gavel.consensus;

import gavel.protocol.raft.Entry;
import gavel.protocol.raft.RaftMessage;
import gavel.protocol.raft.Save;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The work that a replica hands to its host. The package description gives the order.
 *
 * @param save what to make durable, if anything
 * @param saveId what to pass to {@link Raft#saved} once {@code save} is synced
 * @param messages what to send now
 * @param committed what to apply; entries with no command only advance the applied index
 * @param reads the ids of the reads that may be answered once {@code committed} is applied
 * @param snapshotsWanted the peers that need a snapshot. A peer is listed again each election
 *     timeout for as long as it needs one, so a failed stream needs no report.
 */
public record Ready(
    @Nullable Save save,
    long saveId,
    List<Outgoing> messages,
    List<Entry> committed,
    List<Long> reads,
    List<String> snapshotsWanted) {

  static final Ready NOTHING = new Ready(null, 0, List.of(), List.of(), List.of(), List.of());

  /** A message and the replica that it is for. */
  public record Outgoing(String to, RaftMessage message) {}

  public boolean isEmpty() {
    return save == null
        && messages.isEmpty()
        && committed.isEmpty()
        && reads.isEmpty()
        && snapshotsWanted.isEmpty();
  }
}
