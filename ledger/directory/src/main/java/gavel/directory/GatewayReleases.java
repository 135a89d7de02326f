package gavel.directory;

import gavel.ports.Link;
import gavel.ports.Loop;
import gavel.ports.Release;
import gavel.protocol.directory.NodeStatus;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Which releases a ledger node's gateways run. A new format shuts the older ones out, so it must
 * not begin while one is in use, nor before an upgraded one can take the bids.
 */
public final class GatewayReleases {
  /** A gateway that is running links again well within this long, after a restart or a break. */
  private static final long RELINK_MILLIS = 3000;

  private final Loop loop;
  private final long startedAt;
  private final Set<Link> links = new LinkedHashSet<>();
  private final Map<String, Long> oldSeenAt = new TreeMap<>();

  public GatewayReleases(Loop loop) {
    this.loop = loop;
    startedAt = loop.millis();
  }

  public void opened(Link gateway) {
    links.add(gateway);
  }

  public void closed(Link link) {
    links.remove(link);
  }

  /** Closes the links that opened before this node had heard of the agreement. */
  void closeOlderThan(int format) {
    links.stream().filter(link -> link.peerFormat() < format).forEach(Link::close);
  }

  /** Call it several times a second. */
  void describe(NodeStatus.Builder status) {
    long now = loop.millis();
    boolean anyUpgraded = false;
    for (Link link : links) {
      if (link.peerFormat() < Release.FORMAT) {
        oldSeenAt.put(link.peer(), now);
      } else {
        anyUpgraded = true;
      }
    }
    oldSeenAt.values().removeIf(at -> now - at >= RELINK_MILLIS);
    status.addAllOldGateways(oldSeenAt.keySet());
    status.setAwaitsGateways(!anyUpgraded || now - startedAt < RELINK_MILLIS);
  }
}
