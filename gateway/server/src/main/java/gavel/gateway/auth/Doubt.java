package gavel.gateway.auth;

import gavel.ports.Deadlines;
import gavel.ports.Loop;
import gavel.protocol.directory.Answer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Says when a list of revocations may have missed some, because its process has stood still. That
 * lasts until the list has been read again, but never so long that a waiting bid would miss its
 * answer. A list that has long gone unread, for whatever reason, is stale until the directory's
 * owner gives it. Any thread may ask.
 */
final class Doubt {

  private static final long TICK_MILLIS = 250;

  private final Loop loop;
  private final BooleanSupplier isConnected;

  /** By the wall clock, which also runs while the machine is suspended. */
  private volatile long awakeAt;

  /** When the list was last known to be current. */
  private volatile long readAt;

  /** When any ledger last gave its copy, other than one of a minority. */
  private volatile long copiedAt;

  private volatile long until = Long.MIN_VALUE;
  private long stalls;

  Doubt(Loop loop, BooleanSupplier isConnected) {
    this.isConnected = isConnected;
    this.loop = loop;
    awakeAt = loop.wallMillis();
    readAt = loop.millis();
    copiedAt = readAt;
    loop.execute(() -> loop.every(TICK_MILLIS, this::noticeAnyStall));
  }

  boolean lasts() {
    if (loop.wallMillis() - awakeAt >= Deadlines.REVOCATION_STALL) {
      noticeAnyStall();
    }
    return until != Long.MIN_VALUE && loop.millis() < until;
  }

  boolean isStale() {
    return loop.millis() - readAt >= Deadlines.REVOCATION_STALL;
  }

  boolean isUnread() {
    return loop.millis() - copiedAt >= Deadlines.REVOCATION_STALL;
  }

  /**
   * Call it before a read, and give the result the last answer if that succeeds.
   *
   * @param confirmed whether the directory's owner answers it. A copy that was cut off may itself
   *     be old, so it can keep a list current but cannot make it so again
   */
  synchronized Consumer<Answer> endedByNextRead(boolean confirmed) {
    noticeAnyStall();
    long before = stalls;
    long begunAt = loop.millis();
    return last -> end(before, begunAt, confirmed, last.getOutOfTouch());
  }

  private synchronized void end(
      long stallsBeforeTheRead, long begunAt, boolean confirmed, boolean outOfTouch) {
    boolean isMinoritys = !confirmed && !isConnected.getAsBoolean();
    if (!isMinoritys) {
      copiedAt = Math.max(copiedAt, begunAt);
    }
    if (isMinoritys || outOfTouch) {
      readAt = Math.min(readAt, loop.millis() - Deadlines.SILENCE);
    } else if (confirmed || !isStale()) {
      readAt = Math.max(readAt, begunAt);
    }
    if (stalls == stallsBeforeTheRead) {
      until = Long.MIN_VALUE;
    }
  }

  private synchronized void noticeAnyStall() {
    long now = loop.wallMillis();
    if (now - awakeAt >= Deadlines.REVOCATION_STALL) {
      stalls++;
      until = loop.millis() + Deadlines.UNDECIDED;
    }
    awakeAt = now;
  }
}
