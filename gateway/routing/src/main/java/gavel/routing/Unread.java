package gavel.routing;

import gavel.ports.Deadlines;
import gavel.ports.Loop;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * Knows how long input may have waited for a lane to read it. At each tick it sends a marker along
 * the way that a bid would take, so it need not know what makes input wait: one long pause, many
 * slow turns, another lane's, or a queue of connections.
 */
final class Unread {
  /** A longer wait moves ends, which a busy lane's ordinary turns must not do. */
  static final long STALL_MILLIS = 500;

  /** A longer wait delays closes. A marker that is quick always comes round sooner. */
  static final long LAG_MILLIS = 100;

  /** A busy lane ticks more often than this, so it has stood still. */
  private static final long PAUSE_MILLIS = 2 * LAG_MILLIS;

  /** A marker passes a socket at its first read, and after a stall that may not empty it. */
  private static final int CATCH_UP_TICKS = 3;

  /** Behind a slow marker goes another, or a wait would seem up to twice as long as it is. */
  private static final long NEXT_MARKER_MILLIS = STALL_MILLIS / 2;

  private static final class Stall {
    final long from;
    final long noticedAt;
    int ticks;

    Stall(long from, long noticedAt) {
      this.from = from;
      this.noticedAt = noticedAt;
    }
  }

  private final Loop loop;
  private final Deque<Stall> stalls = new ArrayDeque<>();
  private Consumer<Runnable> whenRead = Runnable::run;
  private int markersOut;
  private long markerSentAt;

  /** When the last marker that has come round was sent. */
  private long readThrough;

  /** What that was before each of the last few ticks. All input before the first is handled. */
  private final Deque<Long> readThroughBefore = new ArrayDeque<>();

  private long tickedAt;

  // The last time in which the lane stood still.
  private long pausedAt;
  private long resumedAt = Long.MIN_VALUE;

  private long laggedAt = Long.MIN_VALUE;

  /** How far the wall clock was ahead of the loop's at the last look. */
  private long wallAhead;

  /** How long the suspends among the {@link #stalls} took. */
  private long suspendedFor;

  Unread(Loop loop) {
    this.loop = loop;
    readThrough = loop.millis();
    tickedAt = readThrough;
    wallAhead = loop.wallMillis() - readThrough;
    readThroughBefore.addAll(Collections.nCopies(CATCH_UP_TICKS, readThrough));
  }

  void readsWith(Consumer<Runnable> whenRead) {
    this.whenRead = whenRead;
  }

  void tick() {
    noticeAnyStall();
    readThroughBefore.removeFirst();
    readThroughBefore.addLast(readThrough);
    long sentAt = loop.millis();
    noticeAnyPause(sentAt);
    tickedAt = sentAt;
    if (markersOut == 0 || sentAt - markerSentAt >= NEXT_MARKER_MILLIS) {
      markersOut++;
      markerSentAt = sentAt;
      whenRead.accept(
          () -> {
            noticeAnyStall();
            markersOut--;
            readThrough = Math.max(readThrough, sentAt);
          });
    }
    stalls.forEach(stall -> stall.ticks += readThrough >= stall.noticedAt ? 1 : 0);
    stalls.removeIf(stall -> stall.ticks >= CATCH_UP_TICKS);
    suspendedFor = stalls.isEmpty() ? 0 : suspendedFor;
  }

  /** The earliest that a bid read now may have come, in a stall. Else {@code Long.MAX_VALUE}. */
  long stalledFrom() {
    noticeAnyStall();
    return stalls.isEmpty()
        ? Long.MAX_VALUE
        : Math.max(stalls.getFirst().from, readThroughBefore.getFirst());
  }

  /** When a pause began in which input this old may have lain, or {@code Long.MAX_VALUE}. */
  long pausedSince(long oldest) {
    noticeAnyPause(loop.millis());
    return resumedAt > oldest ? Math.max(oldest, pausedAt) : Long.MAX_VALUE;
  }

  private void noticeAnyPause(long now) {
    if (now - tickedAt >= PAUSE_MILLIS) {
      pausedAt = tickedAt;
      resumedAt = now;
    }
  }

  /** When the oldest unread input may have come, or {@code Long.MAX_VALUE} if it is all new. */
  long oldest() {
    return Math.min(
        stalledFrom(), loop.millis() - readThrough > LAG_MILLIS ? readThrough : Long.MAX_VALUE);
  }

  /** As {@link #oldest}, however recent that is. */
  long through() {
    return Math.min(stalledFrom(), readThrough);
  }

  boolean isPrompt() {
    noticeAnyStall();
    return laggedAt < loop.millis() - STALL_MILLIS;
  }

  long suspendedFor() {
    return suspendedFor;
  }

  /**
   * The loop's clock may stop while the machine is suspended, and the wall clock then jumps. A step
   * of the wall clock looks the same, and is taken for a stall too. No lease outlasts a longer one.
   */
  private void noticeAnySuspend(long now) {
    long before = wallAhead;
    wallAhead = loop.wallMillis() - now;
    if (wallAhead - before > LAG_MILLIS) {
      addSuspend(Math.min(wallAhead - before, Deadlines.GAP), now);
    }
  }

  /** A ledger's clock shows a suspend, which the wall clock or another ledger's may have shown. */
  void wasSuspended(long millis) {
    noticeAnyStall();
    addSuspend(Math.min(millis, Deadlines.GAP) - suspendedFor, loop.millis());
  }

  private void addSuspend(long slept, long now) {
    if (slept > 0) {
      suspendedFor += slept;
      readThrough -= slept;
      for (int i = 0; i < CATCH_UP_TICKS; i++) {
        readThroughBefore.addLast(readThroughBefore.removeFirst() - slept);
      }
      long from = stalls.isEmpty() ? readThrough : stalls.getFirst().from - slept;
      stalls.clear();
      stalls.add(new Stall(from, now));
    }
  }

  private void noticeAnyStall() {
    long now = loop.millis();
    noticeAnySuspend(now);
    laggedAt = now - readThrough > LAG_MILLIS ? now : laggedAt;
    long from = stalls.isEmpty() ? readThrough : Math.max(readThrough, stalls.getLast().noticedAt);
    if (now - from >= STALL_MILLIS) {
      stalls.add(new Stall(from, now));
    }
  }
}
