package gavel.gateway.broadcaster;

import gavel.ports.Loop;
import java.util.function.BooleanSupplier;

/**
 * Gathers input that holds no bid while the sweep is behind. The sweep empties the processor's
 * caches, so one handshake or join alone costs as much as several together.
 */
final class Batches {
  private static final long GAP_NANOS = 50_000_000;
  static final int FULL = 32;

  private final Loop loop;
  private final BooleanSupplier sweepIsBehind;
  private final Runnable onDue;
  private final Runnable afterGap = this::gapEnded;
  private boolean gathering;
  private boolean timing;

  Batches(Loop loop, BooleanSupplier sweepIsBehind, Runnable onDue) {
    this.loop = loop;
    this.sweepIsBehind = sweepIsBehind;
    this.onDue = onDue;
  }

  /** Whether so many waiting sockets should be read now. If so, that holds until all have been. */
  boolean isDue(int waiting) {
    gathering &= waiting < FULL;
    return waiting > 0 && !gathering;
  }

  void allRead() {
    gathering = sweepIsBehind.getAsBoolean();
    if (gathering && !timing) {
      timing = true;
      loop.schedule(GAP_NANOS, afterGap);
    }
  }

  private void gapEnded() {
    timing = false;
    gathering = false;
    onDue.run();
  }
}
