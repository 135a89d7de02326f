package gavel.gateway.api;

import com.google.protobuf.ByteString;
import gavel.auction.state.Wait;
import gavel.ports.Loop;
import gavel.routing.Failure;
import gavel.routing.Outcome;
import java.util.function.Consumer;

/**
 * Repeats a request for as long as its sale is busy with an import, or with the request's own
 * strike, so that callers see a delay.
 */
final class ImportWait {
  private static final long TIMEOUT_MILLIS = 30_000;
  private static final long MIN_PAUSE_MILLIS = 10;
  private static final long MAX_PAUSE_MILLIS = 200;

  /** Sends the request once. */
  interface Attempt {
    void make(Consumer<Outcome<ByteString>> done);
  }

  private ImportWait() {}

  static void outlast(
      Loop loop, Attempt attempt, Runnable onWait, Consumer<Outcome<ByteString>> done) {
    outlast(loop, loop.millis(), attempt, onWait, done);
  }

  private static void outlast(
      Loop loop, long start, Attempt attempt, Runnable onWait, Consumer<Outcome<ByteString>> done) {
    attempt.make(
        outcome -> {
          long waited = loop.millis() - start;
          if (outcome instanceof Outcome.Done<ByteString>(ByteString bytes)
              && (bytes.equals(Wait.IMPORT.bytes()) || bytes.equals(Wait.OWN_STRIKE.bytes()))
              && waited < TIMEOUT_MILLIS) {
            onWait.run();
            long pause = Math.clamp(waited / 10, MIN_PAUSE_MILLIS, MAX_PAUSE_MILLIS);
            var then = bytes.equals(Wait.OWN_STRIKE.bytes()) ? inDoubt(done) : done;
            loop.schedule(pause * 1_000_000, () -> outlast(loop, start, attempt, onWait, then));
          } else {
            done.accept(outcome);
          }
        });
  }

  /** The strike has begun, so no later failure may say that nothing was recorded. */
  private static Consumer<Outcome<ByteString>> inDoubt(Consumer<Outcome<ByteString>> done) {
    return outcome ->
        done.accept(
            outcome instanceof Outcome.Failed
                ? new Outcome.Failed<>(Failure.OUTCOME_UNKNOWN)
                : outcome);
  }
}
