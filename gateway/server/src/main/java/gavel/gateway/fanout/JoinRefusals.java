package gavel.gateway.fanout;

import gavel.gateway.json.Problem;
import gavel.protocol.wire.Topic;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The lots of a join that were refused. Their errors are rendered only as the client takes them,
 * since together they can be a hundred times as long as the join.
 */
final class JoinRefusals {
  /** The heap that each takes. */
  private static final int BYTES_EACH = 250;

  private record Refused(Topic topic, Problem why) {}

  private final Queue<Refused> untold = new ArrayDeque<>(0);

  static Problem noRoom() {
    return new Problem(503, "overloaded", "this gateway has no room for more watches");
  }

  void add(Topic topic, Problem why) {
    untold.add(new Refused(topic, why));
  }

  boolean isEmpty() {
    return untold.isEmpty();
  }

  int heapBytes() {
    return untold.size() * BYTES_EACH;
  }

  /** Adds errors until the buffer has this size, and returns whether they all went. */
  boolean tell(WriteBuffer buffer, int size) {
    while (!untold.isEmpty() && buffer.size() < size) {
      Refused next = untold.remove();
      buffer.add(PublicMessages.error(next.why(), next.topic()));
    }
    return untold.isEmpty();
  }
}
