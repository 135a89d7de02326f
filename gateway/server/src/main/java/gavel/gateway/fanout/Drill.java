package gavel.gateway.fanout;

/**
 * Measures a lane before its first storm. It sweeps beats round its own pages, lap after lap, until
 * {@link SweepRate} has a sample. That meets what a storm meets: the sealing, the network, the
 * pacer, and a host's quota. See journal/steering-to-broadcasters.md.
 */
public final class Drill {
  /** A machine is measured this often while its audience is new, and then seldom. */
  private static final long SOON_MILLIS = 1_500;

  private static final long SELDOM_MILLIS = 30_000;

  /** An audience that has changed by this factor is new. */
  private static final double CHANGE = 1.2;

  /** More pages coming and going in a second make a machine seem slow, and so lose it more. */
  private static final int MOST_TURNOVER = 100;

  /** However few its pages see their screens, a drill ends. */
  private static final int MOST_LAPS = 20;

  private final Fanout lane;
  private long lastAt = Long.MIN_VALUE / 2;
  private long lookedAt;
  private long changesSeen;
  private int audience;
  private int owed;
  private int lapsLeft;
  private long samplesBefore;

  Drill(Fanout lane) {
    this.lane = lane;
  }

  /** Call on any one lane, about once a second while all are calm. */
  public boolean isDue() {
    long now = lane.loop.millis();
    boolean isSettled =
        1000 * (lane.seats.changes() - changesSeen) <= MOST_TURNOVER * (now - lookedAt);
    changesSeen = lane.seats.changes();
    lookedAt = now;
    int seated = lane.seats.count();
    if (seated > CHANGE * audience || audience > CHANGE * seated) {
      audience = seated;
      owed = SweepRate.SAMPLES_KEPT;
    }
    return isSettled
        && seated >= LapRate.CROWD
        && now - lastAt >= (owed > 0 ? SOON_MILLIS : SELDOM_MILLIS);
  }

  /** Call on every lane at once, since they share the machine. */
  public void start() {
    lastAt = lane.loop.millis();
    owed = Math.max(0, owed - 1);
    lapsLeft = MOST_LAPS;
    samplesBefore = lane.sweeper.rate.samples();
    lap();
  }

  private void lap() {
    boolean goesOn =
        lapsLeft-- > 0 && lane.sweeper.rate.samples() == samplesBefore && !lane.calm.isStorming();
    if (goesOn) {
      lane.seats.forEach(Screen::beatNow);
      lane.sweeper.timeUntilCaughtUp(this::lap);
    }
  }
}
