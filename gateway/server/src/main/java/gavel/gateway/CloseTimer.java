package gavel.gateway;

import gavel.gateway.admission.Places;
import gavel.ports.Deadlines;
import io.netty.channel.Channel;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Closes an HTTP connection whose client neither sends nor reads. */
final class CloseTimer {
  /**
   * A stopping gateway keeps an idle connection, and any gateway a page's, until this long after
   * its last use.
   */
  static final long QUIET_MILLIS = Deadlines.SHED_NOTICE;

  /** How long a closing connection is still read, so that unread input cannot reset it. */
  private static final long LINGER_MILLIS = 2_000;

  private final Lane lane;
  private final Channel channel;
  private final Places.Place place;
  private final BooleanSupplier isOwedARead;
  private final UnsentBytes unsent;
  private long usedAt;
  private @Nullable Future<?> deadline;

  /**
   * @param isOwedARead whether it is the lane that keeps the client waiting
   */
  CloseTimer(Lane lane, Channel channel, Places.Place place, BooleanSupplier isOwedARead) {
    this.lane = lane;
    this.channel = channel;
    this.place = place;
    this.isOwedARead = isOwedARead;
    unsent = new UnsentBytes(channel);
  }

  void expectProgress() {
    usedAt = lane.api().loop().millis();
    closeAfter(place.isHeld() ? lane.limits().requestTimeout().toMillis() : LINGER_MILLIS);
  }

  /** Call on writing an answer, so that reading it counts as progress. */
  void answered() {
    unsent.mark();
  }

  void closeWhenQuiet() {
    closeAfter(Math.max(0, usedAt + QUIET_MILLIS - lane.api().loop().millis()));
  }

  void linger() {
    closeAfter(LINGER_MILLIS);
  }

  void cancel() {
    if (deadline != null) {
      deadline.cancel(false);
      deadline = null;
    }
  }

  private void closeAfter(long millis) {
    cancel();
    if (channel.isOpen()) {
      deadline = channel.eventLoop().schedule(this::timeOut, millis, TimeUnit.MILLISECONDS);
    }
  }

  private void timeOut() {
    if (unsent.isShrinking()) {
      expectProgress();
    } else if (isOwedARead.getAsBoolean()) {
      linger();
    } else {
      channel.close();
    }
  }
}
