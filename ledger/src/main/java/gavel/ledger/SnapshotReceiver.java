package gavel.ledger;

import gavel.ledger.disk.Space;
import gavel.protocol.raft.RaftMessage;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.SnapshotAck;
import gavel.protocol.wire.SnapshotChunk;
import org.jspecify.annotations.Nullable;

/** Gathers a streamed snapshot in a space of its own, which nothing uses until it is durable. */
final class SnapshotReceiver {
  /** Takes over a complete and durable snapshot's space. */
  interface Installer {
    void install(String from, RaftMessage snapshot, Space data);
  }

  private final int shard;
  private final Services services;
  private final Installer installer;
  private @Nullable Space staging;
  private long transfer;
  private int expected;
  private int silentTicks;
  private boolean installing;

  SnapshotReceiver(int shard, Services services, Installer installer) {
    this.shard = shard;
    this.services = services;
    this.installer = installer;
  }

  void received(String from, SnapshotChunk chunk) {
    // The sender repeats an unacknowledged chunk, so ignoring one slows it down.
    if (installing || services.spaces().isBehind()) {
      return;
    }
    if (chunk.getSequence() == 0 && chunk.getTransfer() != transfer) {
      abandon();
      staging = services.spaces().open(services.spaces().newId());
      transfer = chunk.getTransfer();
      expected = 0;
    }
    if (chunk.getTransfer() != transfer) {
      return;
    }
    silentTicks = 0;
    if (chunk.getSequence() < expected) {
      acknowledge(from, chunk);
    } else if (chunk.getSequence() == expected && staging != null) {
      store(from, chunk, staging);
    }
  }

  private void store(String from, SnapshotChunk chunk, Space space) {
    expected++;
    for (SnapshotChunk.Pair pair : chunk.getPairsList()) {
      space.put(pair.getKey().toByteArray(), pair.getValue().toByteArray());
    }
    if (!chunk.hasInstall()) {
      acknowledge(from, chunk);
      return;
    }
    staging = null;
    installing = true;
    services
        .spaces()
        .makeDurable(
            () -> {
              installing = false;
              installer.install(from, chunk.getInstall(), space);
              acknowledge(from, chunk);
            });
  }

  void tick() {
    if (staging != null && ++silentTicks >= SnapshotSender.GIVE_UP_TICKS) {
      abandon();
    }
  }

  private void abandon() {
    if (staging != null) {
      services.spaces().discard(staging);
      staging = null;
    }
  }

  private void acknowledge(String to, SnapshotChunk chunk) {
    var ack =
        SnapshotAck.newBuilder()
            .setShard(shard)
            .setTransfer(chunk.getTransfer())
            .setSequence(chunk.getSequence());
    services.peers().send(to, Message.newBuilder().setSnapshotAck(ack).build());
  }
}
