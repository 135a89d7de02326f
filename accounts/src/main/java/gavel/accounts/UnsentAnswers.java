package gavel.accounts;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The room for a port's large answers that are still being sent, one at most on each connection.
 * When it is full, those that have long been left unread give way.
 */
final class UnsentAnswers<C> {
  /** Each answer is held in direct memory. */
  static final int MAX_BYTES = 64 << 20;

  static final long SLOW_READER_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int LARGE_BYTES = 16 << 10;

  private record Answer(int bytes, long since) {}

  private final SequencedMap<C, Answer> answers = new LinkedHashMap<>();
  private final LongSupplier nanos;
  private final Consumer<C> close;
  private int free = MAX_BYTES;

  UnsentAnswers(LongSupplier nanos, Consumer<C> close) {
    this.nanos = nanos;
    this.close = close;
  }

  /** Returns false if there is no room. */
  synchronized boolean take(C connection, int size) {
    if (size < LARGE_BYTES) {
      return true;
    }
    int bytes = Math.min(size, MAX_BYTES);
    long now = nanos.getAsLong();
    while (free < bytes) {
      var oldest = answers.firstEntry();
      if (now - oldest.getValue().since() < SLOW_READER_NANOS) {
        return false;
      }
      giveBack(oldest.getKey());
      close.accept(oldest.getKey());
    }
    free -= bytes;
    answers.put(connection, new Answer(bytes, now));
    return true;
  }

  synchronized void giveBack(C connection) {
    Answer answer = answers.remove(connection);
    if (answer != null) {
      free += answer.bytes();
    }
  }
}
