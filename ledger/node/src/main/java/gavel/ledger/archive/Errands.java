package gavel.ledger.archive;

import gavel.ports.Background;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Jobs for the store, of which a few are under way at once. One that fails stops no other. */
final class Errands {
  static final int AT_ONCE = 16;

  private final Background background;
  private final Queue<Runnable> waiting = new ArrayDeque<>();
  private Consumer<@Nullable IOException> whenDone = _ -> {};
  private int running;
  private @Nullable IOException failure;

  Errands(Background background) {
    this.background = background;
  }

  /** The job is made at its turn, so that it holds no memory until then. */
  <T> void add(Supplier<Background.Job<T>> job, Consumer<T> done) {
    waiting.add(
        () ->
            background.run(
                job.get(),
                result -> {
                  done.accept(result);
                  ended();
                },
                cause -> {
                  failure = cause;
                  ended();
                }));
  }

  /** {@code done} is told of the last failure, if there was any. */
  void run(Consumer<@Nullable IOException> done) {
    whenDone = done;
    advance();
  }

  private void ended() {
    running--;
    advance();
  }

  private void advance() {
    while (running < AT_ONCE && !waiting.isEmpty()) {
      running++;
      waiting.remove().run();
    }
    if (running == 0) {
      whenDone.accept(failure);
    }
  }
}
