package gavel.ledger.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import gavel.ledger.disk.Database;
import gavel.ledger.disk.JoinedCursor;
import gavel.ledger.disk.Keyspace;
import gavel.ledger.disk.ShardPacks;
import gavel.ports.Results;
import gavel.ports.StateMachine;
import gavel.protocol.archive.ArchiveNote;
import gavel.protocol.disk.Applied;
import gavel.protocol.disk.Batch;
import gavel.protocol.raft.Entry;

/** What one replica has applied: a state machine over a keyspace, and how far it has got. */
public final class ShardState {
  /** The key of the {@link Applied} record in every keyspace. */
  public static final byte[] APPLIED = Keyspace.APPLIED.toByteArray();

  /** The key of the last entry that had a note. */
  private static final byte[] NOTE = {0, 1};

  private final Keyspace keyspace;
  private final ShardPacks packs;
  private final StateMachine machine;
  private long index;
  private long stamp;
  private Entry noteEntry = Entry.getDefaultInstance();
  private ArchiveNote note = ArchiveNote.getDefaultInstance();

  public ShardState(int shard, Keyspace keyspace, StateMachine machine) {
    this.keyspace = keyspace;
    this.machine = machine;
    packs = keyspace.packs(shard);
    byte[] saved = keyspace.get(APPLIED);
    if (saved != null) {
      try {
        Applied applied = Applied.parseFrom(saved);
        index = applied.getIndex();
        stamp = applied.getStamp();
        byte[] noted = keyspace.get(NOTE);
        if (noted != null) {
          remember(Entry.parseFrom(noted));
        }
      } catch (InvalidProtocolBufferException e) {
        throw new IllegalStateException("shard " + shard + " has an unreadable applied index", e);
      }
    }
  }

  /** Applies the next entry, and returns its commands' results. */
  public Results apply(Entry entry) {
    if (entry.getIndex() != index + 1) {
      throw new IllegalStateException("entry " + entry.getIndex() + " follows " + index);
    }
    Results results = Results.NONE;
    if (entry.hasCommand()) {
      Batch batch = batchOf(entry);
      if (batch.getStamp() < stamp) {
        throw new IllegalStateException("time goes back at entry " + entry.getIndex());
      }
      stamp = batch.getStamp();
      results = machine.apply(entry.getTerm(), batch);
    }
    if (entry.hasNote()) {
      remember(entry);
      keyspace.put(NOTE, entry.toByteArray());
    }
    index = entry.getIndex();
    keyspace.put(
        APPLIED, Applied.newBuilder().setIndex(index).setStamp(stamp).build().toByteArray());
    return results;
  }

  static Batch batchOf(Entry entry) {
    try {
      return Batch.parseFrom(entry.getCommand());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("entry " + entry.getIndex() + " is unreadable", e);
    }
  }

  /** The stamp of an entry that has commands, or else 0. */
  public static long stampOf(Entry entry) {
    return entry.hasCommand() ? batchOf(entry).getStamp() : 0;
  }

  private void remember(Entry entry) {
    try {
      note = ArchiveNote.parseFrom(entry.getNote());
      noteEntry = entry;
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(
          "the note in entry " + entry.getIndex() + " is unreadable", e);
    }
  }

  /** The last that was applied, or an empty one. */
  public ArchiveNote note() {
    return note;
  }

  public Entry noteEntry() {
    return noteEntry;
  }

  /** The oldest format whose nodes can read this state and its log. */
  public int format() {
    return machine.format();
  }

  public Keyspace keyspace() {
    return keyspace;
  }

  public ShardPacks packs() {
    return packs;
  }

  /** A replica votes without them. It cannot yet give a past sale, or a whole copy. */
  public boolean lacksPacks() {
    return machine.lastPack() > 0 && !packs.isAuditedFor(keyspace);
  }

  /** Every pair and then every pack that is held, as they are now. */
  public Database.Cursor snapshotWithPacks() {
    return new JoinedCursor(keyspace.snapshot(), packs.snapshot());
  }

  /** Keeps a sound copy of a pack if it is needed, and returns whether it was. */
  public boolean takePack(ByteString id, byte[] pack) {
    boolean needed = machine.refersToPack(id) && !packs.holds(id);
    if (needed) {
      packs.put(id, pack);
    }
    return needed;
  }

  /** Notes that the node's shelf has a pack that is needed. */
  public void takeAsCold(ByteString id) {
    if (needsPack(id)) {
      packs.setCold(id);
    }
  }

  public boolean needsPack(ByteString id) {
    return machine.refersToPack(id) && !packs.copyOf(id).isSafe();
  }

  public StateMachine machine() {
    return machine;
  }

  public long index() {
    return index;
  }

  /** The stamp of the last batch applied. */
  public long stamp() {
    return stamp;
  }
}
