package gavel.gateway.fanout;

import gavel.gateway.json.JsonWriter;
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
  private static final int ROUND_MILLIS = 500;
  private static final int TICKS_A_ROUND = (int) (ROUND_MILLIS / Fanout.TICK_MILLIS);

  /**
   * While a crowd arrives, a client that knows of lulls is told to expect no beat for this long.
   * Beats would take half of a small machine. See journal/a-pages-return.md.
   */
  static final int LULL_ROUNDS = 12;

  static final byte[] LULL =
      Frames.text(
          JsonWriter.object(
              out -> out.text("type", "lull").number("ms", LULL_ROUNDS * ROUND_MILLIS)));

  /** A beat that the sweep has not reached by then goes ahead of it. */
  private static final long PATIENCE_TICKS = 200 / Fanout.TICK_MILLIS;

  private final List<List<Screen>> byTick =
      Stream.<List<Screen>>generate(ArrayList::new).limit(TICKS_A_ROUND).toList();
  private final Queue<List<Screen>> owed = new ArrayDeque<>();
  private long added;
  private long ticks;

  void add(Screen screen) {
    byTick.get((int) (added++ % TICKS_A_ROUND)).add(screen);
  }

  void tick() {
    List<Screen> screens = byTick.get((int) (ticks++ % TICKS_A_ROUND));
    screens.removeIf(Screen::isEnded);
    List<Screen> quiet = new ArrayList<>();
    for (Screen screen : screens) {
      if (screen.beat()) {
        quiet.add(screen);
      }
    }
    owed.add(quiet);
    if (owed.size() > PATIENCE_TICKS) {
      owed.remove().forEach(Screen::hurryBeat);
    }
  }
}
