package gavel.load.worker;

import gavel.load.plan.Cohort;
import gavel.load.trace.Trace.Recovery;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The times that watchers spent cut off. A cohort's that begin in the same 100 ms become one that
 * covers them all, so the record grows with a run's length and not with its watchers.
 */
final class Recoveries {
  private static final long STEP_MICROS = 100_000;

  private record Group(Cohort cohort, long step) {}

  private final Map<Group, Recovery> groups = new LinkedHashMap<>();

  void add(Cohort cohort, long from, long to) {
    groups.merge(
        new Group(cohort, Math.floorDiv(from, STEP_MICROS)),
        new Recovery(cohort, from, to, 1),
        (all, _) ->
            new Recovery(
                cohort, Math.min(all.from(), from), Math.max(all.to(), to), all.watchers() + 1));
  }

  List<Recovery> all() {
    return List.copyOf(groups.values());
  }
}
