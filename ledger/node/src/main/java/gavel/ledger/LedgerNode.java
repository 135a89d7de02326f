package gavel.ledger;

import gavel.auction.state.Cache;
import gavel.consensus.Raft;
import gavel.directory.Agent;
import gavel.directory.PeerReleases;
import gavel.ledger.closing.WallClocks;
import gavel.ledger.disk.Database;
import gavel.ledger.disk.Disk;
import gavel.ledger.disk.FolderId;
import gavel.ledger.disk.Journal;
import gavel.ledger.disk.Recovered;
import gavel.ledger.disk.Space;
import gavel.ledger.disk.Spaces;
import gavel.ledger.health.Crowding;
import gavel.ledger.health.Hunger;
import gavel.ledger.health.Patience;
import gavel.ledger.peers.Joining;
import gavel.ledger.peers.Lives;
import gavel.ledger.peers.LoneFounder;
import gavel.ledger.peers.Namesakes;
import gavel.ledger.peers.Origins;
import gavel.ledger.peers.Peers;
import gavel.ledger.peers.Vetting;
import gavel.ledger.publishing.Pace;
import gavel.ledger.publishing.Publisher;
import gavel.ledger.replication.LargeEntries;
import gavel.ledger.replication.Replica;
import gavel.ledger.replication.Replicas;
import gavel.ledger.replication.SnapshotSender;
import gavel.ledger.requests.Allowance;
import gavel.ledger.requests.GatewayRequests;
import gavel.ledger.requests.Owner;
import gavel.ledger.requests.QueueRoom;
import gavel.ledger.requests.ReadTurns;
import gavel.ledger.requests.Reconciler;
import gavel.ports.Affiliations;
import gavel.ports.Deadlines;
import gavel.ports.Link;
import gavel.ports.Loop;
import gavel.ports.Network;
import gavel.ports.OwnCluster;
import gavel.ports.SettlementSink;
import gavel.protocol.cluster.Affiliation;
import gavel.protocol.directory.Policy;
import gavel.protocol.raft.Membership;
import gavel.protocol.raft.RaftMessage;
import gavel.protocol.wire.Beat;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Pulse;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A ledger node's whole logic, with no threads, clocks, sockets or files of its own. Create it and
 * call it on its loop, and hand it the links that its listening socket accepts.
 */
public final class LedgerNode implements Link.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerNode.class);
  private static final long TAKE_OVER_MILLIS = 3000;
  private static final long HOUSEKEEPING_MILLIS = 3000;

  private final String name;
  private final int format;
  private final Loop loop;
  private final Peers peers;
  private final SnapshotSender snapshots;
  private final WallClocks wallClocks;
  private final Patience patience;
  private final Crowding crowding;
  private final Hunger hunger;
  private final Publisher publisher;
  private final Replicas replicas;
  private final GatewayRequests requests;
  private final LargeEntries largeEntries;
  private final Exports exports;
  private final Relays relays;
  private final PeerReleases peerReleases;
  private final Agent agent;
  private final Vetting vetting;
  private final Namesakes namesakes;
  private final Origins origins;
  private final Joining joining;
  private final LoneFounder loneFounder;
  private final OwnCluster cluster;
  private final Journal journal;

  /** They hold a log that a blank replica lacks, and send none until a pulse names its format. */
  private final Set<String> donors = new TreeSet<>();

  /**
   * Reads the disk, and starts running once it is a member of a cluster.
   *
   * @param cluster what the network states in its handshakes, which this node sets
   * @throws gavel.ledger.disk.DamagedDiskException if the disk must be treated as lost
   */
  public LedgerNode(
      LedgerSettings settings,
      Loop loop,
      RandomGenerator random,
      Network network,
      OwnCluster cluster,
      Disk disk,
      SettlementSink accounts) {
    this.name = settings.name();
    this.loop = loop;
    this.cluster = cluster;
    format = settings.format();
    var recovered = new Recovered(name, disk, settings.logMemoryBytes());
    LOG.atInfo()
        .addKeyValue("replicas", recovered.shards().size())
        .addKeyValue("witnessed", recovered.trusted())
        .log("read the log");
    var inUse = recovered.shards().values().stream().map(Recovered.Shard::space).toList();
    var spaces = new Spaces(loop, disk.database(), inUse);
    journal = new Journal(name, disk, recovered, spaces, random, settings.segmentBytes());
    Space local = spaces.open(Spaces.LOCAL);
    peers = new Peers(name, loop, network, this, peer -> agent().addressOf(peer));
    snapshots =
        new SnapshotSender(loop, random, disk.database(), peers, settings.snapshotChunkBytes());
    wallClocks = new WallClocks(loop, name);
    crowding = new Crowding(name, peers::lastPulse);
    hunger = new Hunger(loop);
    patience = new Patience(loop, settings.electionMillis());
    publisher = new Publisher(loop, this::beat, this::leaseOf);
    var services =
        new Services(
            settings,
            loop,
            random,
            journal,
            spaces,
            new Cache(settings.cacheBytes()),
            peers,
            snapshots,
            wallClocks,
            patience,
            crowding,
            publisher,
            new Allowance(),
            new QueueRoom(),
            new ReadTurns(loop),
            this::expectEntry,
            () -> agent().agreedFormat(),
            () -> agent().restoredByMark(),
            accounts);
    replicas = new Replicas(services, recovered);
    requests =
        new GatewayRequests(loop, replicas, peers, publisher.lanes(), () -> agent().policy());
    largeEntries = new LargeEntries(name, replicas, peers);
    exports = new Exports(replicas, settings.snapshotChunkBytes());
    peerReleases = new PeerReleases(loop);
    relays = new Relays(loop, peers, this);
    var host = new DirectoryHost(replicas, peers, control -> agent().envelope(control));
    agent = new Agent(loop, random, settings.place(), local, host, cluster);
    agent.setFormat(format);
    agent.setReleases(peerReleases);
    var lives = new Lives(name, loop, random, journal, recovered);
    vetting = new Vetting(name, lives, agent);
    namesakes = new Namesakes(loop, peers, agent::addressOf);
    FolderId.pair(recovered, local, spaces, journal, random);
    boolean hasData = !recovered.shards().isEmpty() || agent.status().getRevision() > 0;
    boolean predatesIds = hasData && recovered.affiliation().equals(Affiliations.NONE);
    cluster.set(predatesIds ? Affiliations.WITHOUT_ID : recovered.affiliation());
    origins = new Origins(cluster, agent, replicas.all().stream().map(Replica::raft).toList());
    joining = new Joining(services, network, cluster, () -> run(spaces));
    loneFounder = new LoneFounder(cluster, agent, joining);
    joining.start();
  }

  private void run(Spaces spaces) {
    LOG.info("this node {}", Affiliations.describe(cluster.get()));
    agent.start();
    RevocationSaver.start(loop, agent, spaces);
    replicas.start(this::ticked);
    loop.every(Deadlines.PULSE, this::pulse);
    publisher.name(agent.nodes());
    loop.every(Deadlines.BEAT, () -> publisher.name(agent.nodes()));
    loop.every(Deadlines.BEAT, publisher::announce);
    loop.every(Pace.PERIOD_MILLIS, publisher::reviewPace);
    loop.every(HOUSEKEEPING_MILLIS, spaces::makeDurableIfWorthwhile);
    loop.every(HOUSEKEEPING_MILLIS, peers::closeIdle);
    loop.every(HOUSEKEEPING_MILLIS, publisher.lanes()::tidy);
    loop.every(HOUSEKEEPING_MILLIS, relays::closeSilent);
  }

  /** This node's part in the control plane. */
  public Agent agent() {
    return agent;
  }

  /** Call once a second, with whether other programs kept this machine's cores full in it. */
  public void secondPassed(boolean crowded) {
    crowding.secondPassed(crowded);
  }

  /** The commands applied since the node started, over all shards. */
  public long commands() {
    return replicas.all().stream().mapToLong(Replica::commands).sum();
  }

  /** Whether any replica here is copying what it missed. */
  public boolean isCatchingUp() {
    return replicas.all().stream().anyMatch(Replica::isCatchingUp);
  }

  /** Whether a fellow member has just fallen silent, so that a take-over may be under way. */
  public boolean hasJustLostAPeer() {
    return peers.anySilentFor(2 * Deadlines.PULSE, TAKE_OVER_MILLIS);
  }

  /** Whether it owns a shard and has just been kept waiting for a core. */
  public boolean isStarvedOwner() {
    return hunger.isFelt() && replicas.all().stream().anyMatch(each -> each.owner() != null);
  }

  /** Whether other nodes, all of them warm, own every shard that this one is in. */
  public boolean isSpare() {
    return agent.ready()
        && replicas.all().stream()
            .filter(replica -> !replica.raft().removed())
            .allMatch(replica -> replica.owner() == null && othersAreWarm(replica));
  }

  private boolean othersAreWarm(Replica replica) {
    return replica.raft().membership().getVotersList().stream()
        .filter(voter -> !voter.equals(name))
        .map(peers::lastPulse)
        .allMatch(pulse -> pulse != null && !pulse.getCold());
  }

  /** A shard's whole applied state as it is now, or null if this node has no replica of it. */
  public Database.@Nullable Cursor snapshot(int shard) {
    Replica replica = replicas.get(shard);
    return replica == null ? null : replica.state().space().snapshot();
  }

  /** An older ledger node is still told who has outlived it. {@code FormatGate} guards the logs. */
  @Override
  public boolean admitsRelease(Link.Role role, int format) {
    return role == Link.Role.LEDGER || format >= agent.agreedFormat();
  }

  @Override
  public void greeted(Link link, Affiliation theirs) {
    if (!cluster.isMember()) {
      joining.greeted(link, theirs);
    } else {
      loneFounder.greeted(link, theirs);
    }
  }

  @Override
  public void opened(Link link) {
    peerReleases.opened(link);
    loneFounder.opened(link);
    switch (link.peerRole()) {
      case LEDGER -> {
        link.send(pulseMessage(link.peer()));
        peers.opened(link);
      }
      case GATEWAY -> publisher.opened(link);
      case TOOL -> {}
    }
  }

  @Override
  public void received(Link link, Message message) {
    if (!cluster.isMember()) {
      joining.received(link, message);
      return;
    }
    if (link.peerRole() == Link.Role.LEDGER && origins.isForeign(link, message)) {
      return;
    }
    Publisher.Gateway gateway = publisher.gateway(link);
    if (gateway != null) {
      gateway.lane.heardAt = loop.millis();
    }
    if (gateway != null && message.hasRequest()) {
      expectEntry(message.getRequest().getCommand().size());
      publisher.requested(gateway);
      requests.handle(gateway, message.getRequest());
    } else if (gateway != null && message.hasUnwatch()) {
      requests.handle(gateway, message.getUnwatch());
    } else if (gateway != null && message.hasWatermark()) {
      wallClocks.heard(message.getWatermark());
      requests.handle(gateway, message.getWatermark());
    } else if (message.hasRelayed() && link.peerRole() != Link.Role.TOOL) {
      relays.carried(link, message);
    } else if (message.hasLocate()) {
      agent.locate(link, message.getLocate());
    } else if (link.peerRole() == Link.Role.TOOL && message.getControl().getAsk().hasExport()) {
      exports.received(link, message.getControl());
    } else if (link.peerRole() == Link.Role.TOOL && message.getControl().getAsk().hasReconcile()) {
      Reconciler.serve(replicas, link, message.getControl());
    } else if (message.hasControl()) {
      peers.heardFrom(link.peer());
      namesakes.heard(link);
      agent.received(link, message.getControl());
    } else if (link.peerRole() == Link.Role.LEDGER && isBelieved(link, message)) {
      fromPeer(link.peer(), message);
    }
  }

  /** One that is not may still ask the directory, which is how a second process learns to stop. */
  private boolean isBelieved(Link link, Message message) {
    if (message.hasPulse()) {
      vetting.introduced(link, message.getPulse());
    }
    if (link.peer().equals(name)
        || (message.hasReplication() && vetting.isLater(link) && namesakes.isContested(link))
        || !peers.admits(link)) {
      return false;
    }
    if (message.hasPulse()) {
      switch (vetting.heard(link, message.getPulse())) {
        case LATER_LIFE -> sendPulses();
        case SENDER_OUTLIVED -> link.send(pulseMessage(link.peer()));
        case OUTLIVED -> {
          replicas.all().forEach(replica -> replica.drive(Raft::distrust));
          peers.sendOnEveryLink(pulseMessage(fellows()));
        }
        case NONE -> {}
      }
    } else if (message.hasReplication() && vetting.takesPart(link)) {
      sendPulses();
    }
    return !vetting.isOutlived(link);
  }

  private void expectEntry(int bytes) {
    largeEntries.expect(bytes);
  }

  private void fromPeer(String peer, Message message) {
    switch (message.getBodyCase()) {
      case REPLICATION -> {
        Replica replica = replicas.getOrCreate(message.getReplication().getShard());
        RaftMessage raft = message.getReplication().getRaft();
        if (raft.getSurveyReply().getLast().getIndex() > 0 && isBlank(replica)) {
          donors.add(peer);
        }
        if (!raft.hasSurvey() || vetting.mayAnswerSurvey(peer)) {
          replica.receive(peer, raft);
        }
      }
      case SNAPSHOT_CHUNK ->
          replicas
              .getOrCreate(message.getSnapshotChunk().getShard())
              .receiver()
              .received(peer, message.getSnapshotChunk());
      case SNAPSHOT_ACK -> snapshots.acknowledged(peer, message.getSnapshotAck());
      case PULSE -> {
        peers.heard(peer, message.getPulse());
        replicas.diskHealth().heard(peer, message.getPulse());
        long silence = wallClocks.heard(peer, message.getPulse().getWallTime());
        if (!isWarmingUpAside(peer, message.getPulse().getCold())) {
          stalled(silence - Deadlines.PULSE);
        }
      }
      default -> {}
    }
  }

  private void ticked(long lateMillis) {
    hunger.late(lateMillis);
    stalled(lateMillis);
  }

  private void stalled(long millis) {
    if (!isWarmingUpAside(name, agent.isCold())) {
      patience.late(millis);
    }
  }

  /** Such a node stalls, but only for a while, and that says nothing about any owner. */
  private boolean isWarmingUpAside(String node, boolean cold) {
    return cold && replicas.all().stream().noneMatch(each -> node.equals(each.raft().leader()));
  }

  @Override
  public void closed(Link link) {
    peerReleases.closed(link);
    publisher.closed(link);
    exports.closed(link);
    vetting.closed(link);
    namesakes.closed(link);
    origins.closed(link);
    joining.closed(link);
    loneFounder.closed(link);
    if (peers.closed(link)) {
      wallClocks.forget(link.peer());
      replicas.all().forEach(replica -> replica.drive(raft -> raft.peerLost(link.peer())));
    }
  }

  /** Shares wall clocks with every fellow member, which also keeps links ready for an election. */
  private void pulse() {
    followPolicy();
    for (Replica replica : replicas.all()) {
      replica.adjustClock();
      replica.setAbandoned(agent.isAbandoned(replica.shard()));
    }
    agent.setSuspectDisk(replicas.diskHealth().isSuspect());
    if (replicas.all().stream().noneMatch(LedgerNode::isBlank)) {
      donors.clear();
    }
    sendPulses();
  }

  /** The directory's policy ends a founding, and brings its id to a cluster that had none. */
  private void followPolicy() {
    Policy policy = agent.policy();
    if (policy == null || !cluster.isMember()) {
      return;
    }
    Affiliation.Builder next = cluster.get().toBuilder().clearFounding();
    if (next.getId().isEmpty()
        && !policy.getClusterId().isEmpty()
        && format >= Affiliations.FORMAT) {
      origins
          .own()
          .filter(Origins.of(policy)::equals)
          .ifPresent(origin -> next.setId(policy.getClusterId()).setOrigin(origin));
    }
    if (!next.build().equals(cluster.get())) {
      cluster.set(next.build());
      journal.addAffiliation(cluster.get(), () -> {});
    }
  }

  private static boolean isBlank(Replica replica) {
    return replica.raft().membership().getVotersCount() == 0;
  }

  private void sendPulses() {
    Set<String> nodes = fellows();
    nodes.addAll(vetting.untold());
    nodes.addAll(donors);
    Message pulse = pulseMessage(nodes);
    nodes.forEach(node -> peers.send(node, pulse));
  }

  private Set<String> fellows() {
    Set<String> fellows = new TreeSet<>();
    for (Replica replica : replicas.all()) {
      Membership members = replica.raft().membership();
      fellows.addAll(members.getVotersList());
      fellows.addAll(members.getLearnersList());
    }
    fellows.remove(name);
    return fellows;
  }

  private Message pulseMessage(String to) {
    Set<String> others = fellows();
    others.add(to);
    Pulse.Builder pulse = pulseAbout(others);
    vetting.remind(pulse, to);
    return Message.newBuilder().setPulse(pulse).build();
  }

  private Message pulseMessage(Set<String> others) {
    return Message.newBuilder().setPulse(pulseAbout(others)).build();
  }

  private Pulse.Builder pulseAbout(Set<String> others) {
    Pulse.Builder pulse =
        Pulse.newBuilder()
            .setWallTime(loop.wallMillis())
            .setLeaving(agent.isLeaving())
            .setCold(agent.isCold())
            .setFormat(format)
            .setGraceMillis(crowding.graceMillis());
    replicas.diskHealth().describe(pulse);
    vetting.describe(pulse, others);
    origins.describe(pulse);
    return pulse;
  }

  private Beat.Lease leaseOf(int shard, long lane) {
    Replica replica = replicas.get(shard);
    Owner owner = replica == null ? null : replica.owner();
    return owner == null ? Beat.Lease.PENDING : owner.leaseOf(lane);
  }

  private Beat.Builder beat() {
    Beat.Builder beat = Beat.newBuilder().setNode(name);
    origins.own().ifPresent(origin -> beat.setRestoredIn(origin.getRestoredIn()));
    var times = LongStream.builder();
    for (Replica replica : replicas.all()) {
      if (replica.clock().isSet()) {
        times.add(replica.clock().now());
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
    // The median, so that one shard whose clocks are wrong does not speak for the node.
    long[] sorted = times.build().sorted().toArray();
    return beat.setTime(sorted.length == 0 ? loop.wallMillis() : sorted[sorted.length / 2]);
  }
}
