package gavel.ledger.leases;

import gavel.ports.Deadlines;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Which of a shard's sales bidders can reach, and the time that the others are owed. A lane that is
 * at home is a way in to every sale, but a guest only to those that its bidders are using.
 */
final class WaysIn {
  /** A sale that nobody can reach has its next end moved this long before that is due. */
  private static final long AHEAD_MILLIS = Deadlines.GAP / 2;

  private final Leases.Host host;
  private final OwedTime owed;
  private final Doors doors;

  /** Whether bidders have had no way in at all, and that time has yet to be given back. */
  private boolean shut;

  /** Likewise for no way in at home. */
  private boolean shutAtHome;

  /** When a lane that was a way in was last heard. */
  private long openAt = Long.MAX_VALUE;

  private long shutSince;
  private long shutAtHomeSince;
  private final Set<String> guestSales = new HashSet<>();

  WaysIn(Leases.Host host, OwedTime owed, Doors doors, boolean shut, long finalAt) {
    this.host = host;
    this.owed = owed;
    this.doors = doors;
    this.shut = shut;
    shutSince = finalAt;
  }

  boolean isShut() {
    return shut;
  }

  /** When the trouble began that a gap for every sale makes up for. */
  long troubleSince() {
    return shut ? shutSince : Gap.JUST_NOW;
  }

  boolean isOpen(String sale) {
    return !shutAtHome || guestSales.contains(sale);
  }

  /** Call before the watermark advances. */
  void review(Leases.Situation at, Collection<TrackedLane> lanes) {
    boolean any = false;
    boolean anyAtHome = false;
    long heardAt = Long.MIN_VALUE;
    guestSales.clear();
    for (TrackedLane lane : lanes) {
      if (lane.isWayIn(at.now())) {
        any = true;
        heardAt = Math.max(heardAt, lane.report.heardAt());
        anyAtHome |= !lane.isGuest();
        guestSales.addAll(lane.isGuest() ? lane.report.salesInUse() : List.of());
      }
    }
    boolean wasShut = shut;
    // The last owner also seems to have been shut if a jam held its ends, which is no new fault.
    boolean sawItShut = shut && shutAtHome;
    shut = at.hasOpenLots() && !any;
    if (!wasShut) {
      // Lanes that fall silent together expire in turn, and the first one's gap made ends final.
      shutSince = Math.min(at.finalAt(), openAt);
    } else if (!shut) {
      owed.oweEverySale(shutSince);
      if (sawItShut) {
        doors.fault(at.now());
      }
    }
    openAt = any ? heardAt : Long.MAX_VALUE;
    boolean wasShutAtHome = shutAtHome;
    shutAtHome = at.hasOpenLots() && !anyAtHome;
    if (!wasShutAtHome) {
      shutAtHomeSince = shutSince;
    } else if (!shutAtHome) {
      owed.oweEverySale(shutAtHomeSince);
      doors.fault(at.now());
    }
    if (shutAtHome && !shut) {
      for (String sale : host.salesDueWithin(AHEAD_MILLIS)) {
        if (!isOpen(sale) && at.now() - owed.givenAt(sale) >= AHEAD_MILLIS) {
          owed.oweSale(sale, shutAtHomeSince);
        }
      }
    }
  }
}
