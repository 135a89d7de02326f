package gavel.routing;

import gavel.ports.Link;
import gavel.ports.Loop;
import gavel.protocol.wire.Beat;
import gavel.protocol.wire.Echo;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Request;
import gavel.protocol.wire.Watermark;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.IntFunction;

/**
 * Tells owners when each bid was read, and how far this lane's bids have been answered, so that no
 * lot closes on a bid that is still on its way.
 */
final class Watermarks {
  private static final long REPORT_MILLIS = 10_000;

  /** A date that is known this well is given in the bidder's favour, and a vaguer one as a span. */
  private static final long DOUBT_MILLIS = 100;

  private static final int MAX_UNLOCATED_SALES = 64;

  private static final class Listener {
    final NodeClock clock;
    Beat beat = Beat.getDefaultInstance();

    Listener(long now) {
      clock = new NodeClock(now);
    }
  }

  /** The bids whose shard is not known yet. */
  final OpenBids locating = new OpenBids();

  final Intake intake;

  private final Loop loop;
  private final IntFunction<Shard> shards;
  private final Map<Link, Listener> nodes = new LinkedHashMap<>();

  /** When a bid was last turned away, for sales whose shard was not known. The oldest is first. */
  private final SequencedMap<String, Long> unlocated = new LinkedHashMap<>();

  private final long lane;
  private final long gateway;
  private long leavingUntil = Long.MIN_VALUE;
  private boolean wayIn = true;
  private boolean stopping;

  Watermarks(Loop loop, long lane, long gateway, IntFunction<Shard> shards) {
    this.loop = loop;
    this.lane = lane;
    this.gateway = gateway;
    this.shards = shards;
    intake = new Intake(loop);
  }

  /** Call before acting on the beat, which may send bids on their way. */
  void answer(Link link, Beat beat) {
    if (!beat.hasClock()) {
      return;
    }
    Listener node = nodes.computeIfAbsent(link, _ -> new Listener(loop.millis()));
    node.beat = beat;
    node.clock.beat(beat.getClock(), loop.millis());
    send(link, node);
  }

  void echoed(Link link, Echo echo) {
    Listener node = nodes.get(link);
    if (node != null) {
      node.clock.echo(echo, loop.millis());
    }
  }

  private void send(Link link, Listener node) {
    long now = loop.millis();
    NodeClock clock = node.clock;
    var mark = Watermark.newBuilder().setLane(lane).setBeat(node.beat.getClock()).setSentAt(now);
    mark.getWallClockBuilder().setGateway(gateway).setTime(loop.wallMillis());
    Call unrouted = locating.oldest(call -> call.shard != null);
    long waiting =
        Math.min(intake.oldest(), unrouted == null ? Long.MAX_VALUE : unrouted.reading.from());
    if (waiting != Long.MAX_VALUE) {
      mark.setLocating(clock.earliest(waiting));
    }
    unlocated.values().removeIf(at -> at <= now - REPORT_MILLIS);
    unlocated.forEach(
        (sale, at) -> mark.addSalesBuilder().setSale(sale).setTurnedAwayAt(clock.earliest(at)));
    for (Beat.Owned owned : node.beat.getOwnedList()) {
      Shard shard = shards.apply(owned.getShard());
      Call oldest = shard.bids.oldest(_ -> false);
      boolean turnedAway = shard.turnedAwayAt > now - REPORT_MILLIS;
      if (oldest != null || turnedAway) {
        Watermark.Shard.Builder report = mark.addShardsBuilder().setShard(shard.id);
        if (oldest != null) {
          report.setOldest(clock.earliest(oldest.reading.from()));
        }
        if (turnedAway) {
          report.setTurnedAwayAt(clock.earliest(shard.turnedAwayAt));
        }
      }
    }
    mark.setLeaving(!wayIn || isLeaving()).setStopping(stopping);
    link.send(Message.newBuilder().setWatermark(mark).build());
  }

  /** Says in a bid's request when it was read. */
  void date(Request.Builder request, Call bid, Link owner) {
    Listener node = nodes.get(owner);
    if (node == null) {
      return;
    }
    long earliest = node.clock.earliest(bid.reading.from());
    long latest = node.clock.latest(bid.reading.at());
    if (node.clock.isEchoed() && latest - earliest <= DOUBT_MILLIS) {
      request.setReadAt(earliest);
    } else {
      request.setReadAt(latest).setPerhapsFrom(earliest).setBeforeEcho(!node.clock.isEchoed());
    }
  }

  /** Notes that a bid was turned away before its sale's shard was known. */
  void turnedAway(String sale) {
    unlocated.putLast(sale, loop.millis());
    if (unlocated.size() > MAX_UNLOCATED_SALES) {
      unlocated.pollFirstEntry();
    }
  }

  boolean isLeaving() {
    return loop.millis() < leavingUntil;
  }

  /** Says that the lane takes no new clients before this time. */
  void leaving(long until) {
    leavingUntil = Math.max(leavingUntil, until);
    announce();
  }

  /** Takes clients again at once, unless the lane is leaving for good. */
  void recalled() {
    if (isLeaving() && leavingUntil != Long.MAX_VALUE) {
      leavingUntil = Long.MIN_VALUE;
      announce();
    }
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
    leaving(Long.MAX_VALUE);
  }

  void closed(Link link) {
    nodes.remove(link);
  }
}
