package gavel.ports;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Starts jobs in order, and none while too many bytes of them are under way, so that they go only
 * as fast as they are finished. Any thread may use it.
 */
public final class ByteTurns {
  /** A turn ends by then, so that a shard which is down holds up no other for long. */
  private static final int TURN_MILLIS = 1_000;

  /** Time is counted in these, and a stall as one, since a job cannot be finished in it. */
  private static final int STEP_MILLIS = 50;

  /** A job that takes this long shows that those who do them are behind. */
  private static final int SLOW_MILLIS = 500;

  private final int maxRunningBytes;
  private final int maxWaitingBytes;
  private final int restMillis;
  private final SequencedSet<Turn> waiting = new LinkedHashSet<>();
  private int waitingBytes;
  private int runningBytes;

  /** How many have their turns but have yet to start, and must not be overtaken. */
  private int starting;

  /** A slow job's turn lasts {@code restMillis} beyond its end, which leaves time for others. */
  public ByteTurns(int maxRunningBytes, int maxWaitingBytes, int restMillis) {
    this.restMillis = restMillis;
    this.maxRunningBytes = maxRunningBytes;
    this.maxWaitingBytes = maxWaitingBytes;
  }

  /**
   * Call it on the loop, which runs one of the two, now or within {@code waitMillis}.
   *
   * @param start is given what ends the turn
   */
  public void take(
      Loop loop, int bytes, long waitMillis, Consumer<Runnable> start, Runnable refuse) {
    admit(new Turn(loop, bytes, new Job(start, refuse)), waitMillis).run();
  }

  private synchronized Runnable admit(Turn turn, long waitMillis) {
    if (runningBytes < maxRunningBytes) {
      runningBytes += turn.bytes;
      return starting++ == 0 ? turn::start : () -> turn.loop.execute(turn::start);
    }
    if (waitingBytes >= maxWaitingBytes) {
      return turn.job.refuse();
    }
    waiting.add(turn);
    waitingBytes += turn.bytes;
    return () -> turn.loop.schedule(waitMillis * 1_000_000, turn::refuseIfWaiting);
  }

  private synchronized boolean stopWaiting(Turn turn) {
    boolean waited = waiting.remove(turn);
    waitingBytes -= waited ? turn.bytes : 0;
    return waited;
  }

  private synchronized void end(Turn turn) {
    runningBytes -= turn.bytes;
    turn.bytes = 0;
    while (runningBytes < maxRunningBytes && !waiting.isEmpty()) {
      Turn next = waiting.getFirst();
      stopWaiting(next);
      runningBytes += next.bytes;
      starting++;
      next.loop.execute(next::start);
    }
  }

  private record Job(Consumer<Runnable> start, Runnable refuse) {
    static final Job STARTED = new Job(_ -> {}, () -> {});
  }

  private final class Turn {
    final Loop loop;
    int bytes;

    /** It is let go at its start, or the turn's timers would keep its bytes on the heap. */
    Job job;

    Turn(Loop loop, int bytes, Job job) {
      this.loop = loop;
      this.bytes = bytes;
      this.job = job;
    }

    void start() {
      synchronized (ByteTurns.this) {
        starting--;
      }
      Consumer<Runnable> start = job.start();
      job = Job.STARTED;
      long began = loop.millis();
      endAfter(TURN_MILLIS);
      start.accept(() -> endAfter(loop.millis() - began < SLOW_MILLIS ? 0 : restMillis));
    }

    private void endAfter(int millis) {
      if (millis <= 0 || bytes == 0) {
        end(this);
      } else {
        loop.schedule(STEP_MILLIS * 1_000_000L, () -> endAfter(millis - STEP_MILLIS));
      }
    }

    void refuseIfWaiting() {
      if (stopWaiting(this)) {
        job.refuse().run();
      }
    }
  }
}
