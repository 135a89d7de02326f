package gavel.gateway.fanout;

import gavel.gateway.metrics.FanoutMetrics;
import gavel.ports.Loop;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Writes what goes ahead of the sweep. Answers all go at once. Late beats and first states can be a
 * whole crowd's, so they get a slice in each turn, and no answer or heartbeat waits for more.
 */
final class Express {
  private final Loop loop;
  private final WriteBuffer buffer;
  private final FanoutMetrics metrics;
  private final Runnable onStart;
  private final Queue<Recipient> first = new ArrayDeque<>();
  private final Queue<Recipient> beats = new ArrayDeque<>();
  private final Queue<Recipient> soon = new ArrayDeque<>();
  private final Runnable writeFirst = this::writeFirst;
  private final Runnable writeSlice = this::writeSlice;
  private final Runnable afterInput = this::queueSlice;
  private boolean firstPlanned;
  private boolean slicePlanned;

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

  void addBeat(Recipient recipient) {
    if (!recipient.queuedForBeat) {
      recipient.queuedForBeat = true;
      beats.add(recipient);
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
    if (!slicePlanned && !(beats.isEmpty() && soon.isEmpty())) {
      slicePlanned = true;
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
    long end = loop.nanos() + buffer.bursts().sliceNanos();
    int writes = 0;
    while (!(beats.isEmpty() && soon.isEmpty()) && loop.nanos() - end < 0) {
      writes += writeNext() ? 1 : 0;
    }
    buffer.flush();
    slicePlanned = false;
    planSlice();
    metrics.writes.inc(writes);
  }

  private boolean writeNext() {
    Recipient recipient = beats.poll();
    if (recipient != null) {
      recipient.queuedForBeat = false;
      return recipient.writeBriefly();
    }
    recipient = soon.remove();
    recipient.queuedSoon = false;
    return recipient.write();
  }
}
