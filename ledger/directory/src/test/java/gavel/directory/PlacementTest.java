package gavel.directory;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.directory.Placement.Health;
import gavel.directory.Placement.Member;
import gavel.directory.Placement.Shard;
import gavel.protocol.directory.Change;
import gavel.protocol.directory.Policy;
import gavel.protocol.directory.ShardRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Runs the planner to rest, with every change taking effect at once. */
class PlacementTest {
  private static final Policy POLICY =
      Policy.newBuilder().setReplicas(3).setShardsPerNode(4).build();

  private final Map<String, Member> members = new TreeMap<>();
  private final List<Shard> shards = new ArrayList<>();

  private void set(int index, int zones, Health health) {
    String name = ToyCluster.name(index);
    members.put(name, new Member(name, "z" + index % zones, "", "", health, false, false, false));
  }

  private void growTo(int size, int zones) {
    while (members.size() < size) {
      set(members.size(), zones, Health.UP);
    }
    if (shards.isEmpty()) {
      shards.add(shard(0, members.keySet().stream().limit(3).toList(), 0));
    }
  }

  private static Shard shard(int id, List<String> nodes, int sales) {
    List<String> sorted = Shards.sorted(nodes);
    ShardRecord.Builder record =
        ShardRecord.newBuilder().setShard(id).setState(ShardRecord.State.FORMED).setSales(sales);
    return new Shard(
        record.addAllWanted(sorted).addAllVoters(sorted).build(),
        "someone",
        Load.NONE,
        false,
        false,
        List.of());
  }

  private List<String> voters(int shard) {
    return shards.get(shard).record().getVotersList();
  }

  private void useEveryShard() {
    shards.replaceAll(s -> shard(s.record().getShard(), s.record().getVotersList(), 1));
  }

  /** Returns how many replicas moved. */
  private int settle() {
    int moved = 0;
    for (int round = 0; round < 1000; round++) {
      List<Change> changes = Placement.plan(POLICY, members.values(), shards, _ -> true);
      if (changes.isEmpty()) {
        return moved;
      }
      List<String> receivers = new ArrayList<>();
      for (Change change : changes) {
        if (change.hasCreate()) {
          shards.add(shard(change.getCreate().getShard(), change.getCreate().getWantedList(), 0));
        } else {
          int id = change.getMove().getShard();
          List<String> wanted = change.getMove().getWantedList();
          wanted.stream().filter(name -> !voters(id).contains(name)).forEach(receivers::add);
          shards.set(id, shard(id, wanted, shards.get(id).record().getSales()));
        }
      }
      assertThat(receivers)
          .doesNotHaveDuplicates()
          .hasSizeLessThanOrEqualTo(Math.max(1, members.size() / 4));
      moved += receivers.size();
    }
    throw new AssertionError("placement never came to rest");
  }

  private void assertEvenAndBounded(int mostReplicas) {
    Map<String, Integer> counts = new HashMap<>();
    Map<String, Set<String>> peers = new HashMap<>();
    for (int id = 1; id < shards.size(); id++) {
      assertThat(voters(id).stream().map(n -> Objects.requireNonNull(members.get(n)).zone()))
          .hasSize(3)
          .doesNotHaveDuplicates();
      for (String name : voters(id)) {
        counts.merge(name, 1, Integer::sum);
        peers.computeIfAbsent(name, _ -> new HashSet<>()).addAll(voters(id));
      }
    }
    assertThat(counts.values()).allMatch(count -> count >= 11 && count <= mostReplicas);
    assertThat(peers.values()).allMatch(set -> set.size() - 1 <= 2 * mostReplicas);
  }

  @Test
  void growsToAThousandNodesInStepsAndStaysEvenAcrossZones() {
    for (int size : List.of(3, 12, 48, 300, 1002)) {
      growTo(size, 3);
      int old = shards.size();
      assertThat(settle()).as("moves to reach %d nodes", size).isLessThanOrEqualTo(6 * old);
      assertThat(shards).hasSize(1 + 4 * size);
      assertEvenAndBounded(12);
      useEveryShard();
    }
  }

  @Test
  void aLostZoneIsRebuiltOneShardAtATimeAndRunningSalesFirst() {
    growTo(9, 3);
    settle();
    Shard running = shards.getLast();
    shards.set(
        shards.size() - 1,
        new Shard(running.record(), "someone", Load.NONE, true, false, List.of()));
    List.of(2, 5, 8).forEach(index -> set(index, 3, Health.LOST));

    for (int next : List.of(Shards.DIRECTORY, running.record().getShard(), 1)) {
      List<Change> changes = Placement.plan(POLICY, members.values(), shards, _ -> true);
      assertThat(changes).map(change -> change.getMove().getShard()).containsExactly(next);
      List<String> wanted = Shards.sorted(changes.getFirst().getMove().getWantedList());
      ShardRecord moving =
          shards.get(next).record().toBuilder().clearWanted().addAllWanted(wanted).build();
      shards.set(next, new Shard(moving, "someone", Load.NONE, false, false, List.of()));
      assertThat(Placement.plan(POLICY, members.values(), shards, _ -> true)).isEmpty();
      shards.set(next, shard(next, wanted, 0));
    }
  }

  @Test
  void aDrainWaitsForItsZoneUntilThatIsLost() {
    growTo(6, 3);
    settle();
    String drained = ToyCluster.name(2);
    members.put(drained, new Member(drained, "z2", "", "", Health.SILENT, true, false, false));
    set(5, 3, Health.SILENT);

    assertThat(Placement.plan(POLICY, members.values(), shards, _ -> true)).isEmpty();

    set(5, 3, Health.LOST);
    assertThat(Placement.plan(POLICY, members.values(), shards, _ -> true))
        .map(Change::getMove)
        .anyMatch(
            it -> voters(it.getShard()).contains(drained) && !it.getWantedList().contains(drained));
  }

  @Test
  void replacesATenthOfAThousandNodes() {
    growTo(1002, 3);
    settle();
    for (int index = 2; index < 1002; index += 3) {
      set(index, 3, Health.LOST);
    }
    assertThat(Placement.plan(POLICY, members.values(), shards, _ -> true)).hasSize(34);

    for (int index = 0; index < 1002; index++) {
      set(index, 3, index % 10 == 9 ? Health.LOST : Health.UP);
    }
    assertThat(settle()).isBetween(1200, 1400);
    assertEvenAndBounded(14);
  }

  @Test
  void aZoneThatJoinsLateGetsAReplicaOfEveryShard() {
    growTo(6, 2);
    settle();
    for (int index = 6; index < 9; index++) {
      members.put(
          "late" + index, new Member("late" + index, "z2", "", "", Health.UP, false, false, false));
    }
    settle();
    assertEvenAndBounded(12);
    assertThat(voters(Shards.DIRECTORY)).anyMatch(name -> name.startsWith("late"));
  }

  @Test
  void aMoveThatDoesNotEndHoldsUpNoRepair() {
    growTo(6, 1);
    shards.add(shard(1, names(1, 2, 3), 1));
    ShardRecord moving =
        shards.getFirst().record().toBuilder().clearWanted().addAllWanted(names(0, 1, 5)).build();
    shards.set(0, new Shard(moving, "someone", Load.NONE, false, false, List.of()));
    set(3, 1, Health.LOST);

    assertThat(Placement.plan(POLICY, members.values(), shards, _ -> true))
        .filteredOn(Change::hasMove)
        .singleElement()
        .matches(change -> !change.getMove().getWantedList().contains(ToyCluster.name(3)));
  }

  @Test
  void aRepairCallsOffItsOwnShardsMove() {
    growTo(6, 1);
    startMove(0, names(0, 1, 3));
    set(1, 1, Health.LOST);

    assertThat(moves()).containsExactly(names(0, 2, 4));
    startMove(0, names(0, 2, 4));
    assertThat(moves()).isEmpty();
  }

  @Test
  void aRepairDoesNotWaitForItsOnlyTargetToFinishAMove() {
    growTo(4, 1);
    shards.add(shard(1, names(1, 2, 3), 1));
    shards.add(shard(2, names(1, 2), 1));
    startMove(2, names(0, 1, 2));
    set(3, 1, Health.LOST);

    assertThat(moves()).containsExactly(names(0, 1, 2));
  }

  private void startMove(int id, List<String> wanted) {
    var moving = shards.get(id).record().toBuilder().clearWanted().addAllWanted(wanted);
    shards.set(id, new Shard(moving.build(), "someone", Load.NONE, false, false, List.of()));
  }

  private List<List<String>> moves() {
    return Placement.plan(POLICY, members.values(), shards, _ -> true).stream()
        .filter(Change::hasMove)
        .map(change -> Shards.sorted(change.getMove().getWantedList()))
        .toList();
  }

  private static List<String> names(int... indexes) {
    return Arrays.stream(indexes).mapToObj(ToyCluster::name).toList();
  }
}
