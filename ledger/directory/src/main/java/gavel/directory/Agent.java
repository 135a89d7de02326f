package gavel.directory;

import gavel.ports.Link;
import gavel.ports.Loop;
import gavel.ports.OwnCluster;
import gavel.ports.Release;
import gavel.ports.Store;
import gavel.protocol.cluster.Founding;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Control;
import gavel.protocol.directory.Facts;
import gavel.protocol.directory.Inspect;
import gavel.protocol.directory.NodeRecord;
import gavel.protocol.directory.NodeStatus;
import gavel.protocol.directory.Orders;
import gavel.protocol.directory.Policy;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.directory.SalePlacement;
import gavel.protocol.directory.ShardRecord;
import gavel.protocol.directory.Vouch;
import gavel.protocol.wire.Locate;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Node;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A ledger node's part in the control plane. It keeps a copy of the directory and answers from it,
 * reports to the directory's owner and carries out its orders, and at times is that owner.
 */
public final class Agent {
  private static final Logger LOG = LoggerFactory.getLogger(Agent.class);
  private static final long TICK_MILLIS = 125;
  private static final long COPY_REST_NANOS = 2_000_000;
  private static final int TICKS_PER_PULL = 2;
  private static final long HAND_OVER_MILLIS = 3000;

  private final Loop loop;
  private final Settings settings;
  private final Host host;
  private final DirectoryRecords copy;
  private final AddressBook book;
  private final PeerCalls calls;
  private final DirectoryClient client;
  private final SaleLocator locator;
  private final Copier copier;
  private boolean copying;
  private final RevocationSpread spread;
  private final TargetCache targets;
  private final Mover mover;
  private final Reporter reporter;
  private final HouseAudit houseAudit;
  private final PlacementAudit placementAudit;
  private final DirectoryShares shares;
  private final Inquiry inquiry;
  private final OldDiskCheck oldDiskCheck;
  private final OwnCluster cluster;
  private final Charter charter;
  private final FormerMembers formerMembers;
  private final NodeRecord self;
  private @Nullable Director director;
  private @Nullable Vouch lastVouch;
  private @Nullable PeerReleases releases;
  private boolean leaving;
  private boolean cold;
  private boolean suspectDisk;
  private String notesTrouble = "";
  private List<String> housesOverShare = List.of();
  private int format;
  private int agreedFormat;
  private long ticks;

  /**
   * Calls nothing on the host until {@link #start}.
   *
   * @param saved this node's copy of the directory. A crash may lose its latest writes, but not an
   *     earlier one without the later ones.
   */
  public Agent(
      Loop loop,
      RandomGenerator random,
      Settings settings,
      Store saved,
      Host host,
      OwnCluster cluster) {
    this.loop = loop;
    this.settings = settings;
    this.host = host;
    this.cluster = cluster;
    copy = new DirectoryRecords(saved);
    book = new AddressBook(settings, copy);
    calls = new PeerCalls(loop, settings.region(), random.nextLong(), this::send);
    client = new DirectoryClient(loop, calls, book);
    locator = new SaleLocator(copy, client, book);
    copier = new Copier(copy, host, calls, book, random, loop::millis);
    spread = new RevocationSpread(loop, copy, host, calls, book);
    houseAudit = new HouseAudit(copy, host, client);
    placementAudit = new PlacementAudit(copy, host, client);
    shares = new DirectoryShares(copy);
    targets = new TargetCache(loop, copy, client, copier, calls);
    mover = new Mover(settings.name(), host, loop::millis, this::zoneOf);
    reporter = new Reporter(loop, copy, client, this::obey, copier::ownerHas);
    inquiry = new Inquiry(loop, settings, copy, calls, client, book);
    oldDiskCheck = new OldDiskCheck(host, inquiry);
    charter = new Charter(settings, cluster, random);
    formerMembers = new FormerMembers(loop, copy, calls);
    self =
        NodeRecord.newBuilder()
            .setName(settings.name())
            .setAddress(settings.address())
            .setZone(settings.zone())
            .setCell(settings.cell())
            .setRegion(settings.region().name())
            .build();
  }

  /** Call once the node's replicas are open, and it is a member of a cluster. */
  public void start() {
    copier.readLocal();
    inquiry.recall(cluster.notedPeers());
    List<Founding.Voter> voters = cluster.get().getFounding().getVotersList();
    voters.forEach(voter -> book.add(voter.getName(), voter.getAddress()));
    if (!voters.isEmpty() && copy.revision() == 0) {
      host.found(Shards.DIRECTORY, voters.stream().map(Founding.Voter::getName).toList());
    }
    oldDiskCheck.tick(status());
    loop.every(TICK_MILLIS, this::tick);
  }

  /** After a restore the copy lacks every sale, and a page a tick would take a minute. */
  private void copyOn() {
    copying = copier.readLocal();
    if (copying) {
      loop.schedule(COPY_REST_NANOS, this::copyOn);
    }
  }

  private void tick() {
    NodeStatus status = status();
    if (status.getReplicasList().stream().anyMatch(replica -> replica.getFormat() == format)) {
      agreedFormat = Math.max(agreedFormat, format);
    }
    if (releases != null) {
      releases.closeGatewaysOlderThan(agreedFormat());
    }
    ReplicaStatus directory =
        status.getReplicasList().stream()
            .filter(replica -> replica.getShard() == Shards.DIRECTORY)
            .findFirst()
            .orElse(ReplicaStatus.getDefaultInstance());
    client.observe(directory.getLeader());
    if (!copying) {
      copyOn();
    }
    copier.sweep();
    shares.count();
    oldDiskCheck.tick(status);
    boolean following = isFollowing(directory);
    if ((!following || copier.isOverdue()) && ticks++ % TICKS_PER_PULL == 0) {
      copier.pull();
    }
    if (!directory.getOwner()) {
      director = null;
    } else {
      if (director == null || director.fencingToken() != directory.getFencingToken()) {
        director =
            new Director(
                loop,
                settings,
                charter,
                host,
                copy,
                copier,
                spread,
                directory.getFencingToken(),
                format);
      }
      director.tick(directory);
      formerMembers.tick();
    }
    Successors.of(status.getReplicasList()).forEach(host::nominate);
    reporter.tick(status);
    houseAudit.tick(status.getReplicasList());
    placementAudit.tick(status.getReplicasList());
  }

  private String zoneOf(String name) {
    NodeRecord node = copy.node(name);
    return node == null ? "" : node.getZone();
  }

  /** Whether the directory has a node of this name in another region. */
  public boolean isElsewhere(String name, String region) {
    NodeRecord node = copy.node(name);
    return node != null && !DirectoryMachine.keeps(node.getRegion(), region);
  }

  private void obey(Orders orders) {
    agreedFormat = Math.max(agreedFormat, orders.getAgreedFormat());
    mover.obey(orders);
  }

  /** Takes a control message from a link of any role, dialled or accepted. */
  public void received(Link link, Control control) {
    if (control.hasAnswer()) {
      if (link.peerRole() == Link.Role.LEDGER) {
        calls.answered(control.getId(), control.getAnswer());
      }
      return;
    }
    Consumer<Answer> reply =
        answer ->
            link.send(
                envelope(Control.newBuilder().setId(control.getId()).setAnswer(answer).build()));
    Ask ask = control.getAsk();
    if (releases != null && ask.hasListRevocations()) {
      releases.askedForRevocations(link);
    }
    if (link.peerRole() == Link.Role.LEDGER && ask.getPull().getSince() > 0) {
      if (ask.getPull().getToFormerMember()) {
        inquiry.calledBy(link, ask.getPull().getSince());
      } else {
        copier.calledBy(link);
      }
    }
    if (link.peerRole() == Link.Role.GATEWAY
        && !ask.hasListSales()
        && !ask.hasClaimIds()
        && !ask.hasRevoke()
        && !ask.hasChangeHouse()
        && !ask.hasReadHouse()
        && !ask.hasSetHome()
        && !ask.hasReadHome()
        && !ask.hasListRevocations()
        && !ask.hasOffer()
        && !ask.hasSteer()
        && !ask.hasClusterStatus()) {
      reply.accept(ControlAnswers.refused("a gateway may not ask that"));
    } else if (link.peerFormat() >= Release.FORMAT) {
      serve(ask, reply);
    } else if (ask.hasVouch()) {
      reply.accept(
          ControlAnswers.refused("vouch with the same version of gavel as the ledger nodes run"));
    } else {
      serve(ask, answer -> reply.accept(readableIn(link.peerFormat(), answer)));
    }
  }

  /** A node of an older release would stop at a new kind of fact, or misread a new field. */
  private static Answer readableIn(int format, Answer answer) {
    return DirectoryMachine.formatOf(answer.getFacts()) <= format
        ? answer
        : ControlAnswers.refused("the directory holds facts that need a newer release");
  }

  private void send(Node to, Control control) {
    // The directory's owner may have this node's name, if this is a second process under it.
    if (to.getAddress().equals(settings.address())) {
      loop.execute(
          () -> serve(control.getAsk(), answer -> calls.answered(control.getId(), answer)));
    } else {
      host.send(to, control);
    }
  }

  /** A control message with the founding's date, which tells apart clusters that have no id. */
  public Message envelope(Control control) {
    Message.Builder message = Message.newBuilder().setControl(control);
    Policy policy = copy.policy();
    return (policy == null ? message : message.setFoundedAt(policy.getFoundedAt())).build();
  }

  private void serve(Ask ask, Consumer<Answer> reply) {
    if (ask.getPull().getSavedRevocations()) {
      reply.accept(spread.saved());
    } else if (ask.hasPull()) {
      reply.accept(ControlAnswers.of(copy.page(ask.getPull().getSince())));
    } else if (ask.hasInspect()) {
      reply.accept(inspect(ask.getInspect()));
    } else if (ask.hasVouch()) {
      reply.accept(vouch(ask.getVouch()));
    } else if (ask.hasNoOldDisks()) {
      LOG.warn("an operator vouches that no disk is an old copy");
      inquiry.vouch();
      reply.accept(ControlAnswers.OK);
    } else if (ask.hasFindSale() && locator.fromCopy(ask.getFindSale()) != null) {
      reply.accept(ControlAnswers.of(copy.route(ask.getFindSale().getSale())));
    } else if (ask.hasClaimIds() && new IdClaim(copy, ask.getClaimIds()).isRecorded()) {
      reply.accept(new IdClaim(copy, ask.getClaimIds()).answer());
    } else if (ask.hasListRevocations()
        && !ask.getListRevocations().getConfirmed()
        && copy.policy() != null) {
      Facts news = copy.revocationsSince(ask.getListRevocations().getSince());
      reply.accept(Answer.newBuilder().setFacts(news).setOutOfTouch(copier.isOutOfTouch()).build());
    } else if (ask.hasSteer() && !ask.getDirect()) {
      targets.serve(ask.getSteer(), reply);
    } else if (Release.neededBy(ask) > Math.max(agreedFormat(), Release.PREVIOUS_FORMAT)) {
      reply.accept(ControlAnswers.UPGRADING);
    } else if (!ask.getDirect()) {
      client.ask(ask, reply);
    } else if (director == null) {
      reply.accept(client.redirect());
    } else {
      director.serve(
          ask,
          answer ->
              reply.accept(
                  answer.getStatus() == Answer.Status.NOT_OWNER
                      ? answer
                      : answer.toBuilder().setOwner(self).build()));
    }
  }

  private Answer vouch(Vouch vouch) {
    if (!vouch.equals(lastVouch)) {
      lastVouch = vouch;
      LOG.atWarn()
          .addKeyValue("shards", vouch.getShardsMap().keySet())
          .log("an operator vouches for this disk");
    }
    vouch.getShardsMap().forEach(host::vouch);
    return ControlAnswers.OK;
  }

  private Answer inspect(Inspect inspect) {
    var inspection =
        Answer.Inspection.newBuilder().setStatus(status()).setAccountsUrl(host.accountsUrl());
    if (!inspect.getStatusOnly()) {
      inspection
          .setPolicy(Objects.requireNonNullElse(copy.policy(), Policy.getDefaultInstance()))
          .addAllNodes(copy.nodes())
          .addAllShards(copy.shards());
    }
    return Answer.newBuilder().setInspection(inspection).build();
  }

  /** Answers on the link, within about a second. */
  public void locate(Link link, Locate locate) {
    locator.locate(link, locate);
  }

  /** The nodes that hold a sale, if this node's copy knows of it. */
  public List<Node> replicasOf(String sale) {
    return locator.replicasOf(sale);
  }

  public @Nullable SalePlacement placementOf(String sale) {
    return copy.sale(sale);
  }

  public @Nullable String addressOf(String name) {
    Node node = book.node(name);
    return node == null ? null : node.getAddress();
  }

  /**
   * The ledger nodes in this node's copy of the directory, but for those that have been drained.
   */
  public List<Node> nodes() {
    return book.undrained();
  }

  /**
   * Those that may come to own a shard. A node that is lost is among them only until it is
   * replaced.
   */
  public List<Node> holders() {
    return book.allHolders();
  }

  /** A few nodes that hold no replica, through which a lane can still relay. */
  public List<Node> spares() {
    return book.spares();
  }

  public @Nullable Node node(String name) {
    return book.node(name);
  }

  /** One page of the revocations that this node's copy has after a revision. */
  public Facts revocationsSince(long revision) {
    return copy.revocationsSince(revision);
  }

  /** Says through which revision those are on disk. Until it is called, all are taken to be. */
  public void setRevocationsSaved(long revision) {
    spread.setSavedThrough(revision);
  }

  /** As this node's copy has them. */
  public HouseRecords houses() {
    return copy.houses();
  }

  /** Null until this node has a copy of the directory. */
  public @Nullable Policy policy() {
    return copy.policy();
  }

  /** Whether this node's copy says that a shard was given up before it could hold a sale. */
  public boolean isAbandoned(int shard) {
    ShardRecord record = copy.shard(shard);
    return record != null && record.getState() == ShardRecord.State.ABANDONED;
  }

  public NodeStatus status() {
    NodeStatus.Builder status = NodeStatus.newBuilder();
    if (releases != null) {
      releases.describe(status);
    }
    return status
        .setNode(
            self.toBuilder()
                .setLacksArchive(
                    host.lacksArchive() && new DirectoryRules(agreedFormat()).knowsArchives()))
        .addAllReplicas(host.replicas().stream().map(placementAudit::describe).toList())
        .setRevision(copy.revision())
        .setCopyIsStale(copier.isStale())
        .setLeaving(leaving)
        .setCold(cold)
        .setSuspectDisk(suspectDisk)
        .setNotesTrouble(notesTrouble)
        .addAllHousesOverShare(housesOverShare)
        .addAllHousesFillingDirectory(shares.overShare())
        .setFormat(format)
        .setAgreedFormat(agreedFormat())
        .setWaiting(oldDiskCheck.waiting())
        .setClusterId(cluster.get().getId())
        .build();
  }

  /** One that is in no shard does not count, since a lost node's record stays as it was. */
  public boolean someNodeLacksArchive() {
    return copy.nodes().stream()
        .anyMatch(it -> it.getLacksArchive() && !it.getDraining() && isInAShard(it.getName()));
  }

  private boolean isInAShard(String node) {
    return copy.shards().stream()
        .filter(shard -> shard.getState() != ShardRecord.State.ABANDONED)
        .anyMatch(it -> it.getVotersList().contains(node) || it.getWantedList().contains(node));
  }

  /** Says which is the newest shard format that this node knows. */
  public void setFormat(int format) {
    this.format = format;
  }

  /** Makes the agreement on a format wait for the gateways too. */
  public void setReleases(PeerReleases releases) {
    this.releases = releases;
  }

  /** The format to which shards may step, or 0. */
  public int agreedFormat() {
    return Math.max(agreedFormat, copy.agreedFormat());
  }

  /** The epoch of the last restore, if that fenced the lost owners with marks. Otherwise 0. */
  public long restoredByMark() {
    Policy policy = copy.policy();
    return policy == null ? 0 : policy.getRestoredByMark();
  }

  /** Whether an operator has said so since this node started. */
  public boolean hasNoOldDisks() {
    return inquiry.isVouched();
  }

  public boolean isLeaving() {
    return leaving;
  }

  public boolean isCold() {
    return cold;
  }

  /** While a node is cold, it is given no sales that another could take. */
  public void setCold(boolean cold) {
    this.cold = cold;
  }

  public void setNotesTrouble(String notesTrouble) {
    this.notesTrouble = notesTrouble;
  }

  /** While its disk is suspect, a node is given no shard for the sake of balance. */
  public void setSuspectDisk(boolean suspectDisk) {
    this.suspectDisk = suspectDisk;
  }

  /** Says how full the disk is, in bytes, and whose records in its shards are over their share. */
  public void reviewShares(long free, long size, List<String> overInShards) {
    shares.review(free, size);
    housesOverShare =
        Stream.concat(overInShards.stream(), shares.overShare().stream()).distinct().toList();
  }

  /** Whether another node's disk may be replaced now, which is what a readiness probe decides. */
  public boolean ready() {
    return isWhereverItVotes(replica -> isFollowing(replica) && !replica.hasWait())
        && host.replicas().stream().noneMatch(ReplicaStatus::getLacksPacks);
  }

  /** Whether it has joined, is not leaving, and is proven and led wherever it votes. */
  public boolean isVoting() {
    return isWhereverItVotes(Agent::isFollowing);
  }

  private static boolean isFollowing(ReplicaStatus replica) {
    return replica.getProven() && !replica.getLeader().isEmpty();
  }

  private boolean isWhereverItVotes(Predicate<ReplicaStatus> fit) {
    List<Integer> shards =
        host.replicas().stream().filter(fit).map(ReplicaStatus::getShard).toList();
    return !leaving
        && copy.node(settings.name()) != null
        && copy.shardsOn(settings.name()).stream()
            .filter(shard -> shard.getVotersList().contains(settings.name()))
            .allMatch(shard -> shards.contains(shard.getShard()));
  }

  /** Gives away every shard that this node owns. Calls back then, or after three seconds. */
  public void handOver(Runnable done) {
    leaving = true;
    handOver(loop.millis() + HAND_OVER_MILLIS, done);
  }

  private void handOver(long deadline, Runnable done) {
    if (loop.millis() < deadline && mover.handOver()) {
      loop.schedule(TICK_MILLIS * 1_000_000, () -> handOver(deadline, done));
    } else {
      done.run();
    }
  }
}
