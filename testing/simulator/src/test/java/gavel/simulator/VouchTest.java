package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ports.Link;
import gavel.protocol.Epoch;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.Settlement;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.wire.Message;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A and B take bids while C is cut off. Then disks are lost, and an operator vouches. */
class VouchTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void everyBidThatOnlyTheSurvivorLoggedIsMarkedUnconfirmed(int seed) {
    var evening = new Evening(seed, 3).withBids();
    int confirmed = evening.history().getEventsCount();
    boolean aOwns =
        Cluster.replicasOn(evening.a).stream()
            .anyMatch(it -> it.getOwner() && it.getOpenLots() > 0);
    Machine follower = aOwns ? evening.b : evening.a;
    follower.disk.stall();
    for (int bid = 0; bid < 6; bid++) {
      evening.bid();
      evening.world.run(50);
    }
    // An owner that kept running would refill the others, and need no vouch.
    evening.reboot(aOwns ? evening.a : evening.b);
    List.of(follower, evening.c).forEach(evening::empty);
    follower.disk.unstall();
    evening.reconnect();
    evening.vouch(follower, evening.c);
    evening.world.run(30_000);

    var history = evening.history();
    assertThat(history.getUnconfirmedList())
        .isNotEmpty()
        .isEqualTo(
            history.getEventsList().stream()
                .skip(confirmed)
                .filter(it -> Epoch.of(it.getVersion()) == 0)
                .map(Event::getSequence)
                .toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void itWaitsForANodeThatOnlyTheOperatorCanReach(int seed) {
    var evening = new Evening(seed, 3).withBids();
    evening.empty(evening.a);
    evening.reboot(evening.c);
    evening.isolate(evening.b);

    evening.vouch(evening.a);
    evening.world.run(5000);

    assertThat(Cluster.replicasOn(evening.c)).noneMatch(ReplicaStatus::getProven);
    assertThat(evening.obstacle(evening.a)).contains("cannot reach", evening.b.name);
    evening.reconnect();
    evening.assertNothingIsLost();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void itOutlastsARebootInTheMiddle(int seed) {
    var evening = new Evening(seed, 3).withBids();
    long version = evening.version();
    evening.a.stop(false);
    List.of(evening.b, evening.c).forEach(evening::reboot);
    evening.reconnect();

    evening.vouch(evening.a);
    // A reboot after the vouch is done would need another.
    for (int millis = 0; millis < 500 + 200 * seed && !everyShardHasAnOwner(evening); millis++) {
      evening.world.run(1);
    }
    evening.reboot(evening.b);

    evening.assertNothingIsLost();
    long lift = Epoch.start(Epoch.of(evening.version()) - Epoch.of(version));
    assertThat(lift).isPositive();
    assertThat(evening.version() - version - lift).as("a pause, and its end").isEqualTo(2);
  }

  /**
   * One that comes after the command has ended is a new fault, beside a node that is still lost.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aRebootAtAFixedTimeNeedsASecondVouchOnlyIfTheFirstHadFinished(int seed) {
    var evening = new Evening(seed, 3).withBids();
    long version = evening.version();
    evening.a.stop(false);
    List.of(evening.b, evening.c).forEach(evening::reboot);
    evening.reconnect();

    evening.vouch(evening.a);
    evening.world.run(500 + 200L * seed);
    boolean finished = everyShardHasAnOwner(evening);
    evening.reboot(evening.b);
    if (finished) {
      evening.world.run(10_000);
      assertThat(Cluster.replicasOn(evening.b))
          .isNotEmpty()
          .allMatch(it -> it.getProven() || it.getAwaitedList().equals(List.of(evening.a.name)));
      evening.vouch(evening.a);
    }

    evening.assertNothingIsLost();
    assertThat(Epoch.of(evening.version())).isGreaterThan(Epoch.of(version));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aSecondEmptyDiskMustBeNamed(int seed) {
    var evening = new Evening(seed, 3).withBids();
    List.of(evening.a, evening.b).forEach(evening::empty);
    evening.reconnect();

    evening.vouch(evening.a);
    evening.world.run(5000);

    assertThat(Cluster.replicasOn(evening.b)).noneMatch(ReplicaStatus::getProven);
    assertThat(evening.obstacle(evening.a)).startsWith("no data on " + evening.b.name);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void afterTwoLostDisksTokensVersionsAndSequencesGoOnRising(int seed) {
    var evening = new Evening(seed, 3).withBids();
    Settlement lost = evening.settleOne();
    long version = evening.version();
    List.of(evening.a, evening.b).forEach(evening::empty);
    evening.reconnect();

    evening.vouch(evening.a, evening.b);

    assertThat(evening.version()).isGreaterThan(version);
    assertThat(evening.settleOne().getSequence()).isGreaterThan(lost.getSequence());
    evening.assertWhole();
  }

  /** The receiver fails the test if it is sent a second body for the lot. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aLotThatWasBookedAndLostIsNotSoldAgain(int seed) {
    var evening = new Evening(seed, 3);
    Settlement lost = evening.settleOne();
    List.of(evening.a, evening.b).forEach(evening::empty);
    evening.reconnect();

    evening.vouch(evening.a, evening.b);
    evening.assertWhole();
    evening.settleOne();
    evening.add(new Lot(lost.getSale(), lost.getLot()));
    evening.settleOne();

    assertThat(evening.cluster.receiver.export()).hasSize(3).startsWith(lost);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void emptiedSeedsCopyTheDirectoryFromCallersOnceAnOperatorInvitesThem(int seed) {
    var evening = new Evening(seed, 5);
    for (Machine machine : List.of(evening.a, evening.b)) {
      machine.seeds = List.of(evening.a.name, evening.b.name);
      evening.empty(machine);
    }
    evening.reconnect();
    evening.world.run(2000);
    var command =
        new SimProcess(evening.world, evening.cluster.network, "vouch", Link.Role.TOOL, () -> 0);
    command.cluster.set(evening.c.affiliation());
    var invite = Message.newBuilder();
    invite.getControlBuilder().getAskBuilder().getInviteBuilder();
    command.dial(evening.a.name, new Caller(List.of(invite.build())));
    evening.world.run(13_000);

    assertThat(evening.survey().statuses.values())
        .hasSize(5)
        .allMatch(status -> status.getRevision() > 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aDirectoryThatLostItsQuorumTakesItsRecordsBackFromACopy(int seed) {
    var evening = new Evening(seed, 5);
    List<String> sales = List.of("spring", "summer", "autumn");
    sales.forEach(evening::openSale);
    evening.world.run(1000);
    List.of(evening.a, evening.b).forEach(evening::empty);
    evening.reconnect();
    evening.world.run(2000);

    evening.vouch(evening.a, evening.b);

    evening.assertWhole();
    evening.openSale("winter");
    assertThat(evening.listedSales()).endsWith("spring", "summer", "autumn", "winter");
    evening.world.run(12_000);
    assertThat(evening.survey().statuses.values())
        .hasSize(5)
        .allMatch(status -> Epoch.of(status.getRevision()) > 0);
    assertThat(evening.cluster.machines)
        .as("shards that kept their quorum are lifted too")
        .flatMap(Cluster::replicasOn)
        .allMatch(replica -> Epoch.of(replica.getFencingToken()) > 0);
  }

  private static boolean everyShardHasAnOwner(Evening evening) {
    return Stream.of(evening.b, evening.c)
            .flatMap(machine -> Cluster.replicasOn(machine).stream())
            .filter(ReplicaStatus::getOwner)
            .count()
        == Cluster.replicasOn(evening.c).size();
  }
}
