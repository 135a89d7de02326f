package gavel.directory;

import static gavel.directory.PoolWorld.PAGE;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.directory.PoolWorld.Caster;
import gavel.directory.PoolWorld.Sickness;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How crowds are shared among broadcasters, by lists that are as old as real ones. */
class PoolTest {
  private static final List<Sickness> SICKNESSES =
      List.of(
          Sickness.FLAPS,
          Sickness.STUTTERS,
          Sickness.CRASHES,
          Sickness.FLAPS_SLOWLY,
          Sickness.CRASHES_SLOWLY);

  @ParameterizedTest
  @CsvSource({"0, 8000, 2", "2, 8000, 1", "2, 12000, 2"})
  void besideAPoolACellBorrowsOnlyForWantOfPlaces(int broadcasters, int clients, int listed) {
    var world = new PoolWorld(3, 1, broadcasters);
    world.run(10_000);
    assertThat(world.listedForACellWith(clients)).isEqualTo(listed);
  }

  /** The first has 1,000 nodes. In the last, a tenth of the gateways are asked by the million. */
  @ParameterizedTest
  @CsvSource({"880, 80", "260, 80", "260, 8"})
  void aMillionComeToOneLotIn20SecondsBesideSickAndSlowMachines(int size, int asked) {
    var world = new PoolWorld(40, 80, size);
    for (Caster each : world.broadcasters) {
      each.speed = (int) (18_000 / Math.pow(3, world.random.nextDouble()));
      if (each.number % 50 == 0) {
        each.sickness = SICKNESSES.get(each.number / 50 % SICKNESSES.size());
      }
    }
    List<Caster> well = world.broadcasters.stream().filter(it -> it.number % 50 != 0).toList();
    world.run(50_000);
    arrive(world, 30, 50_000, () -> world.arrive("s" + world.random.nextInt(400)));
    arrive(
        world,
        20,
        50_000,
        () -> world.arrive("hot", world.gateways.get(world.random.nextInt(asked))));
    world.run(1_000);
    double onArrival = most(well, Caster::lapMillis);
    world.run(40_000);

    double even = 200 * sum(well, it -> it.clients) / sum(well, it -> it.speed);
    System.out.printf(
        "MEASURED %d broadcasters: lap %.0f ms on arrival, %.0f after moves, %.0f if even;"
            + " most %.0f pages, %.0f a second; %.0f moved; a sale is on %.1f%n",
        size,
        onArrival,
        most(well, Caster::lapMillis),
        even,
        most(well, it -> it.clients),
        most(well, it -> it.mostInASecond),
        sum(well, it -> it.movedAway),
        IntStream.range(0, 400).map(it -> world.carrying("s" + it).size()).average().orElseThrow());
    assertThat(sum(well, it -> it.clients)).as("none was lost").isGreaterThan(2_490_000);
    assertThat(world.broadcasters).allMatch(it -> well.contains(it) || it.everAdmitted == 0);
    assertThat(most(well, it -> it.clients)).isLessThan(0.92 * PoolWorld.PLACES);
    assertThat(most(well, it -> it.mostInASecond)).isLessThan(2_000);
    assertThat(most(well, Caster::lapMillis)).isLessThan(1.5 * Math.max(100, even));
  }

  @Test
  void aSalesFirstPagesAreDealtOut() {
    var world = evening();
    arrive(world, 20, 100, () -> world.arrive("keen"));
    assertThat(most(world.broadcasters, it -> it.clients)).isLessThan(400);
    assertThat(world.carrying("keen")).hasSize(8);
  }

  @Test
  void eachSaleStaysOnAsFewAsCarryIt() {
    var world = evening();
    arrive(world, 60, 200, () -> world.arrive("large"));
    assertThat(world.carrying("large")).as("those of its first hands").hasSize(8);

    int[] tick = {0};
    world.run(
        60_000,
        _ -> {
          IntStream.range(0, 14).forEach(_ -> world.arrive("hot"));
          if (tick[0]++ % 10 == 0) {
            world.arrive("small" + tick[0] / 10 % 40);
          }
        });
    assertThat(world.carrying("hot")).hasSize(22);
    assertThat(IntStream.range(0, 40).map(it -> world.carrying("small" + it).size()).sum())
        .isLessThan(50);
    assertThat(most(world.broadcasters, it -> it.clients))
        .isLessThan(1.06 * sum(world.broadcasters, it -> it.clients) / 22);
  }

  @Test
  void pagesLeaveAMachineThatSlowsOrSickensButNotForOneInAStorm() {
    var world = evening();
    arrive(world, 40, 5_000, () -> world.arrive("hot"));
    world.run(10_000);
    assertThat(world.broadcasters).as("noise moves nobody").allMatch(it -> it.movedAway < 300);

    Caster slow = world.broadcasters.get(0);
    Caster sick = world.broadcasters.get(1);
    Caster storming = world.broadcasters.get(2);
    int before = storming.clients;
    storming.isCalm = false;
    world.run(3_000);
    slow.speed /= 3;
    sick.sickness = Sickness.STUTTERS;
    world.run(60_000);
    assertThat(slow.lapMillis()).isLessThan(1.2 * world.broadcasters.getLast().lapMillis());
    assertThat(sick.clients).isLessThan(PAGE);
    assertThat(storming.clients).isEqualTo(before);
  }

  /** As on real small machines, whose samples differ threefold. */
  @Test
  void noisyMeasuresOfEqualMachinesLeaveTheirSharesEven() {
    var world = evening();
    world.broadcasters.forEach(it -> it.noise = 1.8);
    arrive(world, 40, 7_500, () -> world.arrive("hot"));
    world.run(60_000);
    System.out.printf(
        "MEASURED noise: most %.0f pages; %.0f moved%n",
        most(world.broadcasters, it -> it.clients), sum(world.broadcasters, it -> it.movedAway));
    assertThat(most(world.broadcasters, it -> it.clients)).isLessThan(1.08 * 300_000 / 22);
    assertThat(sum(world.broadcasters, it -> it.movedAway)).isLessThan(10_000);
  }

  /** Its host takes a core at times, so its best sample is as good as any other machine's. */
  @Test
  void anErraticMachineIsJudgedByItsUsualSpeed() {
    var world = evening();
    Caster starved = world.broadcasters.getFirst();
    starved.speed /= 3;
    starved.noise = 6;
    arrive(world, 40, 7_500, () -> world.arrive("hot"));
    world.run(30_000);
    assertThat(starved.clients).isLessThan(300_000 / 22 / 2);
  }

  @Test
  void machinesThatDifferByLittleStillGetEqualLaps() {
    var world = evening();
    world.broadcasters.forEach(it -> it.speed = 10_000 + 200 * it.number);
    arrive(world, 40, 6_500, () -> world.arrive("hot"));
    world.run(30_000);
    List<Caster> all = world.broadcasters;
    double even = 200 * sum(all, it -> it.clients) / sum(all, it -> it.speed);
    assertThat(most(all, Caster::lapMillis)).isLessThan(1.12 * even);
  }

  @Test
  void aHitchAtMostOfThePoolDoesNotSendTheCrowdToTheRest() {
    var world = evening();
    world.broadcasters.stream().skip(2).forEach(it -> it.sickness = Sickness.STUTTERS);
    world.run(3_000);
    arrive(world, 20, 5_000, () -> world.arrive("hot"));
    assertThat(most(world.broadcasters, it -> it.clients)).isLessThan(6_000);
  }

  private static PoolWorld evening() {
    var world = new PoolWorld(3, 2, 22);
    world.run(15_000);
    return world;
  }

  private static void arrive(PoolWorld world, int seconds, int aSecond, Runnable page) {
    double[] owed = {0};
    world.run(
        seconds * 1000L,
        step -> {
          for (owed[0] += step * aSecond; owed[0] >= PAGE; owed[0] -= PAGE) {
            page.run();
          }
        });
  }

  private static double most(List<Caster> among, ToDoubleFunction<Caster> figure) {
    return among.stream().mapToDouble(figure).max().orElseThrow();
  }

  private static double sum(List<Caster> among, ToDoubleFunction<Caster> figure) {
    return among.stream().mapToDouble(figure).sum();
  }
}
