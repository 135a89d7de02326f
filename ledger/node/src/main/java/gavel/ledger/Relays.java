package gavel.ledger;

import gavel.ledger.peers.Peers;
import gavel.ports.Deadlines;
import gavel.ports.Link;
import gavel.ports.Loop;
import gavel.ports.RelayedLink;
import gavel.ports.Release;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Relayed;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Serves lanes that cannot reach a node themselves: passes their messages to and from that node,
 * and accepts the links that other nodes pass on to this one.
 */
final class Relays implements Link.Listener {
  /** Each end speaks five times a second, and a close may be lost like any other message. */
  private static final long SILENT_MILLIS = Deadlines.RELINK;

  private record Route(Link lane, long usedAt) {}

  private final Loop loop;
  private final Peers peers;
  private final Link.Listener node;
  private final Map<Long, Route> passing = new HashMap<>();
  private final Map<Long, RelayedLink> accepted = new LinkedHashMap<>();

  Relays(Loop loop, Peers peers, Link.Listener node) {
    this.loop = loop;
    this.peers = peers;
    this.node = node;
  }

  /** Takes a {@link Relayed} message from a lane or a peer. */
  void carried(Link from, Message message) {
    Relayed relayed = message.getRelayed();
    if (from.peerRole() == Link.Role.GATEWAY) {
      passing.put(relayed.getLink(), new Route(from, loop.millis()));
      Relayed named = relayed.toBuilder().setGateway(from.peer()).build();
      peers.send(relayed.getNode(), Message.newBuilder().setRelayed(named).build());
      return;
    }
    peers.heardFrom(from.peer());
    if (!relayed.getToLane()) {
      accept(from, relayed);
      return;
    }
    Route route = passing.get(relayed.getLink());
    if (route != null) {
      route.lane().send(message);
    }
  }

  private void accept(Link from, Relayed relayed) {
    RelayedLink link = accepted.get(relayed.getLink());
    if (link == null && relayed.getSequence() == 0 && isAdmitted(relayed)) {
      var heading =
          Relayed.newBuilder()
              .setLink(relayed.getLink())
              .setGateway(relayed.getGateway())
              .setToLane(true);
      link = new RelayedLink(loop, from, heading.build(), this);
      accepted.put(relayed.getLink(), link);
      opened(link);
    }
    if (link != null) {
      link.received(relayed);
    }
  }

  /** The node in between may be of an older release too, and so have let an old gateway in. */
  private boolean isAdmitted(Relayed first) {
    return first.getFormat() >= Release.PREVIOUS_FORMAT
        && node.admitsRelease(Link.Role.GATEWAY, first.getFormat());
  }

  void closeSilent() {
    long since = loop.millis() - SILENT_MILLIS;
    passing.values().removeIf(route -> route.usedAt() < since);
    accepted.values().stream().filter(link -> link.heardAt() < since).forEach(Link::close);
  }

  @Override
  public void opened(Link link) {
    node.opened(link);
  }

  @Override
  public void received(Link link, Message message) {
    node.received(link, message);
  }

  @Override
  public void closed(Link link) {
    accepted.values().removeIf(link::equals);
    node.closed(link);
  }
}
