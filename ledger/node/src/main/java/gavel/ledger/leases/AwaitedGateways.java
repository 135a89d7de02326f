package gavel.ledger.leases;

import gavel.ports.Deadlines;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Names the gateways whose lanes keep a sale's watermark from an end. */
final class AwaitedGateways {
  private static final int MOST_NAMED = 3;

  private AwaitedGateways() {}

  static Optional<String> describe(
      Collection<TrackedLane> lanes,
      String sale,
      UnaryOperator<String> houseOf,
      long end,
      long now) {
    List<String> awaited =
        lanes.stream()
            .filter(lane -> lane.isLeased() && lane.report.covers(sale))
            .filter(lane -> lane.report.answered(sale, houseOf) + Deadlines.SLACK < end)
            .map(lane -> "gateway %s, which %s".formatted(lane.gateway(), fault(lane, end, now)))
            .distinct()
            .sorted()
            .toList();
    String named = String.join("; ", awaited.stream().limit(MOST_NAMED).toList());
    return awaited.isEmpty()
        ? Optional.empty()
        : Optional.of(awaited.size() > MOST_NAMED ? named + "; and others" : named);
  }

  private static String fault(TrackedLane lane, long end, long now) {
    if (lane.isQuiet(now)) {
      return "is silent";
    }
    return lane.report.heartbeat() + Deadlines.SLACK < end
        ? "has answered no heartbeat since the end"
        : "may hold a bid from before the end";
  }
}
