package gavel.ledger;

import com.google.protobuf.UnsafeByteOperations;
import gavel.ledger.disk.Database;
import gavel.protocol.raft.RaftMessage;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.SnapshotAck;
import gavel.protocol.wire.SnapshotChunk;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Streams a replica's state to peers, one acknowledged chunk at a time. */
final class SnapshotSender {
  private static final int RESEND_TICKS = 500 / Replicas.TICK_MILLIS;

  /** Either end gives up on a stream after this much silence. */
  static final int GIVE_UP_TICKS = 5000 / Replicas.TICK_MILLIS;

  private final int shard;
  private final Services services;
  private final Map<String, Stream> streams = new TreeMap<>();

  private final class Stream {
    final String peer;
    final Database.Cursor cursor;
    final RaftMessage install;
    final long transfer = services.random().nextLong();
    @Nullable SnapshotChunk unacknowledged;
    int silentTicks;

    Stream(String peer, Database.Cursor cursor, RaftMessage install) {
      this.peer = peer;
      this.cursor = cursor;
      this.install = install;
    }

    void sendChunk(int sequence) {
      var chunk =
          SnapshotChunk.newBuilder().setShard(shard).setTransfer(transfer).setSequence(sequence);
      int bytes = 0;
      while (bytes < services.settings().snapshotChunkBytes() && !chunk.hasInstall()) {
        if (cursor.next()) {
          var key = UnsafeByteOperations.unsafeWrap(cursor.key());
          var value = UnsafeByteOperations.unsafeWrap(cursor.value());
          chunk.addPairs(SnapshotChunk.Pair.newBuilder().setKey(key).setValue(value));
          bytes += key.size() + value.size();
        } else {
          chunk.setInstall(install);
        }
      }
      unacknowledged = chunk.build();
      silentTicks = 0;
      send();
    }

    void send() {
      services.peers().send(peer, Message.newBuilder().setSnapshotChunk(unacknowledged).build());
    }
  }

  SnapshotSender(int shard, Services services) {
    this.shard = shard;
    this.services = services;
  }

  /** Starts streaming the state as it is now, unless the peer is already being sent one. */
  void start(String peer, ShardState state, RaftMessage install) {
    if (!streams.containsKey(peer)) {
      var stream = new Stream(peer, state.space().snapshot(), install);
      streams.put(peer, stream);
      stream.sendChunk(0);
    }
  }

  void acknowledged(String peer, SnapshotAck ack) {
    Stream stream = streams.get(peer);
    SnapshotChunk chunk = stream == null ? null : stream.unacknowledged;
    if (stream == null
        || chunk == null
        || chunk.getTransfer() != ack.getTransfer()
        || chunk.getSequence() != ack.getSequence()) {
      return;
    }
    if (chunk.hasInstall()) {
      streams.remove(peer);
      stream.cursor.close();
    } else {
      stream.sendChunk(chunk.getSequence() + 1);
    }
  }

  void tick() {
    for (var open = streams.values().iterator(); open.hasNext(); ) {
      Stream stream = open.next();
      if (++stream.silentTicks >= GIVE_UP_TICKS) {
        open.remove();
        stream.cursor.close();
      } else if (stream.silentTicks % RESEND_TICKS == 0) {
        stream.send();
      }
    }
  }

  /** The index of the oldest state being streamed. Its receiver needs every later entry. */
  long oldestIndex() {
    return streams.values().stream()
        .mapToLong(stream -> stream.install.getSnapshot().getIndex())
        .min()
        .orElse(Long.MAX_VALUE);
  }
}
