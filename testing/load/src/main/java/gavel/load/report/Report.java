package gavel.load.report;

import gavel.load.check.Checker.Verdict;
import gavel.load.check.FinalState.Event;
import gavel.load.check.Replay;
import gavel.load.plan.Plan;
import gavel.load.trace.Recording;
import gavel.load.trace.Trace;
import gavel.load.trace.Trace.Effort;
import java.util.List;
import java.util.Map;

/** The figures of one run. */
public record Report(Verdict verdict, Figures figures, Timeline timeline, int unanswered) {
  public static Report of(Recording recording, Verdict verdict, boolean tls) {
    Plan plan = recording.workload().plan();
    Figures figures = new Figures();
    Timeline timeline = new Timeline();
    figures.put("scenario", plan.scenario().toString());
    figures.put("clients", plan.clients().toString());
    figures.put("tls", tls);
    figures.put("seed", plan.seed());
    figures.put("watchers", plan.watchers());
    BidFigures bids = new BidFigures(recording, recording.bids(), timeline);
    bids.addCounts(figures);
    ScreenFigures.add(figures, recording, verdict.replays(), timeline);
    bids.addTimes(figures);
    OutbidFigures.add(figures, recording, verdict.replays());
    addCloses(figures, recording, verdict.replays());
    figures.put("late_refusals", verdict.lateRefusals());
    figures.put("excused_refusals", verdict.excused());
    LinkFigures.add(figures, recording, timeline);
    RushFigures.add(
        figures, plan.arrivals().rush(), recording.traces().stream().map(Trace::rushed).toList());
    addLags(figures, recording);
    addEffort(figures, recording.traces().stream().map(Trace::effort).toList());
    return new Report(verdict, figures, timeline, bids.unanswered());
  }

  /** Lateness runs from a lot's last end to the owner's stamp, and to the first screen. */
  private static void addCloses(Figures figures, Recording recording, List<Replay> replays) {
    Map<Integer, Long> firstSeen = CloseTable.firstSeen(recording);
    Times stamped = new Times();
    Times seen = new Times();
    for (Replay replay : replays) {
      Event close = replay.close();
      Long at = firstSeen.get(replay.lot().index());
      if (close == null) {
        stamped.addInfinite(1);
        seen.addInfinite(1);
        continue;
      }
      stamped.add((close.at() - replay.endsAt()) * 1000, 1);
      if (at != null) {
        seen.add(at - recording.sinceStart(replay.endsAt()), 1);
      }
    }
    figures.put("lots", replays.size());
    figures.spread("close_lateness", seen);
    figures.millis("close_stamp_lateness_max", stamped.millis(100));
    figures.put("soft_close_extensions", replays.stream().mapToInt(Replay::extensions).sum());
    figures.put("outage_extensions", replays.stream().mapToInt(Replay::timesGivenBack).sum());
    figures.put("extensions", replays.stream().filter(lot -> lot.timesGivenBack() > 0).count());
  }

  private static void addEffort(Figures figures, List<Effort> efforts) {
    figures.put("reads", efforts.stream().mapToInt(each -> each.reads().made()).sum());
    figures.put("reads_failed", efforts.stream().mapToInt(each -> each.reads().failed()).sum());
    figures.put("dials", efforts.stream().mapToInt(each -> each.dials().made()).sum());
    figures.put("dials_delayed", efforts.stream().mapToInt(each -> each.dials().delayed()).sum());
    figures.cores("tool", efforts.stream().mapToDouble(Effort::cores).sum());
  }

  private static void addLags(Figures figures, Recording recording) {
    figures.micros(
        "worker_stall_max",
        recording.traces().stream().mapToLong(Trace::longestPass).max().orElse(0));
    figures.micros("clock_uncertainty", recording.clockUncertainty());
  }
}
