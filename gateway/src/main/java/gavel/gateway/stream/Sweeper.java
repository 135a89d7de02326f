package gavel.gateway.stream;

import gavel.ports.Loop;
import java.util.ArrayDeque;

/**
 * Decides which of a lane's sockets is written next. A screen joins the queue when it falls behind
 * and is sent whatever is newest when it reaches the front, so under constant change the queue is a
 * cursor that rolls round the watchers, and no one is more than a lap behind.
 */
final class Sweeper {
  /** When a screen is written. */
  enum Turn {
    /** As soon as the input in hand has been read. */
    FIRST,
    /** After those that fell behind earlier. */
    IN_ORDER
  }

  /** How long a slice of the sweep may keep input waiting. */
  private static final long SLICE_NANOS = 400_000;

  private final Loop loop;
  private final StreamMetrics metrics;
  private final ArrayDeque<Screen> first = new ArrayDeque<>();
  private final ArrayDeque<Screen> inOrder = new ArrayDeque<>();
  private boolean firstPlanned;
  private boolean slicePlanned;

  Sweeper(Loop loop, StreamMetrics metrics) {
    this.loop = loop;
    this.metrics = metrics;
  }

  void add(Screen screen, Turn turn) {
    if (turn == Turn.FIRST) {
      if (!screen.queuedFirst) {
        screen.queuedFirst = true;
        first.add(screen);
        planFirst();
      }
    } else if (!screen.queuedInOrder) {
      screen.queuedInOrder = true;
      inOrder.add(screen);
      planSlice();
    }
  }

  private void planFirst() {
    if (!firstPlanned) {
      firstPlanned = true;
      loop.execute(this::writeFirst);
    }
  }

  private void planSlice() {
    if (!slicePlanned && !inOrder.isEmpty()) {
      slicePlanned = true;
      loop.schedule(0, this::writeSlice);
    }
  }

  private void writeFirst() {
    int writes = 0;
    while (!first.isEmpty()) {
      Screen screen = first.remove();
      screen.queuedFirst = false;
      writes += screen.write() ? 1 : 0;
    }
    firstPlanned = false;
    metrics.writes.inc(writes);
  }

  private void writeSlice() {
    long start = loop.nanos();
    int writes = 0;
    while (!inOrder.isEmpty() && loop.nanos() - start < SLICE_NANOS) {
      Screen screen = inOrder.remove();
      screen.queuedInOrder = false;
      writes += screen.write() ? 1 : 0;
    }
    slicePlanned = false;
    planSlice();
    metrics.writes.inc(writes);
    metrics.sweepSeconds.inc((loop.nanos() - start) / 1e9);
  }
}
