package gavel.ledger.peers;

import gavel.ports.Deadlines;
import gavel.ports.Loop;
import gavel.protocol.wire.PeerHeartbeat;
import java.util.HashMap;
import java.util.Map;

/**
 * How long each other ledger node has been silent or of no use, and what it last said. Time counts
 * only while this node runs and listens, so its own pause makes nobody silent.
 */
public final class Silences {
  /**
   * @param since when it began to be heard without a break, and to say the same of its shutdown
   * @param workedAt when it was last known to be running, with a disk that syncs
   */
  private record Heard(long since, long at, long workedAt, PeerHeartbeat heartbeat) {}

  private final Loop loop;
  private final Map<String, Heard> heard = new HashMap<>();
  private final Map<String, Long> awaitedSince = new HashMap<>();
  private long tickedAt;
  private long now;

  public Silences(Loop loop) {
    this.loop = loop;
    tickedAt = loop.millis();
  }

  /** Call several times in each peer heartbeat, while the node takes messages. */
  public void tick() {
    now += Math.min(loop.millis() - tickedAt, Deadlines.PEER_HEARTBEAT);
    tickedAt = loop.millis();
  }

  /** The milliseconds for which this node has listened. */
  public long now() {
    return now;
  }

  public void heard(String node, PeerHeartbeat heartbeat) {
    boolean unbroken =
        isHeard(node) && lastWord(node).getShuttingDown() == heartbeat.getShuttingDown();
    long since = unbroken ? now - heardFor(node) : now;
    long workedAt =
        now - (heartbeat.getNeverSynced() ? stalledFor(node) : heartbeat.getSyncMillis());
    heard.put(node, new Heard(since, now, workedAt, heartbeat));
  }

  /** One that has never been heard is silent from the first time of asking. */
  public long silentFor(String node) {
    Heard last = heard.get(node);
    return now - (last == null ? awaitedSince.computeIfAbsent(node, _ -> now) : last.at());
  }

  /**
   * For how long it has been able to acknowledge nothing: it is silent, or its disk hangs, or it
   * keeps starting and never syncs.
   */
  public long stalledFor(String node) {
    Heard last = heard.get(node);
    return last == null ? silentFor(node) : now - last.workedAt();
  }

  public boolean isAtWork(String node) {
    return isHeard(node) && !lastWord(node).getNeverSynced() && stalledFor(node) < Deadlines.STALE;
  }

  public boolean isHeard(String node) {
    return heard.containsKey(node) && silentFor(node) < Deadlines.STALE;
  }

  /** For how long it has been heard, and has not changed its word on shutting down. */
  public long heardFor(String node) {
    Heard last = heard.get(node);
    return last != null && isHeard(node) ? now - last.since() : 0;
  }

  public PeerHeartbeat lastWord(String node) {
    Heard last = heard.get(node);
    return last == null ? PeerHeartbeat.getDefaultInstance() : last.heartbeat();
  }
}
