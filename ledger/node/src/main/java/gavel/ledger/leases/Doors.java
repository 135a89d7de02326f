package gavel.ledger.leases;

import static gavel.ledger.leases.LaneReport.NEVER;

import gavel.auction.state.Outage;
import gavel.ports.Deadlines;
import java.util.Collection;
import java.util.List;

/**
 * Keeps an outage open while new connections queue for their handshakes. Nothing tells a bidder's
 * from a page's or a stranger's until then, so every sale is owed the time, and it is bounded. See
 * journal/one-outage.md.
 */
final class Doors {
  private final OwedTime owed;
  private final long ownedAt;
  private long faultAt = NEVER;

  /** When the crowd that the fault sent was last queueing. */
  private long crowdAt = NEVER;

  /** How much of the allowance for jams without a fault is used, and when it was begun. */
  private long spent;

  private long spendingSince = NEVER;
  private long reviewedAt;

  Doors(OwedTime owed, long now) {
    this.owed = owed;
    ownedAt = now;
    reviewedAt = now;
  }

  /** Notes something that may have cost many clients their connections. */
  void fault(long at) {
    faultAt = Math.max(faultAt, at);
  }

  /**
   * Call before the watermark advances.
   *
   * @param reports those of all lanes, since a broadcaster has no lease until its crowd is in
   */
  void review(Leases.Situation at, List<LaneReport> reports, Collection<TrackedLane> lanes) {
    long now = at.now();
    long elapsed = now - reviewedAt;
    Outage outage = at.outage();
    boolean isRecent = now < outage.until() + Deadlines.RETURN;
    // The last owner may have handed over in the midst of it.
    if (isRecent && outage.until() <= ownedAt && outage.until() - outage.since() >= Deadlines.GAP) {
      fault(outage.until());
    }
    fault(outage.ownerBackAt());
    reviewedAt = now;
    if (!at.hasOpenLots()) {
      return;
    }
    if (isCrowdReturning(now)) {
      if (reports.stream().anyMatch(lane -> lane.isJammed(now))) {
        crowdAt = now;
        owed.turnedAway(Gap.EVERY_SALE, now, isRecent ? outage.since() : at.finalAt());
      }
    } else if (areMostWaysInJammed(lanes, now) && spend(elapsed, now)) {
      owed.turnedAway(Gap.EVERY_SALE, now, Gap.JUST_NOW);
    }
  }

  private boolean isCrowdReturning(long now) {
    return now < Math.max(faultAt, crowdAt) + Deadlines.RETURN
        && now < faultAt + Deadlines.LONGEST_RETURN;
  }

  /** With fewer, a bid's copies find an open door. */
  private static boolean areMostWaysInJammed(Collection<TrackedLane> lanes, long now) {
    int all = 0;
    int jammed = 0;
    for (TrackedLane lane : lanes) {
      if (lane.isWayIn(now)) {
        all++;
        jammed += lane.report.isJammed(now) ? 1 : 0;
      }
    }
    return jammed > 0 && 2 * jammed >= all;
  }

  /** The allowance comes back all at once, since a trickle would be enough to hold a lot open. */
  private boolean spend(long millis, long now) {
    if (now >= spendingSince + Deadlines.JAM_PERIOD) {
      spendingSince = now;
      spent = 0;
    }
    spent += millis;
    return spent <= Deadlines.JAM_ALLOWANCE;
  }
}
