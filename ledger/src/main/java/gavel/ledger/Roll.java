package gavel.ledger;

import gavel.ports.Link;
import gavel.ports.Loop;
import gavel.protocol.wire.Watermark;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The gateway lanes that may be holding bids for this node, and what each last said. Times are the
 * loop's.
 */
final class Roll {
  /** Covers the longest that an owner waits for a lane. */
  private static final long FORGET_MILLIS = 10_000;

  /** How long to wait for gateways that may be running, and merely have no need of this node. */
  private static final long PATIENCE_MILLIS = 300_000;

  /** Lanes dial a node that has restarted within this long of each other. */
  private static final long GATHERING_MILLIS = 1000;

  /** One link from a gateway. A watermark makes it its lane's entry in the roll. */
  static final class Lane {
    final Link link;
    @Nullable Watermark watermark;
    long heardAt;
    long askedAt = Long.MIN_VALUE;
    private boolean closed;

    Lane(Link link) {
      this.link = link;
    }
  }

  private final Loop loop;
  private final Map<Long, Lane> lanes = new LinkedHashMap<>();
  private long heardAt = Long.MIN_VALUE;
  private long gatheredAt = Long.MIN_VALUE;
  private long patientFrom;
  private long changes;

  /** Whether the last gateway went without ceasing to need this node. */
  private boolean missed;

  Roll(Loop loop) {
    this.loop = loop;
    patientFrom = loop.millis();
  }

  /** Call for each message from a lane. */
  void heard(Lane lane) {
    if (hasNeverHeard()) {
      gatheredAt = loop.millis() + GATHERING_MILLIS;
    }
    heardAt = loop.millis();
    lane.heardAt = heardAt;
  }

  void reported(Lane lane, Watermark watermark) {
    Lane known = lanes.get(watermark.getLane());
    if (known != null
        && known.watermark != null
        && watermark.getBeat() < known.watermark.getBeat()) {
      return;
    }
    lanes.put(watermark.getLane(), lane);
    lane.watermark = watermark;
    missed = false;
    changes++;
  }

  /** A lane that gave notice leaves at once. Any other may have been holding bids. */
  void closed(Lane lane) {
    lane.closed = true;
    Watermark last = lane.watermark;
    if (last != null && last.getShardsCount() == 0 && (last.getSpare() || last.getStopping())) {
      lanes.remove(last.getLane(), lane);
      missed |= !last.getSpare();
      changes++;
    }
  }

  /** Drops lanes that are long gone, once others have been heard since. */
  void tidy() {
    lanes.values().removeIf(lane -> lane.closed && lane.heardAt + FORGET_MILLIS < heardAt);
  }

  Collection<Lane> lanes() {
    return lanes.values();
  }

  /** Rises whenever a watermark comes or goes. */
  long changes() {
    return changes;
  }

  boolean hasHeardWithin(long millis) {
    return heardAt > loop.millis() - millis;
  }

  /** Whether silence from all gateways would mean that bidders cannot reach this node. */
  boolean expectsGateways() {
    return missed
        || lanes().stream().anyMatch(lane -> lane.watermark != null && !lane.watermark.getSpare());
  }

  /** Whether the first lane has only just come, so that others with bids may be yet to. */
  boolean isGathering() {
    return loop.millis() < gatheredAt;
  }

  boolean hasNeverHeard() {
    return heardAt == Long.MIN_VALUE;
  }

  /** Notes that no gateway seems to be running at all, which no wait is too long for. */
  void noneAnywhere() {
    patientFrom = loop.millis();
  }

  boolean hasWaitedLongEnough() {
    return loop.millis() - Math.max(heardAt, patientFrom) >= PATIENCE_MILLIS;
  }
}
