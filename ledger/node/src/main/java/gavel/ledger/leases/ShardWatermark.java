package gavel.ledger.leases;

import gavel.auction.state.SaleTimes;
import gavel.ports.Deadlines;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** How far the lanes that have leases vouch for a shard's ends, and for each sale's. */
final class ShardWatermark {
  private long everySale;
  private SaleTimes bySale;

  ShardWatermark(long finalAt) {
    everySale = finalAt;
    bySale = SaleTimes.all(finalAt);
  }

  /** It never falls. */
  long everySale() {
    return everySale;
  }

  /** These fall, as far as {@link #everySale}, if a lane that is behind gains a lease. */
  SaleTimes bySale() {
    return bySale;
  }

  /** Goes as far as the lanes' bids have been answered, but vouches for no time after the limit. */
  void advance(Collection<TrackedLane> lanes, long limit) {
    long vouched = limit;
    Map<String, Long> unanswered = new HashMap<>();
    for (TrackedLane lane : lanes) {
      if (lane.isLeased()) {
        vouched = Math.min(vouched, lane.report.answeredElsewhere());
        lane.report.unanswered().forEach((sale, at) -> unanswered.merge(sale, at, Math::min));
      }
    }
    advance(new SaleTimes(vouched, unanswered).map(time -> time + Deadlines.SLACK));
  }

  void advance(SaleTimes to) {
    bySale = to.map(time -> Math.max(everySale, time));
    everySale = bySale.earliest();
  }
}
