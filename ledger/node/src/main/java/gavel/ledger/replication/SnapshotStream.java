package gavel.ledger.replication;

import com.google.protobuf.UnsafeByteOperations;
import gavel.ledger.clocks.Ticker;
import gavel.ledger.disk.Database;
import gavel.protocol.raft.RaftMessage;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.SnapshotAck;
import gavel.protocol.wire.SnapshotChunk;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/** One shard's state on its way to one peer. Chunks are sent again until they are acknowledged. */
final class SnapshotStream {
  private static final int RESEND_TICKS = 500 / Ticker.TICK_MILLIS;

  /** Either end gives up on a stream after this much silence. */
  static final int GIVE_UP_TICKS = 5000 / Ticker.TICK_MILLIS;

  final int shard;
  final String peer;

  /** Whether the shard is short of a working voter, and is not just being moved. */
  boolean urgent;

  private final Database database;
  private final Database.Cursor cursor;
  private final RaftMessage install;
  private final long transfer;
  private final Consumer<Message> link;
  private final Deque<SnapshotChunk> unacknowledged = new ArrayDeque<>();
  private int reading;
  private int sent;
  private boolean accepted;
  private boolean allSent;
  private boolean lost;
  private int silentTicks;

  SnapshotStream(
      int shard,
      String peer,
      Database database,
      Database.Cursor cursor,
      RaftMessage install,
      long transfer,
      Consumer<Message> link) {
    this.shard = shard;
    this.peer = peer;
    this.database = database;
    this.cursor = cursor;
    this.install = install;
    this.transfer = transfer;
    this.link = link;
  }

  /** The index of the state that it carries. */
  long index() {
    return install.getSnapshot().getIndex();
  }

  /** Until the receiver has shown that it wants this stream, it gets only the first chunk. */
  boolean hasRoom(int window) {
    return !allSent && reading + unacknowledged.size() < (accepted ? window : 1);
  }

  /** Has a chunk read off the loop, sends it, and runs {@code done}. */
  void sendNext(int maxBytes, Runnable done) {
    reading++;
    var chunk = SnapshotChunk.newBuilder().setShard(shard).setTransfer(transfer);
    database.inBackground(
        () -> read(chunk, maxBytes),
        () -> {
          reading--;
          if (!allSent) {
            allSent = chunk.hasInstall();
            unacknowledged.add(chunk.setSequence(sent++).build());
            transmit(unacknowledged.getLast());
          }
          done.run();
        });
  }

  private void read(SnapshotChunk.Builder chunk, int maxBytes) {
    for (int bytes = 0; bytes < maxBytes; ) {
      if (!cursor.next()) {
        chunk.setInstall(install);
        return;
      }
      var key = UnsafeByteOperations.unsafeWrap(cursor.key());
      var value = UnsafeByteOperations.unsafeWrap(cursor.value());
      chunk.addPairs(SnapshotChunk.Pair.newBuilder().setKey(key).setValue(value));
      bytes += key.size() + value.size();
    }
  }

  /** An acknowledgement covers the earlier chunks too. */
  void acknowledged(SnapshotAck ack) {
    if (ack.hasLostTransfer()) {
      lost |= ack.getLostTransfer() == transfer;
    } else if (ack.getTransfer() == transfer
        && unacknowledged.removeIf(chunk -> chunk.getSequence() <= ack.getSequence())) {
      accepted = true;
      silentTicks = 0;
    }
  }

  void tick() {
    if (!unacknowledged.isEmpty() && ++silentTicks % RESEND_TICKS == 0) {
      unacknowledged.forEach(this::transmit);
    }
  }

  /** Whether it has been installed, or given up. */
  boolean isOver() {
    return isDelivered() || lost || silentTicks >= GIVE_UP_TICKS;
  }

  boolean isDelivered() {
    return allSent && unacknowledged.isEmpty();
  }

  void close() {
    database.inBackground(cursor::close, () -> {});
  }

  private void transmit(SnapshotChunk chunk) {
    link.accept(Message.newBuilder().setSnapshotChunk(chunk).build());
  }
}
