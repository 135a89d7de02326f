package gavel.routing;

import gavel.ports.Deadlines;
import gavel.ports.Link;
import gavel.ports.Loop;
import gavel.protocol.Epoch;
import gavel.protocol.bids.FlatBid;
import gavel.protocol.wire.GatewayHeartbeat;
import gavel.protocol.wire.Node;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Which shard holds each sale, and who owns each shard. A node becomes an owner here only by saying
 * so itself, with a token at least as high as any seen, so requests cannot chase hints in a circle.
 */
final class ShardRoutes {
  private static final long IDLE_MILLIS = Deadlines.VISIT;

  /** Instead of that, for another cell's shard with no bidder here, since it costs links. */
  private static final long IDLE_ELSEWHERE_MILLIS = 30_000;

  private static final int MAX_SALES = 65_536;

  /** A sale that a vouch or a restore has lost may be entered again, in another shard. */
  static final long ROUTE_MILLIS = 5000;

  private record Route(ShardRoute shard, long askedAt) {}

  /** Hears of changes to shards that are in use. */
  interface Listener {
    /** The shard has an owner again, or another one. */
    void owned(ShardRoute shard);

    void silent(ShardRoute shard);

    /** Called at each tick while {@link ShardRoute#isCutOff}. */
    void cutOff(ShardRoute shard);

    void located(String sale);
  }

  private final Loop loop;
  private final LedgerLinks ledgers;
  private final Listener listener;
  private final Map<Integer, ShardRoute> byId = new LinkedHashMap<>();
  private final Set<ShardRoute> inUse = new LinkedHashSet<>();
  private final Map<String, Route> bySale = new HashMap<>();

  ShardRoutes(Loop loop, LedgerLinks ledgers, Listener listener) {
    this.loop = loop;
    this.ledgers = ledgers;
    this.listener = listener;
  }

  @Nullable ShardRoute holding(String sale) {
    Route route = bySale.get(sale);
    return route == null ? null : route.shard();
  }

  /** Asks again where a known sale is, if that was last asked long ago. No request waits for it. */
  void refresh(String sale, Locator locator) {
    Route route = bySale.get(sale);
    if (route != null && loop.millis() - route.askedAt() >= ROUTE_MILLIS) {
      bySale.put(sale, new Route(route.shard(), loop.millis()));
      locator.relocate(sale);
    }
  }

  ShardRoute get(int id) {
    return byId.computeIfAbsent(id, ShardRoute::new);
  }

  Collection<ShardRoute> all() {
    return byId.values();
  }

  ShardRoute located(String sale, int id, List<Node> replicas) {
    if (bySale.size() >= MAX_SALES) {
      // Sales that are still live come back with one question each.
      bySale.clear();
    }
    ShardRoute shard = get(id);
    bySale.put(sale, new Route(shard, loop.millis()));
    if (shard.owner == null || shard.replicas.isEmpty()) {
      shard.replicas = replicas;
    }
    ledgers.want(replicas);
    listener.located(sale);
    return shard;
  }

  /** Keeps links to all the shard's replicas, so that its next owner is heard at once. */
  void use(ShardRoute shard, String sale, long now) {
    shard.usedAt = now;
    if (shard.sale == null) {
      shard.sale = sale;
      inUse.add(shard);
      ledgers.want(shard.replicas);
      if (shard.owner == null || now - shard.claimedAt > Deadlines.STALE) {
        shard.owner = null;
        shard.claimedAt = now;
      }
    }
  }

  void heartbeat(Link link, GatewayHeartbeat heartbeat, long journey) {
    for (GatewayHeartbeat.Owned owned : heartbeat.getOwnedList()) {
      ShardRoute shard = get(owned.getShard());
      if (owned.getFencingToken() >= shard.fencingToken) {
        shard.replicas = owned.getReplicasList();
        shard.cell = heartbeat.getCell();
        shard.format = owned.getFormat();
        ledgers.consider(shard.replicas);
        if (owned.getFormat() >= FlatBid.FORMAT) {
          shard.flatUnder = owned.getFencingToken();
        }
        claim(shard, link, owned.getFencingToken());
        if (shard.clock == null) {
          shard.clock = new ClockBounds(loop);
        }
        shard.clock.heard("owner", owned.getTime(), journey);
      }
    }
  }

  /** Whether to believe something that bears this token. A higher one names a new owner. */
  boolean admit(ShardRoute shard, Link link, long fencingToken) {
    if (fencingToken > shard.fencingToken) {
      claim(shard, link, fencingToken);
    }
    return fencingToken == shard.fencingToken;
  }

  /** Holds the shard's requests until a node claims it, if this link was the owner's. */
  static void disown(ShardRoute shard, Link link) {
    if (link.equals(shard.owner)) {
      shard.owner = null;
    }
  }

  void closed(Link link) {
    byId.values().forEach(shard -> disown(shard, link));
  }

  void tick() {
    long now = loop.millis();
    for (ShardRoute shard : List.copyOf(inUse)) {
      if (!shard.stale && now - shard.claimedAt > Deadlines.STALE) {
        // What is not sent to a silent owner can still be refused with certainty.
        shard.owner = null;
        shard.stale = true;
        listener.silent(shard);
      }
      shard.isCutOff =
          now - shard.claimedAt >= LedgerLinks.CUT_OFF_MILLIS
              && ledgers.isCutOffFrom(shard.replicas);
      if (shard.isCutOff) {
        listener.cutOff(shard);
      }
    }
  }

  /** Whether an owner has just fallen silent, or a shard that is in use has none. */
  boolean lackAnOwner() {
    long now = loop.millis();
    for (ShardRoute shard : byId.values()) {
      long silence = now - shard.claimedAt;
      if (silence > Deadlines.LATE_HEARTBEAT
          && (silence < Deadlines.OUTAGE || shard.sale != null)) {
        return true;
      }
    }
    return false;
  }

  /** Renews the links that are needed, and looks for the shards that have no owner. */
  void sweep(Locator locator) {
    for (ShardRoute shard : List.copyOf(inUse)) {
      long idle = shard.isVisited || ledgers.isHome(shard) ? IDLE_MILLIS : IDLE_ELSEWHERE_MILLIS;
      if (shard.subscriptions.isEmpty() && loop.millis() - shard.usedAt > idle) {
        shard.sale = null;
        shard.stale = false;
        shard.isCutOff = false;
        inUse.remove(shard);
        continue;
      }
      ledgers.want(shard.replicas);
      if (shard.owner == null && shard.sale != null) {
        locator.relocate(shard.sale);
      }
    }
  }

  private void claim(ShardRoute shard, Link link, long fencingToken) {
    boolean changed = fencingToken > shard.fencingToken || shard.owner == null;
    // Two addresses can lead to one node. Only the link that is in use shows that it is alive.
    if (!changed && !link.equals(shard.owner)) {
      return;
    }
    if (changed) {
      shard.routedAt = loop.millis();
      shard.route++;
    }
    if (shard.fencingToken != 0 && Epoch.of(fencingToken) > Epoch.of(shard.fencingToken)) {
      // Any sale may have been lost.
      bySale.clear();
    }
    shard.fencingToken = fencingToken;
    shard.owner = link;
    shard.claimedAt = loop.millis();
    shard.stale = false;
    shard.isCutOff = false;
    if (changed && shard.sale != null) {
      listener.owned(shard);
    }
  }
}
