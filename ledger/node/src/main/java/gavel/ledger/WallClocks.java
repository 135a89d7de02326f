package gavel.ledger;

import gavel.ports.Loop;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;

/** What this node's and its peers' wall clocks say, as offsets from the local monotonic clock. */
final class WallClocks {
  private static final long FRESH_MILLIS = 1000;

  private record Reading(long offset, long takenAt) {}

  private final Loop loop;
  private final String self;
  private final Map<String, Reading> peers = new HashMap<>();

  WallClocks(Loop loop, String self) {
    this.loop = loop;
    this.self = self;
  }

  /**
   * Takes a reading. Delay makes a peer's clock look slow, which can only make closes late.
   *
   * @return the time since that peer's last reading, or 0
   */
  long heard(String peer, long wallMillis) {
    long now = loop.millis();
    Reading last = peers.put(peer, new Reading(wallMillis - now, now));
    return last == null ? 0 : now - last.takenAt();
  }

  void forget(String peer) {
    peers.remove(peer);
  }

  /**
   * What the middle one of these nodes' clocks says, or of two in the middle, the closest to this.
   */
  long median(Collection<String> nodes, long near) {
    long[] offsets = offsets(nodes);
    long now = loop.millis();
    int count = offsets.length;
    return count == 0
        ? near
        : Math.clamp(near, now + offsets[(count - 1) / 2], now + offsets[count / 2]);
  }

  /** The offsets of those nodes that were heard lately, lowest first. */
  long[] offsets(Collection<String> nodes) {
    long now = loop.millis();
    var offsets = LongStream.builder();
    for (String node : nodes) {
      Reading reading = peers.get(node);
      if (node.equals(self)) {
        offsets.add(loop.wallMillis() - now);
      } else if (reading != null && now - reading.takenAt() < FRESH_MILLIS) {
        offsets.add(reading.offset());
      }
    }
    return offsets.build().sorted().toArray();
  }
}
