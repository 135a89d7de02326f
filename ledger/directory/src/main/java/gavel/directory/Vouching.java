package gavel.directory;

import gavel.protocol.Epoch;
import gavel.protocol.directory.NodeStatus;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.directory.ShardRecord;
import gavel.protocol.directory.Vouch;
import gavel.protocol.raft.Waiver;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;

/**
 * An operator's vouch: which shards need one, and what their replicas are told. Each {@code
 * statuses} holds the nodes that answer the operator at that moment, by name.
 */
public final class Vouching {
  /** The obstacle that needs only time. */
  public static final String CATCHING_UP = "the replicas are still catching up";

  private static final String START_EMPTY =
      "a shard needs most of its replicas: start %s on empty folders";

  private final Set<String> lost;
  private final Map<Integer, Waiver> waivers = new TreeMap<>();
  private final Set<Integer> outvoted = new TreeSet<>();
  private final LostShards lostShards = new LostShards();
  private final Set<Integer> paused = new TreeSet<>();

  /** Those whose survivors are shown to be current. */
  private final Set<Integer> current = new TreeSet<>();

  /** Every node whose copy of the directory may hold sales that the directory itself has lost. */
  private final Set<String> copies = new TreeSet<>();

  private final boolean membersKnown;
  private final Instant now;
  private final boolean fromArchive;
  private final boolean withBooks;
  private long epoch;

  /** Whether a node may have been told the epoch, after which it stays. */
  private boolean begun;

  /**
   * Plans from the nodes' statuses and the shards in the newest copy of the directory.
   *
   * @param afterEpoch the last epoch that is known from elsewhere, such as the books
   * @param fromArchive as in the waiver
   * @param withBooks whether the shards are to be held until they have been given the bookings
   */
  public Vouching(
      Collection<String> lost,
      Map<String, NodeStatus> statuses,
      Collection<ShardRecord> records,
      long afterEpoch,
      boolean fromArchive,
      boolean withBooks,
      Instant now) {
    this.withBooks = withBooks;
    this.fromArchive = fromArchive;
    this.lost = new TreeSet<>(lost);
    this.now = now;
    epoch = Recoveries.next(Math.max(afterEpoch, lastEpoch(statuses)), now);
    Map<Integer, ShardRecord> recorded = new TreeMap<>();
    records.forEach(record -> recorded.put(record.getShard(), record));
    var held = byShard(statuses);
    recorded.keySet().forEach(shard -> held.putIfAbsent(shard, Map.of()));
    held.forEach(
        (shard, replicas) -> {
          ShardRecord record = recorded.getOrDefault(shard, ShardRecord.getDefaultInstance());
          if ((isStuck(replicas, statuses.keySet()) || isWhollyLost(record, replicas))
              && record.getState() != ShardRecord.State.ABANDONED) {
            waivers.put(shard, plan(shard, record, replicas));
          }
        });
    if (outvoted.contains(Shards.DIRECTORY)) {
      records.forEach(record -> copies.addAll(record.getVotersList()));
      copies.removeAll(lost);
    }
    membersKnown =
        !records.isEmpty()
            || byShard(statuses).getOrDefault(Shards.DIRECTORY, Map.of()).values().stream()
                .anyMatch(replica -> replica.getVotersCount() > 0);
  }

  /** The shards that have a history, an unproven or bound replica or none, and no owner. */
  public Set<Integer> shards() {
    return waivers.keySet();
  }

  /** Those of them with no quorum left, which are likely to have lost commits. */
  public Set<Integer> outvoted() {
    return outvoted;
  }

  /** Those of them that no other node holds, and that come from the archive alone. */
  public Set<Integer> restored() {
    return lostShards.shards();
  }

  /** Where their archives end, once {@link #request} has seen all of those stand still. */
  public Map<Integer, Instant> archiveEnds() {
    return lostShards.ends();
  }

  /** Whether a request would still change nothing, since some lost shard may yet be running. */
  public boolean isWatching(Map<String, NodeStatus> statuses) {
    return !lostShards.unsettled(ownerless(statuses), statuses).isEmpty();
  }

  /** Those of them whose sales are paused, since their survivors are not shown to be current. */
  public Set<Integer> paused() {
    return paused;
  }

  /**
   * Chooses the epoch, once. Every shard that is vouched for starts it, since a disk that is left
   * may be an old copy. An earlier vouch's may be in no disk that is left, so call it only when the
   * replicas have read the archive.
   */
  public long begin(Map<String, NodeStatus> statuses) {
    if (!begun) {
      begun = true;
      long archived =
          statuses.values().stream()
              .flatMap(status -> status.getReplicasList().stream())
              .mapToLong(replica -> replica.getArchive().getHighestToken())
              .max()
              .orElse(0);
      epoch = Math.max(epoch, Epoch.of(archived) + 1);
    }
    return epoch;
  }

  /** Says who runs an older release, and so would not recover by this one's rules. */
  public static Optional<String> outdated(Map<String, NodeStatus> statuses) {
    return naming(
        Overview.outdated(statuses),
        "first upgrade %s to this version of gavel, or power them off");
  }

  /**
   * The shards that hold their sales until they are given the bookings. Between owners, no replica
   * may have applied a vouch yet, so one that was ever vouched for counts until it has an owner.
   */
  public static Set<Integer> awaitingBooks(Map<String, NodeStatus> statuses) {
    var shards = byShard(statuses);
    shards.remove(Shards.DIRECTORY);
    shards.values().removeIf(replicas -> !mayBeHeld(replicas.values()));
    return shards.keySet();
  }

  private static boolean mayBeHeld(Collection<ReplicaStatus> replicas) {
    return replicas.stream()
        .filter(ReplicaStatus::getOwner)
        .max(Comparator.comparingLong(ReplicaStatus::getFencingToken))
        .map(owner -> owner.getAwaitsBooks() || owner.getStarting())
        .orElseGet(
            () ->
                replicas.stream()
                    .anyMatch(it -> it.getAwaitsBooks() || Epoch.isVouched(it.getFencingToken())));
  }

  /** Says who neither answers nor is named as lost. It may hold the one copy of a receipt. */
  public Optional<String> absentees(Map<String, NodeStatus> statuses) {
    if (!membersKnown && !waivers.isEmpty()) {
      return Optional.of(
          "no node that answers knows the cluster's members; name one that kept its disk with"
              + " --ledger, or if none did, restore a backup");
    }
    Set<String> silent = new TreeSet<>(copies);
    waivers.values().forEach(waiver -> silent.addAll(waiver.getHoldersList()));
    silent.removeAll(statuses.keySet());
    return naming(
            silent, "no answer from %s; bring back what you can, and name the rest with --lost")
        .or(() -> naming(lostShards.unreplaced(statuses.keySet()), START_EMPTY));
  }

  /** What to tell every node now, if anything. Repeat it, since a node that restarts forgets it. */
  public Optional<Vouch> request(Map<String, NodeStatus> statuses) {
    Vouch.Builder vouch = Vouch.newBuilder();
    boolean watching = isWatching(statuses);
    for (int shard : ownerless(statuses)) {
      if (watching) {
        if (restored().contains(shard)) {
          vouch.putShards(shard, lostShards.look(shard));
        }
      } else if (shard != Shards.DIRECTORY
          || !outvoted.contains(shard)
          || copiesAreLevel(statuses)) {
        vouch.putShards(shard, waiver(shard, begin(statuses)));
      }
    }
    return Optional.of(vouch.build()).filter(request -> request.getShardsCount() > 0);
  }

  public boolean isDone(Map<String, NodeStatus> statuses) {
    return ownerless(statuses).isEmpty();
  }

  /** Why it is not done, and what the operator can do about that. */
  public String obstacle(Map<String, NodeStatus> statuses) {
    Set<String> blank = new TreeSet<>();
    Set<String> unreached = new TreeSet<>();
    Set<String> needed = new TreeSet<>();
    var byShard = byShard(statuses);
    for (int shard : ownerless(statuses)) {
      Map<String, ReplicaStatus> replicas = byShard.getOrDefault(shard, Map.of());
      replicas.forEach(
          (node, replica) -> {
            unreached.addAll(replica.getAwaitedList());
            if (replica.getVotersCount() == 0 && !lost.contains(node)) {
              blank.add(node);
            }
            if (outvoted.contains(shard)) {
              needed.addAll(replica.getVotersList());
            }
          });
    }
    needed.removeAll(statuses.keySet());
    return absentees(statuses)
        .or(
            () ->
                lostShards.unsettled(ownerless(statuses), statuses).stream()
                    .findFirst()
                    .map(shard -> LostShards.obstacle(shard, statuses)))
        .or(() -> archiveTrouble(statuses))
        .or(() -> naming(blank, "no data on %s; if that is lost too, name it with --lost"))
        .or(() -> naming(needed, START_EMPTY))
        .or(() -> naming(unreached, "the other ledger nodes cannot reach %s, and wait for it"))
        .orElse(CATCHING_UP);
  }

  private Optional<String> archiveTrouble(Map<String, NodeStatus> statuses) {
    return statuses.values().stream()
        .flatMap(status -> status.getReplicasList().stream())
        .filter(replica -> fromArchive && waivers.containsKey(replica.getShard()))
        .map(replica -> replica.getArchive().getTrouble())
        .filter(trouble -> !trouble.isEmpty())
        .findFirst()
        .map(trouble -> trouble + "; mend that, or give --without-archive and the bookings");
  }

  /** Whether the cluster settles only what it has archived. */
  public static boolean hasArchive(Map<String, NodeStatus> statuses) {
    return statuses.values().stream()
        .flatMap(status -> status.getReplicasList().stream())
        .anyMatch(ReplicaStatus::hasArchive);
  }

  private Waiver plan(int shard, ShardRecord record, Map<String, ReplicaStatus> replicas) {
    List<List<String>> electorates = new ArrayList<>(List.of(record.getVotersList()));
    Set<String> holders = new TreeSet<>(replicas.keySet());
    holders.addAll(record.getLearnersList());
    for (ReplicaStatus replica : replicas.values()) {
      electorates.add(replica.getVotersList());
      holders.addAll(replica.getLearnersList());
    }
    electorates.forEach(holders::addAll);
    holders.removeAll(lost);
    if (electorates.stream().anyMatch(this::hasLostQuorum)) {
      outvoted.add(shard);
    }
    boolean isCurrent =
        !withBooks
            && !outvoted.contains(shard)
            && electorates.stream()
                .flatMap(List::stream)
                .filter(voter -> !lost.contains(voter))
                .map(voter -> replicas.getOrDefault(voter, ReplicaStatus.getDefaultInstance()))
                .allMatch(ReplicaStatus::getCurrent);
    if (isCurrent) {
      current.add(shard);
    } else if (shard != Shards.DIRECTORY) {
      paused.add(shard);
    }
    if (holders.isEmpty() && isWhollyLost(record, replicas)) {
      lostShards.add(shard, record.getVotersList());
    }
    return lostShards.look(shard).toBuilder()
        .addAllLost(lost)
        .addAllHolders(holders)
        .setFromArchive(fromArchive)
        .build();
  }

  private boolean isWhollyLost(ShardRecord record, Map<String, ReplicaStatus> replicas) {
    return fromArchive
        && record.getState() == ShardRecord.State.FORMED
        && lost.containsAll(record.getVotersList())
        && replicas.values().stream().noneMatch(ReplicaStatus::getOwner);
  }

  private boolean hasLostQuorum(List<String> voters) {
    return !voters.isEmpty() && 2 * voters.stream().filter(lost::contains).count() >= voters.size();
  }

  /** The directory's next owner takes what was lost from its own copy, so that must be newest. */
  private static boolean copiesAreLevel(Map<String, NodeStatus> statuses) {
    long newest = statuses.values().stream().mapToLong(NodeStatus::getRevision).max().orElse(0);
    return byShard(statuses).getOrDefault(Shards.DIRECTORY, Map.of()).keySet().stream()
        .map(statuses::get)
        .allMatch(member -> member.getRevision() == newest);
  }

  private Waiver waiver(int shard, long in) {
    long term = Recoveries.vouchedToken(in, now) - (current.contains(shard) ? Epoch.VOUCHED : 0);
    return waivers.getOrDefault(shard, Waiver.getDefaultInstance()).toBuilder()
        .setTerm(term)
        .build();
  }

  private Set<Integer> ownerless(Map<String, NodeStatus> statuses) {
    Set<Integer> shards = new TreeSet<>(waivers.keySet());
    statuses.values().stream()
        .flatMap(status -> status.getReplicasList().stream())
        .filter(replica -> replica.getOwner() && !replica.getStarting())
        .forEach(owner -> shards.remove(owner.getShard()));
    return shards;
  }

  /** An emptied node has no replica of a shard until a member has called it about that one. */
  private static boolean isStuck(Map<String, ReplicaStatus> byNode, Set<String> answering) {
    Collection<ReplicaStatus> replicas = byNode.values();
    boolean someVoterHasNone =
        replicas.stream()
            .flatMap(replica -> replica.getVotersList().stream())
            .anyMatch(voter -> answering.contains(voter) && !byNode.containsKey(voter));
    return replicas.stream().noneMatch(ReplicaStatus::getOwner)
        && (someVoterHasNone
            || replicas.stream().anyMatch(it -> !it.getProven() || it.getAwaitedCount() > 0))
        && replicas.stream().anyMatch(replica -> replica.getFencingToken() > 0);
  }

  /** The latest epoch that any of these nodes has reached. */
  public static long lastEpoch(Map<String, NodeStatus> statuses) {
    return statuses.values().stream()
        .flatMapToLong(
            status ->
                LongStream.concat(
                    LongStream.of(status.getRevision()),
                    status.getReplicasList().stream().mapToLong(ReplicaStatus::getFencingToken)))
        .map(Epoch::of)
        .max()
        .orElse(0);
  }

  private static Map<Integer, Map<String, ReplicaStatus>> byShard(
      Map<String, NodeStatus> statuses) {
    Map<Integer, Map<String, ReplicaStatus>> shards = new TreeMap<>();
    statuses.forEach(
        (node, status) -> {
          for (ReplicaStatus replica : status.getReplicasList()) {
            shards.computeIfAbsent(replica.getShard(), _ -> new TreeMap<>()).put(node, replica);
          }
        });
    return shards;
  }

  private static Optional<String> naming(Set<String> nodes, String advice) {
    return Optional.of(String.join(", ", nodes))
        .filter(names -> !names.isEmpty())
        .map(advice::formatted);
  }
}
