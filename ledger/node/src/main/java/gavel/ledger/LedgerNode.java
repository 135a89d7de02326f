package gavel.ledger;

import gavel.auction.state.Cache;
import gavel.directory.Agent;
import gavel.directory.DirectoryMachine;
import gavel.directory.PeerReleases;
import gavel.directory.Shards;
import gavel.ledger.archive.Archive;
import gavel.ledger.archive.Archiver;
import gavel.ledger.archive.ColdPacks;
import gavel.ledger.archive.OrderedRestore;
import gavel.ledger.archive.PackReserve;
import gavel.ledger.archive.Shelver;
import gavel.ledger.clocks.ClockJumps;
import gavel.ledger.clocks.WallClocks;
import gavel.ledger.disk.Database;
import gavel.ledger.disk.Disk;
import gavel.ledger.disk.FolderId;
import gavel.ledger.disk.Keyspace;
import gavel.ledger.disk.Keyspaces;
import gavel.ledger.disk.Recovered;
import gavel.ledger.disk.WalWriter;
import gavel.ledger.health.CpuContention;
import gavel.ledger.health.ElectionTimeout;
import gavel.ledger.health.PeerDistances;
import gavel.ledger.houses.HouseWork;
import gavel.ledger.houses.RehearsalGuard;
import gavel.ledger.owning.Applications;
import gavel.ledger.owning.DiskShares;
import gavel.ledger.owning.Retirer;
import gavel.ledger.packs.PackCopier;
import gavel.ledger.peers.Absences;
import gavel.ledger.peers.Generations;
import gavel.ledger.peers.NameConflicts;
import gavel.ledger.peers.Origins;
import gavel.ledger.peers.Peers;
import gavel.ledger.peers.Silences;
import gavel.ledger.peers.Vetting;
import gavel.ledger.proposing.Proposers;
import gavel.ledger.publishing.Pace;
import gavel.ledger.publishing.Publisher;
import gavel.ledger.replication.LargeEntries;
import gavel.ledger.replication.Replica;
import gavel.ledger.replication.ReplicaServices;
import gavel.ledger.replication.Replicas;
import gavel.ledger.replication.SnapshotSender;
import gavel.ledger.requests.GatewayRequests;
import gavel.ledger.requests.LostSales;
import gavel.ledger.requests.Reconciler;
import gavel.ledger.services.Services;
import gavel.ports.Affiliations;
import gavel.ports.Deadlines;
import gavel.ports.HouseCalls;
import gavel.ports.Link;
import gavel.ports.Loop;
import gavel.ports.Network;
import gavel.ports.OwnCluster;
import gavel.ports.SettlementSink;
import gavel.protocol.cluster.Affiliation;
import gavel.protocol.directory.Control;
import gavel.protocol.directory.Policy;
import gavel.protocol.wire.Message;
import java.util.Collection;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A ledger node's whole logic, with no threads, clocks, sockets or files of its own. Create it and
 * call it on its loop, and hand it the links that its listening socket accepts.
 */
public final class LedgerNode implements Link.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerNode.class);
  private static final long HOUSEKEEPING_MILLIS = 3000;

  /** An answer with packs is as long as so many chunks of a snapshot. */
  private static final int PACK_CHUNKS = 16;

  private final int format;
  private final Loop loop;
  private final Peers peers;
  private final WallClocks wallClocks;
  private final CpuContention contention;
  private final Publisher publisher;
  private final Replicas replicas;
  private final DiskShares diskShares;
  private final GatewayRequests requests;
  private final LargeEntries largeEntries;
  private final Exports exports;
  private final HouseWork houseWork;
  private final Retirer retirer;
  private final PackCopier packCopier;
  private final @Nullable Shelver shelver;
  private final Relays relays;
  private final PeerReleases peerReleases;
  private final Agent agent;
  private final Vetting vetting;
  private final NameConflicts nameConflicts;
  private final Origins origins;
  private final Joining joining;
  private final LoneFounder loneFounder;
  private final OwnCluster cluster;
  private final WalWriter walWriter;
  private final Archiver archiver;
  private final ClockJumps clockJumps;
  private final LoggedAbsences loggedAbsences;
  private final PeerHeartbeats peerHeartbeats;
  private final PeerMessages peerMessages;
  private final GatewayHeartbeats gatewayHeartbeats;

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
      SettlementSink accounts,
      HouseCalls houseCalls,
      @Nullable Archive archive) {
    String name = settings.name();
    this.loop = loop;
    this.cluster = cluster;
    format = settings.format();
    var recovered = new Recovered(name, disk, settings.logMemoryBytes());
    LOG.atInfo()
        .addKeyValue("replicas", recovered.shards().size())
        .addKeyValue("witnessed", recovered.trusted())
        .log("read the log");
    var inUse = recovered.shards().values().stream().map(Recovered.Shard::keyspace).toList();
    var keyspaces = new Keyspaces(loop, disk.database(), inUse);
    keyspaces.setColdPlace(archive == null ? 0 : archive.cold().place());
    walWriter = new WalWriter(name, disk, recovered, keyspaces, random, settings.segmentBytes());
    Keyspace local = keyspaces.open(Keyspaces.LOCAL);
    clockJumps = new ClockJumps(local);
    peers = new Peers(name, loop, network, this, peer -> agent().addressOf(peer));
    var snapshots =
        new SnapshotSender(loop, random, disk.database(), peers, settings.snapshotChunkBytes());
    wallClocks = new WallClocks(loop, name);
    contention = new CpuContention(name, peers::lastPeerHeartbeat);
    if (!recovered.shards().isEmpty()) {
      contention.restarted();
    }
    var electionTimeout = new ElectionTimeout(loop, settings.electionMillis());
    publisher =
        new Publisher(
            loop,
            settings.place().region(),
            () -> gatewayHeartbeats().heartbeat(),
            (shard, lane) -> gatewayHeartbeats().leaseOf(shard, lane));
    var rehearsalGuard = new RehearsalGuard(houseCalls, () -> agent().policy());
    var services =
        new Services(
            loop,
            random,
            walWriter,
            keyspaces,
            clockJumps,
            peers,
            publisher,
            () -> Math.min(agent().agreedFormat(), settings.format()),
            () -> agent().restoredByMark(),
            () -> agent().houses(),
            rehearsalGuard,
            this::allReplicas,
            replica -> archiver().archived(replica),
            replica -> archiver().mayCallReceiver(replica),
            rehearsalGuard.guard(accounts));
    var replication =
        new ReplicaServices(
            name,
            settings.electionMillis(),
            loop,
            random,
            walWriter,
            keyspaces,
            peers,
            snapshots,
            wallClocks,
            electionTimeout,
            new PeerDistances(loop, name, settings.place().region()),
            contention,
            Proposers.of(loop, keyspaces, publisher::isBusy),
            this::expectEntry,
            publisher::gatewayCount,
            publisher::announce);
    var cache = new Cache(settings.cacheBytes());
    replicas =
        new Replicas(
            replication,
            shard -> Applications.of(shard, services, cache),
            recovered,
            settings.logMemoryBytes());
    diskShares = new DiskShares(services, replicas.all());
    requests = new GatewayRequests(loop, replicas, diskShares, peers, () -> agent().policy());
    largeEntries = new LargeEntries(name, replicas, peers);
    houseWork = new HouseWork(replicas, services, rehearsalGuard);
    ColdPacks coldPacks =
        archive == null ? null : new ColdPacks(archive, cluster, services.keyspaces());
    exports = new Exports(replicas, coldPacks, settings.snapshotChunkBytes());
    retirer = new Retirer(services, settings.retiring());
    packCopier =
        new PackCopier(
            replication,
            replicas,
            disk.database(),
            new PackReserve(archive, coldPacks, services, () -> agent().policy()),
            publisher::isBusy,
            PACK_CHUNKS * settings.snapshotChunkBytes());
    peerReleases = new PeerReleases(loop);
    relays = new Relays(loop, peers, this);
    var host =
        new DirectoryHost(
            name,
            replicas,
            peers,
            accounts.url(),
            archive == null,
            this::archiver,
            this::loggedAbsences,
            control -> agent().envelope(control));
    agent = new Agent(loop, random, settings.place(), local, host, cluster);
    agent.setFormat(format);
    agent.setReleases(peerReleases);
    var generations = new Generations(name, loop, random, walWriter, recovered);
    var absences = new Absences(loop, disk.witness(), recovered.trusted());
    vetting = new Vetting(name, absences, generations, agent);
    nameConflicts = new NameConflicts(loop, peers, agent::addressOf);
    FolderId.pair(recovered, local, keyspaces, walWriter, random);
    boolean hasData = !recovered.shards().isEmpty() || agent.status().getRevision() > 0;
    boolean predatesIds = hasData && recovered.affiliation().equals(Affiliations.NONE);
    cluster.set(predatesIds ? Affiliations.WITHOUT_ID : recovered.affiliation());
    origins = new Origins(cluster, agent, replicas.all().stream().map(Replica::raft).toList());
    peerHeartbeats =
        new PeerHeartbeats(
            format,
            replication,
            replicas,
            diskShares,
            agent,
            vetting,
            origins,
            this::loggedAbsences);
    var silences = new Silences(loop);
    peerMessages =
        new PeerMessages(
            replication,
            replicas,
            agent,
            vetting,
            nameConflicts,
            peerHeartbeats,
            silences,
            packCopier);
    gatewayHeartbeats = new GatewayHeartbeats(settings, services, replicas, origins);
    var restore =
        new OrderedRestore(archive == null ? null : archive.loader(), services, local, replicas);
    joining =
        new Joining(
            settings,
            services,
            network,
            cluster,
            restore,
            this::loggedReplicas,
            () -> run(keyspaces));
    loneFounder = new LoneFounder(cluster, agent, joining);
    archiver =
        new Archiver(archive, services, disk.database(), replicas, agent, cluster, joining::hold);
    shelver =
        archive == null
            ? null
            : new Shelver(archive, archiver, services, settings.retiring().afterMillis());
    loggedAbsences =
        new LoggedAbsences(
            loop,
            name,
            replicas,
            vetting,
            silences,
            archive,
            archiver,
            peerMessages::outlivedInStore);
    joining.start();
  }

  private void run(Keyspaces keyspaces) {
    LOG.info("this node {}", Affiliations.describe(cluster.get()));
    RevocationSaver.start(loop, agent, keyspaces);
    agent.start();
    archiver.start();
    replicas.start(peerMessages::ticked, this::tick);
    houseWork.start();
    loop.every(Deadlines.PEER_HEARTBEAT, this::peerHeartbeat);
    nameLedgers();
    loop.every(Deadlines.GATEWAY_HEARTBEAT, this::nameLedgers);
    loop.every(Deadlines.GATEWAY_HEARTBEAT, publisher::announce);
    loop.every(Pace.PERIOD_MILLIS, publisher::reviewPace);
    loop.every(HOUSEKEEPING_MILLIS, keyspaces::makeDurableIfWorthwhile);
    loop.every(HOUSEKEEPING_MILLIS, peers::closeIdle);
    loop.every(HOUSEKEEPING_MILLIS, publisher.lanes()::tidy);
    loop.every(HOUSEKEEPING_MILLIS, relays::closeSilent);
  }

  private void tick() {
    diskShares.tick();
    loggedAbsences.tick();
  }

  /** How many replicas a shard should have, by this node's own replica of the directory. */
  private int loggedReplicas() {
    Replica directory = Objects.requireNonNull(replicas.get(Shards.DIRECTORY));
    return ((DirectoryMachine) directory.state().machine()).replicas();
  }

  private GatewayHeartbeats gatewayHeartbeats() {
    return gatewayHeartbeats;
  }

  private Collection<Replica> allReplicas() {
    return replicas.all();
  }

  private Archiver archiver() {
    return archiver;
  }

  /** Prepares for a clean stop, and calls back within a few seconds. */
  public void handOver(Runnable done) {
    loggedAbsences.leave().take(() -> agent.handOver(done));
  }

  private LoggedAbsences loggedAbsences() {
    return loggedAbsences;
  }

  /** This node's part in the control plane. */
  public Agent agent() {
    return agent;
  }

  /** Call once a second, with whether other programs kept this machine's cores full in it. */
  public void secondPassed(boolean crowded) {
    contention.secondPassed(crowded);
  }

  /** In all shards, since this node started. */
  public long commandsApplied() {
    return replicas.all().stream().mapToLong(Replica::commands).sum();
  }

  /** A shard's whole applied state as it is now, or null if this node has no replica of it. */
  public Database.@Nullable Cursor snapshot(int shard) {
    Replica replica = replicas.get(shard);
    return replica == null ? null : replica.state().snapshotWithPacks();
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
        link.send(peerHeartbeats.messageFor(link.peer()));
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
      publisher.requested(gateway, requests.handle(gateway, message.getRequest()));
    } else if (gateway != null && message.hasUnwatch()) {
      requests.handle(gateway, message.getUnwatch());
    } else if (gateway != null && message.hasWatermark()) {
      wallClocks.heard(message.getWatermark());
      publisher.reported(gateway, message.getWatermark());
      requests.watermarkCame();
    } else if (message.hasRelayed() && link.peerRole() != Link.Role.TOOL) {
      relays.carried(link, message);
    } else if (message.hasLocate()) {
      agent.locate(link, message.getLocate());
    } else if (link.peerRole() == Link.Role.TOOL && message.getControl().getAsk().hasExport()) {
      exports.received(link, message.getControl());
    } else if (link.peerRole() == Link.Role.TOOL && message.getControl().getAsk().hasReconcile()) {
      Reconciler.serve(loop, replicas, link, message.getControl());
    } else if (link.peerRole() == Link.Role.TOOL
        && message.getControl().getAsk().hasFindLostSales()) {
      var request = message.getControl().getAsk().getFindLostSales();
      var reply = Control.newBuilder().setId(message.getControl().getId());
      LostSales.serve(
          replicas.get(request.getShard()),
          packCopier,
          request,
          answer -> link.send(agent.envelope(reply.setAnswer(answer).build())));
    } else if (link.peerRole() == Link.Role.TOOL && message.getControl().getAsk().hasLeave()) {
      var reply = Control.newBuilder().setId(message.getControl().getId());
      link.send(agent.envelope(reply.setAnswer(loggedAbsences.expectLeave()).build()));
    } else if (message.hasControl()) {
      peers.heardFrom(link.peer());
      nameConflicts.heard(link);
      if (!houseWork.refuses(link, message.getControl())) {
        agent.received(link, message.getControl());
      }
    } else if (link.peerRole() == Link.Role.LEDGER) {
      peerMessages.received(link, message);
    }
  }

  private void expectEntry(int bytes) {
    largeEntries.expect(bytes);
  }

  @Override
  public void closed(Link link) {
    peerReleases.closed(link);
    publisher.closed(link);
    exports.closed(link);
    vetting.closed(link);
    nameConflicts.closed(link);
    origins.closed(link);
    joining.closed(link);
    loneFounder.closed(link);
    if (peers.closed(link)) {
      wallClocks.forget(link.peer());
      replicas.all().forEach(replica -> replica.drive(raft -> raft.peerLost(link.peer())));
    }
  }

  /** Shares wall clocks with every fellow member, which also keeps links ready for an election. */
  private void nameLedgers() {
    publisher.name(
        agent.holders(),
        Stream.concat(agent.spares().stream(), peers.newcomers().stream()).toList());
  }

  private void peerHeartbeat() {
    followPolicy();
    OptionalLong majority = wallClocks.majority();
    for (Replica replica : replicas.all()) {
      replica.adjustClock(majority);
      if (replica.clock().isSet() && !replica.clock().isDisputed()) {
        clockJumps.see(replica.clock().now());
      }
      replica.setAbandoned(agent.isAbandoned(replica.shard()));
    }
    agent.setSuspectDisk(replicas.diskHealth().isSuspect());
    var space = diskShares.space();
    agent.reviewShares(space.free(), space.size(), diskShares.overShare());
    peerHeartbeats.forgetDonorsIfFilled();
    peerHeartbeats.send();
    packCopier.tick();
    retirer.tick();
    if (shelver != null) {
      shelver.tick();
    }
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
      walWriter.addAffiliation(cluster.get(), () -> {});
    }
  }
}
