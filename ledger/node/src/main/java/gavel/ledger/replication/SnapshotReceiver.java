package gavel.ledger.replication;

import gavel.ledger.clocks.Ticker;
import gavel.ledger.disk.Keyspace;
import gavel.protocol.raft.RaftMessage;
import gavel.protocol.raft.Survey;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Replication;
import gavel.protocol.wire.SnapshotAck;
import gavel.protocol.wire.SnapshotChunk;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gathers a streamed snapshot in a keyspace of its own, which nothing uses until it is durable. */
public final class SnapshotReceiver {
  /** Takes over a complete and durable snapshot's keyspace. */
  interface Installer {
    void install(String from, RaftMessage snapshot, Keyspace data);
  }

  private static final int YIELD_TICKS = 1000 / Ticker.TICK_MILLIS;

  private record Complete(String from, SnapshotChunk last, Keyspace keyspace) {}

  private final int shard;
  private final ReplicaServices services;
  private @Nullable Complete complete;
  private String sender = "";
  private @Nullable Keyspace staging;
  private long transfer;
  private int expected;
  private int stored;
  private int silentTicks;
  private int ticksAsking;
  private boolean installing;

  SnapshotReceiver(int shard, ReplicaServices services) {
    this.shard = shard;
    this.services = services;
  }

  public void received(String from, SnapshotChunk chunk) {
    if (installing) {
      if (from.equals(sender)) {
        silentTicks = 0;
      }
      return;
    }
    if (chunk.getSequence() == 0 && chunk.getTransfer() != transfer && mayBegin(from)) {
      abandon();
      sender = from;
      staging = services.keyspaces().open(services.keyspaces().newId());
      transfer = chunk.getTransfer();
      expected = 0;
      stored = 0;
    }
    if (chunk.getTransfer() != transfer) {
      if (chunk.getSequence() > 0) {
        // The sender would otherwise go on until it timed out, and only then start again.
        send(from, SnapshotAck.newBuilder().setLostTransfer(chunk.getTransfer()));
      }
      return;
    }
    silentTicks = 0;
    if (chunk.getSequence() < stored) {
      acknowledge(from, chunk);
    } else if (chunk.getSequence() == expected && staging != null) {
      store(from, chunk, staging);
    }
  }

  /** Anyone's snapshot will do, so one that is on its way is not thrown away for a new leader's. */
  private boolean mayBegin(String from) {
    return staging == null || from.equals(sender) || silentTicks >= YIELD_TICKS;
  }

  /** A chunk is acknowledged once the database has it, so the sender keeps to its pace. */
  private void store(String from, SnapshotChunk chunk, Keyspace keyspace) {
    expected++;
    Runnable done = () -> stored(from, chunk);
    if (chunk.hasInstall()) {
      staging = null;
      installing = true;
      done = () -> hold(from, chunk, keyspace);
    }
    services.keyspaces().load(keyspace, () -> pairsOf(chunk).iterator(), chunk.hasInstall(), done);
  }

  private void hold(String from, SnapshotChunk last, Keyspace keyspace) {
    complete = new Complete(from, last, keyspace);
    ticksAsking = 0;
  }

  /**
   * Hands over a complete snapshot on hearing from the start of the replica that sent it. If that
   * disk has been lost, an operator may have vouched for others that lack what the snapshot holds.
   */
  void heard(String from, long incarnation, boolean mayInstall, Installer installer) {
    Complete ready = complete;
    if (ready == null || !from.equals(ready.from()) || incarnation == 0) {
      return;
    }
    if (incarnation != ready.last().getInstall().getIncarnation()) {
      dropComplete(ready);
    } else if (mayInstall) {
      complete = null;
      installing = false;
      installer.install(from, ready.last().getInstall(), ready.keyspace());
      stored(from, ready.last());
    }
  }

  private void dropComplete(Complete held) {
    services.keyspaces().discard(held.keyspace());
    complete = null;
    installing = false;
  }

  private void stored(String from, SnapshotChunk chunk) {
    if (chunk.getTransfer() == transfer) {
      stored = chunk.getSequence() + 1;
      acknowledge(from, chunk);
    }
  }

  private static Stream<Map.Entry<byte[], byte[]>> pairsOf(SnapshotChunk chunk) {
    return chunk.getPairsList().stream()
        .map(pair -> Map.entry(pair.getKey().toByteArray(), pair.getValue().toByteArray()));
  }

  /** Even a complete snapshot is kept only while its sender goes on offering one. */
  void tick(boolean mayInstall) {
    if ((staging != null || complete != null) && ++silentTicks >= SnapshotStream.GIVE_UP_TICKS) {
      abandon();
      if (complete != null) {
        dropComplete(complete);
      }
    } else if (complete != null && mayInstall) {
      askAfterSender(complete);
    }
  }

  /** Every replica answers a survey. One that does not must make way for another sender. */
  private void askAfterSender(Complete held) {
    if (++ticksAsking > YIELD_TICKS) {
      dropComplete(held);
      return;
    }
    var survey = RaftMessage.newBuilder().setSurvey(Survey.getDefaultInstance());
    var replication = Replication.newBuilder().setShard(shard).setRaft(survey);
    services.peers().send(held.from(), Message.newBuilder().setReplication(replication).build());
  }

  /** Of the last snapshot that it was sent. */
  int chunksStored() {
    return stored;
  }

  public boolean isReceiving() {
    return staging != null;
  }

  /** Drops a snapshot that has not all arrived. */
  void abandon() {
    if (staging != null) {
      services.keyspaces().discard(staging);
      staging = null;
    }
  }

  private void acknowledge(String to, SnapshotChunk chunk) {
    send(
        to,
        SnapshotAck.newBuilder().setTransfer(chunk.getTransfer()).setSequence(chunk.getSequence()));
  }

  private void send(String to, SnapshotAck.Builder ack) {
    services.peers().send(to, Message.newBuilder().setSnapshotAck(ack.setShard(shard)).build());
  }
}
