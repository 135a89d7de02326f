package gavel.ledger.clocks;

import gavel.ports.Loop;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;

/**
 * Ticks in step with the clock on a busy loop, so that load does not stretch every timeout. Of a
 * real stall it makes up only the start, because the peers' messages are then waiting unread.
 */
public final class Ticker {
  public static final int TICK_MILLIS = 25;

  private static final int MOST_AT_ONCE = 4;

  private final Loop loop;
  private final LongConsumer late;
  private final IntConsumer pass;
  private long due;

  /** Each time, {@code late} gets the loop's delay in milliseconds, and {@code pass} the ticks. */
  public Ticker(Loop loop, LongConsumer late, IntConsumer pass) {
    this.loop = loop;
    this.late = late;
    this.pass = pass;
  }

  public void start() {
    due = loop.nanos() + loop.untilNext(TICK_MILLIS);
    await(0);
  }

  private void await(long ticks) {
    due += ticks * TICK_MILLIS * 1_000_000;
    loop.schedule(due - loop.nanos(), this::ring);
  }

  private void ring() {
    long millis = Math.max(0, loop.nanos() - due) / 1_000_000;
    long owed = 1 + millis / TICK_MILLIS;
    await(owed);
    late.accept(millis);
    pass.accept((int) Math.min(owed, MOST_AT_ONCE));
  }
}
