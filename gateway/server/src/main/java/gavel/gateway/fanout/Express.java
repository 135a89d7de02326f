package gavel.gateway.fanout;

import gavel.gateway.metrics.FanoutMetrics;
import gavel.ports.Loop;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Writes what goes ahead of the sweep. Answers all go at once. Late beats, warnings and first
 * states can be a whole crowd's, so they get a slice in each turn, and no answer or heartbeat waits
 * for more.
 */
final class Express {
  /** Late beats get as long as they waited for their turn, up to this, and first states half. */
  private static final long LONGEST_SLICE_NANOS = 20_000_000;

  private static final long SHORTEST_SLICE_NANOS = 2_000_000;

  private final Loop loop;
  private final WriteBuffer buffer;
  private final FanoutMetrics metrics;
  private final Runnable onStart;
  private final Queue<Recipient> first = new ArrayDeque<>();
  private final Queue<Recipient> brief = new ArrayDeque<>();
  private final Queue<Recipient> soon = new ArrayDeque<>();
  private final Runnable writeFirst = this::writeFirst;
  private final Runnable writeSlice = this::writeSlice;
  private final Runnable afterInput = this::queueSlice;
  private boolean firstPlanned;
  private boolean slicePlanned;
  private long slicePlannedAt;

  /**
   * @param onStart is called before each run of writes
   */
  Express(Loop loop, WriteBuffer buffer, FanoutMetrics metrics, Runnable onStart) {
    this.loop = loop;
    this.buffer = buffer;
    this.metrics = metrics;
    this.onStart = onStart;
  }

  void addFirst(Recipient recipient) {
    if (!recipient.queuedFirst) {
      recipient.queuedFirst = true;
      first.add(recipient);
      planFirst();
    }
  }

  void addBrief(Recipient recipient) {
    if (!recipient.queuedBriefly) {
      recipient.queuedBriefly = true;
      brief.add(recipient);
      planSlice();
    }
  }

  void addSoon(Recipient recipient) {
    if (!recipient.queuedSoon) {
      recipient.queuedSoon = true;
      soon.add(recipient);
      planSlice();
    }
  }

  private void planFirst() {
    if (!firstPlanned && !first.isEmpty()) {
      firstPlanned = true;
      loop.execute(writeFirst);
    }
  }

  private void planSlice() {
    if (!slicePlanned && !(brief.isEmpty() && soon.isEmpty())) {
      slicePlanned = true;
      slicePlannedAt = loop.nanos();
      loop.schedule(0, afterInput);
    }
  }

  private void queueSlice() {
    loop.execute(writeSlice);
  }

  private void writeFirst() {
    onStart.run();
    int writes = 0;
    while (!first.isEmpty()) {
      Recipient recipient = first.remove();
      recipient.queuedFirst = false;
      writes += recipient.write() ? 1 : 0;
    }
    buffer.flush();
    firstPlanned = false;
    planFirst();
    metrics.writes.inc(writes);
  }

  private void writeSlice() {
    onStart.run();
    long start = loop.nanos();
    long slice = Math.clamp(start - slicePlannedAt, SHORTEST_SLICE_NANOS, LONGEST_SLICE_NANOS);
    int writes = 0;
    while (!brief.isEmpty() && loop.nanos() - start < slice) {
      Recipient recipient = brief.remove();
      recipient.queuedBriefly = false;
      writes += recipient.writeBriefly() ? 1 : 0;
    }
    start = loop.nanos();
    while (!soon.isEmpty() && loop.nanos() - start < slice / 2) {
      Recipient recipient = soon.remove();
      recipient.queuedSoon = false;
      writes += recipient.write() ? 1 : 0;
    }
    buffer.flush();
    slicePlanned = false;
    planSlice();
    metrics.writes.inc(writes);
  }
}
