package gavel.ledger.leases;

import gavel.auction.state.SaleTimes;
import gavel.ports.Deadlines;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** How far the lanes that have leases vouch for a shard's ends, each house's and each sale's. */
final class ShardWatermark {
  private long everySale;

  /** These two fall, as far as {@link #everySale}, if a lane that is behind gains a lease. */
  private SaleTimes bySale;

  private SaleTimes byHouse;

  ShardWatermark(long finalAt) {
    everySale = finalAt;
    bySale = SaleTimes.all(finalAt);
    byHouse = bySale;
  }

  /** It never falls. */
  long everySale() {
    return everySale;
  }

  /** That of a sale which waits for no bid of its own, nor for its house's input. */
  long shared() {
    return bySale.shared();
  }

  long of(String sale, UnaryOperator<String> houseOf) {
    return byHouse.behind().isEmpty()
        ? bySale.of(sale)
        : Math.min(bySale.of(sale), byHouse.of(houseOf.apply(sale)));
  }

  /** A sale that is not among these is not held back for its house. */
  SaleTimes of(Supplier<Collection<String>> sales, UnaryOperator<String> houseOf) {
    if (byHouse.behind().isEmpty()) {
      return bySale;
    }
    Map<String, Long> behind = new HashMap<>(bySale.behind());
    sales.get().forEach(sale -> behind.put(sale, of(sale, houseOf)));
    return new SaleTimes(shared(), behind);
  }

  /** Goes as far as the lanes' bids have been answered, but vouches for no time after the limit. */
  void advance(Collection<TrackedLane> lanes, long limit) {
    long vouched = limit;
    Map<String, Long> unanswered = new HashMap<>();
    Map<String, Long> unread = new HashMap<>();
    for (TrackedLane lane : lanes) {
      if (lane.isLeased()) {
        long answered = lane.report.answeredElsewhere();
        List<String> only = lane.report.onlySales();
        if (only == null) {
          vouched = Math.min(vouched, answered);
        } else {
          only.forEach(sale -> unanswered.merge(sale, answered, Math::min));
        }
        lane.report.unanswered().forEach((sale, at) -> unanswered.merge(sale, at, Math::min));
        lane.report.unread().forEach((house, at) -> unread.merge(house, at, Math::min));
      }
    }
    advance(new SaleTimes(vouched, unanswered), new SaleTimes(vouched, unread), Deadlines.SLACK);
  }

  void advance(long to) {
    advance(SaleTimes.all(to), SaleTimes.all(to), 0);
  }

  private void advance(SaleTimes sales, SaleTimes houses, long slack) {
    bySale = sales.map(time -> Math.max(everySale, time + slack));
    byHouse = houses.map(time -> Math.max(everySale, time + slack));
    everySale = Math.min(bySale.earliest(), byHouse.earliest());
  }
}
