package gavel.storage.archive;

import gavel.ports.Background;
import gavel.ports.Loop;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/** Blocking jobs on threads of their own. */
public final class SideBySide {
  static final ExecutorService THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("archive-", 0).daemon().factory());

  private SideBySide() {}

  /** Jobs that call back on a loop. */
  public static Background on(Loop loop) {
    return new Background() {
      @Override
      public <T> void run(Job<T> job, Consumer<T> done, Consumer<IOException> failed) {
        THREADS.execute(
            () -> {
              try {
                T result = job.run();
                loop.execute(() -> done.accept(result));
              } catch (IOException e) {
                loop.execute(() -> failed.accept(e));
              } catch (RuntimeException | LinkageError e) {
                // Whatever a store's client or a stray object does, bids go on.
                loop.execute(() -> failed.accept(new IOException(e.toString(), e)));
              }
            });
      }
    };
  }

  /** The results in order. At the first failure it interrupts the rest, and waits for them. */
  public static <T> List<T> run(List<Background.Job<T>> jobs) throws IOException {
    try (var threads = Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().factory())) {
      var finished = new ExecutorCompletionService<T>(threads);
      List<Future<T>> results = jobs.stream().map(job -> finished.submit(job::run)).toList();
      try {
        for (int i = 0; i < jobs.size(); i++) {
          finished.take().get();
        }
        return results.stream().map(Future::resultNow).toList();
      } finally {
        threads.shutdownNow();
      }
    } catch (InterruptedException _) {
      throw interrupted();
    } catch (ExecutionException e) {
      throw causeOf(e);
    }
  }

  /** Throws any other kind of failure. */
  static IOException causeOf(ExecutionException e) {
    return switch (e.getCause()) {
      case IOException failure -> failure;
      case RuntimeException failure -> throw failure;
      case null, default -> throw new IllegalStateException(e);
    };
  }

  public static void rest(Duration time) throws InterruptedIOException {
    try {
      Thread.sleep(time);
    } catch (InterruptedException _) {
      throw interrupted();
    }
  }

  static InterruptedIOException interrupted() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("it was interrupted");
  }
}
