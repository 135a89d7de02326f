package gavel.load.report;

import static java.util.stream.Collectors.groupingBy;

import gavel.load.check.Replay;
import gavel.load.check.Replay.Change;
import gavel.load.plan.Cohort;
import gavel.load.plan.PlannedBid;
import gavel.load.plan.PlannedBid.Mishap;
import gavel.load.trace.Recording;
import gavel.load.trace.Trace;
import gavel.load.trace.Trace.Moves;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Bid-to-screen: for steady watchers, for each hampered cohort, and with nothing left out. */
final class ScreenFigures {
  private final Recording recording;
  private final Timeline timeline;
  private final Map<Cohort, Times> byCohort = new EnumMap<>(Cohort.class);
  private final Times everything = new Times();

  private ScreenFigures(Recording recording, Timeline timeline) {
    this.recording = recording;
    this.timeline = timeline;
  }

  static void add(Figures figures, Recording recording, List<Replay> replays, Timeline timeline) {
    ScreenFigures screens = new ScreenFigures(recording, timeline);
    Map<Integer, Map<Cohort, List<Moves>>> moves =
        recording.all(Trace::moves).stream()
            .collect(groupingBy(Moves::lot, groupingBy(Moves::cohort)));
    for (Replay replay : replays) {
      if (replay.lot().measured()) {
        moves
            .getOrDefault(replay.lot().index(), Map.of())
            .forEach((cohort, made) -> screens.measure(replay, cohort, made));
      }
    }
    Times steady = screens.of(Cohort.STEADY);
    figures.spread("bid_to_screen", steady);
    figures.put("bid_to_screen_pairs", steady.count());
    figures.put("bid_to_screen_pairs_never", screens.everything.infinite());
    figures.put("states_per_s", statesASecond(recording));
    figures.millis("slow_bid_to_screen_p99", screens.of(Cohort.SLOW).millis(99));
    figures.millis("flaky_bid_to_screen_p99", screens.of(Cohort.FLAKY).millis(99));
    figures.millis("with_link_faults_bid_to_screen_p99", screens.everything.millis(99));
  }

  /** The newer states that watchers read while the bids went on. */
  private static long statesASecond(Recording recording) {
    long length = recording.workload().plan().micros();
    long states = 0;
    for (Moves moves : recording.all(Trace::moves)) {
      long[] rows = moves.rows();
      long time = 0;
      for (int row = 0; row < rows.length; row += 4) {
        time += rows[row];
        states += time > 0 && time <= length ? rows[row + 3] : 0;
      }
    }
    return states * 1_000_000 / length;
  }

  private Times of(Cohort cohort) {
    return byCohort.computeIfAbsent(cohort, _ -> new Times());
  }

  private void measure(Replay replay, Cohort cohort, List<Moves> moves) {
    List<Change> changes =
        replay.changes().stream().filter(each -> recording.bid(each.key()).isPresent()).toList();
    List<PlannedBid> bids =
        changes.stream().map(each -> recording.bid(each.key()).orElseThrow().bid()).toList();
    Times times = of(cohort);
    List<Times> steps =
        cohort == Cohort.STEADY
            ? bids.stream().map(bid -> timeline.at(bid.due()).screens).toList()
            : Collections.nCopies(bids.size(), new Times());
    Screens.measure(
        changes.stream().mapToLong(Change::version).toArray(),
        moves,
        new Screens.Sink() {
          @Override
          public void reached(int change, long at, long watchers) {
            PlannedBid bid = bids.get(change);
            times.add(at - bid.due(), watchers);
            steps.get(change).add(at - bid.due(), watchers);
            long pressed = bid.mishap() == Mishap.LOST_REQUEST ? bid.again() : bid.due();
            everything.add(at - pressed, watchers);
          }

          @Override
          public void neverReached(int change, long watchers) {
            times.addInfinite(watchers);
            steps.get(change).addInfinite(watchers);
            everything.addInfinite(watchers);
          }
        });
  }
}
