package gavel.gateway.fanout;

import java.util.ArrayList;
import java.util.List;

/**
 * Keeps a sweep from writing faster than the network carries. TCP cannot: each connection sends one
 * packet a lap, so none of them sees the queue that they fill together. Once that overflows, lost
 * packets cost watchers seconds, and receipts wait in the same queue.
 *
 * <p>This is one congestion window for all of a lane's sockets, counted in pings, which a sample of
 * them get along with their states. One pong is taken to show that all earlier writes have left the
 * queue. That holds only roughly where flows are spread over several, so the window is kept small.
 */
final class Pacer {
  static final int SOCKETS_A_PROBE = 64;

  /** With fewer, each slow client would hold up the sweep. */
  private static final int LEAST_QUEUED = 2;

  /** A pong costs as much as several writes, so an empty queue earns this many probes a pass. */
  private static final int PASSES = 3;

  /** How long an overdue ping may hold the sweep up. */
  static final long TIMEOUT_NANOS = 50_000_000;

  /**
   * Until it is measured, a path is taken to carry 40,000 writes a second, and never under half.
   */
  private static final long FIRST_NANOS_A_PING = 25_000L * SOCKETS_A_PROBE;

  /** A ping that is later than this says more about its client than about the network. */
  private static final long ABANDONED_NANOS = 1_000_000_000;

  private static final int PACKET_BYTES = 1_400;

  /** The most that one ping stands for, however long none has gone. */
  private static final double HEAVIEST = 16;

  private static final long MOST_SLACK_NANOS = 10_000_000;
  private static final long UNKNOWN = Long.MAX_VALUE;

  /** One sampled socket. It counts only once its client has shown that it answers pings. */
  static final class Probe {
    private long shortestTrip = UNKNOWN;
    private long pingedAt;
    private boolean awaited;

    /** How many pings it counts as: more than one if the writes before it took several packets. */
    private double weight;

    /** Returns whether to send a ping, of which only one is out at a time. */
    boolean ping(long now) {
      if (awaited) {
        return false;
      }
      awaited = true;
      pingedAt = now;
      return true;
    }

    boolean isAwaited() {
      return awaited;
    }

    /** A long path gets some slack, for delay that is not ours to cure. */
    private long overdueBy(long now) {
      return now - pingedAt - shortestTrip - Math.min(shortestTrip / 4, MOST_SLACK_NANOS);
    }
  }

  /** Oldest first. */
  private final List<Probe> inFlight = new ArrayList<>();

  /** The part of the window that is meant to be waiting in the queue. */
  private final int queued;

  /** What a full queue must drain to. A sweep that went on at each pong would only trickle. */
  private final int resuming;

  private boolean full;

  /** The part of the window that the path holds without queueing. */
  private double path;

  /** The usual round trip of the pongs that move the window on. Negative until first used. */
  private double trip = -1;

  /** When the pings so far would have left, were they spread evenly over the round trip. */
  private long spreadUntil;

  private int passes = PASSES;

  /** Since the last ping, beyond one for each write. */
  private long morePackets;

  Pacer(int lanes, Bursts bursts) {
    queued = Math.max(LEAST_QUEUED, bursts.queuedPings() / lanes);
    resuming = Math.min(queued, bursts.resumingPings());
  }

  /** Notes any write. A page with many changed lots gets several packets at a time. */
  void wrote(int bytes) {
    morePackets += bytes / PACKET_BYTES;
  }

  /** Whether the probe that the sweep has reached should be pinged. */
  boolean wantsPing() {
    if (passes == 0 || morePackets >= SOCKETS_A_PROBE) {
      return true;
    }
    passes--;
    return false;
  }

  /** Notes a ping that went with a write of the sweep. */
  void sent(Probe probe) {
    if (probe.shortestTrip == UNKNOWN) {
      return;
    }
    if (trip < 0) {
      trip = probe.shortestTrip;
      path = trip / FIRST_NANOS_A_PING;
      spreadUntil = probe.pingedAt;
    }
    probe.weight = Math.min(HEAVIEST, 1 + (double) morePackets / SOCKETS_A_PROBE);
    morePackets = 0;
    inFlight.add(probe);
    spreadUntil = Math.max(spreadUntil, probe.pingedAt) + (long) (probe.weight * spacing());
  }

  void answered(Probe probe, long now) {
    if (!probe.awaited) {
      return;
    }
    probe.awaited = false;
    probe.shortestTrip = Math.min(probe.shortestTrip, now - probe.pingedAt);
    int through = inFlight.indexOf(probe) + 1;
    if (through > 0) {
      double before = load();
      inFlight.subList(0, through).clear();
      trip += (probe.shortestTrip - trip) / 8;
      adjust(before, before - load(), now);
      path = Math.max(path, leastPath(trip));
      passes = inFlight.isEmpty() ? PASSES : 0;
    }
  }

  /** Whether more writes now would only queue behind those in flight. */
  boolean isFull(long now) {
    full = queuesMoreThan(full ? resuming : queued, now);
    return full;
  }

  private boolean queuesMoreThan(int pings, long now) {
    if (load() > path + pings) {
      for (int i = inFlight.size() - 1; i >= 0; i--) {
        if (inFlight.get(i).overdueBy(now) >= TIMEOUT_NANOS) {
          inFlight.remove(i);
        }
      }
    }
    double load = inFlight.size() < LEAST_QUEUED ? 0 : load();
    return (load > path + pings && load > leastPath(nearestTrip()) + pings)
        || (load > pings && spreadUntil - now > pings * spacing());
  }

  private double load() {
    double load = 0;
    for (int i = 0; i < inFlight.size(); i++) {
      load += inFlight.get(i).weight;
    }
    return load;
  }

  /** Whether earlier writes are still in the queue. */
  boolean isBehind(long now) {
    for (Probe probe : inFlight) {
      if (probe.overdueBy(now) > 0 && probe.overdueBy(now) < ABANDONED_NANOS) {
        return true;
      }
    }
    return false;
  }

  private static double leastPath(double trip) {
    return trip / FIRST_NANOS_A_PING / 2;
  }

  /** No pong is due sooner, so a run of far or slow clients needs a window to match. */
  private double nearestTrip() {
    long nearest = UNKNOWN;
    for (Probe probe : inFlight) {
      nearest = Math.min(nearest, probe.shortestTrip);
    }
    return (double) nearest;
  }

  /** On a long path, a whole window sent at once would overflow the queue by itself. */
  private long spacing() {
    return (long) (0.8 * trip / (path + queued));
  }

  /** As in TCP Vegas: over a round trip, the window moves by what the queue lacks or has spare. */
  private void adjust(double before, double through, long now) {
    double lacking = queued;
    for (Probe probe : inFlight) {
      lacking -= probe.overdueBy(now) > 0 ? probe.weight : 0;
    }
    // A window that is not what limits the sweep has no reason to grow.
    if (lacking < 0 || before > path + queued / 2.0) {
      path += lacking * through / before;
    }
  }
}
