package gavel.directory;

import gavel.ports.Release;
import gavel.protocol.Epoch;
import gavel.protocol.directory.ArchivePolicy;
import gavel.protocol.directory.Change;
import gavel.protocol.directory.Fact;
import gavel.protocol.directory.NodeRecord;
import gavel.protocol.directory.Policy;
import gavel.protocol.directory.Revocation;
import gavel.protocol.directory.SalePlacement;
import gavel.protocol.directory.ShardRecord;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Begins the {@link Epoch} of a restore or a vouch. Every shard's tokens rise to the directory's.
 */
public final class Recoveries {
  private static final Instant ORIGIN = Instant.parse("2026-01-01T00:00:00Z");

  /** Twenty years of these fit in the bits that JSON's numbers leave. */
  private static final Duration STEP = Duration.ofMinutes(5);

  /** Over a cluster's life, owners change far less often. Twenty years of these fit in an epoch. */
  private static final Duration ELECTION = Duration.ofMillis(500);

  private static final int UNSEEN_RECOVERIES = 12;
  private static final int SALES_A_CHANGE = 1000;

  private Recoveries() {}

  /** What survives cannot know of every epoch, so the clock is what tells them apart. */
  static long next(long known, Instant now) {
    return Math.max(known + 1, Duration.between(ORIGIN, now).dividedBy(STEP));
  }

  /** One step ahead of the clock, so as to outrank a vouch that has just been tried. */
  public static long forRestore(long known, Instant now) {
    return next(known, now.plus(STEP));
  }

  /**
   * A backup's restore cannot see the archive, and a recovery from that leaves its epoch in the
   * books only once it books something. Each takes one epoch, so this leaves room for a dozen.
   */
  public static long forRestoreOfBackup(long known, Instant now) {
    return forRestore(known, now) + UNSEEN_RECOVERIES;
  }

  /** A vouch's token, which no owner has reached by now, whatever the disks remember. */
  static long vouchedToken(long epoch, Instant now) {
    long elections = Duration.between(ORIGIN, now).dividedBy(ELECTION);
    return Epoch.start(epoch) + Epoch.VOUCHED + Math.clamp(elections, 0, Epoch.VOUCHED * 3 / 4);
  }

  /**
   * Whether a shard may come from a restore, and so must reach a quorum of the replicas that it
   * should have. A vouch is the operator's word to go on with the disks that there are.
   */
  public static boolean mayBeRestored(long fencingToken) {
    return Epoch.of(fencingToken) > 0 && !Epoch.isVouched(fencingToken);
  }

  /**
   * Whether this release restored the cluster, and no operator has said that it is the real one.
   */
  public static boolean mayBeRehearsal(@Nullable Policy policy) {
    return policy != null
        && policy.getHouseCaller().hasSpareAccounts()
        && !policy.getHouseCaller().getClusterId().equals(policy.getClusterId());
  }

  /**
   * The cluster that a restore makes.
   *
   * @param id newly drawn, since it is not the one that was lost
   * @param nodes those that must know each other from the start
   * @param voters of each shard
   */
  public record NewCluster(
      String id, List<NodeRecord> nodes, IntFunction<List<String>> voters, ArchivePolicy archive) {
    /** One node has every shard, and the others join it empty. */
    public static NewCluster on(String node, String id) {
      return new NewCluster(id, List.of(), _ -> List.of(node), ArchivePolicy.getDefaultInstance());
    }
  }

  /**
   * Ends every token so far, for a restore that cannot know which were revoked after its backup.
   */
  public static Fact revocationOfAll(Instant now) {
    var all = Revocation.newBuilder().setHouse(RevocationRecords.ALL_HOUSES).setEveryone(true);
    return Fact.newBuilder()
        .setRevocation(all.setAt(now.toEpochMilli()).setKey("restore " + now))
        .build();
  }

  /** The changes that give an empty directory these sales and shards. */
  public static List<Change> rebuild(
      long epoch, Instant now, List<Fact> facts, NewCluster cluster) {
    List<Change> changes = new ArrayList<>();
    changes.add(Change.newBuilder().setEpoch(epoch).build());
    facts.stream()
        .filter(Fact::hasPolicy)
        .map(fact -> fact.getPolicy().toBuilder().setRestoredIn(epoch))
        .map(policy -> policy.setRestoredAt(now.toEpochMilli()))
        .map(policy -> policy.setLeastVoters(policy.getReplicas() / 2 + 1))
        .map(policy -> policy.setParentId(policy.getClusterId()).setClusterId(cluster.id()))
        .map(policy -> policy.setArchive(cluster.archive()))
        // No older release can link to a cluster that has always had an id.
        .map(policy -> policy.setFormat(Release.FORMAT))
        .forEach(policy -> changes.add(Change.newBuilder().setPolicy(policy).build()));
    cluster.nodes().stream()
        .filter(node -> !node.getAddress().isEmpty())
        // Each is given its cell as it reports, like any other node.
        .map(node -> node.toBuilder().clearCell())
        .forEach(node -> changes.add(Change.newBuilder().setRegister(node).build()));
    for (ShardRecord shard : shards(facts)) {
      int id = shard.getShard();
      List<String> voters = cluster.voters().apply(id);
      changes.add(
          Change.newBuilder()
              .setCreate(
                  Change.Assign.newBuilder()
                      .setShard(id)
                      .addAllWanted(voters)
                      .addAllHome(shard.getHomeList()))
              .build());
      changes.add(
          shard.getState() == ShardRecord.State.ABANDONED
              ? Change.newBuilder().setAbandon(id).build()
              : Change.newBuilder()
                  .setMembership(
                      Change.Membership.newBuilder().setShard(id).setIndex(1).addAllVoters(voters))
                  .build());
    }
    var sales = new LinkedHashMap<String, SalePlacement>();
    for (Fact fact : SaleLists.afresh(facts)) {
      if (!fact.hasSale() || sales.size() == SALES_A_CHANGE) {
        place(sales.values(), changes);
      }
      if (fact.hasSale()) {
        sales.putIfAbsent(fact.getSale().getSale(), fact.getSale());
      }
      carried(fact).forEach(changes::add);
    }
    place(sales.values(), changes);
    return changes;
  }

  /** Empties {@code sales} into one change. */
  private static void place(Collection<SalePlacement> sales, List<Change> changes) {
    if (!sales.isEmpty()) {
      var all = Change.Placements.newBuilder().addAllSales(sales);
      changes.add(Change.newBuilder().setPlaceAll(all).build());
      sales.clear();
    }
  }

  /** It has no default, so a new kind of fact does not compile until a restore provides for it. */
  private static Stream<Change> carried(Fact fact) {
    Change.Builder change = Change.newBuilder();
    return switch (fact.getBodyCase()) {
      // The new cluster has its own.
      case POLICY, NODE, SHARD -> Stream.empty();
      // These go many at a time.
      case SALE -> Stream.empty();
      case IDS -> Stream.of(change.setClaimIds(fact.getIds()).build());
      case HOME -> Stream.of(change.setRestoreHome(fact.getHome()).build());
      case SALT -> Stream.of(change.setKeepSalt(fact.getSalt()).build());
      case REVOCATION -> Stream.of(change.setRevoke(fact.getRevocation()).build());
      case HOUSE_CHANGE -> Stream.of(change.setChangeHouse(fact.getHouseChange()).build());
      case BODY_NOT_SET -> throw new IllegalStateException("a fact from a newer version");
    };
  }

  /** Each shard's newest record, in shard order. One that changed while being read is in twice. */
  public static List<ShardRecord> shards(List<Fact> facts) {
    var newest = new TreeMap<Integer, ShardRecord>();
    facts.stream()
        .filter(Fact::hasShard)
        .forEach(fact -> newest.put(fact.getShard().getShard(), fact.getShard()));
    return List.copyOf(newest.values());
  }
}
