package gavel.gateway.fanout;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives each of a lane's joined screens a small number, so that an audience can be a bit set. A lap
 * goes in order of seats, and each row has one group of addresses: a tunnel or a proxy carries
 * neighbouring packets for one machine together. See journal/broadcaster.md.
 */
final class Seats {
  static final int NONE = -1;
  static final int GROUPS = 127;

  private static final int ROW = Integer.SIZE;

  private final BitSet rowsInUse = new BitSet();
  private final List<BitSet> rowsWithRoom = Stream.generate(BitSet::new).limit(GROUPS).toList();

  /** For each row, a bit for each seat. */
  private int[] taken = new int[1];

  private @Nullable Screen[] screens = new Screen[ROW];

  /** Those whose screens wait to be written, and must then look for their woken watches. */
  private final SeatSet stirred = new SeatSet();

  private int count;
  private long changes;

  int take(Screen screen) {
    count++;
    changes++;
    BitSet withRoom = rowsWithRoom.get(screen.group);
    int row = withRoom.isEmpty() ? rowsInUse.nextClearBit(0) : withRoom.nextSetBit(0);
    if (row == taken.length) {
      taken = Arrays.copyOf(taken, 2 * row);
      screens = Arrays.copyOf(screens, 2 * row * ROW);
    }
    int place = Integer.numberOfTrailingZeros(~taken[row]);
    taken[row] |= 1 << place;
    rowsInUse.set(row);
    withRoom.set(row, taken[row] != -1);
    screens[row * ROW + place] = screen;
    return row * ROW + place;
  }

  void leave(int seat) {
    count--;
    changes++;
    int row = seat / ROW;
    taken[row] &= ~(1 << (seat % ROW));
    rowsWithRoom.get(at(seat).group).set(row, taken[row] != 0);
    rowsInUse.set(row, taken[row] != 0);
    screens[seat] = null;
    stirred.remove(seat);
  }

  /**
   * Has the screens in one word of seats written. Those that wait already are not touched for an
   * update, so a page with many busy lots is found once a lap. See journal/many-warm-lots.md.
   */
  void stir(int index, long word, Priority priority) {
    long fresh = word & ~stirred.word(index);
    if (fresh != 0) {
      stirred.addAll(index, fresh, Long.bitCount(fresh));
    }
    long left = priority == Priority.UPDATE ? fresh : word;
    for (int seat = index << 6; left != 0; left >>>= 1, seat++) {
      if ((left & 1) != 0) {
        at(seat).plan(priority);
      }
    }
  }

  /** Returns whether the seat was stirred, which it no longer is. */
  boolean settle(int seat) {
    return stirred.remove(seat);
  }

  int count() {
    return count;
  }

  /** How often a seat has been taken or left. */
  long changes() {
    return changes;
  }

  /** In the order of a lap. */
  void forEach(Consumer<Screen> action) {
    for (Screen screen : screens) {
      if (screen != null) {
        action.accept(screen);
      }
    }
  }

  Screen at(int seat) {
    return Objects.requireNonNull(screens[seat]);
  }
}
