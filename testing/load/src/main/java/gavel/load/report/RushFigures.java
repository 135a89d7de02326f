package gavel.load.report;

import gavel.load.plan.Rush;
import gavel.load.trace.Rushed;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** How long the watchers of a rush took to get their lists, and to be current. */
final class RushFigures {
  private RushFigures() {}

  static void add(Figures figures, Rush rush, List<Rushed> workers) {
    if (!rush.happens()) {
      return;
    }
    Times listed = new Times();
    Times current = new Times();
    Map<Integer, Times> byGateway = new TreeMap<>();
    for (Rushed worker : workers) {
      for (Rushed.Row row : worker.rows()) {
        Rushed.Times times = row.times();
        add(listed, times.listMillis(), row.watchers());
        add(current, times.currentMillis(), row.watchers());
        Times own = byGateway.computeIfAbsent(times.gateway(), _ -> new Times());
        add(own, times.listMillis(), row.watchers());
      }
    }
    figures.spread("rush_list", listed);
    byGateway.entrySet().stream()
        .max(Comparator.comparingDouble(each -> each.getValue().millis(99)))
        .ifPresent(slowest -> figures.put("rush_slowest_gateway", slowest.getKey()));
    figures.spread("rush_current", current);
    figures.put("rush_never_current", current.infinite());
    long last = workers.stream().mapToLong(Rushed::lastCurrentAt).max().orElseThrow();
    figures.micros(
        "rush_all_current",
        current.infinite() > 0 ? Double.POSITIVE_INFINITY : last + rush.calmMicros());
  }

  private static void add(Times times, long millis, int watchers) {
    if (millis == Rushed.NEVER) {
      times.addInfinite(watchers);
    } else {
      times.add(1000 * millis, watchers);
    }
  }
}
