package gavel.routing;

import gavel.ports.Deadlines;
import gavel.ports.Distance;
import gavel.ports.Link;
import gavel.ports.Loop;
import java.util.HashMap;
import java.util.Map;

/**
 * Whether a lane has lately been well enough to ask for a lease that it can do without. An owner
 * finds a sick lane out only by waiting for it, and losing it then moves ends.
 */
final class Fitness {
  private static final class Spell {
    long since;

    /** When the next heartbeat will have been missed. */
    long missedAt;
  }

  private final Loop loop;
  private final Map<Link, Spell> links = new HashMap<>();
  private long tickedAt;
  private long stalledAt;

  Fitness(Loop loop) {
    this.loop = loop;
    tickedAt = loop.millis();
    stalledAt = tickedAt;
  }

  void tick() {
    long now = loop.millis();
    stalledAt = now - tickedAt > Deadlines.LAG ? now : stalledAt;
    tickedAt = now;
  }

  /**
   * Call for each heartbeat.
   *
   * @param isSlow whether it was long on its way, or shows that the lane's answers are
   */
  void heard(Link link, Distance distance, boolean isSlow) {
    long now = loop.millis();
    boolean isNew = !links.containsKey(link);
    Spell spell = links.computeIfAbsent(link, _ -> new Spell());
    if (isNew || isSlow || now > spell.missedAt) {
      spell.since = now;
    }
    spell.missedAt = now + Deadlines.MISSED_HEARTBEATS + distance.silence();
  }

  void closed(Link link) {
    links.remove(link);
  }

  boolean isFitFor(ShardRoute shard) {
    Spell spell = shard.owner == null ? null : links.get(shard.owner);
    long now = loop.millis();
    return spell != null
        && now <= spell.missedAt
        && now - Math.max(spell.since, stalledAt) >= Deadlines.FIT;
  }
}
