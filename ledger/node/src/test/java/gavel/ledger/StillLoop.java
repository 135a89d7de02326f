package gavel.ledger;

import gavel.ports.Loop;

/** A loop that runs nothing, and whose time moves only when a test moves it. */
final class StillLoop implements Loop {
  long millis;
  Runnable lastScheduled = () -> {};
  long lastDelayMillis;

  @Override
  public long nanos() {
    return millis * 1_000_000;
  }

  @Override
  public long wallMillis() {
    throw new AssertionError("nothing here may rest on one machine's wall clock");
  }

  @Override
  public void execute(Runnable task) {}

  @Override
  public void schedule(long delayNanos, Runnable task) {
    lastScheduled = task;
    lastDelayMillis = delayNanos / 1_000_000;
  }
}
