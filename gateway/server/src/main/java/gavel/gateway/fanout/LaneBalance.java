package gavel.gateway.fanout;

import java.util.List;
import java.util.stream.Stream;

/**
 * Keeps the sweeps of a gateway's lanes equally fast. The kernel's network work can take most of
 * one core, and Linux then leaves one busy lane there for good. If a lane that is well ahead
 * pauses, its idle core pulls the starved one over, and so they take turns on the better core.
 */
public final class LaneBalance {
  static final long WINDOW_NANOS = 10_000_000;
  static final long PAUSE_NANOS = 3_000_000;

  /** A shorter queue is swept in about a window, even by a starved lane. */
  private static final int CROWD = 500;

  private static final double WELL_AHEAD = 1.5;

  private final List<Lane> sweeps;

  public LaneBalance(int lanes) {
    sweeps = Stream.generate(Lane::new).limit(lanes).toList();
  }

  public Lane of(int lane) {
    return sweeps.get(lane);
  }

  /** One lane's sweep. Its methods are for that lane's thread. */
  public final class Lane {
    /** How far it has gone round its queue, in all. */
    private volatile double laps;

    private volatile boolean hasCrowd;
    private double[] lapsAtLook = {};
    private long lookedAt;

    int lanes() {
      return sweeps.size();
    }

    /** Notes a slice of the sweep, and returns whether to pause before the next. */
    boolean isAheadAfter(int writes, int stillQueued, long now) {
      boolean crowd = stillQueued >= CROWD;
      double before = laps;
      laps = crowd ? before + (double) writes / stillQueued : before;
      hasCrowd = crowd;
      if (!crowd || (lapsAtLook.length > 0 && now - lookedAt < WINDOW_NANOS)) {
        return false;
      }
      lookedAt = now;
      double[] then = lapsAtLook;
      lapsAtLook = new double[sweeps.size()];
      for (int i = 0; i < lapsAtLook.length; i++) {
        lapsAtLook[i] = sweeps.get(i).laps;
      }
      if (then.length != lapsAtLook.length) {
        return false;
      }
      double mine = laps - then[sweeps.indexOf(this)];
      for (int i = 0; i < then.length; i++) {
        if (sweeps.get(i).hasCrowd && mine > WELL_AHEAD * (lapsAtLook[i] - then[i])) {
          return true;
        }
      }
      return false;
    }
  }
}
