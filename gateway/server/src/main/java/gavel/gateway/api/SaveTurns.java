package gavel.gateway.api;

import gavel.ports.Deadlines;
import gavel.ports.Loop;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Has each house's long saves take turns. A bid waits for every save that is ahead of it at the
 * ledgers, so the rest wait here, and go as fast as the ledgers answer. All lanes share this.
 */
final class SaveTurns {
  /** No more of a house's saves start while this much is under way. */
  private static final int RUNNING_BYTES = 384 << 10;

  /** About what healthy ledgers save in the time that one may wait. */
  private static final int WAITING_BYTES = 32 << 20;

  /** A turn ends by then, so that a shard which is down holds up no other for long. */
  private static final long TURN_NANOS = 1_000_000_000;

  private static final class House {
    final SequencedSet<Save> waiting = new LinkedHashSet<>();
    int waitingBytes;
    int runningBytes;
  }

  private final Map<String, House> houses = new HashMap<>();

  /**
   * Later runs one of the two on the loop.
   *
   * @param start is given what ends the turn
   */
  synchronized void take(
      Loop loop, String house, int bytes, Consumer<Runnable> start, Runnable refuse) {
    House own = houses.computeIfAbsent(house, _ -> new House());
    if (own.waitingBytes >= WAITING_BYTES) {
      loop.execute(refuse);
      return;
    }
    var save = new Save(loop, own, bytes, start);
    own.waiting.add(save);
    own.waitingBytes += bytes;
    startWhatFits(own);
    if (own.waiting.contains(save)) {
      loop.schedule(
          Deadlines.QUEUE * 1_000_000,
          () -> {
            if (stopWaiting(save)) {
              refuse.run();
            }
          });
    }
  }

  private void startWhatFits(House house) {
    while (house.runningBytes < RUNNING_BYTES && !house.waiting.isEmpty()) {
      Save next = house.waiting.getFirst();
      stopWaiting(next);
      var turn = new Turn(house, next.bytes);
      next.loop.execute(
          () -> {
            next.loop.schedule(TURN_NANOS, turn::end);
            next.start.accept(turn::end);
          });
    }
  }

  private synchronized boolean stopWaiting(Save save) {
    boolean waited = save.house.waiting.remove(save);
    save.house.waitingBytes -= waited ? save.bytes : 0;
    return waited;
  }

  private record Save(Loop loop, House house, int bytes, Consumer<Runnable> start) {}

  private final class Turn {
    private final House house;
    private int bytes;

    Turn(House house, int bytes) {
      this.house = house;
      this.bytes = bytes;
      house.runningBytes += bytes;
    }

    void end() {
      synchronized (SaveTurns.this) {
        house.runningBytes -= bytes;
        bytes = 0;
        startWhatFits(house);
      }
    }
  }
}
