package gavel.ledger.clocks;

import gavel.ports.Deadlines;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * A shard clock's recent steps forward. Each may make up for time that the monotonic clock lost, as
 * in a suspend. Lanes date bids on that clock, so a date from before a step comes out late by the
 * step, and so does a later one from a lane that has yet to learn of the loss.
 */
final class ClockSteps {
  /** Lanes keep up with smaller steps, which a slewed clock makes all the time. */
  private static final long SMALL_MILLIS = 20;

  /** No lane keeps a date for longer. */
  private static final long FORGET_MILLIS = Deadlines.LAST_WORD;

  /** It can affect dates up to {@code until}, on the loop's clock. */
  private record Step(long millis, long until) {}

  private final Deque<Step> steps = new ArrayDeque<>();

  void add(long millis, long now) {
    // The rules give a longer step back.
    if (millis < Deadlines.GAP) {
      // A lane that takes longer to learn has lost its lease.
      steps.add(new Step(millis, millis > SMALL_MILLIS ? now + millis + Deadlines.SILENCE : now));
    }
  }

  void forgetOld(long now) {
    while (!steps.isEmpty() && steps.getFirst().until() < now - FORGET_MILLIS) {
      steps.removeFirst();
    }
  }

  /** The most by which they make this date late. */
  long lateness(long date) {
    long millis = 0;
    for (Step step : steps) {
      millis += date <= step.until() ? step.millis() : 0;
    }
    return millis;
  }
}
