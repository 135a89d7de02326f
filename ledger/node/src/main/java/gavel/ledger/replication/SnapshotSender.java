package gavel.ledger.replication;

import gavel.ledger.disk.Database;
import gavel.ledger.peers.Peers;
import gavel.ports.Loop;
import gavel.protocol.raft.RaftMessage;
import gavel.protocol.wire.SnapshotAck;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Streams all of a node's snapshots. A repair goes as fast as its receiver stores it. Planned moves
 * take turns to send one chunk, and rest in between.
 */
public final class SnapshotSender {
  /** The chunks in flight, shared among the streams. Heartbeats may queue behind them. */
  private static final int WINDOW = 32;

  /** A move rests this many times as long as its chunk took to read, so more on a busy machine. */
  private static final int REST_MULTIPLE = 3;

  private static final long LONGEST_REST_NANOS = 50_000_000;

  private record Delivered(int shard, long index, long keptUntil) {}

  private final Loop loop;
  private final RandomGenerator random;
  private final Database database;
  private final Peers peers;
  private final int chunkBytes;

  /** Of the moves, the one served longest ago comes first. */
  private final List<SnapshotStream> streams = new ArrayList<>();

  /** Streams that have just ended. Their receivers have yet to ask for the entries that follow. */
  private final List<Delivered> delivered = new ArrayList<>();

  private long ticks;
  private boolean resting;

  public SnapshotSender(
      Loop loop, RandomGenerator random, Database database, Peers peers, int chunkBytes) {
    this.loop = loop;
    this.random = random;
    this.database = database;
    this.peers = peers;
    this.chunkBytes = chunkBytes;
  }

  /** Starts streaming the state as it is now, unless the peer is already being sent this shard. */
  void start(int shard, String peer, ShardState state, RaftMessage install, boolean urgent) {
    SnapshotStream stream = find(shard, peer);
    if (stream == null) {
      stream =
          new SnapshotStream(
              shard,
              peer,
              database,
              state.keyspace().snapshot(),
              install,
              random.nextLong(),
              message -> peers.send(peer, message));
      streams.add(stream);
    }
    stream.urgent = urgent;
    fillWindows();
  }

  public void acknowledged(String peer, SnapshotAck ack) {
    SnapshotStream stream = find(ack.getShard(), peer);
    if (stream != null) {
      stream.acknowledged(ack);
      fillWindows();
    }
  }

  void tick() {
    ticks++;
    if (streams.isEmpty() && delivered.isEmpty()) {
      return;
    }
    delivered.removeIf(done -> done.keptUntil() <= ticks);
    streams.forEach(SnapshotStream::tick);
    for (SnapshotStream over : streams.stream().filter(SnapshotStream::isOver).toList()) {
      streams.remove(over);
      over.close();
      if (over.isDelivered()) {
        delivered.add(
            new Delivered(over.shard, over.index(), ticks + SnapshotStream.GIVE_UP_TICKS));
      }
    }
    fillWindows();
  }

  /** The index of the oldest state on its way. Its receiver needs every later entry. */
  long oldestIndex(int shard) {
    return LongStream.concat(
            streams.stream().filter(each -> each.shard == shard).mapToLong(SnapshotStream::index),
            delivered.stream().filter(each -> each.shard() == shard).mapToLong(Delivered::index))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private void fillWindows() {
    for (SnapshotStream stream : List.copyOf(streams)) {
      int window = Math.ceilDiv(WINDOW, streams.size());
      while (stream.urgent && stream.hasRoom(window)) {
        stream.sendNext(chunkBytes, () -> {});
      }
      if (!stream.urgent && !resting && stream.hasRoom(window)) {
        sendAndRest(stream);
      }
    }
  }

  private void sendAndRest(SnapshotStream stream) {
    resting = true;
    streams.remove(stream);
    streams.add(stream);
    long start = loop.nanos();
    stream.sendNext(
        chunkBytes,
        () ->
            loop.schedule(
                Math.min(REST_MULTIPLE * (loop.nanos() - start), LONGEST_REST_NANOS),
                this::endRest));
  }

  private void endRest() {
    resting = false;
    fillWindows();
  }

  private @Nullable SnapshotStream find(int shard, String peer) {
    return streams.stream()
        .filter(stream -> stream.shard == shard && stream.peer.equals(peer))
        .findAny()
        .orElse(null);
  }
}
