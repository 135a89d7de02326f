package gavel.ledger.archive;

import gavel.directory.Agent;
import gavel.directory.DirectoryMachine;
import gavel.directory.Shards;
import gavel.ledger.disk.Database;
import gavel.ledger.replication.Owner;
import gavel.ledger.replication.Replica;
import gavel.ledger.replication.Replicas;
import gavel.ledger.services.Archived;
import gavel.ledger.services.Services;
import gavel.ports.Affiliations;
import gavel.ports.Deadlines;
import gavel.ports.Loop;
import gavel.ports.OwnCluster;
import gavel.protocol.archive.ArchiveNote;
import gavel.protocol.directory.ArchivePolicy;
import gavel.protocol.directory.ArchiveStatus;
import gavel.protocol.directory.Change;
import gavel.protocol.directory.Policy;
import gavel.protocol.raft.Membership;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's part in the archive: it streams the shards that the node owns, and says which of their
 * closes may be settled. A node with no archive of its own still obeys the cluster's policy.
 */
public final class Archiver {
  /** The first format whose shards are archived. */
  private static final int FORMAT = 4;

  private static final long TICK_MILLIS = 50;

  private static final long EXPIRY_RETRY_MILLIS = 600_000;

  /** Between two attempts to log a policy. */
  private static final long POLICY_MILLIS = 500;

  /** A node that has not been busy for this long has time for snapshots that could wait. */
  private static final long LULL_MILLIS = 5000;

  private final @Nullable Archive archive;
  private final Services services;
  private final Loop loop;
  private final Database database;
  private final Replicas replicas;
  private final Agent agent;
  private final OwnCluster cluster;
  private final Consumer<String> stop;
  private final Map<Integer, ShardArchiver> shards = new TreeMap<>();
  private final ArchiveRecovery recovery;
  private @Nullable LogStream stream;
  private long nextPolicy;
  private long nextExpiry;
  private long busyAt;
  private boolean adopting;
  private String adoptionTrouble = "";

  /** {@code stop} takes the node out of its cluster, for a reason. */
  public Archiver(
      @Nullable Archive archive,
      Services services,
      Database database,
      Replicas replicas,
      Agent agent,
      OwnCluster cluster,
      Consumer<String> stop) {
    this.archive = archive;
    this.services = services;
    this.loop = services.loop();
    this.database = database;
    this.replicas = replicas;
    this.agent = agent;
    this.cluster = cluster;
    this.stop = stop;
    recovery = new ArchiveRecovery(archive, this, services);
    nextPolicy = loop.millis();
    busyAt = loop.millis();
    nextExpiry = loop.millis() + (archive == null ? 0 : archive.expiryMillis() / 16);
  }

  public ArchiveRecovery recovery() {
    return recovery;
  }

  public void start() {
    loop.every(TICK_MILLIS, this::tick);
  }

  public Archived archived(Replica replica) {
    if (!isRequired(replica)) {
      return Archived.NOT_NEEDED;
    }
    ShardArchiver shard = shards.get(replica.shard());
    return shard == null || !shard.isCurrent() ? Archived.NOTHING : shard.archived();
  }

  /** A node that cannot read the store may be of a cluster that a restore has replaced. */
  public boolean mayCallReceiver(Replica replica) {
    return archive == null
        || policyOf(replica).getId().isEmpty()
        || (stream != null && stream.isSurelyOpen());
  }

  /** Whether this node owns the shard, and the archive is open and has all but its last moments. */
  boolean isLevel(Replica replica) {
    ShardArchiver shard = shards.get(replica.shard());
    return shard != null
        && shard.isCurrent()
        && shard.hasRun()
        && shard.trouble().isEmpty()
        && shard.lagMillis() < Deadlines.ARCHIVE_STALL
        && mayCallReceiver(replica);
  }

  /** Whether this node's writes to the store are failing. */
  boolean cannotWrite() {
    return stream != null && !stream.trouble().isEmpty();
  }

  private boolean isRequired(Replica replica) {
    return !policyOf(replica).getId().isEmpty()
        || (archive != null && takesNotes(replica) && !awaitsOtherNodes(replica));
  }

  /** A cluster's first archive begins once every ledger has been restarted with it. */
  private boolean awaitsOtherNodes(Replica replica) {
    return policyOf(replica).getGeneration() == 0 && agent.someNodeLacksArchive();
  }

  /** The directory's or the shard's own, whichever is later. */
  ArchivePolicy policyOf(Replica replica) {
    ArchivePolicy logged = noteOf(replica).getPolicy();
    return logged.getGeneration() > clusterPolicy().getGeneration() ? logged : clusterPolicy();
  }

  private ArchivePolicy clusterPolicy() {
    Policy policy = agent.policy();
    return policy == null ? ArchivePolicy.getDefaultInstance() : policy.getArchive();
  }

  private ArchiveNote noteOf(Replica replica) {
    ArchiveNote note = replica.state().note();
    return note.getCluster().equals(clusterId()) ? note : ArchiveNote.getDefaultInstance();
  }

  String clusterId() {
    return cluster.get().getId();
  }

  private boolean takesNotes(Replica replica) {
    return !clusterId().isEmpty() && replica.state().format() >= FORMAT;
  }

  /**
   * Most of a shard's voters must be members in its archive. Old disks that hold all of that then
   * cannot be a group that has been replaced.
   */
  public boolean allowsRemoval(Replica replica, String node) {
    ArchiveNote note = noteOf(replica);
    Membership archived = note.getThrough().getMembership();
    List<String> left = new ArrayList<>(replica.raft().membership().getVotersList());
    if (note.getRun().isEmpty() || !left.remove(node)) {
      return true;
    }
    long known =
        left.stream()
            .filter(
                it ->
                    archived.getVotersList().contains(it)
                        || archived.getLearnersList().contains(it))
            .count();
    return 2 * known > left.size();
  }

  /** Null if the shard needs no archive. Only its owner knows the lag. */
  public @Nullable ArchiveStatus status(Replica replica) {
    if (!isRequired(replica)) {
      return null;
    }
    ArchiveStatus.Builder status = ArchiveStatus.newBuilder();
    ShardArchiver shard = shards.get(replica.shard());
    if (replica.owner() == null) {
      recovery.describe(replica, status);
    } else if (shard != null) {
      status.setLagMs(shard.lagMillis()).setRestorable(shard.hasRun()).setTrouble(shard.trouble());
    } else if (archive == null) {
      status.setTrouble("the cluster has an archive, but this shard's owner has no --archive");
    } else if (policyOf(replica).getId().isEmpty()) {
      status.setTrouble(adoptionTrouble);
    }
    return status.build();
  }

  private void tick() {
    if (!cluster.isMember()) {
      return;
    }
    shards.values().stream().filter(it -> !it.isCurrent()).forEach(ShardArchiver::close);
    shards.values().removeIf(it -> !it.isCurrent());
    boolean mayLog = loop.millis() >= nextPolicy;
    for (Replica replica : replicas.all()) {
      if (replica.startDoubt().isOpen() && (agent.hasNoOldDisks() || recovery.speaksFor(replica))) {
        replica.startDoubt().end();
        replica.wake();
      }
      Owner owner = replica.owner();
      if (owner != null && owner.isEstablished() && takesNotes(replica)) {
        serve(replica, owner, mayLog);
      }
    }
    LogStream open = stream;
    if (open != null && open.isSealed()) {
      stopAsSealed();
    } else if (open != null) {
      if (open.takeLoss()) {
        shards.values().forEach(ShardArchiver::startAfresh);
      }
      shards.values().forEach(ShardArchiver::tick);
      if (services.publisher().isBusy()) {
        busyAt = loop.millis();
      }
      if (open.isOpen() && shards.values().stream().noneMatch(ShardArchiver::isUploading)) {
        shards.values().stream()
            .filter(shard -> shard.wantsSnapshot(loop.millis() - busyAt >= LULL_MILLIS))
            .min(
                Comparator.comparing(ShardArchiver::hasRun)
                    .thenComparingLong(ShardArchiver::snapshotBegunAt))
            .ifPresent(ShardArchiver::beginSnapshot);
      }
      open.tick(shards.values());
      expire(open);
    }
  }

  void stopAsSealed() {
    stop.accept(
        "a restore has sealed this cluster's archive, and another cluster goes on from it; stop"
            + " this node, and start it only on an empty folder");
  }

  /** The policy is in the shard's log before any run, so that every later owner obeys it. */
  private void serve(Replica replica, Owner owner, boolean mayLog) {
    ArchivePolicy policy = policyOf(replica);
    ArchiveNote note = noteOf(replica);
    if (stream != null && policy.getGeneration() > stream.policy.getGeneration()) {
      shards.values().forEach(ShardArchiver::close);
      shards.clear();
      stream = null;
    }
    if (!note.getPolicy().equals(policy)) {
      if (mayLog) {
        nextPolicy = loop.millis() + POLICY_MILLIS;
        // A vouch may yet have to compare the log with the last generation's run.
        var first =
            ArchiveNote.newBuilder()
                .setCluster(clusterId())
                .setPolicy(policy)
                .addAllTenures(note.getTenuresList())
                .build();
        replica.drive(raft -> raft.note(first.toByteString()));
      }
    } else if (archive != null && policy.getId().isEmpty()) {
      if (mayLog && replica.shard() == Shards.DIRECTORY && !awaitsOtherNodes(replica)) {
        adopt(archive, replica, owner);
      }
    } else if (archive != null && !shards.containsKey(replica.shard())) {
      Policy known = agent.policy();
      if (stream == null && known != null) {
        long id = services.random().nextLong();
        stream = new LogStream(archive, loop, clusterId(), known.getParentId(), policy, id);
      }
      if (stream != null && stream.policy.equals(policy)) {
        shards.put(
            replica.shard(), new ShardArchiver(replica, owner, note, stream, database, services));
      }
    }
  }

  /** The directory's owner marks its store, and makes that the cluster's. */
  private void adopt(Archive own, Replica directory, Owner owner) {
    if (adopting) {
      return;
    }
    adopting = true;
    ArchivePolicy policy =
        ArchivePolicy.newBuilder()
            .setId(Affiliations.drawId(services.random()))
            .setGeneration(policyOf(directory).getGeneration() + 1)
            .setEarlierShards(((DirectoryMachine) directory.state().machine()).shardCount())
            .build();
    var names = new ObjectNames(clusterId());
    Runnable rest =
        () -> {
          adopting = false;
          nextPolicy = loop.millis() + POLICY_MILLIS;
        };
    own.background()
        .run(
            () -> {
              own.store().prepare();
              Controls.probe(own.store(), names);
              Controls.adopt(own.store(), names, policy);
              return Change.newBuilder().setArchive(policy).build().toByteString();
            },
            change -> {
              adoptionTrouble = "";
              owner.enqueue(change, (_, _) -> rest.run());
            },
            failure -> {
              adoptionTrouble = LogStream.describe(failure);
              rest.run();
            });
  }

  private void expire(LogStream open) {
    ShardArchiver directory = shards.get(Shards.DIRECTORY);
    if (loop.millis() >= nextExpiry && open.isOpen() && directory != null) {
      long rest = open.archive.expiryMillis();
      long now = directory.time();
      if (!services.clockJumps().allowsDeleting(now)) {
        return;
      }
      nextExpiry = Long.MAX_VALUE;
      var expiry = new Expiry(open.archive.store(), open.names);
      open.archive
          .background()
          .run(
              () -> expiry.run(now, open.archive.keepMillis()),
              deleted -> {
                nextExpiry = loop.millis() + rest;
                Expiry.log(deleted);
              },
              failure -> {
                nextExpiry = loop.millis() + Math.min(rest, EXPIRY_RETRY_MILLIS);
                Expiry.log(failure);
              });
    }
  }
}
