package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.ports.Deadlines;
import gavel.protocol.auction.LotEntry;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.Result;
import gavel.routing.Intake;
import gavel.routing.Router;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How far a crowd that queues for handshakes moves an end, with a fault and without. */
class JammedDoorsTest extends ClosingLot {
  JammedDoorsTest() {
    super(Scenario.calm(3));
    world.allow(10);
    open(0, 90_000);
  }

  @Test
  void aJamThatIsOverBeforeTheLastSecondsMovesNoEnd() {
    jamDoors(-70_000, -5000);
    assertThat(closed().getView().getEndsAt()).isEqualTo(end);
  }

  @ParameterizedTest
  @ValueSource(longs = {-3500, -1500, -200})
  void aBriefJamThatKeepsNoBidOutOnlyDelaysTheClose(long from) {
    jamDoors(from, from + 1000, 700);

    LotEntry lot = closed();
    assertThat(lot.getView().getEndsAt()).isEqualTo(end);
    assertThat(lot.getSettlement().getSettlement().getClosedAt() - end).isLessThan(1800);
  }

  /** Each bidder dialled 150 ms before the end, and the handshake took 300 ms after the wait. */
  @ParameterizedTest
  @ValueSource(longs = {150, 600, 990})
  void aBidThatABriefJamDelaysPastTheEndCounts(long wait) {
    jamDoors(-500, 1000, 990);
    bidAfterWaitingAtTheDoor(-150 + wait + 300, wait);

    assertThat(closed().getView().getStatus()).isEqualTo(LotStatus.SOLD);
  }

  /** An open bug: no connection has waited 0.5 s by the end, so the lot closes first. */
  @Test
  @Tag("known-limit")
  void oneInAJamThatBeginsInTheLastHalfSecondIsStillLost() {
    jamDoors(250, 750, 550);
    bidAfterWaitingAtTheDoor(300, 550);

    assertThat(closed().getView().getStatus()).isNotEqualTo(LotStatus.SOLD);
  }

  @Test
  void oneThatGotInBeforeTheEndMovesNothing() {
    jamDoors(-1500, -500, 700);
    bidAfterWaitingAtTheDoor(-300, 700);

    LotView lot = closed().getView();
    assertThat(lot.getStatus()).isEqualTo(LotStatus.SOLD);
    assertThat(lot.getEndsAt()).isEqualTo(end);
  }

  @Test
  void oneThatDidNotWaitIsStillLate() {
    jamDoors(-500, 1000, 700);
    bidAfterWaitingAtTheDoor(400, 0);

    LotView lot = closed().getView();
    assertThat(lot.getStatus()).isNotEqualTo(LotStatus.SOLD);
    assertThat(lot.getEndsAt()).isEqualTo(end);
  }

  @Test
  void aConnectionThatIsTurnedAwayAfterTheEndHasTimeToDialAgain() {
    jamDoors(-500, 500, 700);
    jamDoors(900, 900);
    List<Result> answers = bidAt(2700, 0);

    closed();
    assertThat(answers).singleElement().matches(Result::hasReceipt);
  }

  private void bidAfterWaitingAtTheDoor(long readAt, long wait) {
    record Waited(long openedAt, long acceptedAt, long quietFor, long delayedByDoor)
        implements Intake.Connection {}
    ByteString bid = command(LOT.id(), 100).toByteString();
    Consumer<Router> read =
        router -> {
          router.intake().swapConnection(new Waited(0, 0, 0, wait));
          Clients.bid(router, bid, _ -> {});
          router.intake().swapConnection(null);
        };
    at(readAt, () -> cluster.gateways.getFirst().tell(read));
  }

  @Test
  void anEarlyCrowdLeavesTheWholeAllowanceForTheEnd() {
    jamDoors(-70_000, -20_000);
    jamDoors(-2000, 20_000);
    List<Result> answers = bidAt(20_000, 0);

    assertThat(closed().getView().getEndsAt() - end).isBetween(22_000L, 26_000L);
    assertThat(answers).singleElement().matches(Result::hasReceipt);
  }

  /**
   * The lot stays open until the crowd is in, and then for as long again, with seconds to spare.
   */
  @ParameterizedTest
  @ValueSource(longs = {8000, 12_000, 20_000, 40_000})
  void theGraceFollowsTheOutagesLength(long outage) {
    at(-1000, () -> cluster.machines.forEach(machine -> machine.stop(true)));
    at(4000, () -> cluster.machines.forEach(Machine::start));
    jamDoors(4000, outage - 1000);

    long moved = lotAt(150_000).getView().getEndsAt() - end;
    // A door counts as jammed for 2 s more, and the last piece comes up to 5 s after that.
    long counted = outage + Deadlines.GAP + Math.min(5000, outage / 3);
    assertThat(moved).isBetween(2 * outage, 2 * counted);
  }

  @Test
  void aCrowdThatComesInWavesEarnsNoMoreThanOneThatNeverPauses() {
    cutGateways(cluster.machines.stream().map(it -> it.name).toList(), -1000, 8000);
    for (long time = 9000; time <= 63_000; time += 9000) {
      jamDoors(time, time);
    }

    long counted = 64_000 + Deadlines.GAP + 5000;
    assertThat(lotAt(150_000).getView().getEndsAt() - end).isBetween(2 * 64_000L, 2 * counted);
  }

  @Test
  void plannedChangesOfOwnerDoNotRenewTheTimeForAFaultsCrowd() {
    cutGateways(cluster.machines.stream().map(it -> it.name).toList(), -1000, 3000);
    jamDoors(0, 330_000);
    for (long time = 50_000; time < 200_000; time += 50_000) {
      at(time, this::handOver);
    }

    // Two minutes, their grace, and the allowance for a jam with no fault.
    assertThat(lotAt(330_000).getView().getEndsAt() - end).isBetween(260_000L, 290_000L);
  }

  private void handOver() {
    Machine machine = owner();
    Machine.Running running = Objects.requireNonNull(machine.running());
    running.process().execute(() -> running.node().agent().handOver(() -> {}));
    world.after(5000, () -> machine.stop(true));
    world.after(6000, machine::start);
  }
}
