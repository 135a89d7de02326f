package gavel.gateway.stream;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;

/**
 * Finds the joined screens that have not been sent the time for 2 s. A beat costs one write, where
 * a client's ping also costs a read. A tick looks at a tenth of the screens, so there is no burst.
 *
 * <p>Beats must be on time however busy the lane is. Clients ping after 2.5 s of quiet and dial
 * again after 3 s, which is work that a busy lane can least afford.
 */
final class Beats {
  static final int QUIET_ROUNDS = 4;
  private static final int TICKS_A_ROUND = (int) (500 / Streams.TICK_MILLIS);

  /** A beat that the sweep has not reached by then goes ahead of it. */
  private static final long PATIENCE_MILLIS = 200;

  private record Owed(long hurryAt, List<Screen> screens) {}

  private final List<List<Screen>> byTick =
      Stream.<List<Screen>>generate(ArrayList::new).limit(TICKS_A_ROUND).toList();
  private final Queue<Owed> owed = new ArrayDeque<>();
  private long added;
  private long ticks;
  private long lookedAt;

  Beats(long now) {
    lookedAt = now;
  }

  void add(Screen screen) {
    byTick.get((int) (added++ % TICKS_A_ROUND)).add(screen);
  }

  /** Makes up for ticks that came late. */
  void tick(long now) {
    lookedAt = Math.max(lookedAt, now - Streams.TICK_MILLIS * TICKS_A_ROUND * QUIET_ROUNDS);
    while (now - lookedAt >= Streams.TICK_MILLIS) {
      lookedAt += Streams.TICK_MILLIS;
      look(byTick.get((int) (ticks++ % TICKS_A_ROUND)));
    }
    while (!owed.isEmpty() && owed.element().hurryAt() <= now) {
      owed.remove().screens().forEach(Screen::hurryBeat);
    }
  }

  private void look(List<Screen> screens) {
    screens.removeIf(Screen::isEnded);
    List<Screen> quiet = new ArrayList<>();
    for (Screen screen : screens) {
      if (screen.beat()) {
        quiet.add(screen);
      }
    }
    owed.add(new Owed(lookedAt + PATIENCE_MILLIS, quiet));
  }
}
