package gavel.routing;

import gavel.ports.Deadlines;
import gavel.ports.Distance;
import gavel.ports.Link;
import gavel.protocol.directory.BroadcasterHealth;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Whether a lane has lately been well enough to ask for a lease that it can do without. An owner
 * finds a sick lane out only by waiting for it, and losing it then moves ends.
 */
public final class Fitness {
  private static final class Spell {
    long since;

    /** When the next heartbeat will have been missed. */
    long missedAt;
  }

  private final LongSupplier clock;
  private final Map<Link, Spell> links = new HashMap<>();
  private long tickedAt;
  private long stalledAt;
  private long frozeAt;
  private long fitAt;
  private boolean wasFit;

  public Fitness(LongSupplier clock) {
    this.clock = clock;
    tickedAt = clock.getAsLong();
    stalledAt = tickedAt;
    frozeAt = tickedAt;
    fitAt = tickedAt;
  }

  public void tick() {
    long now = clock.getAsLong();
    stalledAt = now - tickedAt > Deadlines.LAG ? now : stalledAt;
    frozeAt = now - tickedAt > Deadlines.SILENCE ? now : frozeAt;
    tickedAt = now;
    for (Spell spell : links.values()) {
      if (isFit(spell)) {
        fitAt = now;
        wasFit = true;
        return;
      }
    }
  }

  /** The lane counts as fit if it is so for any ledger node, since the rest may be at fault. */
  public BroadcasterHealth.Builder health() {
    tick();
    return BroadcasterHealth.newBuilder()
        .setUnfitMs(Math.max(wasFit ? 0 : 1, tickedAt - fitAt))
        .setWasFit(wasFit)
        .setUnbrokenMs(tickedAt - frozeAt);
  }

  /**
   * Call for each heartbeat.
   *
   * @param isSlow whether it was long on its way, or shows that the lane's answers are
   */
  public void heard(Link link, Distance distance, boolean isSlow) {
    long now = clock.getAsLong();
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
    return spell != null && isFit(spell);
  }

  private boolean isFit(Spell spell) {
    long now = clock.getAsLong();
    return now <= spell.missedAt && now - Math.max(spell.since, stalledAt) >= Deadlines.FIT;
  }
}
