package gavel.gateway.fanout;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.IntSummaryStatistics;

/**
 * A short load test of a lane. It sweeps beats round its own pages, lap after lap, and times that
 * by the clock. So it meets what a storm meets: the sealing, the network, the pacer, and what the
 * host takes. Storms themselves differ too much to compare machines by. See
 * journal/sharing-by-speed.md.
 */
public final class Drill {
  /** A shorter one mostly measures the allowance that a host gives after a rest. */
  private static final long NANOS = 750_000_000;

  /** A machine is measured this often while its audience or its speed is new, and then seldom. */
  private static final long SOON_MILLIS = 2_500;

  private static final long SELDOM_MILLIS = 20_000;

  private static final int SAMPLES_KEPT = 4;

  /** One sample says nothing of its own error. */
  private static final int LEAST_SAMPLES = 2;

  /** An audience or a speed that has changed by this factor is new. */
  private static final double CHANGE = 1.3;

  /** A much smaller audience fitted the caches, so its samples flatter the machine. */
  private static final int OUTGROWN = 2;

  /** More pages coming and going in a second make a machine seem slow, and so lose it more. */
  private static final int MOST_TURNOVER = 100;

  /** Each lap wakes every phone, and a machine whose laps are this quick has room anyway. */
  private static final int MOST_LAPS = 8;

  private record Sample(int speed, int audience) {}

  /** The lane's clock and counts at one moment. */
  private record Mark(long nanos, long beats, long turnover) {}

  private final Fanout lane;
  private final Deque<Sample> samples = new ArrayDeque<>();
  private volatile Speed speed = Speed.UNKNOWN;
  private long lastAt = Long.MIN_VALUE / 2;
  private Mark looked = new Mark(0, 0, 0);
  private long beats;
  private int audience;
  private int owed;

  Drill(Fanout lane) {
    this.lane = lane;
  }

  /** For any thread. */
  public Speed speed() {
    return speed;
  }

  /** Whether its speed is that of a much smaller audience, as it is while a crowd arrives. */
  public boolean isOutgrown() {
    return !samples.isEmpty() && isOutgrown(samples.getLast());
  }

  private boolean isOutgrown(Sample sample) {
    return OUTGROWN * sample.audience() < lane.seats.count();
  }

  /** Call on any one lane, about once a second while all are calm. */
  public boolean isDue() {
    boolean isSettled = isSettledSince(looked);
    looked = mark();
    int seated = lane.seats.count();
    if (differ(seated, audience)) {
      audience = seated;
      owed = SAMPLES_KEPT;
    }
    return isSettled
        && seated >= LapRate.CROWD
        && lane.loop.millis() - lastAt >= (owed > 0 ? SOON_MILLIS : SELDOM_MILLIS);
  }

  /** Call on every lane at once, since they share the machine. */
  public void start() {
    lastAt = lane.loop.millis();
    lap(mark(), MOST_LAPS);
  }

  private void lap(Mark began, int lapsLeft) {
    if (lane.calm.isStorming()) {
      return;
    }
    if (lapsLeft > 0 && lane.loop.nanos() - began.nanos() < NANOS) {
      lane.seats.forEach(screen -> beats += screen.beatNow() ? 1 : 0);
      lane.sweeper.timeUntilCaughtUp(() -> lap(began, lapsLeft - 1));
    } else if (isSettledSince(began)) {
      Mark ended = mark();
      long nanos = Math.max(1, ended.nanos() - began.nanos());
      keep((int) (SweepRate.GOOD_LAP_NANOS * (ended.beats() - began.beats()) / nanos));
    }
  }

  private void keep(int measured) {
    int seated = lane.seats.count();
    owed = owed == 0 && differ(measured, speed.mean()) ? SAMPLES_KEPT - 1 : Math.max(0, owed - 1);
    samples.removeIf(this::isOutgrown);
    samples.add(new Sample(Math.max(1, measured), seated));
    if (samples.size() > SAMPLES_KEPT) {
      samples.remove();
    }
    IntSummaryStatistics all = samples.stream().mapToInt(Sample::speed).summaryStatistics();
    // A slow machine that became unknown again would be sent pages, which put off its drills.
    if (samples.size() >= LEAST_SAMPLES || speed.mean() > 0) {
      speed = new Speed(all.getMin(), (int) all.getAverage(), all.getMax());
    }
  }

  private boolean isSettledSince(Mark then) {
    Mark now = mark();
    // A few pages come and go however short the time.
    double seconds = Math.max(1, (now.nanos() - then.nanos()) / 1e9);
    return now.turnover() - then.turnover() <= MOST_TURNOVER * seconds;
  }

  private Mark mark() {
    return new Mark(lane.loop.nanos(), beats, lane.seats.changes());
  }

  private static boolean differ(int one, int other) {
    return one > CHANGE * other || other > CHANGE * one;
  }
}
