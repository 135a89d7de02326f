package gavel.routing;

/**
 * How many commands a lane may have waiting on one shard. There is no limit until the owner says
 * that it is overloaded. Refusing a command costs the owner a good part of what applying it would,
 * so the lane then keeps to what the owner has taken, refuses the rest itself, and asks for a
 * little more with each answer.
 */
final class Window {
  static final int SMALLEST = 4;
  static final long LIMITED_MILLIS = 3000;
  private static final double GROWTH_AN_ANSWER = 0.25;

  private int waiting;
  private double limit;
  private long limitedUntil = Long.MIN_VALUE;

  boolean isFull(long now) {
    return now < limitedUntil && waiting >= limit;
  }

  int waiting() {
    return waiting;
  }

  void entered(Call call) {
    waiting += weight(call);
  }

  void left(Call call) {
    waiting -= weight(call);
  }

  void answered() {
    limit += GROWTH_AN_ANSWER;
  }

  /** Call while the refused command still counts as waiting. */
  void refused(long now) {
    int taken = waiting - 1;
    limit = Math.max(SMALLEST, now < limitedUntil ? Math.min(limit, taken) : taken);
    limitedUntil = now + LIMITED_MILLIS;
  }

  /** A new owner starts with no limit. */
  void lift() {
    limitedUntil = Long.MIN_VALUE;
  }

  private static int weight(Call call) {
    return call.kind == Call.Kind.COMMAND ? 1 : 0;
  }
}
