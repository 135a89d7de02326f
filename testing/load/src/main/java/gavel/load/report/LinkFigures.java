package gavel.load.report;

import gavel.load.plan.Arrivals;
import gavel.load.plan.Plan;
import gavel.load.trace.Recording;
import gavel.load.trace.Trace;
import gavel.load.trace.Trace.Links;
import gavel.load.trace.Trace.Share.Role;

/** How long pages took to be current, after losing their stream or on coming during the run. */
final class LinkFigures {
  private LinkFigures() {}

  static void add(Figures figures, Recording recording, Timeline timeline) {
    Links watchers = of(recording, Role.WATCHERS);
    figures.put("watchers_cut_off", watchers.lost());
    figures.spread("current_again", waits(watchers));
    figures.put("watcher_dials", watchers.streams().dialled());
    figures.put("watcher_dials_refused", watchers.streams().refused());
    figures.put("watcher_dials_at_gateways", watchers.streams().atGateways());
    figures.put("watcher_dials_opened", watchers.streams().opened());
    int pages = Math.max(1, recording.workload().watchers());
    figures.put(
        "dials_per_watcher", Math.round(100.0 * watchers.streams().dialled() / pages) / 100.0);
    figures.put("stale_notices", watchers.staleNotices());
    Plan plan = recording.workload().plan();
    if (plan.arrivals().newcomers() == 0) {
      return;
    }
    Links newcomers = of(recording, Role.NEWCOMERS);
    Times waits = waits(newcomers);
    figures.put("newcomers", plan.arrivals().newcomers());
    figures.spread("newcomer_current", waits);
    figures.put("newcomer_dials", newcomers.streams().dialled());
    figures.put("newcomer_dials_refused", newcomers.streams().refused());
    long allIn = (long) (plan.arrival() + Arrivals.MICROS + 1000 * waits.millis(100));
    figures.millis("before_bid_to_screen_p99", timeline.screens(0, plan.arrival()).millis(99));
    figures.millis(
        "meanwhile_bid_to_screen_p99", timeline.screens(plan.arrival(), allIn).millis(99));
  }

  private static Links of(Recording recording, Role role) {
    return recording.traces().stream()
        .filter(trace -> trace.share().role() == role)
        .map(Trace::links)
        .reduce(Links.NONE, Links::plus);
  }

  private static Times waits(Links links) {
    Times times = new Times();
    links.waits().forEach((millis, count) -> times.add(millis * 1000, count));
    times.addInfinite(links.unrecovered());
    return times;
  }
}
