package gavel.ledger.health;

import gavel.ports.Deadlines;
import gavel.ports.Distance;
import gavel.ports.Loop;
import gavel.ports.Region;
import gavel.ports.UsualRoundTrip;
import gavel.protocol.wire.PeerHeartbeat;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** How far away other ledger nodes are. Each node's heartbeats echo the others' clocks. */
public final class PeerDistances {
  private static final class Peer {
    final UsualRoundTrip usual = new UsualRoundTrip();
    long clock;
    long heardAt;
  }

  private final Loop loop;
  private final String name;
  private final Region region;
  private final Map<String, Peer> peers = new HashMap<>();

  public PeerDistances(Loop loop, String name, Region region) {
    this.loop = loop;
    this.name = name;
    this.region = region;
  }

  public void heard(String from, PeerHeartbeat heartbeat) {
    if (!region.allowsDistance() || !heartbeat.hasClock()) {
      return;
    }
    long now = loop.millis();
    Peer peer = peers.computeIfAbsent(from, _ -> new Peer());
    peer.clock = heartbeat.getClock();
    peer.heardAt = now;
    // One from the future is of this machine's clock before a reboot.
    long echoed = heartbeat.getEchoedClocksOrDefault(name, Long.MAX_VALUE);
    if (echoed <= now) {
      peer.usual.took(now - echoed, now);
    }
  }

  public void describe(PeerHeartbeat.Builder heartbeat) {
    heartbeat.setRegion(region.name());
    long now = loop.millis();
    peers.forEach(
        (other, peer) -> {
          if (now - peer.heardAt < Deadlines.STALE) {
            heartbeat.putEchoedClocks(other, peer.clock + now - peer.heardAt);
          }
        });
  }

  /** The furthest of the nearest majority of these voters that can be heard. */
  public Distance toQuorum(List<String> voters) {
    if (peers.isEmpty()) {
      return Distance.NONE;
    }
    long[] heard =
        voters.stream().filter(this::answers).mapToLong(this::millisTo).sorted().toArray();
    return heard.length == 0
        ? Distance.NONE
        : new Distance(heard[Math.min(voters.size() / 2, heard.length - 1)]);
  }

  public Distance to(String node) {
    return new Distance(millisTo(node));
  }

  private boolean answers(String node) {
    Peer peer = peers.get(node);
    return peer == null ? node.equals(name) : loop.millis() - peer.heardAt < Deadlines.STALE;
  }

  private long millisTo(String node) {
    Peer peer = peers.get(node);
    return peer == null ? 0 : peer.usual.under(region).millis();
  }
}
