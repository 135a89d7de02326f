package gavel.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.auction.Command;
import gavel.protocol.auction.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Open bugs of ledgers that seldom get a core. All times are simulated. */
@Tag("known-limit")
class OpenStarvationTest extends ClosingLot {
  /** For how long one large save occupies ledgers whose cores the flood has taken. */
  private static final int MILLIS_A_SAVE = 1500;

  private long busyUntil;

  OpenStarvationTest() {
    super(Scenario.calm(3));
    open(0);
  }

  /** A bid does not overtake the saves that have had their turn, but those are at most two. */
  @Test
  void aFloodOfLargeSavesStillStopsAnotherSalesBid() {
    List<Long> waits =
        IntStream.range(0, 12)
            .mapToObj(delay -> new OpenStarvationTest().millisBehindAFlood(delay))
            .toList();

    assertThat(waits)
        .allMatch(wait -> wait >= MILLIS_A_SAVE && wait <= 2 * MILLIS_A_SAVE + 100)
        .anyMatch(wait -> wait >= 2 * MILLIS_A_SAVE);
  }

  private long millisBehindAFlood(int delay) {
    world.run(delay);
    String flooded = anotherSaleInTheShard();
    assertThat(millisToAReceipt(100)).isLessThan(100);

    for (int lot = 0; lot < 30; lot++) {
      var save = Command.newBuilder();
      save.getPutLotBuilder()
          .setLot("l" + lot)
          .setTitle("T")
          .setOpening(100)
          .setEndsAt(end + 600_000)
          .setDescription("語".repeat(70_000));
      clients.staff(flooded, save, _ -> occupyLedgers());
    }
    assertThat(world.poll(() -> busyUntil > 0, 1000)).isTrue();

    return millisToAReceipt(200);
  }

  @ParameterizedTest
  @MethodSource("delays")
  void aFailoverStillTakesOverASecond(int delay) {
    cluster.network.hearsBetweenPauses = true;
    failOverToTheStarved(delay);

    assertThat(millisToAReceipt(100)).isBetween(1001L, 5000L);
  }

  /** Each link then closes every 2.5 s, which is hardly longer than a dial and an election take. */
  @ParameterizedTest
  @MethodSource("delays")
  void oneWhoseLinksAlsoKeepClosingStillTakesLongerButEndsOnceTheyLast(int delay) {
    failOverToTheStarved(delay);
    world.after(20_000, () -> cluster.network.hearsBetweenPauses = true);

    assertThat(millisToAReceipt(100)).isBetween(1001L, 28_000L);
  }

  static IntStream delays() {
    return IntStream.range(0, 20).map(n -> 37 * n);
  }

  private void failOverToTheStarved(int delay) {
    world.run(delay);
    Machine owner = owner();
    owner.stop(true);
    for (Machine machine : cluster.machines) {
      if (!machine.equals(owner)) {
        SickGateway.inSpells(world, () -> SickGateway.freeze(process(machine)), () -> 400, 2);
      }
    }
  }

  private void occupyLedgers() {
    long until = Math.max(busyUntil, world.time()) + MILLIS_A_SAVE;
    busyUntil = until;
    cluster.machines.forEach(machine -> process(machine).pause());
    world.after(
        until - world.time(),
        () -> {
          if (busyUntil == until) {
            cluster.machines.forEach(machine -> process(machine).resume());
          }
        });
  }

  private static SimProcess process(Machine machine) {
    return requireNonNull(machine.running()).process();
  }

  private long millisToAReceipt(long amount) {
    long began = world.time();
    List<Result> answers = new ArrayList<>();
    clients.insist(command(LOT.id(), amount), answers::add);
    assertThat(world.poll(() -> !answers.isEmpty(), 60_000)).isTrue();
    assertThat(answers.getFirst()).matches(Result::hasReceipt);
    return world.time() - began;
  }
}
