package gavel.ledger.leases;

import gavel.ports.Deadlines;
import gavel.protocol.auction.LeaseTable.Probation;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The gateways that have lately lost a lease by their own fault. They go by name, so that a restart
 * clears nothing. Times are the shard's.
 */
final class Probations {
  private static final long[] SPELLS = {
    0, Deadlines.FIRST_SPELL, Deadlines.SECOND_SPELL, Deadlines.LAST_SPELL
  };

  private final Map<String, Probation> byGateway = new TreeMap<>();

  Probations(List<Probation> logged) {
    logged.forEach(each -> byGateway.put(each.getGateway(), each));
  }

  Collection<Probation> all() {
    return byGateway.values();
  }

  boolean has(String gateway) {
    return byGateway.containsKey(gateway);
  }

  /** How long one of its lanes must be healthy before it is granted a lease. */
  long spell(String gateway) {
    return SPELLS[Math.min(of(gateway).getStrikes(), SPELLS.length - 1)];
  }

  /** Whether its gateway has lost another lease since this lane's was granted. */
  boolean isStruckSinceGrant(TrackedLane lane) {
    return has(lane.gateway()) && lane.grantedAt <= of(lane.gateway()).getSince();
  }

  /** Counts a lost lease, unless it dates from before the last strike, as a fellow lane's does. */
  void strike(TrackedLane lane, long stamp) {
    Probation last = of(lane.gateway());
    if (!isStruckSinceGrant(lane)) {
      var next = Probation.newBuilder().setGateway(lane.gateway()).setSince(stamp);
      byGateway.put(lane.gateway(), next.setStrikes(last.getStrikes() + 1).build());
    }
  }

  /** Ends the probation of gateways that have long been well or gone. Returns whether any ended. */
  boolean forgive(Collection<TrackedLane> lanes, long stamp) {
    return byGateway.values().removeIf(each -> isOver(each, lanes, stamp));
  }

  private static boolean isOver(Probation probation, Collection<TrackedLane> lanes, long stamp) {
    List<TrackedLane> own =
        lanes.stream().filter(lane -> lane.gateway().equals(probation.getGateway())).toList();
    long since = probation.getSince();
    return own.isEmpty()
        ? stamp - since >= Deadlines.FORGOTTEN
        : own.stream()
            .allMatch(
                lane ->
                    lane.isLeased()
                        && stamp - Math.max(since, lane.grantedAt) >= Deadlines.FORGIVEN);
  }

  private Probation of(String gateway) {
    return byGateway.getOrDefault(gateway, Probation.getDefaultInstance());
  }
}
