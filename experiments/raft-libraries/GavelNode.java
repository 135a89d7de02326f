import com.google.protobuf.UnsafeByteOperations;
import gavel.consensus.Raft;
import gavel.consensus.RaftSettings;
import gavel.consensus.Ready;
import gavel.consensus.RaftRole;
import gavel.consensus.SavedState;
import gavel.ports.Link;
import gavel.protocol.disk.Checkpoint;
import gavel.protocol.disk.ShardSave;
import gavel.protocol.disk.WalBatch;
import gavel.protocol.raft.Entry;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Replication;
import gavel.protocol.wire.SnapshotChunk;
import gavel.storage.SegmentLog;
import gavel.transport.Identity;
import gavel.transport.NettyLoop;
import gavel.transport.NettyNetwork;
import gavel.transport.Sockets;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Gavel's core, segment log and links, driven in the ledger's order and with its defaults. */
public final class GavelNode implements Link.Listener {
  private static final int TICK_MILLIS = 25;
  private static final long SEGMENT_BYTES = 16 << 20;
  private static final long LOG_MEMORY_BYTES = 64 << 20;

  private final Front front;
  private final NettyLoop loop = new NettyLoop(Sockets.loops("raft", 1).next());
  private final NettyNetwork network;
  private final SegmentLog log;
  private final Raft raft;
  private final Map<String, Link> links = new HashMap<>();
  private WalBatch.Builder unsynced = WalBatch.newBuilder();
  private long lastSaveId;
  private long segmentUsed = SEGMENT_BYTES;
  private boolean syncing;
  private boolean turnQueued;
  private long ledTerm;

  public static void main(String[] args) throws IOException {
    var front = new Front(args);
    var node = new GavelNode(front);
    node.network.listen(new InetSocketAddress("127.0.0.1", front.raftPort(front.self)), node);
    node.loop.every(TICK_MILLIS, node::tick);
    node.loop.every(500, node::dialMissing);
    front.serve(batch -> node.loop.execute(() -> node.propose(batch)));
  }

  private GavelNode(Front front) {
    this.front = front;
    String name = Integer.toString(front.self);
    network =
        new NettyNetwork(
            loop, new Identity(name, Link.Role.LEDGER, address(front.self), List.of("secret")));
    log = new SegmentLog(front.folder, SEGMENT_BYTES, loop::execute, GavelNode::stop);
    log.replay(_ -> {});
    var random = new SplittableRandom();
    var settings =
        new RaftSettings(
            name, random.nextLong() | 1, Front.ELECTION_MILLIS / TICK_MILLIS, 2, 256 << 10, 64);
    raft = new Raft(settings, SavedState.founding(List.of("0", "1", "2")), 0, random);
  }

  private static void stop(Throwable failure) {
    failure.printStackTrace();
    Runtime.getRuntime().halt(1);
  }

  private String address(int node) {
    return "127.0.0.1:" + front.raftPort(node);
  }

  private void dialMissing() {
    for (int node = 0; node < front.self; node++) {
      if (!links.containsKey(Integer.toString(node))) {
        network.dial(address(node), this);
      }
    }
  }

  private void propose(byte[] batch) {
    raft.propose(UnsafeByteOperations.unsafeWrap(batch));
    wake();
  }

  private void tick() {
    raft.tick();
    if (raft.logBytes() > LOG_MEMORY_BYTES) {
      raft.compact(raft.baseIndex() + (raft.appliedIndex() - raft.baseIndex()) / 2);
    }
    wake();
  }

  @Override
  public void opened(Link link) {
    links.put(link.peer(), link);
  }

  @Override
  public void received(Link link, Message message) {
    if (message.hasReplication()) {
      raft.step(link.peer(), message.getReplication().getRaft());
    } else if (raft.install(link.peer(), message.getSnapshotChunk().getInstall())) {
      front.install(message.getSnapshotChunk().getTransfer());
    }
    wake();
  }

  @Override
  public void closed(Link link) {
    if (links.values().remove(link)) {
      raft.peerLost(link.peer());
      wake();
    }
  }

  private void wake() {
    if (!turnQueued) {
      turnQueued = true;
      loop.execute(this::turn);
    }
  }

  private void turn() {
    turnQueued = false;
    Ready ready = raft.poll();
    if (ready.save() != null) {
      unsynced.addSaves(ShardSave.newBuilder().setSave(ready.save()));
      lastSaveId = ready.saveId();
    }
    for (Ready.Outgoing outgoing : ready.messages()) {
      var replication = Replication.newBuilder().setRaft(outgoing.message());
      send(outgoing.to(), Message.newBuilder().setReplication(replication));
    }
    sync();
    links.values().forEach(Link::flush);
    for (Entry entry : ready.committed()) {
      if (entry.hasCommand()) {
        front.apply(entry.getCommand().asReadOnlyByteBuffer());
      }
    }
    for (String peer : ready.snapshotsWanted()) {
      // The whole state is one number.
      var chunk =
          SnapshotChunk.newBuilder().setTransfer(front.snapshot()).setInstall(raft.snapshotMessage());
      send(peer, Message.newBuilder().setSnapshotChunk(chunk));
    }
    followRole();
  }

  private void send(String peer, Message.Builder message) {
    Link link = links.get(peer);
    if (link != null) {
      link.send(message.build());
    }
  }

  private void sync() {
    if (syncing || unsynced.getSavesCount() == 0) {
      return;
    }
    if (segmentUsed >= SEGMENT_BYTES) {
      var all = ShardSave.newBuilder().setSave(raft.checkpoint(raft.appliedIndex()));
      unsynced.setCheckpoint(Checkpoint.newBuilder().addReplicas(all));
      segmentUsed = 0;
      log.keepNewest(2);
    }
    WalBatch batch = unsynced.build();
    long saveId = lastSaveId;
    unsynced = WalBatch.newBuilder();
    segmentUsed += batch.getSerializedSize() + 512;
    syncing = true;
    log.append(
        batch,
        () -> {
          syncing = false;
          raft.saved(saveId);
          wake();
        });
  }

  private void followRole() {
    long term = raft.role() == RaftRole.LEADER ? raft.term() : 0;
    if (term != ledTerm) {
      ledTerm = term;
      if (term == 0) {
        front.follow();
      } else {
        front.lead(term);
      }
    }
  }
}
