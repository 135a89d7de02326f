package gavel.gateway.fanout;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Gives each of a lane's joined screens a small number, so that an audience can be a bit set. */
final class Seats {
  static final int NONE = -1;

  private final BitSet taken = new BitSet();
  private @Nullable Screen[] screens = new Screen[64];

  int take(Screen screen) {
    int seat = taken.nextClearBit(0);
    taken.set(seat);
    if (seat >= screens.length) {
      screens = Arrays.copyOf(screens, 2 * seat);
    }
    screens[seat] = screen;
    return seat;
  }

  void leave(int seat) {
    taken.clear(seat);
    screens[seat] = null;
  }

  Screen at(int seat) {
    return Objects.requireNonNull(screens[seat]);
  }
}
