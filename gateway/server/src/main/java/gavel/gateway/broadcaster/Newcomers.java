package gavel.gateway.broadcaster;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A lane's connections that wait to be let in. The first to come is served first, however long the
 * line, since a page keeps its dial and any other order strands some.
 */
final class Newcomers<T extends Newcomers.Newcomer> {
  /** So many are a crowd. */
  static final int CROWD = 256;

  interface Newcomer {
    /** Whether it has had its handshake, and asked for a stream too soon. */
    boolean isPutOff();

    void close();
  }

  private final BooleanSupplier mayShakeHands;
  private final BooleanSupplier putsStreamsOff;
  private final BooleanSupplier isFull;
  private final Queue<T> unanswered = new ArrayDeque<>();
  private final Queue<T> putOff = new ArrayDeque<>();

  Newcomers(BooleanSupplier mayShakeHands, BooleanSupplier putsStreamsOff, BooleanSupplier isFull) {
    this.mayShakeHands = mayShakeHands;
    this.putsStreamsOff = putsStreamsOff;
    this.isFull = isFull;
  }

  void add(T newcomer) {
    (newcomer.isPutOff() ? putOff : unanswered).add(newcomer);
  }

  int size() {
    return unanswered.size() + putOff.size();
  }

  /** How many {@link #next} could now give. */
  int due() {
    return (isPutOffDue() ? putOff.size() : 0)
        + (mayShakeHands.getAsBoolean() ? unanswered.size() : 0);
  }

  @Nullable T first() {
    return putOff.isEmpty() ? unanswered.peek() : putOff.peek();
  }

  /**
   * The one to read now, if any. While there is no room, all but the last of a crowd are closed
   * first, since they would be refused after their handshakes. Those last may be health checks, or
   * outrank some holder of a place.
   */
  @Nullable T next() {
    if (isPutOffDue()) {
      return putOff.remove();
    }
    if (unanswered.size() > CROWD && isFull.getAsBoolean()) {
      unanswered.element().close();
      return unanswered.remove();
    }
    return mayShakeHands.getAsBoolean() ? unanswered.poll() : null;
  }

  private boolean isPutOffDue() {
    return !putOff.isEmpty() && !putsStreamsOff.getAsBoolean();
  }
}
