package gavel.routing;

import gavel.ports.Deadlines;
import gavel.ports.Distance;
import gavel.ports.Link;
import gavel.ports.Loop;
import gavel.protocol.bids.BidDate;
import gavel.protocol.wire.Echo;
import gavel.protocol.wire.GatewayHeartbeat;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Request;
import gavel.protocol.wire.Watermark;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * Tells owners when each bid was read, and how far this lane's bids have been answered, so that no
 * lot closes on a bid that is still on its way.
 */
final class Watermarks {
  /**
   * A date that is known this well, but for the link's distance, is given in the bidder's favour,
   * and a vaguer one as a span.
   */
  static final long DOUBT_MILLIS = 100;

  /** A node's clock understates a suspend, so one that it shows as longer can matter. */
  private static final long SUSPEND_MILLIS = DOUBT_MILLIS / 2;

  private static final class Listener {
    final NodeClock clock;
    GatewayHeartbeat heartbeat = GatewayHeartbeat.getDefaultInstance();

    long echoed = Long.MIN_VALUE;
    long requests;

    /** About when the oldest watermark that has had no echo was sent. */
    long unechoedSince;

    /** When each sale last had a bid dated, unless the node's clock has since borne that out. */
    final Map<String, Long> dated = new LinkedHashMap<>();

    long heardAt;

    /** That of the link which this one replaced, until the node has had time to measure this. */
    private long formerDistance;

    private long formerUntil = Long.MIN_VALUE;

    Distance distance() {
      return new Distance(
          Math.max(heartbeat.getDistanceMs(), heardAt < formerUntil ? formerDistance : 0));
    }

    Listener(long now) {
      unechoedSince = now;
      clock = new NodeClock(now);
    }

    Listener(long now, Listener former) {
      unechoedSince = now;
      clock = former.clock;
      formerDistance = former.distance().millis();
      formerUntil = now + Deadlines.SILENCE;
    }
  }

  /** The bids whose shard is not known yet. */
  final OpenBids locating = new OpenBids();

  /** The bids that were turned away before their shard was known. */
  final TurnedAway unlocated = new TurnedAway();

  final Intake intake;

  final BidBatches batches;

  final FarReaders farReaders;

  private final Loop loop;
  private final ShardRoutes shards;
  private final Map<Link, Listener> nodes = new LinkedHashMap<>();

  /** By node, the last long link to have closed. */
  private final Map<String, Listener> closedFar = new HashMap<>();

  private final long lane;
  private final long gateway;
  private final Cell cell;
  private boolean suspect;
  private boolean starting;
  private boolean wayIn;
  private boolean leaving;
  private boolean stopping;

  Watermarks(Loop loop, long lane, long gateway, Cell cell, ShardRoutes shards) {
    this.loop = loop;
    this.lane = lane;
    this.gateway = gateway;
    this.cell = cell;
    this.shards = shards;
    // Those who have no page open can bid only through gateways.
    wayIn = !cell.byInvitation();
    intake = new Intake(loop);
    farReaders = new FarReaders(loop, shards);
    batches = new BidBatches(loop, this);
  }

  /** Call before acting on the heartbeat, which may send bids on their way. */
  void answer(Link link, GatewayHeartbeat heartbeat, boolean hasLostALease) {
    suspect = hasLostALease;
    if (!heartbeat.hasClock()) {
      return;
    }
    Listener node = nodes.computeIfAbsent(link, _ -> listen(link, heartbeat));
    node.heartbeat = heartbeat;
    long now = loop.millis();
    node.heardAt = now;
    long stood = node.clock.heartbeat(heartbeat.getClock(), now);
    if (stood > SUSPEND_MILLIS) {
      intake.wasSuspended(stood);
      // These may have been late, and were dated early, so their rivals get time to answer.
      node.dated.keySet().forEach(sale -> intake.keptOpen.add(sale, now));
    }
    node.dated.values().removeIf(at -> at < node.echoed);
    send(link, node);
  }

  /**
   * Lost packets can have a long link replaced, and until its first echo every date would be a
   * span, which moves ends. So it goes on from the last one's bounds, as that would have after a
   * silence. No node can have moved to another clock so soon.
   */
  private Listener listen(Link link, GatewayHeartbeat first) {
    long now = loop.millis();
    Listener former = closedFar.remove(link.peer());
    return former != null
            && now - former.heardAt < Deadlines.SILENCE
            && first.getClock() >= former.heartbeat.getClock()
            && first.getClock() <= former.clock.latest(now)
        ? new Listener(now, former)
        : new Listener(now);
  }

  /** At most how long ago the heartbeat just answered was sent, or 0 if nothing shows that. */
  long journey(Link link) {
    Listener node = nodes.get(link);
    return node == null ? 0 : node.clock.latest(loop.millis()) - node.heartbeat.getClock();
  }

  void echoed(Link link, Echo echo) {
    Listener node = nodes.get(link);
    if (node != null) {
      node.clock.echo(echo);
      node.echoed = echo.getSentAt();
      node.unechoedSince = node.echoed + Deadlines.GATEWAY_HEARTBEAT;
    }
  }

  /** When the lane sent the last watermark that a node is known to have read. */
  long lastEchoed(Link link) {
    Listener node = nodes.get(link);
    return node == null ? Long.MIN_VALUE : node.echoed;
  }

  /** Whether the heartbeat in hand shows that its node is slow to hear this lane. */
  boolean isUnheard(Link link) {
    Listener node = nodes.get(link);
    return node != null
        && loop.millis() - node.unechoedSince > Deadlines.LAG + node.distance().lag();
  }

  /** Asks for a guest's lease now, at each node that could grant it. */
  void visitBegan(ShardRoute shard) {
    nodes.forEach(
        (link, node) -> {
          if (cell.isGuestAt(node.heartbeat.getCell())
              && shardsOf(node).anyMatch(id -> id == shard.id)) {
            send(link, node);
          }
        });
  }

  private static Stream<Integer> shardsOf(Listener node) {
    return Stream.concat(
        node.heartbeat.getOwnedList().stream().map(GatewayHeartbeat.Owned::getShard),
        node.heartbeat.getFollowedList().stream());
  }

  private void send(Link link, Listener node) {
    long now = loop.millis();
    NodeClock clock = node.clock;
    var watermark =
        Watermark.newBuilder().setLane(lane).setHeartbeat(node.heartbeat.getClock()).setSentAt(now);
    watermark.getWallClockBuilder().setGateway(gateway).setTime(loop.wallMillis());
    var unrouted = new Unrouted(sale -> shards.holding(sale) != null);
    locating.report(unrouted);
    intake.report(unrouted);
    unrouted.report(watermark, clock);
    unlocated.report(watermark::addSalesBuilder, clock, now);
    intake.keptOpen.report(watermark::addKeptOpenBuilder, clock, now);
    watermark.setCell(cell.name()).setSuspect(suspect).setPrompt(intake.isPrompt());
    watermark.setLeasesBySale(cell.byInvitation());
    // A guest gateway's owners can tell whether its clients concern them, and a broadcaster's
    // cannot.
    watermark.setDoorJammed(
        intake.isDoorJammed() && (!cell.byInvitation() || cell.isHome(node.heartbeat.getCell())));
    intake.door.keptOutUntil().ifPresent(until -> watermark.setKeptOutUntil(clock.latest(until)));
    if (cell.isGuestAt(node.heartbeat.getCell())) {
      Watermark.Visits.Builder visits = watermark.getVisitsBuilder();
      shardsOf(node)
          .map(shards::get)
          .filter(shard -> shard.isVisited)
          .forEach(shard -> visits.addShards(shard.id));
    }
    shardsOf(node).forEach(id -> watermark.addAllSalesInUse(shards.get(id).salesInUse.keySet()));
    watermark.addAllSalesRead(farReaders.salesIn(id -> shardsOf(node).anyMatch(it -> it == id)));
    if (stopping) {
      // The node may be handed a shard when the lane is no longer there to be asked.
      watermark.setCoversEveryShard(true);
      shards.all().forEach(shard -> report(watermark, shard, link, node, now));
    } else {
      for (GatewayHeartbeat.Owned owned : node.heartbeat.getOwnedList()) {
        report(watermark, shards.get(owned.getShard()), link, node, now);
      }
    }
    watermark.setRequestsSent(node.requests);
    watermark.setStarting(starting).setLeaving(starting || !wayIn || leaving).setStopping(stopping);
    link.send(Message.newBuilder().setWatermark(watermark).build());
  }

  private void report(
      Watermark.Builder watermark, ShardRoute shard, Link link, Listener node, long now) {
    NodeClock clock = node.clock;
    OptionalLong unlisted = shard.turnedAway.report(watermark::addSalesBuilder, clock, now);
    Map<String, Long> oldest = shard.bids.holdFrom(shard.turnedAway::lastAt);
    if (!oldest.isEmpty() || unlisted.isPresent() || shard.lease.isLost()) {
      var report =
          watermark.addShardsBuilder().setShard(shard.id).setLeaseLost(shard.lease.isLost());
      oldest.forEach((sale, from) -> report.putOldestBySale(sale, clock.earliest(from)));
      oldest.values().stream().reduce(Math::min).map(clock::earliest).ifPresent(report::setOldest);
      unlisted.ifPresent(at -> report.setTurnedAwayAt(clock.earliest(at)));
      batches.send(shard);
      report.setOldestUnsent(clock.earliest(Math.min(now, shard.bids.oldestNotSentOn(link))));
    }
  }

  /** Sends a request, and counts it for the next watermark. */
  void request(Link link, Request.Builder request) {
    Listener node = nodes.get(link);
    if (node != null) {
      node.requests++;
    }
    link.send(Message.newBuilder().setRequest(request).build());
  }

  /** When a bid was read, on its owner's clock. */
  BidDate date(Call bid, Link owner) {
    Listener node = nodes.get(owner);
    if (node == null) {
      return BidDate.UNKNOWN;
    }
    node.dated.put(bid.sale, loop.millis());
    long earliest = node.clock.earliest(bid.reading.from());
    // The bounds on the node's clock may not show a suspend yet.
    long latest = node.clock.latest(bid.reading.by()) + intake.suspendedFor();
    return node.clock.isEchoed() && latest - earliest <= DOUBT_MILLIS + node.distance().millis()
        ? new BidDate(earliest, BidDate.NONE, false)
        : new BidDate(latest, earliest, !node.clock.isEchoed());
  }

  /** Whether the link's node allows for its length. */
  boolean isFar(Link link) {
    Listener node = nodes.get(link);
    return node != null && node.distance().isFar();
  }

  boolean isLeaving() {
    return leaving;
  }

  void leaving() {
    leaving = true;
    announce();
  }

  void setStarting(boolean starting) {
    this.starting = starting;
    announce();
  }

  void setWayIn(boolean wayIn) {
    this.wayIn = wayIn;
    announce();
  }

  private void announce() {
    nodes.forEach(
        (link, node) -> {
          send(link, node);
          link.flush();
        });
  }

  void stopping() {
    stopping = true;
    leaving();
  }

  void closed(Link link) {
    Listener node = nodes.remove(link);
    closedFar.values().removeIf(old -> loop.millis() - old.heardAt >= Deadlines.SILENCE);
    if (node != null && node.distance().isFar()) {
      closedFar.put(link.peer(), node);
    }
  }
}
