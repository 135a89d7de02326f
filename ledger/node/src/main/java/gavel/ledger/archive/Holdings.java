package gavel.ledger.archive;

import gavel.directory.Recoveries;
import gavel.directory.Shards;
import gavel.ledger.disk.Workspace;
import gavel.ports.Affiliations;
import gavel.ports.ObjectStore;
import gavel.ports.Release;
import gavel.protocol.Epoch;
import gavel.protocol.archive.RestorePlan;
import gavel.protocol.archive.Run;
import gavel.protocol.directory.Fact;
import gavel.protocol.directory.NodeRecord;
import gavel.protocol.directory.Policy;
import gavel.protocol.directory.ShardRecord;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** What the archive has of one cluster, up to a time, as of one look. */
public final class Holdings {
  private final ObjectStore store;
  private final ClusterLineage lineage;
  private final String cluster;
  private final long until;
  private final NavigableMap<Integer, RestorePlan.Source> sources = new TreeMap<>();
  private List<Fact> facts = List.of();
  private RestorePlan.@Nullable Source factsFrom;

  /** By shard, its first run that is too late for the time. */
  private final Map<Integer, RestorePlan.Source> tooLate = new TreeMap<>();

  /** Times in which a restored shard was served, before its first snapshot. */
  private final List<String> firstGaps = new ArrayList<>();

  private int shards;
  private long lastEpoch;

  /** {@code until} is 0 for all that there is. It blocks, and writes nothing to the store. */
  public Holdings(ObjectStore store, Workspace workspace, String cluster, long until)
      throws IOException {
    this(store, workspace, cluster, until, null);
  }

  /** A later look. It loads the directory again only if that has changed. */
  public Holdings again(Workspace workspace) throws IOException {
    return new Holdings(store, workspace, cluster, until, this);
  }

  private Holdings(
      ObjectStore store,
      Workspace workspace,
      String cluster,
      long until,
      @Nullable Holdings earlier)
      throws IOException {
    if (earlier != null) {
      facts = earlier.facts;
      factsFrom = earlier.factsFrom;
    }
    this.store = store;
    this.lineage = new ClusterLineage(store);
    this.cluster = cluster;
    this.until = until;
    gather(workspace, cluster, until, false);
    if (!sources.containsKey(Shards.DIRECTORY)) {
      throw new ClusterLineage.Refusal(
          "the archive has no snapshot of cluster %s's directory%s"
              .formatted(cluster, until == 0 ? "" : " from before " + Instant.ofEpochMilli(until)));
    }
    shards = Math.max(shards, Recoveries.shards(facts).size());
  }

  /** A restored shard settles nothing before its first run, so until then its parent's will do. */
  private void gather(Workspace workspace, String id, long before, boolean needsBookings)
      throws IOException {
    var names = new ObjectNames(id);
    Controls controls = Controls.read(store, names);
    lastEpoch = Math.max(lastEpoch, Epoch.of(controls.highestFence()));
    Map<Integer, List<String>> runs = new TreeMap<>();
    for (String name : store.list(names.runs())) {
      runs.computeIfAbsent(names.shardOfRun(name), _ -> new ArrayList<>()).addFirst(name);
      lastEpoch = Math.max(lastEpoch, Epoch.of(ObjectNames.tokenOfRun(name)));
      shards = Math.max(shards, names.shardOfRun(name) + 1);
    }
    runs.keySet().removeAll(sources.keySet());
    // Before it was restored, the history is its parent's, with all that the restore left out.
    Optional<RestorePlan> later =
        before == 0 || hadBegun(names, runs, before)
            ? Optional.empty()
            : lineage.originOf(id).filter(it -> before < it.getTime());
    if (later.isPresent()) {
      lastEpoch = Math.max(lastEpoch, later.get().getEpoch());
      gather(workspace, later.get().getParentId(), before, true);
      return;
    }
    for (var each : runs.entrySet()) {
      var history = new ShardHistory(store, names, each.getKey());
      for (String name : each.getValue()) {
        // Without a time, only the last run will do.
        if (before == 0 || !history.chain(name, it -> ShardLoader.isStart(it, before)).isEmpty()) {
          Run run = history.run(name);
          boolean outdated = run.getGeneration() < controls.newest().getGeneration();
          // A loss that a later snapshot mended is a gap, which the operator may accept.
          RestorePlan.Source next = tooLate.get(each.getKey());
          boolean resumed = next != null && next.getCluster().equals(id);
          sources.put(
              each.getKey(),
              RestorePlan.Source.newBuilder()
                  .setCluster(id)
                  .setRun(name)
                  .setLastSegment(
                      resumed ? history.lastWholeSegment(name) : history.lastSegment(run))
                  .setUntil(before)
                  .setNeedsBookings(needsBookings || outdated || before != 0)
                  .build());
          break;
        }
        tooLate.put(
            each.getKey(), RestorePlan.Source.newBuilder().setCluster(id).setRun(name).build());
      }
    }
    RestorePlan.Source directory = sources.get(Shards.DIRECTORY);
    if (directory == null) {
      facts = List.of();
      factsFrom = null;
    } else if (!directory.equals(factsFrom)) {
      facts = new ShardLoader(store, workspace).facts(directory);
      factsFrom = directory;
    }
    List<Integer> abandoned =
        Recoveries.shards(facts).stream()
            .filter(it -> it.getState() == ShardRecord.State.ABANDONED)
            .map(ShardRecord::getShard)
            .toList();
    int restored = controls.oldest().getEarlierShards();
    boolean whole =
        IntStream.range(0, restored)
            .allMatch(it -> sources.containsKey(it) || abandoned.contains(it));
    Optional<RestorePlan> origin = whole ? Optional.empty() : lineage.originOf(id);
    if (origin.isPresent()) {
      RestorePlan plan = origin.get();
      lastEpoch = Math.max(lastEpoch, plan.getEpoch());
      for (var each : tooLate.entrySet()) {
        RestorePlan.Source first = each.getValue();
        if (before == until
            && first.getCluster().equals(id)
            && !sources.containsKey(each.getKey())) {
          long stamp = history(each.getKey(), first).run(first.getRun()).getSnapshot().getStamp();
          firstGaps.add(
              gap(
                  each.getKey(),
                  Instant.ofEpochMilli(plan.getTime()),
                  Instant.ofEpochMilli(stamp)));
        }
      }
      long earlier = LongStream.of(before, plan.getUntil()).filter(it -> it != 0).min().orElse(0);
      boolean renewed = controls.newest().getGeneration() > plan.getArchive().getGeneration();
      gather(
          workspace,
          plan.getParentId(),
          earlier,
          needsBookings || renewed || plan.getBookingsCount() > 0);
    }
  }

  /**
   * A run shows it without the restore's plan, which may be under a secret that has been dropped.
   */
  private boolean hadBegun(ObjectNames names, Map<Integer, List<String>> runs, long time)
      throws IOException {
    var history = new ShardHistory(store, names, Shards.DIRECTORY);
    for (String name : runs.getOrDefault(Shards.DIRECTORY, List.of())) {
      if (history.run(name).getTime() <= time) {
        return true;
      }
    }
    return false;
  }

  public List<Fact> facts() {
    return facts;
  }

  public NavigableMap<Integer, RestorePlan.Source> sources() {
    return Collections.unmodifiableNavigableMap(sources);
  }

  /** The shards that have no snapshot, and may have settled closes all the same. */
  public List<Integer> missing() {
    return Recoveries.shards(facts).stream()
        .filter(shard -> shard.getSales() > 0 && !sources.containsKey(shard.getShard()))
        .map(ShardRecord::getShard)
        .toList();
  }

  public List<String> missingSales() {
    List<Integer> missing = missing();
    return facts.stream()
        .filter(fact -> fact.hasSale() && missing.contains(fact.getSale().getShard()))
        .map(fact -> fact.getSale().getSale())
        .distinct()
        .toList();
  }

  /** Says of each shard what it may lack from before the time, though the archive goes on later. */
  public List<String> gaps() throws IOException {
    List<String> gaps = new ArrayList<>(firstGaps);
    for (var each : tooLate.entrySet()) {
      int shard = each.getKey();
      Run next = history(shard, each.getValue()).run(each.getValue().getRun());
      Instant resumed = Instant.ofEpochMilli(next.getSnapshot().getStamp());
      RestorePlan.Source source = sources.get(shard);
      if (source == null) {
        if (missing().contains(shard)) {
          gaps.add("the archive has nothing of shard %d before %s".formatted(shard, resumed));
        }
      } else if (source.getCluster().equals(each.getValue().getCluster())) {
        endBefore(history(shard, source), source, next)
            .ifPresent(end -> gaps.add(gap(shard, end, resumed)));
      }
    }
    return gaps;
  }

  private static String gap(int shard, Instant from, Instant to) {
    return "the archive has nothing of shard %d between %s and %s".formatted(shard, from, to);
  }

  private static Optional<Instant> endBefore(
      ShardHistory history, RestorePlan.Source source, Run next) throws IOException {
    try {
      long end = history.lastStamp(source.getRun(), source.getLastSegment());
      List<Long> stamps = next.getEarlierStampsList();
      boolean quiet =
          stamps.contains(end)
              && stamps.stream().noneMatch(it -> it > end && it <= source.getUntil());
      return quiet
              || end >= source.getUntil()
              || history.wasLevelAfter(
                  history.run(source.getRun()), source.getLastSegment(), source.getUntil())
          ? Optional.empty()
          : Optional.of(Instant.ofEpochMilli(end));
    } catch (ObjectStore.DamagedException _) {
      // Loading it shows whether the damage comes before the time.
      return Optional.empty();
    }
  }

  /** Says of each shard whose latest booking is later than its archive's end that it is. */
  public List<String> unarchived(Map<Integer, Instant> latestBookings) throws IOException {
    // Earlier bookings are another cluster's, or were dealt with by the restore.
    long began = Math.max(policy().getFoundedAt(), policy().getRestoredAt());
    List<String> unarchived = new ArrayList<>();
    for (var booked : latestBookings.entrySet()) {
      int shard = booked.getKey();
      RestorePlan.Source source = sources.get(shard);
      long end =
          source == null
              ? began
              : Math.max(began, history(shard, source).lastStamp(source.getRun()));
      if (booked.getValue().toEpochMilli() > end) {
        unarchived.add(
            "the archive has shard %d until %s, and the books have a close of %s"
                .formatted(shard, Instant.ofEpochMilli(end), booked.getValue()));
      }
    }
    return unarchived;
  }

  private ShardHistory history(int shard, RestorePlan.Source source) {
    return new ShardHistory(store, new ObjectNames(source.getCluster()), shard);
  }

  public Policy policy() {
    return facts.stream().filter(Fact::hasPolicy).findFirst().orElseThrow().getPolicy();
  }

  public boolean needsBookings() {
    return !missing().isEmpty()
        || sources.values().stream().anyMatch(RestorePlan.Source::getNeedsBookings);
  }

  /**
   * Plans a new cluster on these nodes. Unless some are new, a shard keeps its voters if they are
   * all among them.
   *
   * @param replicas or 0 for as many as the lost cluster wanted
   * @param afterEpoch the last that is known from elsewhere
   */
  public RestorePlan.Builder plan(
      List<NodeRecord> nodes, int replicas, long afterEpoch, Instant now, RandomGenerator random) {
    RestorePlan.Builder plan =
        RestorePlan.newBuilder()
            .setParentId(cluster)
            .setClusterId(Affiliations.drawId(random))
            .setEpoch(Recoveries.forRestore(Math.max(afterEpoch, lastEpoch), now))
            .setTime(now.toEpochMilli())
            .addAllNodes(nodes)
            .setReplicas(replicas == 0 ? policy().getReplicas() : replicas)
            .setFormat(Release.FORMAT)
            .setUntil(until);
    plan.getArchiveBuilder()
        .setId(Affiliations.drawId(random))
        .setGeneration(1)
        .setEarlierShards(shards);
    facts.stream()
        .filter(Fact::hasHouseChange)
        .map(Fact::getHouseChange)
        .forEach(change -> plan.putHouseRevisions(change.getHouse(), change.getRevision()));
    List<String> names = nodes.stream().map(NodeRecord::getName).toList();
    int copies = Math.min(plan.getReplicas(), names.size());
    // Shards stay where they were, unless that would leave a new node with nothing to load.
    boolean noNewNodes =
        facts.stream()
            .filter(Fact::hasNode)
            .map(it -> it.getNode().getName())
            .toList()
            .containsAll(names);
    var voters = new RestoredVoters(nodes, copies);
    List<ShardRecord> records = Recoveries.shards(facts);
    for (int shard = 0; shard < shards; shard++) {
      ShardRecord was =
          shard < records.size() ? records.get(shard) : ShardRecord.getDefaultInstance();
      RestorePlan.Shard.Builder planned = plan.addShardsBuilder().setShard(shard);
      if (was.getState() == ShardRecord.State.ABANDONED) {
        continue;
      }
      if (sources.containsKey(shard)) {
        planned.setSource(sources.get(shard));
      }
      planned.addAllVoters(
          noNewNodes && was.getVotersCount() == copies && names.containsAll(was.getVotersList())
              ? was.getVotersList()
              : voters.next(was.getCell()));
    }
    return plan;
  }
}
