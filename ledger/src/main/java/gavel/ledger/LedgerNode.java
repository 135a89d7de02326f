package gavel.ledger;

import gavel.directory.Agent;
import gavel.ledger.disk.Database;
import gavel.ledger.disk.Disk;
import gavel.ledger.disk.Journal;
import gavel.ledger.disk.Recovered;
import gavel.ledger.disk.Spaces;
import gavel.ports.Link;
import gavel.ports.Loop;
import gavel.ports.Network;
import gavel.ports.SettlementSink;
import gavel.protocol.raft.Membership;
import gavel.protocol.wire.Beat;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Pulse;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A ledger node's whole logic, with no threads, clocks, sockets or files of its own. Create it and
 * call it on its loop, and hand it the links that its listening socket accepts.
 */
public final class LedgerNode implements Link.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerNode.class);
  private static final long PULSE_MILLIS = 100;
  private static final long BEAT_MILLIS = 200;
  private static final long HOUSEKEEPING_MILLIS = 3000;

  private final String name;
  private final Loop loop;
  private final Peers peers;
  private final WallClocks wallClocks;
  private final Patience patience;
  private final Publisher publisher;
  private final Replicas replicas;
  private final GatewayRequests requests;
  private final LargeEntries largeEntries;
  private final Exports exports;
  private final Agent agent;

  /**
   * Reads the disk and starts running.
   *
   * @throws gavel.ledger.disk.DamagedDiskException if the disk must be treated as lost
   */
  public LedgerNode(
      LedgerSettings settings,
      Loop loop,
      RandomGenerator random,
      Network network,
      Disk disk,
      SettlementSink accounts) {
    this.name = settings.name();
    this.loop = loop;
    var recovered = new Recovered(name, disk);
    LOG.atInfo()
        .addKeyValue("replicas", recovered.shards().size())
        .addKeyValue("witnessed", recovered.trusted())
        .log("read the log");
    var inUse = recovered.shards().values().stream().map(Recovered.Shard::space).toList();
    var spaces = new Spaces(loop, disk.database(), inUse);
    var journal = new Journal(name, disk, recovered, spaces, random, settings.segmentBytes());
    peers = new Peers(loop, network, this, peer -> agent().addressOf(peer));
    wallClocks = new WallClocks(loop, name);
    patience = new Patience(loop, settings.electionMillis());
    publisher = new Publisher(loop, this::beat);
    var services =
        new Services(
            settings,
            loop,
            random,
            journal,
            spaces,
            peers,
            wallClocks,
            patience,
            publisher,
            this::expectEntry,
            accounts);
    replicas = new Replicas(services, recovered);
    requests = new GatewayRequests(replicas, peers);
    largeEntries = new LargeEntries(name, replicas, peers);
    exports = new Exports(replicas, settings.snapshotChunkBytes());
    var host = new DirectoryHost(replicas, peers);
    agent = new Agent(loop, random, settings.place(), spaces.open(Spaces.LOCAL), host);
    agent.start();
    replicas.start();
    loop.every(PULSE_MILLIS, this::pulse);
    loop.every(BEAT_MILLIS, publisher::announce);
    loop.every(HOUSEKEEPING_MILLIS, spaces::makeDurableIfWorthwhile);
    loop.every(HOUSEKEEPING_MILLIS, peers::closeIdle);
  }

  /** This node's part in the control plane. */
  public Agent agent() {
    return agent;
  }

  /** The commands applied since the node started, over all shards. */
  public long commands() {
    return replicas.all().stream().mapToLong(Replica::commands).sum();
  }

  /** A shard's whole applied state as it is now, or null if this node has no replica of it. */
  public Database.@Nullable Cursor snapshot(int shard) {
    Replica replica = replicas.get(shard);
    return replica == null ? null : replica.state().space().snapshot();
  }

  @Override
  public void opened(Link link) {
    switch (link.peerRole()) {
      case LEDGER -> {
        peers.opened(link);
        link.send(pulseMessage());
      }
      case GATEWAY -> publisher.opened(link);
      case TOOL -> {}
    }
  }

  @Override
  public void received(Link link, Message message) {
    Publisher.Gateway gateway = publisher.gateway(link);
    if (gateway != null && message.hasRequest()) {
      expectEntry(message.getRequest().getCommand().size());
      requests.handle(gateway, message.getRequest());
    } else if (gateway != null && message.hasUnwatch()) {
      requests.handle(gateway, message.getUnwatch());
    } else if (message.hasLocate()) {
      agent.locate(link, message.getLocate());
    } else if (link.peerRole() == Link.Role.TOOL && message.getControl().getAsk().hasExport()) {
      exports.received(link, message.getControl());
    } else if (message.hasControl()) {
      peers.heardFrom(link.peer());
      agent.received(link, message.getControl());
    } else if (link.peerRole() == Link.Role.LEDGER) {
      fromPeer(link.peer(), message);
    }
  }

  private void expectEntry(int bytes) {
    largeEntries.expect(bytes);
  }

  private void fromPeer(String peer, Message message) {
    switch (message.getBodyCase()) {
      case REPLICATION ->
          replicas
              .getOrCreate(message.getReplication().getShard())
              .receive(peer, message.getReplication().getRaft());
      case SNAPSHOT_CHUNK ->
          replicas
              .getOrCreate(message.getSnapshotChunk().getShard())
              .receiver()
              .received(peer, message.getSnapshotChunk());
      case SNAPSHOT_ACK ->
          replicas
              .getOrCreate(message.getSnapshotAck().getShard())
              .sender()
              .acknowledged(peer, message.getSnapshotAck());
      case PULSE -> {
        peers.heardFrom(peer);
        patience.late(wallClocks.heard(peer, message.getPulse().getWallTime()) - PULSE_MILLIS);
      }
      default -> {}
    }
  }

  @Override
  public void closed(Link link) {
    publisher.closed(link);
    exports.closed(link);
    if (peers.closed(link)) {
      wallClocks.forget(link.peer());
      replicas.all().forEach(replica -> replica.drive(raft -> raft.peerLost(link.peer())));
    }
  }

  /** Shares wall clocks with every fellow member, which also keeps links ready for an election. */
  private void pulse() {
    Set<String> fellows = new TreeSet<>();
    for (Replica replica : replicas.all()) {
      Membership members = replica.raft().membership();
      fellows.addAll(members.getVotersList());
      fellows.addAll(members.getLearnersList());
      replica.adjustClock();
    }
    fellows.remove(name);
    Message pulse = pulseMessage();
    fellows.forEach(fellow -> peers.send(fellow, pulse));
  }

  private Message pulseMessage() {
    return Message.newBuilder().setPulse(Pulse.newBuilder().setWallTime(loop.wallMillis())).build();
  }

  private Message beat() {
    Beat.Builder beat = Beat.newBuilder().setNode(name);
    long time = 0;
    for (Replica replica : replicas.all()) {
      if (replica.clock().isSet()) {
        time = Math.max(time, replica.clock().now());
      }
      Owner owner = replica.owner();
      if (owner != null) {
        List<String> voters = replica.raft().membership().getVotersList();
        beat.addOwned(
            Beat.Owned.newBuilder()
                .setShard(replica.shard())
                .setToken(owner.token())
                .setTime(replica.clock().now())
                .addAllReplicas(voters.stream().map(peers::node).toList()));
      }
    }
    return Message.newBuilder().setBeat(beat.setTime(time == 0 ? loop.wallMillis() : time)).build();
  }
}
