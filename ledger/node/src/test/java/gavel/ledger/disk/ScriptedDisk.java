package gavel.ledger.disk;

import com.google.protobuf.ByteString;
import gavel.protocol.disk.Applied;
import gavel.protocol.disk.Batch;
import gavel.protocol.disk.ShardSave;
import gavel.protocol.disk.WalBatch;
import gavel.protocol.raft.Entry;
import gavel.protocol.raft.Save;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A disk with one shard, whose log syncs at once and whose database flushes when a test says. */
public final class ScriptedDisk implements Wal, Database, Witness {
  static final String NODE = "ledger-1";
  static final int SHARD = 1;
  static final int MEBIBYTE = 1 << 20;

  private static final ByteString COMMAND =
      Batch.newBuilder()
          .addCommands(ByteString.copyFrom(new byte[MEBIBYTE - 1024]))
          .build()
          .toByteString();

  final List<WalBatch> batches = new ArrayList<>();
  final List<Runnable> flushes = new ArrayList<>();
  public final List<Runnable> background = new ArrayList<>();
  public final List<Long> keyspaces = new ArrayList<>();
  Consumer<Runnable> onSync = Runnable::run;
  long applied;
  long spilledBytes;
  long appliedStamp;
  int trims;

  /** A save of entries that each take nearly a mebibyte. */
  static ShardSave entries(long term, long first, long last) {
    Save.Builder save = Save.newBuilder();
    for (long index = first; index <= last; index++) {
      save.addEntries(Entry.newBuilder().setTerm(term).setIndex(index).setCommand(COMMAND));
    }
    return ShardSave.newBuilder().setShard(SHARD).setKeyspace(1).setSave(save).build();
  }

  Disk disk() {
    return new Disk(this, this, this);
  }

  @Override
  public void replay(Consumer<WalBatch> reader) {
    batches.forEach(reader);
  }

  @Override
  public void append(WalBatch batch, Runnable synced) {
    batches.add(batch);
    onSync.accept(synced);
  }

  @Override
  public Supplier<ByteString> spill(ByteString bytes) {
    spilledBytes += bytes.size();
    return () -> bytes;
  }

  @Override
  public long footprint(WalBatch batch) {
    return batch.getSerializedSize();
  }

  @Override
  public void keepNewest(int segments) {
    trims++;
  }

  @Override
  public byte @Nullable [] get(long keyspace, byte[] key) {
    return keyspace == Keyspaces.LOCAL
        ? null
        : Applied.newBuilder().setIndex(applied).setStamp(appliedStamp).build().toByteArray();
  }

  @Override
  public List<Long> keyspaces() {
    return List.copyOf(keyspaces);
  }

  @Override
  public void write(List<Changes> changes, boolean durable, Runnable done) {
    if (durable) {
      flushes.add(done);
    } else {
      done.run();
    }
  }

  @Override
  public Cursor cursor(long keyspace, byte[] from, byte @Nullable [] to) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void load(Changes sorted, boolean last, Runnable done) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void inBackground(Runnable work, Runnable done) {
    background.add(work);
    background.add(done);
  }

  @Override
  public void clear(long keyspace) {
    keyspaces.remove(Long.valueOf(keyspace));
  }

  @Override
  public long read() {
    return NONE;
  }

  @Override
  public void write(long batchId) {}

  @Override
  public long ranAt() {
    return NONE;
  }

  @Override
  public void setRanAt(long wallMillis) {}
}
