package gavel.gateway.stream;

import gavel.gateway.admission.Pressure;
import gavel.ports.Loop;
import java.util.ArrayDeque;

/**
 * Decides which of a lane's sockets is written next. A screen joins the queue when it falls behind
 * and is sent whatever is newest when it reaches the front, so under constant change the queue is a
 * cursor that rolls round the watchers, and no one is more than a lap behind.
 */
final class Sweeper {
  /** When a screen is written. */
  enum Turn {
    /** As soon as the input in hand has been read. */
    FIRST,
    /** After those that fell behind earlier. */
    IN_ORDER,
    /** In order, unless it belongs to a crowd that is still arriving. */
    UPDATE,
    /** In order among small audiences, which take turns with the rest, however slow those are. */
    BESIDE_CROWDS
  }

  /** How long a slice of the sweep may keep input waiting. */
  private static final long SLICE_NANOS = 1_000_000;

  /** After a long wait for its turn, a slice lasts for an eighth of that wait, up to this. */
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
  private final Abreast.Runner runner;
  private final Batch batch;
  private final Pressure input;
  private final StreamMetrics metrics;
  private final ArrayDeque<Screen> first = new ArrayDeque<>();
  private final Behind behind = new Behind();
  private final Pacer pacer;

  // A lambda that was first made in a storm would have the sweep compiled again just then.
  private final Runnable afterPause = this::planNextSlice;
  private final Runnable afterHold = this::recheck;

  private boolean firstPlanned;
  private boolean slicePlanned;
  private boolean recheckPlanned;
  private boolean held;
  private long heldSince;
  private long writingAt;
  private long slicePlannedAt;
  private boolean caughtUp = true;

  /** How much of the lower ranks' time the sweep has had its share for, or did not need. */
  private long lowerRanksMatched;

  Sweeper(Loop loop, Pressure input, Abreast.Runner runner, Batch batch, StreamMetrics metrics) {
    this.runner = runner;
    this.batch = batch;
    this.input = input;
    pacer = new Pacer(runner.lanes());
    this.loop = loop;
    this.metrics = metrics;
  }

  void add(Screen screen, Turn turn) {
    if (turn == Turn.FIRST) {
      if (!screen.queuedFirst) {
        screen.queuedFirst = true;
        first.add(screen);
        planFirst();
      }
    } else if (behind.add(screen, turn)) {
      planSlice();
    }
  }

  /** When the write in hand began, near enough, on the loop's clock. */
  long writingAt() {
    return writingAt;
  }

  /** Takes some new screens as probes. */
  void welcome(Screen screen) {
    behind.setCrowdArriving(input.isCrowdArriving());
    behind.welcome(screen);
    if (screen.number % Pacer.SOCKETS_A_PROBE == 0) {
      screen.probe = new Pacer.Probe();
      for (long millis : TIMING_MILLIS) {
        loop.schedule(millis * 1_000_000, () -> time(screen));
      }
    }
  }

  void ponged(Screen screen) {
    if (screen.probe != null) {
      pacer.answered(screen.probe, loop.nanos());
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

  private void awaitNetwork(long latest, Runnable rested) {
    long now = loop.nanos();
    if (latest - now > 0 && pacer.isBehind(now)) {
      loop.schedule(REST_RECHECK_NANOS, () -> awaitNetwork(latest, rested));
    } else {
      rested.run();
    }
  }

  private void time(Screen screen) {
    if (screen.ping(loop.nanos())) {
      add(screen, Turn.FIRST);
    }
  }

  private void planFirst() {
    if (!firstPlanned) {
      firstPlanned = true;
      loop.execute(this::writeFirst);
    }
  }

  private void planSlice() {
    if (!slicePlanned && behind.any()) {
      slicePlanned = true;
      slicePlannedAt = loop.nanos();
      if (caughtUp) {
        lowerRanksMatched = input.lowerRanksNanos();
      }
      loop.schedule(0, this::writeSlice);
    }
  }

  private void planNextSlice() {
    slicePlanned = false;
    planSlice();
  }

  private void writeFirst() {
    int writes = 0;
    writingAt = loop.nanos();
    while (!first.isEmpty()) {
      Screen screen = first.remove();
      screen.queuedFirst = false;
      writes += screen.write() ? 1 : 0;
    }
    batch.flush();
    firstPlanned = !first.isEmpty();
    if (firstPlanned) {
      loop.execute(this::writeFirst);
    }
    metrics.writes.inc(writes);
  }

  /**
   * Bids come first, but a lane that is full of them must not leave its watchers behind. Arrivals
   * get no more time than the sweep does, or twice as much for a crowd that has no prices at all.
   */
  private long sliceNanos(long waited) {
    long lowerRanks = input.lowerRanksNanos() - lowerRanksMatched;
    long share = input.isCrowdArriving() ? lowerRanks / 2 : lowerRanks;
    return Math.clamp(Math.max(waited / 8, share), SLICE_NANOS, LONGEST_SLICE_NANOS);
  }

  private void writeSlice() {
    long start = loop.nanos();
    long paced = held ? start - heldSince : 0;
    metrics.pacedSeconds.inc(paced / 1e9);
    behind.setCrowdArriving(input.isCrowdArriving());
    boolean isCrowd = behind.inCrowds() >= LapRate.CROWD;
    long length = sliceNanos(start - slicePlannedAt);
    held = pacer.isFull(start);
    int writes = 0;
    long now = start;
    for (; !held && behind.any() && now - start < length; now = loop.nanos()) {
      writingAt = now;
      Screen screen = behind.next();
      if (screen.probe != null && pacer.wantsPing() && screen.ping(now)) {
        pacer.sent(screen.probe);
        held = pacer.isFull(now);
      }
      writes += screen.write() ? 1 : 0;
    }
    batch.flush();
    now = loop.nanos();
    caughtUp = !behind.any();
    lowerRanksMatched = input.lowerRanksNanos();
    boolean isAhead = runner.isAheadAfter(writes, behind.inCrowds(), now);
    if (held) {
      slicePlanned = false;
      hold(now);
    } else if (isAhead) {
      loop.schedule(Abreast.PAUSE_NANOS, afterPause);
    } else {
      planNextSlice();
    }
    metrics.writes.inc(writes);
    metrics.sweepSeconds.inc((now - start) / 1e9);
    laps.swept(writes, behind.inCrowds(), now);
    if (isCrowd) {
      rate.swept(writes, paced + now - start);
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
