package gavel.transport;

import java.util.ArrayList;
import java.util.List;

/**
 * The tasks that other loops have handed to one loop, oldest first whoever sent them, so that a bid
 * does not lose to a later one that came through another thread. The receiver takes all that is
 * waiting, and reads its own input before it takes more, so no loop starves another.
 */
final class Inbox {
  private static final long WAITING_BYTES = 4 << 20;
  private static final long RECHECK_MILLIS = 100;

  final NettyLoop loop;

  // Guarded by this.
  private List<Runnable> waiting = new ArrayList<>();
  private long waitingBytes;
  private boolean receiverComing;

  Inbox(NettyLoop loop) {
    this.loop = loop;
  }

  /** Adds tasks that hold so much memory. The calling thread stops while too much is waiting. */
  void add(List<Runnable> tasks, long bytes) {
    if (append(tasks, bytes)) {
      loop.execute(this::receive);
    }
  }

  /** Returns whether the receiver must be woken. */
  private synchronized boolean append(List<Runnable> tasks, long bytes) {
    while (waitingBytes >= WAITING_BYTES && !loop.eventLoop().isShuttingDown()) {
      try {
        wait(RECHECK_MILLIS);
      } catch (InterruptedException e) {
        throw new IllegalStateException("nothing interrupts an event loop", e);
      }
    }
    waiting.addAll(tasks);
    waitingBytes += bytes;
    boolean wake = !receiverComing;
    receiverComing = true;
    return wake;
  }

  private void receive() {
    List<Runnable> tasks = take();
    if (!tasks.isEmpty()) {
      tasks.forEach(Runnable::run);
      loop.schedule(0, this::receive);
    }
  }

  private synchronized List<Runnable> take() {
    List<Runnable> tasks = waiting;
    waiting = new ArrayList<>();
    waitingBytes = 0;
    receiverComing = !tasks.isEmpty();
    notifyAll();
    return tasks;
  }
}
