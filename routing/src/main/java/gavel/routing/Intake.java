package gavel.routing;

import gavel.ports.Loop;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Dates a lane's bids, and knows of those that have reached it but not yet its router: the ones
 * that it has put aside, and any that lie unread in its sockets after a stall.
 */
public final class Intake {
  /** A busy lane's turns are shorter than this. */
  private static final long STALL_MILLIS = 500;

  /** After a stall, enough to accept a connection and to read its request. */
  private static final int CATCH_UP_TICKS = 3;

  /**
   * A bid that has been read, and must wait before it can be routed. It delays closes, but for no
   * longer than a routed bid can, and it moves no end. So its sender need not be known yet.
   */
  public final class Hold {
    private final Reading reading = reading();

    private Hold() {}

    /** Runs a step, and dates any bid that it routes from when this hold began. */
    public void resume(Runnable step) {
      resumed = isOver() ? null : reading;
      try {
        step.run();
      } finally {
        resumed = null;
        release();
      }
    }

    public void release() {
      holds.remove(this);
    }

    /** Whether the bid has waited too long to be waited for. */
    public boolean isOver() {
      return loop.millis() - reading.at() >= Calls.PATIENCE_MILLIS;
    }
  }

  private final Loop loop;
  private final SequencedSet<Hold> holds = new LinkedHashSet<>();
  private @Nullable Reading resumed;
  private long awakeAt;
  private long stalledAt;
  private int ticksToCatchUp;

  Intake(Loop loop) {
    this.loop = loop;
    awakeAt = loop.millis();
  }

  /** Call on reading a bid that cannot be routed at once. */
  public Hold hold() {
    Hold hold = new Hold();
    holds.add(hold);
    return hold;
  }

  /** The date of a bid that is being handled now. */
  Reading reading() {
    if (resumed != null) {
      return resumed;
    }
    long now = loop.millis();
    return new Reading(isCatchingUp(now) ? stalledAt : now, now);
  }

  /** When the oldest bid that has yet to be routed may have come, or {@code Long.MAX_VALUE}. */
  long oldest() {
    long oldest = isCatchingUp(loop.millis()) ? stalledAt : Long.MAX_VALUE;
    for (Hold hold : holds) {
      oldest = Math.min(oldest, hold.reading.from());
    }
    return oldest;
  }

  void tick() {
    long now = loop.millis();
    if (isCatchingUp(now)) {
      ticksToCatchUp--;
    }
    awakeAt = now;
    holds.removeIf(Hold::isOver);
  }

  /** Whether the lane has just stalled, so that its sockets may hold much that it has not read. */
  boolean isCatchingUp(long now) {
    if (now - awakeAt >= STALL_MILLIS) {
      stalledAt = awakeAt;
      awakeAt = now;
      ticksToCatchUp = CATCH_UP_TICKS;
    }
    return ticksToCatchUp > 0;
  }
}
