package gavel.consensus;

import static gavel.consensus.Invariant.check;

import gavel.consensus.Ready.Outgoing;
import gavel.protocol.raft.Entry;
import gavel.protocol.raft.HardState;
import gavel.protocol.raft.RaftMessage;
import gavel.protocol.raft.Save;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects work for the host, and holds each message until the writes behind it are synced. */
final class RaftOutput {
  // Reached only on a stalled disk. Dropping a message is always safe.
  private static final int MAX_HELD = 1024;

  private record Held(long saveId, Outgoing outgoing) {}

  private final RaftLog log;
  private final List<Held> held = new ArrayList<>();
  private final List<Outgoing> sendable = new ArrayList<>();
  private final List<String> snapshotsWanted = new ArrayList<>();
  private @Nullable HardState unsavedHardState;
  private long lastSaveId;
  private long hardStateSaveId;
  private long syncedSaveId;

  RaftOutput(RaftLog log) {
    this.log = log;
  }

  void save(HardState state) {
    unsavedHardState = state;
    hardStateSaveId = lastSaveId + 1;
  }

  boolean isHardStateSynced() {
    return hardStateSaveId <= syncedSaveId;
  }

  /** A message states the sender's term and provenness, so it waits for those. */
  void send(String to, RaftMessage message) {
    sendAfter(hardStateSaveId, new Outgoing(to, message));
  }

  /** Only for a message that states neither. */
  void sendAtOnce(String to, RaftMessage message) {
    sendable.add(new Outgoing(to, message));
  }

  /** Also waits until the log is synced through an index. */
  void sendOnceSynced(long index, String to, RaftMessage message) {
    long logSaveId = index <= log.synced() ? 0 : log.hasUnsaved() ? lastSaveId + 1 : lastSaveId;
    sendAfter(Math.max(hardStateSaveId, logSaveId), new Outgoing(to, message));
  }

  private void sendAfter(long saveId, Outgoing outgoing) {
    if (saveId <= syncedSaveId) {
      sendable.add(outgoing);
    } else if (held.size() < MAX_HELD) {
      held.add(new Held(saveId, outgoing));
    }
  }

  void dropMessages() {
    held.clear();
    sendable.clear();
  }

  void wantSnapshot(String peer) {
    snapshotsWanted.add(peer);
  }

  void saved(long saveId) {
    check(saveId <= lastSaveId, "only a save that was handed out is synced");
    syncedSaveId = Math.max(syncedSaveId, saveId);
    log.saved(saveId);
    for (Held message : held) {
      if (message.saveId() <= saveId) {
        sendable.add(message.outgoing());
      }
    }
    held.removeIf(message -> message.saveId() <= saveId);
  }

  Ready drain(List<Entry> committed, List<Long> reads) {
    Save save = takeSave();
    if (save == null
        && sendable.isEmpty()
        && committed.isEmpty()
        && reads.isEmpty()
        && snapshotsWanted.isEmpty()) {
      return Ready.NOTHING;
    }
    return new Ready(save, lastSaveId, take(sendable), committed, reads, take(snapshotsWanted));
  }

  private @Nullable Save takeSave() {
    if (unsavedHardState == null && !log.hasUnsaved()) {
      return null;
    }
    Save.Builder save = Save.newBuilder();
    if (unsavedHardState != null) {
      save.setHardState(unsavedHardState);
      unsavedHardState = null;
    }
    log.takeUnsaved(save, ++lastSaveId);
    return save.build();
  }

  private static <T> List<T> take(List<T> items) {
    List<T> taken = List.copyOf(items);
    items.clear();
    return taken;
  }
}
