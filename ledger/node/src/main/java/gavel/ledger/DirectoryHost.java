package gavel.ledger;

import com.google.protobuf.ByteString;
import gavel.auction.AuctionMachine;
import gavel.auction.state.Listings;
import gavel.consensus.ChangeStatus;
import gavel.consensus.PeerStatus;
import gavel.consensus.Raft;
import gavel.directory.Host;
import gavel.directory.Shards;
import gavel.ledger.archive.Archiver;
import gavel.ledger.owning.AuctionApplication;
import gavel.ledger.owning.AuctionOwner;
import gavel.ledger.packs.PackHolders;
import gavel.ledger.peers.Peers;
import gavel.ledger.proposing.Completion;
import gavel.ledger.replication.Owner;
import gavel.ledger.replication.Replica;
import gavel.ledger.replication.Replicas;
import gavel.protocol.Epoch;
import gavel.protocol.directory.ArchiveStatus;
import gavel.protocol.directory.Control;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.directory.SalePlacement;
import gavel.protocol.raft.Position;
import gavel.protocol.raft.RecoveryHints;
import gavel.protocol.raft.Waiver;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Node;
import gavel.protocol.wire.PeerHeartbeat;
import gavel.protocol.wire.Reply.Status;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lets the control plane see and steer this node's replicas. */
final class DirectoryHost implements Host {
  /** No older node is sent the log of a shard in this format. */
  private static final int JOINT_CONSENSUS_FORMAT = 5;

  private final String name;
  private final Replicas replicas;
  private final Peers peers;
  private final String accountsUrl;
  private final boolean lacksArchive;
  private final Supplier<Archiver> archiver;
  private final Supplier<LoggedAbsences> absences;
  private final Function<Control, Message> envelope;

  DirectoryHost(
      String name,
      Replicas replicas,
      Peers peers,
      String accountsUrl,
      boolean lacksArchive,
      Supplier<Archiver> archiver,
      Supplier<LoggedAbsences> absences,
      Function<Control, Message> envelope) {
    this.envelope = envelope;
    this.name = name;
    this.replicas = replicas;
    this.peers = peers;
    this.accountsUrl = accountsUrl;
    this.lacksArchive = lacksArchive;
    this.archiver = archiver;
    this.absences = absences;
  }

  @Override
  public BooleanSupplier directoryArchived() {
    Replica replica = replicas.get(Shards.DIRECTORY);
    if (replica == null) {
      return () -> false;
    }
    long index = replica.state().index();
    return () -> archiver.get().archived(replica).index() >= index;
  }

  @Override
  public boolean lacksArchive() {
    return lacksArchive;
  }

  @Override
  public String accountsUrl() {
    return accountsUrl;
  }

  @Override
  public void send(Node to, Control control) {
    peers.send(to, envelope.apply(control));
  }

  @Override
  public List<ReplicaStatus> replicas() {
    return replicas.all().stream()
        .filter(replica -> !replica.raft().removed())
        .map(this::status)
        .toList();
  }

  private ReplicaStatus status(Replica replica) {
    Raft raft = replica.raft();
    var status =
        ReplicaStatus.newBuilder()
            .setShard(replica.shard())
            .setOwner(replica.owner() != null)
            .setFencingToken(raft.term())
            .setLeader(Objects.requireNonNullElse(raft.leader(), ""))
            .setProven(raft.proven())
            .addAllVoters(raft.membership().getVotersList())
            .addAllLearners(raft.membership().getLearnersList())
            .setChanging(!raft.membership().equals(raft.committedMembership()))
            .addAllAwaited(raft.awaited())
            .setCurrent(raft.leader() == null && raft.proven() && !Epoch.isVouched(raft.term()))
            .setCommit(raft.commitIndex())
            .setApplied(replica.state().index())
            .setCommands(replica.commands());
    for (PeerStatus peer : raft.peers()) {
      PeerHeartbeat heartbeat = peers.lastPeerHeartbeat(peer.name());
      status.addPeers(
          ReplicaStatus.Peer.newBuilder()
              .setName(peer.name())
              .setLag(Math.max(0, raft.commitIndex() - peer.match()))
              .setProven(peer.proven())
              .setActive(peer.active() && heartbeat != null)
              .setLeaving(heartbeat != null && heartbeat.getLeaving())
              .setCold(heartbeat != null && heartbeat.getCold())
              .setSuspectDisk(heartbeat != null && heartbeat.getSuspectDisk()));
    }
    if (replica.application() instanceof AuctionApplication sales) {
      sales.describe(replica, status);
    }
    ArchiveStatus archive = archiver.get().status(replica);
    if (archive != null) {
      status.setArchive(archive);
    }
    absences.get().describe(replica, status);
    replica.progress().describe().ifPresent(status::setWait);
    return status.build();
  }

  @Override
  public @Nullable List<SalePlacement> sales(int shard, String after, int max) {
    Listings listings = servedListings(shard);
    return listings == null ? null : listings.after(after, max);
  }

  @Override
  public @Nullable SalePlacement sale(int shard, String id) {
    Listings listings = servedListings(shard);
    return listings == null ? null : listings.of(id);
  }

  @Override
  public List<String> takeRelisted(int shard) {
    Replica replica = replicas.get(shard);
    return replica != null && replica.state().machine() instanceof AuctionMachine auction
        ? auction.listings().takeChanged()
        : List.of();
  }

  private @Nullable Listings servedListings(int shard) {
    AuctionOwner owner = AuctionOwner.of(replicas.get(shard));
    return owner != null && owner.isEstablished() ? owner.auction().listings() : null;
  }

  @Override
  public void propose(ByteString command, Consumer<@Nullable ByteString> done) {
    Owner owner = directoryOwner();
    if (owner == null) {
      done.accept(null);
    } else {
      owner.proposer().submit(command, resultOrNull(done));
    }
  }

  @Override
  public void read(ByteString query, Consumer<@Nullable ByteString> done) {
    Owner owner = directoryOwner();
    if (owner == null) {
      done.accept(null);
    } else {
      owner.read(() -> Objects.requireNonNull(readLocal(query)), resultOrNull(done));
    }
  }

  @Override
  public @Nullable ByteString readLocal(ByteString query) {
    Replica replica = replicas.get(Shards.DIRECTORY);
    return replica == null ? null : replica.state().machine().query(query);
  }

  private @Nullable Owner directoryOwner() {
    Replica replica = replicas.get(Shards.DIRECTORY);
    return replica == null ? null : replica.owner();
  }

  private static Completion resultOrNull(Consumer<@Nullable ByteString> done) {
    return (status, result) -> done.accept(status == Status.OK ? result : null);
  }

  @Override
  public void found(int shard, List<String> voters) {
    replicas.getOrCreate(shard).drive(raft -> raft.found(voters));
  }

  @Override
  public void raiseToken(int shard, long fencingToken) {
    Replica replica = replicas.get(shard);
    // A disk from before a restore may hold a shard of this number, and must stay behind.
    if (replica != null && (replica.owner() != null || replica.raft().term() == 0)) {
      replica.drive(raft -> raft.raiseTerm(fencingToken));
    }
  }

  @Override
  public void addLearner(int shard, String node) {
    drive(shard, raft -> raft.addLearner(node));
  }

  @Override
  public void promote(int shard, String node, String replaced) {
    Replica replica = replicas.get(shard);
    if (replica != null && PackHolders.allowLeaving(replica, name, replaced, node, peers)) {
      boolean joint = replica.state().format() >= JOINT_CONSENSUS_FORMAT;
      replica.drive(raft -> raft.promote(node, joint ? replaced : ""));
    }
  }

  @Override
  public void remove(int shard, String node) {
    Replica replica = replicas.get(shard);
    if (replica != null
        && archiver.get().allowsRemoval(replica, node)
        && PackHolders.allowLeaving(replica, name, node, "", peers)) {
      replica.drive(raft -> raft.remove(node));
    }
  }

  @Override
  public boolean transfer(int shard, String node) {
    boolean[] began = {false};
    drive(shard, raft -> began[0] = raft.transfer(node) == ChangeStatus.STARTED);
    return began[0];
  }

  @Override
  public void nominate(int shard, String node) {
    drive(shard, raft -> raft.nominate(node));
  }

  @Override
  public boolean hasBeenProven(int shard) {
    Replica replica = replicas.get(shard);
    return replica != null && replica.hasBeenProven();
  }

  @Override
  public boolean orient(int shard, RecoveryHints recoveryHints) {
    Replica replica = replicas.get(shard);
    if (replica == null) {
      return false;
    }
    RecoveryHints all = archiver.get().recovery().orient(replica, recoveryHints);
    replica.drive(raft -> raft.orient(all));
    return archiver.get().recovery().awaitsStore(replica, recoveryHints);
  }

  @Override
  public void tellRemoved(int shard, Position listed) {
    Replica replica = replicas.get(shard);
    if (replica != null && replica.raft().removed()) {
      replica.drive(raft -> raft.takeListing(listed));
    }
  }

  @Override
  public void vouch(int shard, Waiver waiver) {
    Replica replica =
        waiver.getRestorersList().contains(name)
            ? replicas.getOrCreate(shard)
            : replicas.get(shard);
    if (replica != null) {
      archiver.get().recovery().vouch(replica, waiver);
    }
  }

  private void drive(int shard, Consumer<Raft> call) {
    Replica replica = replicas.get(shard);
    if (replica != null) {
      replica.drive(call);
    }
  }
}
