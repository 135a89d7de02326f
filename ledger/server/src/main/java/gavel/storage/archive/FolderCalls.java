package gavel.storage.archive;

import gavel.ports.Background;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Gives calls to a folder a deadline. Nothing interrupts one to a file server that has gone, so
 * each has a thread that can be left behind.
 */
final class FolderCalls {
  /** It bounds the threads that a long outage leaves behind. */
  private static final int MOST_AT_ONCE = 64;

  /** A call that may take any time, as long as it keeps reporting progress. */
  interface LongCall<T> {
    T run(Runnable progress) throws IOException;
  }

  /** While every place is held, one further call is let through in so many deadlines. */
  private static final int SILENCES_A_PROBE = 20;

  private final AtomicLong nextProbe = new AtomicLong(System.nanoTime());
  private final Duration silence;
  private volatile Semaphore room = new Semaphore(MOST_AT_ONCE, true);

  FolderCalls(Duration silence) {
    this.silence = silence;
  }

  <T> T make(Background.Job<T> call) throws IOException {
    return makeLong(_ -> call.run());
  }

  <T> T makeLong(LongCall<T> call) throws IOException {
    var progressed = new AtomicBoolean();
    var result = new FutureTask<>(() -> call.run(() -> progressed.set(true)));
    try {
      Semaphore places = room;
      boolean placed = places.tryAcquire(silence.toNanos(), TimeUnit.NANOSECONDS);
      if (placed || takeProbe()) {
        SideBySide.THREADS.execute(
            () -> {
              result.run();
              if (placed) {
                places.release();
              } else {
                // The folder answers, so the calls that hold the places may never end.
                room = new Semaphore(MOST_AT_ONCE, true);
              }
            });
        do {
          try {
            return result.get(silence.toNanos(), TimeUnit.NANOSECONDS);
          } catch (TimeoutException _) {
            // It may only be long.
          }
        } while (progressed.getAndSet(false));
      }
      throw new IOException("the folder has not answered for " + silence.toSeconds() + " s");
    } catch (InterruptedException _) {
      throw SideBySide.interrupted();
    } catch (ExecutionException e) {
      throw SideBySide.causeOf(e);
    }
  }

  private boolean takeProbe() {
    long now = System.nanoTime();
    long due = nextProbe.get();
    return now - due >= 0
        && nextProbe.compareAndSet(due, now + SILENCES_A_PROBE * silence.toNanos());
  }
}
