package gavel.load.check;

import static gavel.load.trace.Violation.Promise.RIGHT_ANSWERS;

import gavel.load.check.FinalState.Event;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks that a bid which extended a linked lot extended the others, and that nothing else did. */
final class GroupCheck {
  private GroupCheck() {}

  static void run(List<Replay> replays, Findings findings) {
    replays.stream()
        .filter(replay -> replay.lot().sale().isLinked())
        .collect(Collectors.groupingBy(replay -> replay.lot().sale()))
        .values()
        .forEach(group -> check(group, findings));
  }

  private static void check(List<Replay> group, Findings findings) {
    List<Event> bids = group.stream().flatMap(lot -> lot.extendingBids().stream()).toList();
    Set<Long> ends = bids.stream().map(Event::endsAt).collect(Collectors.toSet());
    for (Replay replay : group) {
      for (Event bid : bids) {
        if (bid.at() < replay.endsAt() && replay.endsAt() < bid.endsAt()) {
          findings.add(RIGHT_ANSWERS, replay.lot() + " was left behind by " + bid);
        }
      }
      for (Event event : replay.extendedWithOthers()) {
        if (!ends.contains(event.endsAt())) {
          findings.add(RIGHT_ANSWERS, replay.lot() + " had no cause for " + event);
        }
      }
    }
  }
}
