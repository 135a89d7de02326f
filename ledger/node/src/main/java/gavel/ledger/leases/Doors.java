package gavel.ledger.leases;

import static gavel.ledger.leases.LaneReport.NEVER;

import gavel.auction.state.Outage;
import gavel.ports.Deadlines;
import gavel.protocol.auction.LeaseTable;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps lots open while new connections queue for their handshakes. Nothing tells a bidder's from a
 * page's or a stranger's until then, so any sale may be owed the time, and it is bounded. See
 * journal/one-outage.md.
 */
final class Doors {
  /** How long jams without a fault have held a sale, and when they first did. */
  private record Held(long millis, long since) {}

  private final Leases.Host host;
  private final OwedTime owed;
  private final long ownedAt;
  private final Map<String, Held> held = new HashMap<>();

  /** The sales whose closes wait for a jam, and how far their bids must all have got in. */
  private final Map<String, Long> entered = new HashMap<>();

  private long faultAt;

  /** The last fault that the next owner would know of. */
  private long loggedFaultAt;

  /** When the crowd that the fault sent was last queueing. */
  private long crowdAt = NEVER;

  private long reviewedAt;

  Doors(Leases.Host host, OwedTime owed, LeaseTable table, long now, long stamp) {
    this.host = host;
    this.owed = owed;
    ownedAt = now;
    reviewedAt = now;
    faultAt = table.hasFaultAt() ? table.getFaultAt() - stamp + now : NEVER;
    loggedFaultAt = faultAt;
  }

  Set<String> waitingSales() {
    return entered.keySet();
  }

  /** No end of this sale up to this time need wait for a door. */
  long watermark(String sale) {
    return entered.getOrDefault(sale, Long.MAX_VALUE);
  }

  /** Notes something that may have cost many clients their connections. */
  void fault(long at) {
    faultAt = Math.max(faultAt, at);
  }

  /** Whether the next owner would not know of a fault, whose crowd may jam a door only then. */
  boolean hasUnloggedFault() {
    return faultAt > loggedFaultAt + Deadlines.GAP;
  }

  /** Lets the next owner keep lots open for the rest of this fault's time, and no longer. */
  void describe(LeaseTable.Builder table, Leases.Situation at) {
    loggedFaultAt = faultAt;
    if (at.now() < faultAt + Deadlines.LONGEST_RETURN) {
      table.setFaultAt(faultAt - at.now() + at.stamp());
    }
  }

  /**
   * Call before the watermark advances.
   *
   * @param reports those of all lanes, since a broadcaster has no lease until its crowd is in
   */
  void review(Leases.Situation at, List<LaneReport> reports, Collection<TrackedLane> lanes) {
    long now = at.now();
    long elapsed = now - reviewedAt;
    reviewedAt = now;
    entered.clear();
    Outage outage = at.outage();
    // The last owner may have handed over in the midst of it.
    if (outage.until() <= ownedAt) {
      crowdAt = Math.max(crowdAt, outage.until());
    }
    fault(outage.ownerBackAt());
    if (!at.hasOpenLots()) {
      return;
    }
    if (isCrowdReturning(now)) {
      if (reports.stream().anyMatch(lane -> lane.isJammed(now))) {
        crowdAt = now;
        boolean isRecent = now < outage.until() + Deadlines.RETURN;
        owed.turnedAway(Gap.EVERY_SALE, now, isRecent ? outage.since() : at.finalAt());
      }
    } else if (areMostWaysInJammed(lanes, now)) {
      holdEndingSales(lanes, elapsed, now);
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

  /** A close waits until those who came before its end are in. Only a bid kept out moves it. */
  private void holdEndingSales(Collection<TrackedLane> lanes, long elapsed, long now) {
    long readThrough = now;
    long keptOutUntil = NEVER;
    for (TrackedLane lane : lanes) {
      if (lane.isWayIn(now) && lane.report.isJammed(now)) {
        readThrough = Math.min(readThrough, lane.report.answeredElsewhere());
        keptOutUntil = Math.max(keptOutUntil, lane.report.keptOutUntil());
      }
    }
    held.values().removeIf(it -> now >= it.since() + Deadlines.JAM_PERIOD);
    for (String sale : host.salesEndingWithin(Deadlines.GAP)) {
      if (spendAllowance(sale, elapsed, now)) {
        entered.put(sale, readThrough - Deadlines.LONGEST_ENTRY);
      }
    }
    if (keptOutUntil != NEVER) {
      for (String sale : host.salesEndingWithin(keptOutUntil - now)) {
        if (entered.containsKey(sale)) {
          owed.turnedAway(sale, Math.min(now, keptOutUntil), Gap.JUST_NOW);
        }
      }
    }
  }

  /**
   * Each sale has its own allowance, and uses it only while it is held. That comes back all at
   * once, since a trickle would be enough to hold a lot open.
   */
  private boolean spendAllowance(String sale, long elapsed, long now) {
    Held before = held.getOrDefault(sale, new Held(0, now));
    held.put(sale, new Held(before.millis() + elapsed, before.since()));
    return before.millis() < Deadlines.JAM_ALLOWANCE;
  }
}
