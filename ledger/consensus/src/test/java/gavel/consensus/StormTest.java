package gavel.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.consensus.Storm.Tally;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code -Dstorm.runs} seeds for each group size, starting at {@code -Dstorm.seed}. */
class StormTest {
  private static final long FIRST_SEED = Long.getLong("storm.seed", 0);
  private static final long RUNS = Long.getLong("storm.runs", 1000);

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void staysSafeAndThenRecovers(int size) {
    Tally tally =
        LongStream.range(FIRST_SEED, FIRST_SEED + RUNS)
            .parallel()
            .mapToObj(seed -> run(seed, size, new Storm(seed, size)))
            .reduce(Tally::plus)
            .orElseThrow();

    System.out.printf("%d runs of %d replicas: %s%n", RUNS, size, tally);
    // A storm in which nothing gets done would prove nothing.
    assertThat(
            new long[] {
              tally.commits(),
              tally.elections(),
              tally.reads(),
              tally.snapshots(),
              tally.changes(),
              tally.disksDamaged()
            })
        .matches(counts -> LongStream.of(counts).allMatch(count -> count >= RUNS / 2));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aVouchLosesNothingAndNeedsNoLostMachine(int size) {
    long commits =
        LongStream.range(FIRST_SEED, FIRST_SEED + Math.ceilDiv(RUNS, 4))
            .parallel()
            .map(seed -> run(seed, size, new Storm(seed, size).withVouching()).commits())
            .sum();

    assertThat(commits).isGreaterThan(RUNS);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aGroupThatGrewFromOneStaysSafeAndThenRecovers(int size) {
    long disksDamaged =
        LongStream.range(FIRST_SEED, FIRST_SEED + Math.ceilDiv(RUNS, 4))
            .parallel()
            .map(seed -> run(seed, size, new Storm(seed, size, 1)).disksDamaged())
            .sum();

    assertThat(disksDamaged).isGreaterThan(RUNS / 8);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void loggedAbsencesLoseNothing(int size) {
    long excused =
        LongStream.range(FIRST_SEED, FIRST_SEED + RUNS)
            .parallel()
            .map(
                seed -> {
                  Storm storm = new Storm(seed, size).withAbsences();
                  run(seed, size, storm);
                  return storm.store.excused;
                })
            .sum();

    System.out.printf("%d runs of %d replicas: %d short surveys%n", RUNS, size, excused);
    assertThat(excused).isGreaterThan(RUNS / 100);
  }

  private static Tally run(long seed, int size, Storm storm) {
    try {
      return storm.run();
    } catch (AssertionError | RuntimeException failure) {
      throw new AssertionError("seed " + seed + " with " + size + " replicas", failure);
    }
  }
}
