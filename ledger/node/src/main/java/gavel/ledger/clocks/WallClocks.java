package gavel.ledger.clocks;

import gavel.ports.Deadlines;
import gavel.ports.Distance;
import gavel.ports.Loop;
import gavel.protocol.wire.Watermark;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/**
 * What the wall clocks of this node, its peers and its gateways say, as offsets from the local
 * monotonic clock.
 */
public final class WallClocks {
  /** Wall clocks that are this far apart are not all right. */
  static final long WRONG_MILLIS = 2000;

  /** A gateway's reading outlasts its stalls, and most restarts. */
  private static final long GATEWAY_FRESH_MILLIS = 10_000;

  /** A far peer's reading that falls by more than this has probably waited for a lost packet. */
  private static final long JITTER_MILLIS = 20;

  /**
   * @param heardAt later than {@code takenAt} if readings have been passed over since
   */
  private record Reading(long offset, long takenAt, long heardAt) {}

  private final Loop loop;
  private final String self;
  private final Map<String, Reading> peers = new HashMap<>();
  private final Map<Long, Reading> gateways = new HashMap<>();

  public WallClocks(Loop loop, String self) {
    this.loop = loop;
    this.self = self;
  }

  /**
   * Takes a reading, and allows for its usual journey. More delay makes a peer's clock look slow,
   * which can only make closes late. But a shard's clock would run slow for a lost packet and then
   * step, which can move an end. So a far peer's sudden small fall is believed only once it has
   * lasted.
   *
   * @return the time since that peer's last reading, or 0
   */
  public long heard(String peer, long wallMillis, Distance distance) {
    long now = loop.millis();
    long offset = wallMillis + distance.millis() / 2 - now;
    Reading last = peers.put(peer, new Reading(offset, now, now));
    if (last == null) {
      return 0;
    }
    long fall = last.offset() - offset;
    if (distance.isFar()
        && fall > JITTER_MILLIS
        && fall < Deadlines.STALE
        && now - last.takenAt() < Deadlines.STALE) {
      peers.put(peer, new Reading(last.offset(), last.takenAt(), now));
    }
    return now - last.heardAt();
  }

  /** Takes a gateway's reading, unless it was so slow to come that the clock would look wrong. */
  public void heard(Watermark watermark) {
    long now = loop.millis();
    if (watermark.hasWallClock() && now - watermark.getHeartbeat() < Deadlines.STALE) {
      Watermark.WallClock clock = watermark.getWallClock();
      gateways.put(clock.getGateway(), new Reading(clock.getTime() - now, now, now));
    }
  }

  /**
   * The offset on which more than half of all the clocks that were heard lately agree. Clocks that
   * are each wrong in their own way make no majority.
   */
  public OptionalLong majority() {
    long now = loop.millis();
    gateways.values().removeIf(reading -> now - reading.heardAt() >= GATEWAY_FRESH_MILLIS);
    var all = LongStream.builder().add(loop.wallMillis() - now);
    LongStream.of(offsets(peers.keySet())).forEach(all);
    gateways.values().forEach(reading -> all.add(reading.offset()));
    long[] offsets = all.build().sorted().toArray();
    int half = offsets.length / 2;
    for (int first = 0; first + half < offsets.length; first++) {
      if (offsets[first + half] - offsets[first] < WRONG_MILLIS) {
        return OptionalLong.of(offsets[half]);
      }
    }
    return OptionalLong.empty();
  }

  public void forget(String peer) {
    peers.remove(peer);
  }

  /**
   * What the middle one of these nodes' clocks says, or of two in the middle, the closest to this.
   */
  public long median(Collection<String> nodes, long near) {
    long[] offsets = offsets(nodes);
    long now = loop.millis();
    int count = offsets.length;
    return count == 0
        ? near
        : Math.clamp(near, now + offsets[(count - 1) / 2], now + offsets[count / 2]);
  }

  /** The offsets of those nodes that were heard lately, lowest first. */
  public long[] offsets(Collection<String> nodes) {
    long now = loop.millis();
    var offsets = LongStream.builder();
    for (String node : nodes) {
      Reading reading = peers.get(node);
      if (node.equals(self)) {
        offsets.add(loop.wallMillis() - now);
      } else if (reading != null && now - reading.heardAt() < Deadlines.STALE) {
        offsets.add(reading.offset());
      }
    }
    return offsets.build().sorted().toArray();
  }
}
