package gavel.ledger;

import gavel.ports.Loop;
import java.util.OptionalLong;

/** A loop that runs nothing, and whose time moves only when a test moves it. */
public final class StillLoop implements Loop {
  public long millis;
  public OptionalLong wall = OptionalLong.empty();
  public Runnable lastScheduled = () -> {};
  public long lastDelayMillis;

  @Override
  public long nanos() {
    return millis * 1_000_000;
  }

  @Override
  public long wallMillis() {
    return wall.orElseThrow(
            () -> new AssertionError("nothing here may rest on one machine's wall clock"))
        + millis;
  }

  @Override
  public void execute(Runnable task) {}

  @Override
  public void schedule(long delayNanos, Runnable task) {
    lastScheduled = task;
    lastDelayMillis = delayNanos / 1_000_000;
  }
}
