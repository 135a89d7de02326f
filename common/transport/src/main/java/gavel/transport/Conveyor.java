package gavel.transport;

import java.util.ArrayList;
import java.util.List;

/** Carries tasks from one loop to another in order, a turn's worth at a time. */
final class Conveyor {
  private static final long TURN_BYTES = 1 << 20;

  private final NettyLoop from;
  private final Inbox to;

  // Used only on the sending loop.
  private final List<Runnable> turn = new ArrayList<>();
  private long turnBytes;

  Conveyor(NettyLoop from, Inbox to) {
    this.from = from;
    this.to = to;
  }

  /** Queues a task that never makes the sender wait. */
  void post(Runnable task) {
    if (turn.isEmpty()) {
      from.execute(this::dispatch);
    }
    turn.add(task);
  }

  /** Queues a task that holds memory. The sending thread stops while too much is waiting. */
  void post(Runnable task, int bytes) {
    post(task);
    turnBytes += bytes;
    if (turnBytes >= TURN_BYTES) {
      dispatch();
    }
  }

  /** Hands over what is queued now, without waiting for the end of the turn. */
  void dispatch() {
    if (!turn.isEmpty()) {
      to.add(turn, turnBytes);
      turn.clear();
      turnBytes = 0;
    }
  }
}
