package gavel.cli.operator;

import gavel.directory.Overview;
import gavel.directory.Shards;
import gavel.directory.Vouching;
import gavel.ports.CellNames;
import gavel.protocol.Epoch;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.ClusterStatus;
import gavel.protocol.directory.NodeRecord;
import gavel.protocol.directory.NodeStatus;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.directory.ShardRecord;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What the ledger nodes that answered said, with the newest copy of the directory among them. */
public final class Survey {
  private final Map<String, NodeStatus> statuses = new TreeMap<>();
  private final ClusterStatus cluster;
  private final List<ShardRecord> shards;
  private final int replicas;
  private final String ownerZone;
  private final boolean reconciled;
  private final String clusterId;

  Survey(List<NodeStatus> answered, Answer.Inspection newest) {
    for (NodeStatus status : answered) {
      statuses.merge(
          status.getNode().getName(),
          status,
          (first, second) -> isAtListedAddress(first, newest) ? first : second);
    }
    cluster = Overview.of(newest.getNodesList(), newest.getShardsList(), statuses);
    shards = newest.getShardsList();
    clusterId = newest.getStatus().getClusterId();
    replicas = newest.getPolicy().getReplicas();
    ownerZone = newest.getPolicy().getOwnerZone();
    reconciled = newest.getPolicy().getReconciledIn() >= Epoch.of(newest.getStatus().getRevision());
  }

  /** Any other process under that name is a second one, which is about to stop. */
  private static boolean isAtListedAddress(NodeStatus status, Answer.Inspection copy) {
    return copy.getNodesList().stream()
        .filter(node -> node.getName().equals(status.getNode().getName()))
        .anyMatch(node -> node.getAddress().equals(status.getNode().getAddress()));
  }

  public ClusterStatus cluster() {
    return cluster;
  }

  public Optional<ClusterStatus.NodeView> node(String name) {
    return cluster.getNodesList().stream()
        .filter(node -> node.getNode().getName().equals(name))
        .findFirst();
  }

  /** Whether there are shards for sales, and every shard has an owner. */
  public boolean serving() {
    return serving("");
  }

  /** Likewise for the shards that may have a replica in a cell, or for all if that is "". */
  boolean serving(String cell) {
    return cluster.getShardsCount() > 1
        && shardsIn(cell)
            .allMatch(shard -> !shard.getOwner().isEmpty() && shard.getRecord().getIndex() > 0);
  }

  /** The zone that is preferred for owners, or empty. */
  String ownerZone() {
    return ownerZone;
  }

  /** Whether every shard has all the replicas that the policy wants, current and spread. */
  public boolean healthy() {
    return healthy("");
  }

  /** Likewise for a cell. */
  boolean healthy(String cell) {
    return serving(cell)
        && staleCopies(cell).isEmpty()
        && shardsIn(cell).noneMatch(ClusterStatus.ShardView::getAwaitsBooks)
        && shardsIn(cell)
            .allMatch(
                shard ->
                    shard.getBehindCount() == 0
                        && shard.getRecord().getVotersCount() >= replicas
                        && !Shards.moving(shard.getRecord())
                        && !isYetToSpread(shard.getRecord()));
  }

  /** Whether most of its voters share a zone, though a node nearby is in one that has none. */
  private boolean isYetToSpread(ShardRecord shard) {
    Map<List<String>, List<NodeRecord>> byZone =
        shard.getVotersList().stream()
            .filter(statuses::containsKey)
            .map(name -> Objects.requireNonNull(statuses.get(name)).getNode())
            .collect(Collectors.groupingBy(Survey::zoneOf));
    return byZone.values().stream()
        .filter(crowd -> crowd.size() > Math.max(1, shard.getVotersCount() / 2))
        .map(List::getFirst)
        .anyMatch(
            crowded ->
                cluster.getNodesList().stream()
                    .filter(ClusterStatus.NodeView::getUp)
                    .map(ClusterStatus.NodeView::getNode)
                    .filter(node -> !node.getDraining() && !byZone.containsKey(zoneOf(node)))
                    .anyMatch(
                        node ->
                            node.getCell().equals(crowded.getCell())
                                && node.getRegion().equals(crowded.getRegion())));
  }

  private static List<String> zoneOf(NodeRecord node) {
    return List.of(node.getRegion(), node.getZone());
  }

  /** The nodes whose copies of the directory lack what its owner has long had. */
  List<String> staleCopies(String cell) {
    return statuses.values().stream()
        .filter(it -> it.getCopyIsStale() && CellNames.meet(cell, it.getNode().getCell()))
        .map(it -> it.getNode().getName())
        .sorted()
        .toList();
  }

  Stream<ClusterStatus.ShardView> shardsIn(String cell) {
    return cluster.getShardsList().stream()
        .filter(shard -> CellNames.meet(cell, shard.getRecord().getCell()));
  }

  /** Whether nodes of different cells share no shard but the directory. */
  boolean isInCells() {
    return shards.stream()
        .noneMatch(shard -> shard.getShard() != Shards.DIRECTORY && shard.getCell().isEmpty());
  }

  boolean holdsDirectory(String node) {
    return !shards.isEmpty() && Shards.holders(shards.getFirst()).contains(node);
  }

  /** The oldest format that any shard's owner applies, or 0 if no shard has an owner. */
  public int format() {
    return statuses.values().stream()
        .flatMap(status -> status.getReplicasList().stream())
        .filter(replica -> replica.getOwner() && replica.getShard() != Shards.DIRECTORY)
        .mapToInt(ReplicaStatus::getFormat)
        .min()
        .orElse(0);
  }

  /** The running ledger nodes and gateways of an older release. */
  public List<String> notUpgraded() {
    return List.copyOf(Overview.outdated(statuses));
  }

  /** How many copies of each shard the cluster is meant to keep. */
  int replicasWanted() {
    return replicas;
  }

  /** The shards that a recovery holds, each with the only houses that it holds, or none for all. */
  Map<Integer, List<String>> holds() {
    Map<Integer, List<String>> holds = new TreeMap<>();
    for (int shard : Vouching.awaitingBooks(statuses)) {
      holds.put(
          shard, view(shard).map(it -> List.copyOf(it.getHeldHousesList())).orElse(List.of()));
    }
    return holds;
  }

  /** False until the directory knows every sale again after a recovery. */
  public boolean takesNewSales() {
    return reconciled;
  }

  boolean hasOwner(int shard) {
    return view(shard).filter(view -> !view.getOwner().isEmpty()).isPresent();
  }

  /** Empty until the cluster has one. */
  Optional<String> clusterId() {
    return Optional.of(clusterId).filter(id -> !id.isEmpty());
  }

  /** Why the receiver takes nothing from the shard, or "". */
  String settlementTrouble(int shard) {
    return view(shard).map(ClusterStatus.ShardView::getSettlementTrouble).orElse("");
  }

  /** Why a node does not go on, in its own words. */
  public Optional<String> waiting(String node) {
    return Optional.ofNullable(statuses.get(node))
        .map(NodeStatus::getWaiting)
        .filter(why -> !why.isEmpty());
  }

  Optional<String> notesTrouble(String node) {
    return Optional.ofNullable(statuses.get(node))
        .map(NodeStatus::getNotesTrouble)
        .filter(why -> !why.isEmpty());
  }

  List<String> housesOverShare(String node) {
    return statuses.getOrDefault(node, NodeStatus.getDefaultInstance()).getHousesOverShareList();
  }

  /** The silent members without which a shard's replicas cannot be proven. */
  List<String> awaitedMembers(int shard) {
    if (hasOwner(shard)) {
      return List.of();
    }
    return statuses.values().stream()
        .flatMap(status -> status.getReplicasList().stream())
        .filter(replica -> replica.getShard() == shard)
        .flatMap(replica -> replica.getAwaitedList().stream())
        .filter(member -> !statuses.containsKey(member))
        .distinct()
        .sorted()
        .toList();
  }

  /** The members that a shard's owner has logged as absent. */
  List<String> absentMembers(int shard) {
    return statuses.values().stream()
        .flatMap(status -> status.getReplicasList().stream())
        .filter(replica -> replica.getShard() == shard && replica.getOwner())
        .flatMap(replica -> replica.getAbsentList().stream())
        .distinct()
        .toList();
  }

  /** The ledger nodes of a cell. */
  List<String> nodesIn(String cell) {
    return cluster.getNodesList().stream()
        .map(ClusterStatus.NodeView::getNode)
        .filter(node -> node.getCell().equals(cell))
        .map(NodeRecord::getName)
        .toList();
  }

  /**
   * The silent members of a cell's shards that the directory no longer lists. A shard's archive may
   * end before one of them was drained.
   */
  List<String> formerMembersIn(String cell) {
    Set<Integer> own =
        shards.stream()
            .filter(shard -> shard.getCell().equals(cell))
            .map(ShardRecord::getShard)
            .collect(Collectors.toSet());
    return statuses.values().stream()
        .flatMap(status -> status.getReplicasList().stream())
        .filter(replica -> own.contains(replica.getShard()))
        .flatMap(it -> Stream.concat(it.getVotersList().stream(), it.getLearnersList().stream()))
        .filter(name -> node(name).isEmpty() && !statuses.containsKey(name))
        .distinct()
        .sorted()
        .toList();
  }

  /** The cells that have shards, none of which any node that answers remembers. */
  private List<String> lostCells() {
    Set<Integer> remembered =
        statuses.values().stream()
            .flatMap(status -> status.getReplicasList().stream())
            .filter(replica -> replica.getVotersCount() > 0)
            .map(ReplicaStatus::getShard)
            .collect(Collectors.toSet());
    Set<String> cells = new TreeSet<>();
    shards.forEach(shard -> cells.add(shard.getCell()));
    shards.stream()
        .filter(shard -> remembered.contains(shard.getShard()))
        .forEach(shard -> cells.remove(shard.getCell()));
    cells.remove("");
    return List.copyOf(cells);
  }

  /** The words of the vouch that would do without all the members that shards wait for. */
  Optional<String> vouchForAwaited(boolean needsBookings) {
    List<String> lost =
        shards.stream()
            .flatMap(shard -> awaitedMembers(shard.getShard()).stream())
            .distinct()
            .sorted()
            .toList();
    boolean hasArchive = Vouching.hasArchive(statuses);
    return Optional.of("vouch --lost " + String.join(",", lost))
        .filter(_ -> !lost.isEmpty())
        .map(words -> needsBookings && !hasArchive ? words + " --bookings PATH" : words)
        .or(
            () ->
                Optional.of(lostCells())
                    .filter(cells -> hasArchive && !cells.isEmpty())
                    .map(cells -> "vouch --lost-cell " + String.join(",", cells)));
  }

  private Optional<ClusterStatus.ShardView> view(int shard) {
    return cluster.getShardsList().stream()
        .filter(view -> view.getRecord().getShard() == shard)
        .findFirst();
  }

  public Map<String, NodeStatus> statuses() {
    return statuses;
  }

  List<ShardRecord> shards() {
    return shards;
  }
}
