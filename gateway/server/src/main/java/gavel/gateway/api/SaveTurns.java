package gavel.gateway.api;

import gavel.ports.ByteTurns;
import gavel.ports.Deadlines;
import gavel.ports.Loop;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Has each house's long saves take turns, so that they go as fast as the ledgers answer, and a
 * flood is refused unparsed. All lanes share this.
 */
final class SaveTurns {
  /** No more of a house's saves start while this much is under way. */
  private static final int RUNNING_BYTES = 384 << 10;

  /** About what healthy ledgers save in the time that one may wait. */
  private static final int WAITING_BYTES = 32 << 20;

  private final Map<String, ByteTurns> houses = new ConcurrentHashMap<>();

  /** As {@link ByteTurns#take}. */
  void take(Loop loop, String house, int bytes, Consumer<Runnable> start, Runnable refuse) {
    houses
        .computeIfAbsent(house, _ -> new ByteTurns(RUNNING_BYTES, WAITING_BYTES, 0))
        .take(loop, bytes, Deadlines.QUEUE, start, refuse);
  }
}
