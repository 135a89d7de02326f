package gavel.ledger;

import gavel.ports.Link;
import gavel.ports.Loop;
import gavel.protocol.wire.Echo;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Request;
import gavel.protocol.wire.Watermark;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The gateway lanes that may be holding bids for this node, and what each last said. Every lane
 * links to every node. Times are the loop's.
 */
final class Roll {
  /** Covers the longest that an owner waits for a silent lane. */
  private static final long FORGET_MILLIS = 10_000;

  /** Lanes reach a node that has just started within this long of each other. */
  private static final long GATHERING_MILLIS = 1000;

  /** One link from a gateway. A watermark makes it its lane's entry in the roll. */
  static final class Lane {
    final Link link;
    @Nullable Watermark watermark;
    long heardAt;
    long askedAt = Long.MIN_VALUE;
    private long reportedAt;
    private boolean owedAnEcho;
    private boolean closed;

    /** The highest route seen for each shard. All links of one lane share it. */
    private Map<Integer, Integer> routes = new HashMap<>();

    Lane(Link link) {
      this.link = link;
    }

    /** Whether a later copy of a request has come, whose answer may have left no record. */
    boolean isOvertaken(Request request) {
      return routes.merge(request.getShard(), request.getRoute(), Math::max) > request.getRoute();
    }

    /** Tells the lane when its last watermark came, which bounds the error in its dates. */
    void echo() {
      if (owedAnEcho && watermark != null) {
        owedAnEcho = false;
        var echo = Echo.newBuilder().setSentAt(watermark.getSentAt()).setReceivedAt(reportedAt);
        link.send(Message.newBuilder().setEcho(echo).build());
      }
    }

    /** Asks the lane to send its clients to others. */
    void standDown() {
      standDown(true);
    }

    /** With false, calls it back: a poor way in is better than none. */
    private void standDown(boolean down) {
      link.send(Message.newBuilder().setStandDown(down).build());
    }
  }

  private final Loop loop;
  private final Map<Long, Lane> lanes = new LinkedHashMap<>();
  private long heardAt = Long.MIN_VALUE;
  private long gatheredAt = Long.MIN_VALUE;
  private long servedAt = LaneReport.NEVER;
  private long openedAt = LaneReport.NEVER;
  private long reopenedAt = LaneReport.NEVER;
  private long changes;

  Roll(Loop loop) {
    this.loop = loop;
  }

  /** Call for each message from a lane. */
  void heard(Lane lane) {
    if (heardAt == Long.MIN_VALUE) {
      gatheredAt = loop.millis() + GATHERING_MILLIS;
    }
    heardAt = loop.millis();
    lane.heardAt = heardAt;
  }

  void reported(Lane lane, Watermark watermark) {
    lane.watermark = watermark;
    lane.reportedAt = loop.millis();
    lane.owedAnEcho = watermark.hasSentAt();
    noteWayIn(lane, watermark);
    Lane known = lanes.get(watermark.getLane());
    if (known != null) {
      lane.routes = known.routes;
    }
    if (known == null
        || known.watermark == null
        || watermark.getBeat() >= known.watermark.getBeat()) {
      lanes.put(watermark.getLane(), lane);
      changes++;
    }
  }

  private void noteWayIn(Lane lane, Watermark watermark) {
    if (LaneReport.serves(watermark)) {
      openedAt = servedAt == LaneReport.NEVER ? loop.millis() : openedAt;
      reopenedAt = isShut() ? loop.millis() : reopenedAt;
      servedAt = loop.millis();
    } else if (isShut()) {
      lane.standDown(false);
    }
  }

  /** Whether the lanes that took clients have all left or fallen silent. */
  private boolean isShut() {
    return servedAt != LaneReport.NEVER && loop.millis() - servedAt >= Hearing.WAIT_MILLIS;
  }

  /** When bidders first had a way in to this node since it started. */
  long openedAt() {
    return openedAt;
  }

  /** When bidders last had no way in to this node, which may be now. */
  long reopenedAt() {
    return isShut() && !lanes.isEmpty() ? loop.millis() : reopenedAt;
  }

  /** A lane that gave notice, with nothing to report, leaves at once. Any other may hold bids. */
  void closed(Lane lane) {
    lane.closed = true;
    Watermark last = lane.watermark;
    if (last != null
        && last.getStopping()
        && last.getShardsCount() + last.getSalesCount() == 0
        && !last.hasLocating()) {
      lanes.remove(last.getLane(), lane);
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

  /** Whether the first lane has only just come, so that others with bids may be yet to. */
  boolean isGathering() {
    return loop.millis() < gatheredAt;
  }
}
