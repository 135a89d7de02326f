package gavel.consensus;

import static gavel.consensus.Invariant.check;

import com.google.protobuf.ByteString;
import gavel.protocol.raft.Append;
import gavel.protocol.raft.Entry;
import gavel.protocol.raft.Membership;
import gavel.protocol.raft.Position;
import gavel.protocol.raft.Save;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The log's tail in memory, and how far it is saved, synced, committed and applied. */
final class RaftLog {
  /** Raft's order of logs by their last entries, from outdated to up to date. */
  static final Comparator<Position> RECENCY =
      Comparator.comparingLong(Position::getTerm).thenComparingLong(Position::getIndex);

  /** What the heap spends on an entry beyond its encoded bytes. An idle shard's are under 20. */
  static final int ENTRY_OVERHEAD = 128;

  private record Spilled(int entryBytes, Supplier<ByteString> command) {}

  private final List<Entry> entries = new ArrayList<>();
  // The commands that the host keeps, by index. Their entries here are emptied.
  private final NavigableMap<Long, Spilled> spilled = new TreeMap<>();
  // The membership at the base, and each later one, by index.
  private final NavigableMap<Long, Membership> memberships = new TreeMap<>();
  // For each save under way, by id: how much of today's log it makes durable.
  private final NavigableMap<Long, Long> syncing = new TreeMap<>();
  private Position base = Position.getDefaultInstance();
  private boolean resetUnsaved;
  private boolean commitUnsaved;
  private long handedToDisk;
  private long synced;
  private long commit;
  private long applied;
  private long bytes;

  RaftLog() {
    memberships.put(0L, base.getMembership());
  }

  /** Ends start-up: everything so far came from the disk. */
  void open(long appliedByHost) {
    check(
        baseIndex() <= appliedByHost && appliedByHost <= lastIndex(),
        "the applied state lies within the saved log");
    resetUnsaved = false;
    handedToDisk = lastIndex();
    synced = lastIndex();
    commit = appliedByHost;
    applied = appliedByHost;
  }

  long baseIndex() {
    return base.getIndex();
  }

  long lastIndex() {
    return baseIndex() + entries.size();
  }

  long synced() {
    return synced;
  }

  long commit() {
    return commit;
  }

  long applied() {
    return applied;
  }

  long bytes() {
    return bytes + (long) ENTRY_OVERHEAD * entries.size();
  }

  long termAt(long index) {
    return index == baseIndex() ? base.getTerm() : held(index).getTerm();
  }

  boolean holds(long index, long term) {
    return baseIndex() <= index && index <= lastIndex() && termAt(index) == term;
  }

  /** Whether no log that holds what is committed here can hold this position too. */
  boolean rulesOut(Position position) {
    return rulesOut(position.getIndex(), position.getTerm());
  }

  boolean rulesOut(Entry entry) {
    return rulesOut(entry.getIndex(), entry.getTerm());
  }

  boolean rulesOut(Append append) {
    long previous = append.getPreviousIndex();
    int committed = Math.clamp(commit - previous, 0, append.getEntriesCount());
    return rulesOut(previous, append.getPreviousTerm())
        || (committed > 0
            && rulesOut(previous + committed, append.getEntries(committed - 1).getTerm()));
  }

  /** Terms never fall along a log, which tells something even of entries that are not here. */
  private boolean rulesOut(long index, long term) {
    if (index < baseIndex()) {
      return term > base.getTerm();
    }
    return index <= commit ? term != termAt(index) : term < termAt(commit);
  }

  /**
   * The last index up to {@code limit} whose term is at most {@code term}, or one below the base.
   */
  long lastAtOrBelow(long limit, long term) {
    long index = Math.min(limit, lastIndex());
    while (index >= baseIndex() && termAt(index) > term) {
      index--;
    }
    return index;
  }

  Membership membership() {
    return membershipAt(lastIndex());
  }

  Membership membershipAt(long index) {
    return Objects.requireNonNull(memberships.floorEntry(index)).getValue();
  }

  /** Where the membership in force was logged, or the base if that is later. */
  long membershipIndex() {
    return memberships.lastKey();
  }

  Position positionAt(long index) {
    return Position.newBuilder()
        .setIndex(index)
        .setTerm(termAt(index))
        .setMembership(membershipAt(index))
        .build();
  }

  Position last() {
    return positionAt(lastIndex());
  }

  /** The entries in {@code (previous, through]}, or as many as fit, but at least one if any. */
  Append.Builder slice(long previous, long through, int maxBytes) {
    Append.Builder append =
        Append.newBuilder().setPreviousIndex(previous).setPreviousTerm(termAt(previous));
    long size = 0;
    for (long index = previous + 1; index <= through; index++) {
      size += sizeOf(held(index));
      if (size > maxBytes && index > previous + 1) {
        break;
      }
      append.addEntries(entry(index));
    }
    return append;
  }

  void add(Entry entry) {
    check(entry.getIndex() == lastIndex() + 1, "entries are consecutive");
    check(entry.getTerm() >= termAt(lastIndex()), "terms never fall along the log");
    entries.add(entry);
    bytes += entry.getSerializedSize();
    if (entry.hasMembership()) {
      memberships.put(entry.getIndex(), entry.getMembership());
    }
  }

  /** Takes entries whose predecessor is known to match, replacing any that conflict with them. */
  void merge(List<Entry> offered) {
    for (Entry entry : offered) {
      if (entry.getIndex() >= baseIndex() && !holds(entry.getIndex(), entry.getTerm())) {
        truncateAfter(entry.getIndex() - 1);
        add(entry);
      }
    }
  }

  void truncateAfter(long index) {
    check(index >= commit, "a committed entry is never replaced");
    check(baseIndex() <= index && index <= lastIndex(), "the log has no gaps");
    if (index == lastIndex()) {
      return;
    }
    drop(range(index, lastIndex()));
    memberships.tailMap(index, false).clear();
    handedToDisk = Math.min(handedToDisk, index);
    synced = Math.min(synced, index);
    syncing.replaceAll((_, through) -> Math.min(through, index));
  }

  /** Drops every entry and continues after an applied position. */
  void reset(Position position) {
    drop(entries);
    memberships.clear();
    rebase(position);
    resetUnsaved = true;
    syncing.clear();
    synced = 0;
    handedToDisk = baseIndex();
    // While saves are being folded nothing counts as committed; open() settles that.
    commit = 0;
    applied = 0;
  }

  /** Like {@link #reset}, for a state that the host now holds. */
  void restartAt(Position position) {
    reset(position);
    commit = baseIndex();
    applied = baseIndex();
  }

  void compact(long index) {
    check(index <= applied, "only applied entries are compacted");
    if (index > baseIndex()) {
      Position position = positionAt(index);
      drop(range(baseIndex(), index));
      memberships.headMap(index, true).clear();
      rebase(position);
    }
  }

  void commitThrough(long index) {
    check(index <= lastIndex(), "only entries in the log are committed");
    long change = membershipIndex();
    // Until a disk shows that a removal has committed, a survey may wait for the removed voter.
    commitUnsaved |= commit < change && change <= index && removesAVoter(change);
    commit = Math.max(commit, index);
  }

  private boolean removesAVoter(long index) {
    return membershipAt(index).getVotersCount() < membershipAt(index - 1).getVotersCount();
  }

  List<Entry> takeCommitted(long maxBytes) {
    if (!hasUnapplied() || maxBytes == 0) {
      return List.of();
    }
    List<Entry> taken = new ArrayList<>();
    for (long size = 0; size < maxBytes && hasUnapplied(); applied++) {
      taken.add(entry(applied + 1));
      size += taken.getLast().getSerializedSize();
    }
    return taken;
  }

  void giveBack(long appliedByHost) {
    check(baseIndex() <= appliedByHost && appliedByHost <= applied, "only taken entries return");
    applied = appliedByHost;
  }

  boolean hasUnapplied() {
    return Math.min(commit, synced) > applied;
  }

  long unappliedBytes(long through, long enough) {
    long size = 0;
    for (long index = Math.min(through, lastIndex()); index > applied && size < enough; index--) {
      size += sizeOf(held(index));
    }
    return size;
  }

  boolean hasUnsaved() {
    return resetUnsaved || commitUnsaved || handedToDisk < lastIndex();
  }

  void takeUnsaved(Save.Builder save, long saveId) {
    if (resetUnsaved) {
      save.setReset(base);
    }
    save.addAllEntries(range(handedToDisk, lastIndex())).setCommit(commit);
    resetUnsaved = false;
    commitUnsaved = false;
    handedToDisk = lastIndex();
    syncing.put(saveId, lastIndex());
  }

  void saved(long saveId) {
    Map.Entry<Long, Long> newest = syncing.floorEntry(saveId);
    if (newest != null) {
      synced = Math.max(synced, newest.getValue());
      syncing.headMap(saveId, true).clear();
    }
  }

  Save.Builder checkpoint(long index) {
    check(baseIndex() <= index && index <= applied, "a checkpoint is at an applied entry");
    check(!hasSpilledAfter(index), "a checkpoint has every command");
    return Save.newBuilder()
        .setCheckpoint(positionAt(index))
        .setCommit(commit)
        .addAllEntries(range(index, lastIndex()));
  }

  void spill(long index, Supplier<ByteString> command) {
    Entry emptied = held(index).toBuilder().clearCommand().build();
    spilled.put(index, new Spilled(sizeOf(held(index)), command));
    range(index - 1, index).set(0, emptied);
  }

  boolean hasSpilledAfter(long index) {
    return spilled.higherKey(index) != null;
  }

  Entry entry(long index) {
    Entry entry = held(index);
    Spilled rest = spilled.isEmpty() ? null : spilled.get(index);
    return rest == null ? entry : entry.toBuilder().setCommand(rest.command().get()).build();
  }

  private int sizeOf(Entry held) {
    Spilled rest = spilled.isEmpty() ? null : spilled.get(held.getIndex());
    return rest == null ? held.getSerializedSize() : rest.entryBytes();
  }

  private Entry held(long index) {
    return entries.get((int) (index - baseIndex() - 1));
  }

  private List<Entry> range(long after, long through) {
    return entries.subList((int) (after - baseIndex()), (int) (through - baseIndex()));
  }

  private void drop(List<Entry> range) {
    for (Entry entry : range) {
      bytes -= sizeOf(entry);
    }
    if (!spilled.isEmpty()) {
      range.forEach(entry -> spilled.remove(entry.getIndex()));
    }
    range.clear();
  }

  private void rebase(Position position) {
    base = position;
    memberships.put(position.getIndex(), position.getMembership());
  }
}
