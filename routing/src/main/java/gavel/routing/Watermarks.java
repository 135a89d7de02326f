package gavel.routing;

import gavel.ports.Link;
import gavel.ports.Loop;
import gavel.protocol.wire.Beat;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Request;
import gavel.protocol.wire.Watermark;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * Tells owners when each bid was read, and how far this lane's bids have been answered, so that no
 * lot closes on a bid that is still on its way.
 */
final class Watermarks {
  private static final long REPORT_MILLIS = 10_000;

  /** A node's clock as this lane knows it: by the quickest recent beat, so never ahead. */
  private static final class NodeClock {
    private static final long PERIOD_MILLIS = 2000;

    Beat last = Beat.getDefaultInstance();
    private long best = Long.MIN_VALUE;
    private long bestBefore = Long.MIN_VALUE;
    private long periodEnds = Long.MIN_VALUE;

    void heard(Beat beat, long now) {
      last = beat;
      if (now >= periodEnds) {
        periodEnds = now + PERIOD_MILLIS;
        bestBefore = best;
        best = Long.MIN_VALUE;
      }
      best = Math.max(best, beat.getClock() - now);
    }

    long at(long local) {
      return local + Math.max(best, bestBefore);
    }
  }

  /** The bids whose shard is not known yet. */
  final OpenBids locating = new OpenBids();

  private final Loop loop;
  private final IntFunction<Shard> shards;
  private final Map<Link, NodeClock> clocks = new LinkedHashMap<>();
  private final long lane;
  private boolean stopping;

  Watermarks(Loop loop, IntFunction<Shard> shards) {
    this.loop = loop;
    this.shards = shards;
    // No two lanes start in the same nanosecond of both clocks.
    lane = loop.nanos() ^ Long.reverse(loop.wallMillis());
  }

  /** Call before acting on the beat, which may send bids on their way. */
  void answer(Link link, Beat beat, boolean spare) {
    if (!beat.hasClock()) {
      return;
    }
    NodeClock clock = clocks.computeIfAbsent(link, _ -> new NodeClock());
    clock.heard(beat, loop.millis());
    send(link, clock, spare);
  }

  private void send(Link link, NodeClock clock, boolean spare) {
    long now = loop.millis();
    Beat beat = clock.last;
    var mark = Watermark.newBuilder().setLane(lane).setBeat(beat.getClock());
    Call unlocated = locating.oldest(call -> call.shard != null);
    if (unlocated != null) {
      mark.setLocating(clock.at(unlocated.madeAt));
    }
    for (Beat.Owned owned : beat.getOwnedList()) {
      Shard shard = shards.apply(owned.getShard());
      Call oldest = shard.bids.oldest(_ -> false);
      boolean turnedAway = shard.turnedAwayAt > now - REPORT_MILLIS;
      if (oldest != null || turnedAway) {
        Watermark.Shard.Builder report = mark.addShardsBuilder().setShard(shard.id);
        if (oldest != null) {
          report.setOldest(clock.at(oldest.madeAt));
        }
        if (turnedAway) {
          report.setTurnedAwayAt(clock.at(shard.turnedAwayAt));
        }
      }
    }
    link.send(
        Message.newBuilder().setWatermark(mark.setSpare(spare).setStopping(stopping)).build());
  }

  /** Says in a bid's request when it was read. */
  void date(Request.Builder request, Call bid, Link owner) {
    NodeClock clock = clocks.get(owner);
    if (clock != null) {
      request.setReadAt(clock.at(bid.madeAt));
    }
  }

  void stopping() {
    stopping = true;
    clocks.forEach(
        (link, clock) -> {
          send(link, clock, false);
          link.flush();
        });
  }

  void closed(Link link) {
    clocks.remove(link);
  }
}
