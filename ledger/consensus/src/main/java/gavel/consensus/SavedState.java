package gavel.consensus;

import com.google.protobuf.ByteString;
import gavel.protocol.raft.Entry;
import gavel.protocol.raft.HardState;
import gavel.protocol.raft.Membership;
import gavel.protocol.raft.Position;
import gavel.protocol.raft.Save;
import java.util.Collection;
import java.util.Optional;
import java.util.function.Supplier;

/** A replica's durable state, rebuilt at start-up by folding its saves in order. */
public final class SavedState {
  final RaftLog log = new RaftLog();
  HardState hardState = HardState.getDefaultInstance();
  Membership founders = Membership.getDefaultInstance();
  boolean distrusted;
  long commit;

  private SavedState() {}

  /** An unproven replica that knows no members, and waits to hear from some. */
  public static SavedState empty() {
    return new SavedState();
  }

  /**
   * An empty replica of a new group. It is unproven like any other, so if the group turns out to
   * exist already, it recovers the group's log.
   */
  public static SavedState founding(Collection<String> voters) {
    SavedState state = new SavedState();
    state.founders = Members.ofVoters(voters);
    return state;
  }

  /**
   * The first save of each voter of a group restored from a backup. Like any other, it is proven
   * only for as long as a witness speaks for it.
   *
   * @param applied the restored state's applied index
   * @param term higher than any term that the old group can have reached
   */
  public static Save restoring(long applied, long term, Collection<String> voters) {
    if (applied < 1 || term < 1) {
      throw new IllegalArgumentException("a restored group starts after index 0 and term 0");
    }
    return Save.newBuilder()
        .setHardState(HardState.newBuilder().setTerm(term).setProven(true))
        .setReset(
            Position.newBuilder()
                .setIndex(applied)
                .setTerm(term)
                .setMembership(Members.ofVoters(voters)))
        .build();
  }

  /** Takes the next save. The first is the replica's first ever, or a checkpoint. */
  public void fold(Save save) {
    if (save.hasHardState()) {
      hardState = save.getHardState();
    }
    if (save.hasReset()) {
      log.reset(save.getReset());
    }
    if (save.hasCheckpoint()) {
      Position base = save.getCheckpoint();
      if (base.getIndex() > 0 && log.holds(base.getIndex(), base.getTerm())) {
        log.truncateAfter(base.getIndex());
      } else {
        log.reset(base);
      }
    }
    if (save.getEntriesCount() > 0) {
      log.truncateAfter(save.getEntries(0).getIndex() - 1);
      save.getEntriesList().forEach(log::add);
    }
    commit = save.getCommit();
  }

  /** Lets go of an entry's command, which the host keeps off the heap and can read back. */
  public void spill(long index, Supplier<ByteString> command) {
    log.spill(index, command);
  }

  /** Drops the entries up to one that the host has applied. No save may follow. */
  public void startAfter(long applied) {
    log.open(applied);
    log.compact(applied);
  }

  /**
   * Declares that the disk may have forgotten a sync, so that the replica starts unproven. Its
   * first save records that: until then, no witness may speak for this disk.
   */
  public void distrust() {
    distrusted = true;
  }

  public boolean proven() {
    return hardState.getProven() && !distrusted;
  }

  public boolean removed() {
    return hardState.getRemoved();
  }

  /** The last entry with a command at or before this index, if the log has one. */
  public Optional<Entry> lastCommandThrough(long index) {
    for (long at = Math.min(index, lastIndex()); at > baseIndex(); at--) {
      if (log.entry(at).hasCommand()) {
        return Optional.of(log.entry(at));
      }
    }
    return Optional.empty();
  }

  public long baseIndex() {
    return log.baseIndex();
  }

  public long lastIndex() {
    return log.lastIndex();
  }
}
