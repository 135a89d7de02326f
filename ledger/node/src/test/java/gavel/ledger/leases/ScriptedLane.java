package gavel.ledger.leases;

import static gavel.ledger.leases.LaneReport.NEVER;

import gavel.ledger.leases.LaneReport.Stage;
import gavel.ports.Deadlines;
import gavel.ports.Distance;
import gavel.protocol.wire.GatewayHeartbeat;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A lane that answers heartbeats as a script tells it to. Lanes "a.1" and "a.2" are of gateway "a".
 */
final class ScriptedLane {
  final long id;
  final String name;
  final Map<String, Long> turnedAway = new HashMap<>();
  Stage stage = Stage.WAY_IN;
  boolean silent;
  boolean doorJammed;
  long lag;
  long oldestBid = Long.MAX_VALUE;
  @Nullable String refusedSale;

  /** The last to have reached the owner. */
  @Nullable LaneReport report;

  private final Deque<LaneReport> onTheirWay = new ArrayDeque<>();
  private long firstHeardAt = Long.MAX_VALUE;
  private long laggedAt = NEVER;

  ScriptedLane(long id, String name) {
    this.id = id;
    this.name = name;
  }

  void heartbeat(long now, GatewayHeartbeat.Lease lease) {
    if (silent) {
      return;
    }
    if (refusedSale != null && lease != GatewayHeartbeat.Lease.LOST) {
      turnedAway.put(refusedSale, now);
    }
    long arrival = now + lag;
    firstHeardAt = Math.min(firstHeardAt, arrival);
    laggedAt = lag > Deadlines.LAG ? arrival : laggedAt;
    onTheirWay.add(
        new LaneReport(
            id,
            name.replaceFirst("\\..*", ""),
            stage,
            firstHeardAt,
            arrival,
            laggedAt,
            Distance.NONE,
            now,
            Math.min(now, oldestBid),
            Map.of(),
            Map.of(),
            Map.copyOf(turnedAway),
            Map.of(),
            lease == GatewayHeartbeat.Lease.LOST,
            false,
            false,
            false,
            doorJammed,
            doorJammed ? now + Deadlines.GAP : NEVER,
            List.of(),
            List.of(),
            null));
    silent = stage == Stage.STOPPED;
  }

  void deliver(long now) {
    while (!onTheirWay.isEmpty() && onTheirWay.element().heardAt() <= now) {
      report = onTheirWay.remove();
    }
  }
}
