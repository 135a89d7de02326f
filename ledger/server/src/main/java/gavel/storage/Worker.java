package gavel.storage;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** A thread that does blocking disk work in order. After one failure it does nothing more. */
final class Worker implements AutoCloseable {
  private final ExecutorService thread;
  private final Consumer<Throwable> onFailure;
  private boolean failed;

  /** A piece of disk work. */
  interface Job {
    void run() throws Exception;
  }

  Worker(String name, Consumer<Throwable> onFailure) {
    this.thread = Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).factory());
    this.onFailure = onFailure;
  }

  void submit(Job job) {
    thread.execute(
        () -> {
          try {
            if (!failed) {
              job.run();
            }
          } catch (Exception | Error failure) {
            failed = true;
            onFailure.accept(failure);
          }
        });
  }

  /** Finishes the jobs already submitted. */
  @Override
  public void close() {
    thread.close();
  }
}
