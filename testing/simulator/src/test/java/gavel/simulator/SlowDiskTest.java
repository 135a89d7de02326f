package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.auction.Result;
import gavel.protocol.directory.ReplicaStatus;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripted runs in which disks are slow but never stall. All times are simulated. */
class SlowDiskTest {
  static Stream<Arguments> clusters() {
    return IntStream.range(0, 6).mapToObj(seed -> Arguments.of(seed, seed % 2 == 0 ? 3 : 5));
  }

  static Stream<Arguments> busyAndQuiet() {
    return IntStream.range(0, 12)
        .mapToObj(seed -> Arguments.of(seed, seed % 2 == 0 ? 3 : 5, seed % 4 < 2));
  }

  @ParameterizedTest
  @MethodSource("clusters")
  void aSlowOwnerIsReplacedAndGetsNothingBackUntilItHasRecovered(int seed, int replicas) {
    var sale = new CalmSale(seed, replicas, false);
    Machine slow = sale.owner();
    slow.disk.throttle();
    sale.world.run(2000);
    assertThat(sale.owner()).isNotSameAs(slow);

    sale.world.run(1000);
    sale.bidding = false;
    assertThat(sale.world.poll(() -> owns(slow), 70_000)).isFalse();
    slow.disk.unthrottle();
    assertThat(sale.world.poll(() -> owns(slow), 50_000)).isFalse();
    assertThat(sale.world.poll(() -> !isSuspect(slow), 15_000)).isTrue();
    assertThat(sale.world.poll(() -> owns(slow), 60_000)).isTrue();
  }

  @ParameterizedTest
  @MethodSource("clusters")
  void nobodyIsReplacedWhenAllDisksAreSlow(int seed, int replicas) {
    var sale = new CalmSale(seed, replicas, true);
    List<Long> tokens = sale.tokens();
    sale.cluster.machines.forEach(machine -> machine.disk.throttle());
    sale.world.run(20_000);
    assertThat(sale.tokens()).isEqualTo(tokens);
  }

  @ParameterizedTest
  @MethodSource("busyAndQuiet")
  void nobodyIsReplacedWhenEverySyncTakesOverASecond(int seed, int replicas, boolean busy) {
    var sale = new CalmSale(seed, replicas, true);
    sale.bidding = busy;
    List<Long> tokens = sale.tokens();
    sale.cluster.machines.forEach(machine -> machine.disk.delay(seed < 8 ? 1100 : 2500));
    sale.world.run(20_000);
    sale.cluster.machines.forEach(machine -> machine.disk.delay(0));
    sale.world.run(8000);
    assertThat(sale.tokens()).isEqualTo(tokens);
  }

  @ParameterizedTest
  @MethodSource("clusters")
  void nobodyIsReplacedWhenABareQuorumTakesOverASecond(int seed, int replicas) {
    var sale = new CalmSale(seed, replicas, true);
    sale.bidding = false;
    List<Machine> others = new ArrayList<>(sale.cluster.machines);
    others.remove(sale.owner());
    others.subList(0, replicas / 2).forEach(machine -> machine.stop(false));
    sale.world.run(5000);
    List<Long> tokens = sale.tokens();
    sale.cluster.machines.forEach(machine -> machine.disk.delay(1100));
    sale.world.run(20_000);
    sale.cluster.machines.forEach(machine -> machine.disk.delay(0));
    sale.world.run(8000);
    assertThat(sale.tokens()).isEqualTo(tokens);
  }

  static Stream<Arguments> losses() {
    return IntStream.range(0, 16)
        .mapToObj(
            seed ->
                Arguments.of(
                    seed,
                    seed % 2 == 0 ? 3 : 5,
                    seed % 4 < 2,
                    List.of(400, 700, 1300, 3000).get(seed / 4)));
  }

  /** The faster disk, which cannot win, and the two lost nodes pass for a faster quorum. */
  @Test
  void aSlowOwnerStopsResigningToLostNodes() {
    var sale = new CalmSale(0, 5, true);
    List<Machine> all = sale.cluster.machines;
    long shards = owned(all);
    all.forEach(machine -> machine.disk.delay(1300));
    all.get(0).disk.delay(400);
    sale.cluster.network.cut(new SimNetwork.Cut(List.of("ledger-1"), List.of("ledger-3")));
    sale.cluster.network.cut(new SimNetwork.Cut(List.of("ledger-3"), List.of("ledger-1")));
    all.subList(3, 5).forEach(machine -> machine.stop(false));

    assertThat(sale.world.poll(() -> owned(all.subList(1, 2)) == shards, 60_000)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {5500, 8000})
  void soDoesOneWhoseEverySyncTakesOverFiveSeconds(int syncMillis) {
    var sale = new CalmSale(0, 5, true);
    sale.bidding = false;
    List<Machine> all = sale.cluster.machines;
    long shards = owned(all);
    all.forEach(machine -> machine.disk.delay(syncMillis));
    all.get(0).disk.delay(1500);
    sale.cluster.network.cut(new SimNetwork.Cut(List.of("ledger-1"), List.of("ledger-3")));
    sale.cluster.network.cut(new SimNetwork.Cut(List.of("ledger-3"), List.of("ledger-1")));
    all.subList(3, 5).forEach(machine -> machine.stop(false));

    assertThat(sale.world.poll(() -> owned(all.subList(1, 2)) == shards, 30L * syncMillis))
        .isTrue();
    List<Long> tokens = sale.tokens();
    sale.world.run(10L * syncMillis);
    assertThat(sale.tokens()).isEqualTo(tokens);
  }

  /** Of five, a second node is lost too, and one disk may be faster. */
  @ParameterizedTest
  @MethodSource("losses")
  void slowDisksElectASuccessorAndKeepIt(int seed, int replicas, boolean hung, int syncMillis) {
    var sale = new CalmSale(seed, replicas, true);
    sale.bidding = false;
    long shards = owned(sale.cluster.machines);
    Machine owner = sale.owner();
    List<Machine> left = new ArrayList<>(sale.cluster.machines);
    left.remove(owner);
    left.forEach(machine -> machine.disk.delay(syncMillis));
    sale.world.pick(left).disk.delay(syncMillis / sale.world.between(1, 3));
    if (replicas == 5) {
      left.remove(sale.world.between(0, 3)).stop(false);
    }
    if (hung) {
      owner.disk.stall();
    } else {
      owner.stop(false);
    }

    assertThat(sale.world.poll(() -> owned(left) == shards, 10L * syncMillis)).isTrue();
    // Shards may then be handed over to even out the owners.
    sale.world.run(20L * syncMillis);
    List<Long> tokens = sale.tokens();
    long most = mostOwned(left);
    Set<Integer> offered = new HashSet<>();
    sale.cluster.network.tap =
        (_, _, message) -> {
          if (message.getReplication().getRaft().hasTakeOver()) {
            offered.add(message.getReplication().getShard());
          }
        };
    sale.world.run(20_000);
    long handedOver = most - mostOwned(left);
    assertThat(offered).as("an election is no hand-over").hasSize((int) handedOver);
    if (handedOver > 0) {
      // That waits for about 10 s, however quick the disks are. Each takes one term.
      assertThat(sum(sale.tokens()) - sum(tokens)).isEqualTo(handedOver * left.size());
      tokens = sale.tokens();
      sale.world.run(20_000);
    }
    assertThat(sale.tokens()).isEqualTo(tokens);
  }

  private static long sum(List<Long> tokens) {
    return tokens.stream().mapToLong(token -> token).sum();
  }

  private static long mostOwned(List<Machine> machines) {
    return machines.stream().mapToLong(machine -> owned(List.of(machine))).max().orElseThrow();
  }

  /** No commit is then quick enough for the gateway that is waiting for it. */
  @ParameterizedTest
  @CsvSource({"0, 1200", "1, 1200", "2, 2500", "3, 2500"})
  void retriesAreAnsweredThoughEveryCommitOutlastsThem(int seed, int syncMillis) {
    var sale = new CalmSale(seed, 3, true);
    sale.owner().stop(false);
    sale.cluster.machines.forEach(machine -> machine.disk.delay(syncMillis));
    sale.world.run(10L * syncMillis);

    List<Bidders.Bid> bids = sale.staff.lots().stream().map(sale.bidders::bid).toList();
    bids.forEach(bid -> bid.insistent = true);
    sale.world.run(8L * syncMillis);
    assertThat(bids).isNotEmpty().allMatch(bid -> bid.answer != null);
  }

  /** Two stand, and the pre-votes of three come before the vote of the fourth. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void fourSlowDisksOfFiveElectASuccessorInEightSyncs(int seed) {
    var sale = new CalmSale(seed, 5, true);
    sale.bidding = false;
    long shards = owned(sale.cluster.machines);
    Machine owner = sale.owner();
    List<Machine> left = new ArrayList<>(sale.cluster.machines);
    left.remove(owner);
    left.forEach(machine -> machine.disk.delay(1200));
    sale.world.run(sale.world.between(0, 3000));
    owner.stop(false);
    assertThat(sale.world.poll(() -> owned(left) == shards, 8 * 1200)).isTrue();
  }

  /** The owner cannot readmit it, so it must resign and let that voter prove itself. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aHungOwnerIsReplacedThoughTheOthersNeedAnUnprovenVoter(int seed) {
    var sale = new CalmSale(seed, 3, true);
    long shards = owned(sale.cluster.machines);
    Machine owner = sale.owner();
    List<Machine> others = new ArrayList<>(sale.cluster.machines);
    others.remove(owner);
    others.getFirst().stop(false);
    sale.world.run(3000);
    // So that the owner syncs the new generation, but commits no readmission.
    others.getLast().disk.stall();
    others.getFirst().start();
    sale.world.run(800);
    assertThat(Cluster.replicasOn(others.getFirst())).noneMatch(ReplicaStatus::getProven);
    others.getFirst().stop(true);
    owner.disk.stall();
    others.getLast().disk.unstall();
    others.getFirst().start();
    assertThat(sale.world.poll(() -> owned(others) == shards, 10_000)).isTrue();
  }

  @ParameterizedTest
  @MethodSource("clusters")
  void anOwnerThatStaysStalledIsReplacedOnceTheOthersRecover(int seed, int replicas) {
    var sale = new CalmSale(seed, replicas, true);
    Machine owner = sale.owner();
    sale.cluster.machines.forEach(machine -> machine.disk.stall());
    sale.world.run(5000);
    List<Machine> others = new ArrayList<>(sale.cluster.machines);
    others.remove(owner);
    long shards = sale.tokens().size() / replicas;
    others.forEach(machine -> machine.disk.unstall());
    assertThat(sale.world.poll(() -> owned(others) == shards, 1500)).isTrue();
  }

  @ParameterizedTest
  @MethodSource("clusters")
  void aHungOwnerIsReplacedThoughItCannotHearSomeFollowers(int seed, int replicas) {
    var sale = new CalmSale(seed, replicas, true);
    Machine owner = sale.owner();
    List<Machine> others = new ArrayList<>(sale.cluster.machines);
    others.remove(owner);
    long shards = owned(sale.cluster.machines);
    List<String> unheard = others.stream().limit(replicas / 2).map(each -> each.name).toList();
    sale.cluster.network.cut(new SimNetwork.Cut(List.of(owner.name), unheard));
    sale.cluster.network.cut(new SimNetwork.Cut(unheard, List.of(owner.name)));
    sale.world.run(3000);
    assertThat(sale.owner()).isSameAs(owner);
    owner.disk.stall();
    assertThat(sale.world.poll(() -> owned(others) == shards, 2500)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void theLongestLogOnASlowDiskWinsIfAFasterQuorumNeedsAnUnprovenNode(int seed) {
    var sale = new CalmSale(seed, 5, true);
    Machine slow = sale.owner();
    List<Machine> others = new ArrayList<>(sale.cluster.machines);
    others.remove(slow);
    long shards = owned(sale.cluster.machines);
    others.subList(0, 2).forEach(machine -> machine.stop(false));
    sale.world.run(3000);
    others.subList(2, 4).forEach(machine -> machine.stop(true));
    sale.world.run(200);
    sale.bidding = false;
    slow.disk.delay(1500);
    others.get(1).start();
    sale.world.run(5000);
    others.subList(2, 4).forEach(Machine::start);
    assertThat(sale.world.poll(() -> owned(sale.cluster.machines) == shards, 30_000)).isTrue();
  }

  /** Of five, two are slow. The seed picks them, so they may own only shards without a sale. */
  @ParameterizedTest
  @MethodSource("busyAndQuiet")
  void slowDisksLoseEveryShardAndHealWithoutAnElection(int seed, int replicas, boolean busy) {
    var sale = new CalmSale(seed, replicas, false);
    sale.bidding = busy;
    sale.world.run(sale.world.between(0, 1000));
    List<Machine> fast = new ArrayList<>(sale.cluster.machines);
    List<Machine> slow = new ArrayList<>();
    while (slow.size() < replicas / 2) {
      slow.add(fast.remove(sale.world.between(0, fast.size() - 1)));
    }
    long shards = owned(sale.cluster.machines);

    slow.forEach(machine -> machine.disk.throttle());
    assertThat(sale.world.poll(() -> owned(fast) == shards, 1600)).isTrue();
    assertThat(sale.world.poll(() -> owned(slow) > 0, 8000)).isFalse();

    List<Long> tokens = sale.tokens();
    slow.forEach(machine -> machine.disk.unthrottle());
    sale.world.run(5000);
    assertThat(sale.tokens()).isEqualTo(tokens);
  }

  @ParameterizedTest
  @MethodSource("busyAndQuiet")
  void nobodyIsReplacedWhenAllDisksSlowDownAndRecover(int seed, int replicas, boolean busy) {
    var sale = new CalmSale(seed, replicas, true);
    sale.bidding = busy;
    List<Long> tokens = sale.tokens();
    for (int spell = 0; spell < 3; spell++) {
      sale.cluster.machines.forEach(machine -> machine.disk.throttle());
      sale.world.run(6000);
      sale.cluster.machines.forEach(machine -> machine.disk.unthrottle());
      sale.world.run(4000);
    }
    assertThat(sale.tokens()).isEqualTo(tokens);
  }

  @ParameterizedTest
  @MethodSource("clusters")
  void aSlowOwnerStaysIfTheOthersAreNoFastQuorum(int seed, int replicas) {
    var sale = new CalmSale(seed, replicas, true);
    Machine owner = sale.owner();
    List<Machine> others = new ArrayList<>(sale.cluster.machines);
    others.remove(owner);
    others.subList(0, replicas / 2).forEach(machine -> machine.disk.throttle());
    owner.disk.throttle();
    long shards = owned(List.of(owner));
    assertThat(sale.world.poll(() -> owned(List.of(owner)) < shards, 20_000)).isFalse();
  }

  @ParameterizedTest
  @MethodSource("busyAndQuiet")
  void aSyncThatIsLateNowAndThenMovesNothing(int seed, int replicas, boolean busy) {
    var sale = new CalmSale(seed, replicas, false);
    sale.bidding = busy;
    List<Long> tokens = sale.tokens();
    Machine starved = sale.owner();
    for (int spell = 0; spell < 20; spell++) {
      starved.disk.stall();
      sale.world.run(sale.world.between(200, 500));
      starved.disk.unstall();
      sale.world.run(sale.world.between(300, 1500));
    }
    assertThat(sale.tokens()).isEqualTo(tokens);
  }

  @ParameterizedTest
  @MethodSource("clusters")
  void aBidThatWaitsForTheLogIsStampedWithItsArrival(int seed, int replicas) {
    var sale = new CalmSale(seed, replicas, true);
    sale.cluster.machines.forEach(machine -> machine.disk.throttle());
    sale.world.run(6000);
    List<Long> lateness = new ArrayList<>();
    for (Bidders.Bid bid : sale.bidders.bids()) {
      Result answer = bid.answer;
      if (answer != null) {
        long at = answer.hasReceipt() ? answer.getReceipt().getAt() : answer.getRefusal().getAt();
        lateness.add(at - bid.madeAt);
      }
    }
    // The stamp's slack, the clocks' skew and the network.
    assertThat(lateness)
        .hasSizeGreaterThan(100)
        .allMatch(millis -> millis >= -Evidence.SKEW_MILLIS && millis <= 50);
  }

  @ParameterizedTest
  @MethodSource("clusters")
  void aDiskJustUnderTheLimitCostsNoBidderAnErrorOrASecond(int seed, int replicas) {
    var sale = new CalmSale(seed, replicas, false);
    Machine slow = sale.owner();
    for (int sync = 0; sync < 50; sync++) {
      slow.disk.stall();
      sale.world.run(190);
      slow.disk.unstall();
      assertThat(sale.bidders.bids())
          .noneMatch(bid -> bid.answer == null && bid.madeAt < sale.world.time() - 1000);
    }
  }

  @ParameterizedTest
  @MethodSource("clusters")
  void oneLongSyncOnEveryDiskCostsNoError(int seed, int replicas) {
    var sale = new CalmSale(seed, replicas, false);
    sale.cluster.machines.forEach(machine -> machine.disk.stall());
    sale.world.run(1200);
    sale.cluster.machines.forEach(machine -> machine.disk.unstall());
    sale.bidding = false;
    sale.world.run(1000);
    assertThat(sale.bidders.bids()).allMatch(bid -> bid.answer != null);
  }

  private static boolean owns(Machine machine) {
    return Cluster.replicasOn(machine).stream().anyMatch(ReplicaStatus::getOwner);
  }

  private static long owned(List<Machine> machines) {
    return machines.stream()
        .flatMap(machine -> Cluster.replicasOn(machine).stream())
        .filter(ReplicaStatus::getOwner)
        .count();
  }

  private static boolean isSuspect(Machine machine) {
    Machine.Running running = machine.running();
    return running != null && running.node().agent().status().getSuspectDisk();
  }
}
