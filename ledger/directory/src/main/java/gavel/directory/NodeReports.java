package gavel.directory;

import gavel.ports.CellNames;
import gavel.protocol.Epoch;
import gavel.protocol.directory.NodeRecord;
import gavel.protocol.directory.NodeStatus;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.directory.ShardRecord;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What the directory's owner has heard from the nodes. None of it is logged: a new owner starts
 * with nothing, and so gives every node the whole delay again before calling it lost.
 */
final class NodeReports {
  private static final double RATE_MEMORY_MILLIS = 10_000;

  /** A node that returns twice within this time is flapping, until it has stayed for as long. */
  private static final long FLAP_MILLIS = 60_000;

  /** How far apart the nodes of a new cluster or cell may start. */
  private static final long JOINING_MILLIS = 30_000;

  private record Report(NodeStatus status, long at) {}

  /** A shard as its owner last described it. */
  static final class Owned {
    String owner = "";
    ReplicaStatus status = ReplicaStatus.getDefaultInstance();

    /** Since when it has had this owner, and every voter has been answering. */
    long steadySince;

    /** Commands a second, averaged over about ten seconds. */
    double rate;

    final LoadMeter meter = new LoadMeter();
    private long at;

    /** Whether a recovery holds its sales, or is about to. */
    boolean isHeld() {
      return status.getAwaitsBooks() || status.getStarting();
    }
  }

  private final DirectoryRecords records;
  private final LongSupplier clock;
  private final long replaceAfterMillis;
  private final long since;
  private final Map<String, Report> reports = new TreeMap<>();
  private final Map<Integer, Owned> shards = new HashMap<>();

  /** When each node last returned from a silence. */
  private final Map<String, Long> returns = new HashMap<>();

  private final Map<String, Long> arrivalsByCell = new HashMap<>();
  private final Map<String, Long> flappingUntil = new HashMap<>();
  private int agreedFormat;

  NodeReports(DirectoryRecords records, LongSupplier clock, long replaceAfterMillis) {
    this.records = records;
    this.clock = clock;
    this.replaceAfterMillis = replaceAfterMillis;
    since = clock.getAsLong();
  }

  /** Nodes report less often as they multiply, so the owner hears about 200 a second at most. */
  static long reportPeriodMillis(DirectoryRecords records) {
    return Math.max(250, 5L * records.nodes().size());
  }

  /** After this long without a report, a node is no longer up. */
  static long silenceMillis(DirectoryRecords records) {
    return 2 * reportPeriodMillis(records) + 1500;
  }

  void heard(NodeStatus status) {
    long now = clock.getAsLong();
    String name = status.getNode().getName();
    if (status(name) == null) {
      arrived(status.getNode(), now);
    }
    reports.put(name, new Report(status, now));
    agreedFormat = Math.max(agreedFormat(), status.getAgreedFormat());
    if (status.getFormat() > agreedFormat && allKnow(status.getFormat())) {
      agreedFormat = status.getFormat();
    }
    for (ReplicaStatus replica : status.getReplicasList()) {
      Owned shard = shards.computeIfAbsent(replica.getShard(), id -> new Owned());
      if (replica.getOwner() && replica.getFencingToken() >= shard.status.getFencingToken()) {
        update(shard, name, replica, now);
      } else if (shard.owner.equals(name)) {
        shard.owner = "";
      }
    }
  }

  private void arrived(NodeRecord node, long now) {
    Long last = reports.containsKey(node.getName()) ? returns.put(node.getName(), now) : null;
    if (last != null && now - last < FLAP_MILLIS) {
      flappingUntil.put(node.getName(), now + FLAP_MILLIS);
    } else {
      arrivalsByCell.put(node.getCell(), now);
    }
  }

  /**
   * The newest shard format that all nodes and gateways have known at once, the lost apart. Waiting
   * for all, and not just for a shard's members, lets replicas be rebuilt on any node during an
   * upgrade.
   */
  int agreedFormat() {
    return Math.max(agreedFormat, records.agreedFormat());
  }

  /** A silent node's last word counts, since its gateways may be serving behind a cut. */
  private boolean allKnow(int format) {
    Collection<NodeStatus> up = statuses().values();
    return !records.nodes().isEmpty()
        && up.stream().anyMatch(status -> !status.getAwaitsGateways())
        && up.stream().allMatch(status -> status.getOldGatewaysCount() == 0)
        && records.nodes().stream()
            .map(NodeRecord::getName)
            .allMatch(
                name -> {
                  Report report = reports.get(name);
                  return (report != null
                          && report.status.getFormat() >= format
                          && report.status.getOldGatewaysCount() == 0)
                      || health(name) == Placement.Health.LOST;
                });
  }

  private static void update(Owned shard, String owner, ReplicaStatus status, long now) {
    boolean sameOwner =
        shard.owner.equals(owner) && shard.status.getFencingToken() == status.getFencingToken();
    if (sameOwner && now > shard.at) {
      long elapsed = now - shard.at;
      long commands = status.getCommands() - shard.status.getCommands();
      shard.rate +=
          (commands * 1000.0 / elapsed - shard.rate) * Math.min(1, elapsed / RATE_MEMORY_MILLIS);
      shard.meter.add(commands, elapsed);
    }
    if (!sameOwner
        || !status.getPeersList().stream()
            .filter(peer -> status.getVotersList().contains(peer.getName()))
            .allMatch(peer -> peer.getActive() && peer.getProven())) {
      shard.steadySince = now;
    }
    shard.owner = owner;
    shard.status = status;
    shard.at = now;
  }

  /** A node's last report, unless it has since gone silent. */
  @Nullable NodeStatus status(String node) {
    Report report = reports.get(node);
    return report != null && fresh(report.at) ? report.status : null;
  }

  Map<String, NodeStatus> statuses() {
    Map<String, NodeStatus> up = new TreeMap<>();
    reports.forEach(
        (name, report) -> {
          if (fresh(report.at)) {
            up.put(name, report.status);
          }
        });
    return up;
  }

  /** Null while the shard has no owner that is reporting. */
  @Nullable Owned owned(int shard) {
    Owned owned = shards.get(shard);
    return owned != null && !owned.owner.isEmpty() && fresh(owned.at) ? owned : null;
  }

  /** Whether a recovery held any house in any shard, when that was last heard of. */
  boolean awaitAnyBooks() {
    return shards.values().stream().anyMatch(shard -> shard.status.getAwaitsBooks());
  }

  /** Whether the directory has every sale that a shard holds, which a recovery puts in doubt. */
  boolean areAllSalesPlaced() {
    return !records.mayLackSales()
        || allOwned(owned -> owned.status.getSalesPlacedIn() >= Epoch.of(records.revision()));
  }

  /** Whether no shard or booking can still bring back a sale that the directory has lost. */
  boolean areAllReconciled() {
    return areAllSalesPlaced() && allOwned(owned -> !owned.isHeld());
  }

  private boolean allOwned(Predicate<Owned> test) {
    return records.shards().stream()
        .filter(
            it -> it.getShard() != Shards.DIRECTORY && it.getState() == ShardRecord.State.FORMED)
        .map(shard -> owned(shard.getShard()))
        .allMatch(owned -> owned != null && test.test(owned));
  }

  Placement.Health health(String node) {
    Report report = reports.get(node);
    if (report != null && fresh(report.at)) {
      if (report.status.getFormat() < agreedFormat()) {
        return Placement.Health.OUTDATED;
      }
      return report.status.getLeaving() ? Placement.Health.SILENT : Placement.Health.UP;
    }
    long heard = report == null ? since : report.at;
    return fresh(heard) || clock.getAsLong() - heard < replaceAfterMillis
        ? Placement.Health.SILENT
        : Placement.Health.LOST;
  }

  /** Whether it is warming up or flapping, and so should get no work that another could take. */
  boolean isCold(String node) {
    NodeStatus status = status(node);
    return (status != null && status.getCold()) || isFlapping(node);
  }

  boolean isFlapping(String node) {
    return clock.getAsLong() < flappingUntil.getOrDefault(node, Long.MIN_VALUE);
  }

  /** Whether a node that is up has no room for more of this house's facts. */
  boolean lacksRoomFor(String house) {
    return reports.values().stream()
        .anyMatch(it -> it.status.getHousesFillingDirectoryList().contains(house) && fresh(it.at));
  }

  boolean hasSuspectDisk(String node) {
    NodeStatus status = status(node);
    return status != null && status.getSuspectDisk();
  }

  /**
   * A name takes a new address only once its old one has had time to report, and has not. Between
   * two processes that both run, it belongs to the one with the data, or else to the later holder:
   * one that was replaced can wake and take it while its replacement stalls.
   */
  boolean mayMove(NodeStatus claimant) {
    NodeStatus current = status(claimant.getNode().getName());
    if (current == null) {
      return !fresh(since);
    }
    return current.getNode().getAddress().equals(claimant.getNode().getAddress())
        || isEmptyBeside(current, claimant)
        || (!isEmptyBeside(claimant, current)
            && current.getNamedAt() > 0
            && claimant.getNamedAt() > current.getNamedAt());
  }

  /** Whether only the other has any shard's log, and no vouch has put this one in its place. */
  private static boolean isEmptyBeside(NodeStatus node, NodeStatus other) {
    return !hasALog(node) && hasALog(other) && tokensEpoch(node) <= tokensEpoch(other);
  }

  private static boolean hasALog(NodeStatus node) {
    return node.getReplicasList().stream()
        .anyMatch(it -> it.getProven() || it.getVotersCount() > 0);
  }

  private static long tokensEpoch(NodeStatus node) {
    return Epoch.of(
        node.getReplicasList().stream().mapToLong(ReplicaStatus::getFencingToken).max().orElse(0));
  }

  /**
   * Whether a cell's nodes have stopped joining and returning, so that a balance struck now would
   * last.
   */
  boolean settled(String cell) {
    return !fresh(since)
        && arrivalsByCell.entrySet().stream()
            .noneMatch(it -> CellNames.meet(cell, it.getKey()) && fresh(it.getValue()));
  }

  /** Whether a node came so lately that others may be starting. */
  boolean mayMoreJoin() {
    long last = arrivalsByCell.values().stream().reduce(since, Math::max);
    return clock.getAsLong() - last < JOINING_MILLIS;
  }

  private boolean fresh(long at) {
    return clock.getAsLong() - at < silenceMillis(records);
  }
}
