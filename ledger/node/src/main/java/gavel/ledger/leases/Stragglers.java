package gavel.ledger.leases;

import static java.util.stream.Collectors.flatMapping;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import gavel.ledger.leases.LaneReport.Stage;
import gavel.ports.Deadlines;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The lanes that the shard's watermark has passed, as it does those with no lease. Bidders may stay
 * on one, so the sales that its gateway's bidders use wait for it, though only for {@link
 * Deadlines#STRAGGLING}.
 */
final class Stragglers {
  private final Leases.Host host;
  private final OwedTime owed;

  /** By sale, how far the slowest has answered its bids. */
  private final Map<String, Long> answered = new HashMap<>();

  private long reviewedAt;

  Stragglers(Leases.Host host, OwedTime owed) {
    this.owed = owed;
    this.host = host;
  }

  Set<String> sales() {
    return answered.keySet();
  }

  /** No end of this sale up to this time need wait for them. */
  long watermark(String sale) {
    Long through = answered.get(sale);
    return through == null
        ? Long.MAX_VALUE
        : Math.max(through + Deadlines.SLACK, reviewedAt - Deadlines.STRAGGLING);
  }

  /** Call after the shard's watermark has advanced. */
  void review(Leases.Situation at, ShardWatermark watermark, Collection<TrackedLane> lanes) {
    reviewedAt = at.now();
    // A report that earns a gap must not let the end pass before that is logged.
    answered.keySet().removeIf(sale -> !owed.owesPiece(sale));
    List<TrackedLane> passed =
        lanes.stream().filter(lane -> mayHaveBids(lane) && isPassed(lane, watermark)).toList();
    if (passed.isEmpty() || !at.hasOpenLots()) {
      return;
    }
    Map<String, List<String>> salesByGateway = salesByGateway(lanes);
    for (TrackedLane lane : passed) {
      long through = lane.report.answered();
      List<String> sales = salesByGateway.getOrDefault(lane.gateway(), List.of());
      sales.forEach(
          sale -> answered.merge(sale, lane.report.answered(sale, host::houseOf), Math::min));
      if (!sales.isEmpty() && through + Deadlines.SLACK < at.wanted()) {
        host.ask(lane.id());
      }
    }
  }

  /**
   * Call after {@link #review}. A lane may hold a sale's first bid, and a lease covers that only if
   * the watermark had not passed it before the grant.
   */
  void awaitHeldBids(LaneReport lane, boolean isLeased, ShardWatermark watermark) {
    for (var bid : lane.unanswered().entrySet()) {
      boolean isCovered = isLeased && bid.getValue() + Deadlines.SLACK >= watermark.everySale();
      if (!isCovered && !lane.hasDied()) {
        answered.merge(bid.getKey(), bid.getValue(), Math::min);
      }
    }
  }

  /** Call after {@link #review}. A reader's first bid takes too long to come unannounced. */
  void awaitReaders(Leases.Situation at, LaneReport lane) {
    if (lane.hasDied() || at.now() - lane.heardAt() >= Deadlines.LAST_WORD) {
      return;
    }
    for (String sale : lane.salesRead()) {
      long through = lane.answered(sale, host::houseOf);
      answered.merge(sale, through, Math::min);
      if (through + Deadlines.SLACK < at.wanted() && host.mayBeWaiting(sale)) {
        host.ask(lane.lane());
      }
    }
  }

  private static boolean isPassed(TrackedLane lane, ShardWatermark watermark) {
    long furthest = lane.isLeased() ? watermark.everySale() : watermark.shared();
    return lane.report.answered() + Deadlines.SLACK < furthest;
  }

  /** A bidder's next connection may come to any of a gateway's lanes. */
  private Map<String, List<String>> salesByGateway(Collection<TrackedLane> lanes) {
    return lanes.stream()
        .filter(this::mayHaveBids)
        .collect(
            groupingBy(
                TrackedLane::gateway,
                flatMapping(lane -> lane.report.salesInUse().stream(), toList())));
  }

  private boolean mayHaveBids(TrackedLane lane) {
    Stage stage = lane.report.stage();
    return (stage == Stage.WAY_IN || stage == Stage.ASIDE)
        && !lane.report.hasDied()
        && lane.isHeardWithin(Deadlines.LAST_WORD, reviewedAt);
  }
}
