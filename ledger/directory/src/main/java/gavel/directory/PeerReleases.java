package gavel.directory;

import gavel.ports.Deadlines;
import gavel.ports.Link;
import gavel.ports.Loop;
import gavel.ports.Release;
import gavel.protocol.directory.NodeStatus;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Which releases run at the other ends of a ledger node's links. A new format shuts older gateways
 * out, so it must not begin while one is in use, nor before an upgraded one can take the bids.
 */
public final class PeerReleases {

  private final Loop loop;
  private final long startedAt;
  private final Set<Link> gateways = new LinkedHashSet<>();
  private final Set<Link> oldLedgers = new LinkedHashSet<>();
  private final Map<String, Long> oldSeenAt = new TreeMap<>();

  public PeerReleases(Loop loop) {
    this.loop = loop;
    startedAt = loop.millis();
  }

  public void opened(Link link) {
    if (link.peerRole() == Link.Role.GATEWAY) {
      gateways.add(link);
    } else if (link.peerRole() == Link.Role.LEDGER && link.peerFormat() < Release.FORMAT) {
      oldLedgers.add(link);
    }
  }

  public void closed(Link link) {
    gateways.remove(link);
    oldLedgers.remove(link);
  }

  /** The bundled receiver links as a tool does. Once shut out, it would hear of no revocation. */
  void askedForRevocations(Link link) {
    if (link.peerRole() == Link.Role.TOOL && link.peerFormat() < Release.FORMAT) {
      oldSeenAt.put("the accounts receiver", loop.millis());
    }
  }

  /** Closes the links that opened before this node had heard of the agreement. */
  void closeGatewaysOlderThan(int format) {
    gateways.stream().filter(link -> link.peerFormat() < format).forEach(Link::close);
  }

  /** Call it several times a second. */
  void describe(NodeStatus.Builder status) {
    long now = loop.millis();
    boolean anyUpgraded = false;
    for (Link link : gateways) {
      if (link.peerFormat() < Release.FORMAT) {
        oldSeenAt.put(link.peer(), now);
      } else {
        anyUpgraded = true;
      }
    }
    oldSeenAt.values().removeIf(at -> now - at >= Deadlines.RELINK);
    oldLedgers.stream().map(Link::peer).distinct().forEach(status::addOldLedgers);
    status.addAllOldGateways(oldSeenAt.keySet());
    status.setAwaitsGateways(!anyUpgraded || now - startedAt < Deadlines.RELINK);
  }
}
