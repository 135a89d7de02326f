package gavel.load.report;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.load.plan.Cohort;
import gavel.load.report.BidFigures.Wait;
import gavel.load.trace.Trace.Moves;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MeasurementTest {
  private static final long NEVER = -1;

  private record Arrival(int change, long at) {}

  static LongStream seeds() {
    long first = Long.getLong("gavel.seed", 1);
    return LongStream.range(first, first + 200);
  }

  /** The definition, pair by pair: the first time that a watcher held that version or a newer. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void bidToScreenMatchesItsDefinition(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    long[] versions = LongStream.range(2, 30).filter(_ -> random.nextInt(4) > 0).toArray();
    Map<Arrival, Long> expected = new HashMap<>();
    List<Moves> all = new ArrayList<>();
    for (int watcher = 0; watcher < 10; watcher++) {
      LongStream.Builder rows = LongStream.builder();
      long held = -1;
      long heldBefore = 0;
      long time = 0;
      int change = 0;
      for (int move = random.nextInt(12); move > 0; move--) {
        long wait = random.nextInt(3);
        long rise = random.nextInt(1, 7);
        rows.add(wait).add(held - heldBefore).add(rise).add(1);
        heldBefore = held;
        time += wait;
        held += rise;
        for (; change < versions.length && versions[change] <= held; change++) {
          expected.merge(new Arrival(change, time), 1L, Long::sum);
        }
      }
      for (; change < versions.length; change++) {
        expected.merge(new Arrival(change, NEVER), 1L, Long::sum);
      }
      all.add(new Moves(0, Cohort.STEADY, 0, 1, rows.build().toArray()));
    }

    Map<Arrival, Long> measured = new HashMap<>();
    Screens.measure(
        versions,
        all,
        new Screens.Sink() {
          @Override
          public void reached(int change, long at, long watchers) {
            measured.merge(new Arrival(change, at), watchers, Long::sum);
          }

          @Override
          public void neverReached(int change, long watchers) {
            if (watchers != 0) {
              reached(change, NEVER, watchers);
            }
          }
        });
    assertThat(measured).isEqualTo(expected);
  }

  @Test
  void aMissingAnswerIsInfinitelySlow() {
    Times times = new Times();
    times.add(1_000, 99);
    times.addInfinite(1);
    assertThat(times.millis(99)).isEqualTo(1.0);
    assertThat(times.millis(100)).isInfinite();
    times.addInfinite(1);
    assertThat(times.millis(99)).isInfinite();

    Figures figures = new Figures();
    figures.spread("receipt", times);
    assertThat(figures.json())
        .isEqualTo("{\"receipt_p50_ms\":1.0,\"receipt_p99_ms\":null,\"receipt_max_ms\":null}");
  }

  @Test
  void aGapCountsOnlyWhileSomeoneIsWaiting() {
    List<Wait> lull = List.of(new Wait(0, 5), new Wait(1_000, 1_007));
    assertThat(BidFigures.longestGap(lull)).isEqualTo(7);
    List<Wait> outage = List.of(new Wait(0, 5), new Wait(3, 410), new Wait(390, 400));
    assertThat(BidFigures.longestGap(outage)).isEqualTo(395);
  }
}
