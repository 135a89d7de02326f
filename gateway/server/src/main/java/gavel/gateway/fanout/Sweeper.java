package gavel.gateway.fanout;

import gavel.gateway.admission.Pressure;
import gavel.gateway.metrics.FanoutMetrics;
import gavel.ports.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of a lane's sockets is written next. A recipient joins the queue when it falls
 * behind and is sent whatever is newest when it reaches the front, so under constant change the
 * queue is a cursor that rolls round the watchers, and no one is more than a lap behind.
 */
final class Sweeper {
  /** After a long wait, a slice lasts for an eighth of that wait, up to this. */
  private static final long LONGEST_SLICE_NANOS = 50_000_000;

  /** A lot's audience rests between states, for this long a watcher up to a limit. */
  private static final long REST_NANOS_A_WATCHER = 50_000;

  private static final long USUAL_REST_NANOS = 16_000_000;

  /** The limit while the network is behind. */
  private static final long LONGEST_REST_NANOS = 100_000_000;

  /** A new probe's round trip is timed a few times, since it may have arrived in a crowd. */
  private static final long[] TIMING_MILLIS = {200, 1_000, 2_500, 6_000, 15_000};

  private static final long RECHECK_NANOS = 1_000_000;
  private static final long REST_RECHECK_NANOS = 4_000_000;

  final SweepRate rate = new SweepRate();
  final LapRate laps = new LapRate();

  private final Loop loop;
  private final LaneBalance.Lane balance;
  private final WriteBuffer buffer;
  private final Pressure input;
  private final FanoutMetrics metrics;
  private final Express express;
  private final SweepQueue queue = new SweepQueue();
  private final Pacer pacer;
  private final long[] welcomed = new long[Seats.GROUPS];

  // A lambda that was first made in a storm would have the sweep compiled again just then.
  private final Runnable afterPause = this::planNextSlice;
  private final Runnable slice = this::writeSlice;
  private final Runnable afterInput = this::queueSlice;
  private final Runnable afterHold = this::recheck;

  /** Set during a lap of a {@link Drill}. */
  private @Nullable Runnable afterLap;

  private boolean slicePlanned;
  private boolean recheckPlanned;
  private boolean held;
  private long heldSince;
  private long writingAt;
  private long slicePlannedAt;
  private boolean caughtUp = true;

  /** How much of the lower ranks' time the sweep has had its share for, or did not need. */
  private long lowerRanksMatched;

  Sweeper(
      Loop loop,
      Pressure input,
      LaneBalance.Lane balance,
      WriteBuffer buffer,
      FanoutMetrics metrics) {
    this.balance = balance;
    this.buffer = buffer;
    this.input = input;
    pacer = new Pacer(balance.lanes(), buffer.bursts());
    this.loop = loop;
    this.metrics = metrics;
    express = new Express(loop, buffer, metrics, () -> writingAt = loop.nanos());
  }

  void add(Recipient recipient, Priority priority) {
    if (priority == Priority.FIRST) {
      express.addFirst(recipient);
    } else if (priority == Priority.BRIEF) {
      express.addBrief(recipient);
    } else if (priority == Priority.SOON) {
      express.addSoon(recipient);
    } else if (queue.add(recipient, priority)) {
      planSlice();
    }
  }

  /** When the write in hand began, near enough, on the loop's clock. */
  long writingAt() {
    return writingAt;
  }

  /** Call with the size of each write. */
  void wrote(int bytes) {
    pacer.wrote(bytes);
  }

  /** Takes some new recipients as probes. */
  void welcome(Recipient recipient) {
    queue.setCrowdArriving(input.isCrowdArriving());
    queue.welcome(recipient);
    // Counted by group, so that a lap meets them evenly. Groups start apart, so small ones have
    // some.
    if ((++welcomed[recipient.group] + recipient.group) % Pacer.SOCKETS_A_PROBE == 0) {
      recipient.probe = new Pacer.Probe();
      for (long millis : TIMING_MILLIS) {
        loop.schedule(millis * 1_000_000, () -> time(recipient));
      }
    }
  }

  void ponged(Recipient recipient) {
    if (recipient.probe != null) {
      pacer.answered(recipient.probe, loop.nanos());
      planSlice();
    }
  }

  /**
   * Calls back when an audience that has just been queued may be queued again. A small one never
   * fills the pacer's window, and would otherwise be lapped as fast as the lane can write.
   */
  void rest(int audience, Runnable rested) {
    long latest = loop.nanos() + LONGEST_REST_NANOS;
    long usual = Math.min(audience * REST_NANOS_A_WATCHER, USUAL_REST_NANOS);
    loop.schedule(usual, () -> awaitNetwork(latest, rested));
  }

  /**
   * Counts the sweep towards its rate, however short the queue, and calls back once that is empty.
   */
  void timeUntilCaughtUp(Runnable then) {
    afterLap = queue.any() ? then : null;
  }

  private void awaitNetwork(long latest, Runnable rested) {
    long now = loop.nanos();
    if (latest - now > 0 && pacer.isBehind(now)) {
      loop.schedule(REST_RECHECK_NANOS, () -> awaitNetwork(latest, rested));
    } else {
      rested.run();
    }
  }

  private void time(Recipient recipient) {
    if (recipient.ping(loop.nanos())) {
      add(recipient, Priority.FIRST);
    }
  }

  private void planSlice() {
    if (!slicePlanned && queue.any()) {
      slicePlanned = true;
      slicePlannedAt = loop.nanos();
      if (caughtUp) {
        lowerRanksMatched = input.lowerRanksNanos();
      }
      loop.schedule(0, afterInput);
    }
  }

  /** Whether a crowd is waiting for it. */
  boolean isBehind() {
    return queue.inCrowds() >= LapRate.CROWD;
  }

  /** The input that has just been read leaves bids and receipts to be sent, and those go first. */
  private void queueSlice() {
    loop.execute(slice);
  }

  private void planNextSlice() {
    slicePlanned = false;
    planSlice();
  }

  /**
   * Bids come first, but a lane that is full of them must not leave its watchers behind. Arrivals
   * get no more time than the sweep does, or twice as much for a crowd that has no prices at all.
   */
  private long sliceNanos(long waited) {
    long lowerRanks = input.lowerRanksNanos() - lowerRanksMatched;
    long share = input.isCrowdArriving() ? lowerRanks / 2 : lowerRanks;
    return Math.clamp(
        Math.max(waited / 8, share), buffer.bursts().sliceNanos(), LONGEST_SLICE_NANOS);
  }

  private void writeSlice() {
    long start = loop.nanos();
    long paced = held ? start - heldSince : 0;
    metrics.pacedSeconds.inc(paced / 1e9);
    queue.setCrowdArriving(input.isCrowdArriving());
    boolean isCrowd = isBehind();
    long length = sliceNanos(start - slicePlannedAt);
    held = pacer.isFull(start);
    int writes = 0;
    long now = start;
    for (; !held && queue.any() && now - start < length; now = loop.nanos()) {
      writingAt = now;
      Recipient recipient = queue.next();
      if (recipient.probe != null && pacer.wantsPing() && recipient.ping(now)) {
        pacer.sent(recipient.probe);
        held = pacer.isFull(now);
      }
      writes += recipient.write() ? 1 : 0;
    }
    buffer.flush();
    now = loop.nanos();
    caughtUp = !queue.any();
    lowerRanksMatched = input.lowerRanksNanos();
    boolean isAhead = balance.isAheadAfter(writes, queue.inCrowds(), now);
    if (held) {
      slicePlanned = false;
      hold(now);
    } else if (isAhead) {
      loop.schedule(LaneBalance.PAUSE_NANOS, afterPause);
    } else {
      planNextSlice();
    }
    metrics.writes.inc(writes);
    metrics.sweepSeconds.inc((now - start) / 1e9);
    Runnable drill = afterLap;
    laps.swept(writes, drill == null ? queue.inCrowds() : 0, now);
    if (isCrowd || drill != null) {
      rate.swept(writes, paced + now - start);
    }
    if (drill != null && caughtUp) {
      afterLap = null;
      drill.run();
    }
  }

  /** A pong normally ends the wait, but so may the passing of time. */
  private void hold(long now) {
    heldSince = now;
    if (!recheckPlanned) {
      recheckPlanned = true;
      loop.schedule(RECHECK_NANOS, afterHold);
    }
  }

  private void recheck() {
    recheckPlanned = false;
    planSlice();
  }
}
