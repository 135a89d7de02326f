package gavel.accounts;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells calls whose replies are lost from calls that are only slow, before their timeout does. One
 * is lost if a later call has been answered, and it has waited twice as long as any recent answer
 * took. A receiver that is stalled, or slow for every call, therefore loses none.
 */
final class OpenCalls<T> {
  /** The oldest calls are never given up. They cost little room, and may prove to be only slow. */
  static final int SPARED = 32;

  private static final long LEAST_WAIT_MILLIS = 1000;
  private static final int ANSWERS_A_PERIOD = 512;

  private record Start(long number, long at) {}

  private final Map<T, Start> open = new LinkedHashMap<>();
  private long started;
  private long newestAnswered;
  private long answers;

  // The longest that an answer took in this period, and in the one before.
  private long slowest;
  private long slowestBefore;

  void started(T call, long now) {
    open.put(call, new Start(++started, now));
  }

  void answered(T call, long now) {
    Start start = open.remove(call);
    if (start == null) {
      return;
    }
    if (++answers % ANSWERS_A_PERIOD == 0) {
      slowestBefore = slowest;
      slowest = 0;
    }
    slowest = Math.max(slowest, now - start.at());
    newestAnswered = Math.max(newestAnswered, start.number());
  }

  void failed(T call) {
    open.remove(call);
  }

  /** Whether any call could come to be given up. */
  boolean isCrowded() {
    return open.size() > SPARED;
  }

  List<T> lost(long now) {
    long startedBy = now - Math.max(LEAST_WAIT_MILLIS, 2 * Math.max(slowest, slowestBefore));
    return open.entrySet().stream()
        .skip(SPARED)
        .takeWhile(it -> it.getValue().number() < newestAnswered && it.getValue().at() <= startedBy)
        .map(Map.Entry::getKey)
        .toList();
  }
}
