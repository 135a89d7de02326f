package gavel.routing;

import gavel.routing.Intake.Deferral;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;

/** The input that a lane has put off, by house. That of no known house is under "". */
final class Backlogs {
  private static final Comparator<Deferral> OLDEST_FIRST = Comparator.comparingLong(Deferral::from);

  private final Map<String, Queue<Deferral>> byHouse = new HashMap<>();

  void add(String house, Deferral input) {
    byHouse.computeIfAbsent(house, _ -> new PriorityQueue<>(OLDEST_FIRST)).add(input);
  }

  /** Call when some of the house's has been released. */
  void trim(String house) {
    Queue<Deferral> backlog = byHouse.get(house);
    while (backlog != null && backlog.element().isReleased()) {
      backlog.remove();
      backlog = backlog.isEmpty() ? byHouse.compute(house, (_, _) -> null) : backlog;
    }
  }

  /** {@code Long.MAX_VALUE} if there is none. */
  long oldest() {
    return byHouse.values().stream()
        .mapToLong(backlog -> backlog.element().from())
        .reduce(Long.MAX_VALUE, Math::min);
  }

  void report(Unrouted unrouted) {
    byHouse.forEach((house, backlog) -> unrouted.addUnread(house, backlog.element().from()));
  }
}
