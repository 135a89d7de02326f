package gavel.gateway.fanout;

import java.util.Arrays;

/**
 * Some of a lane's {@link Seats}. Unlike a {@code BitSet}, it can be worked on a word at a time.
 */
final class SeatSet {
  private static final long[] NONE = {};

  private long[] words = NONE;
  private int size;

  int size() {
    return size;
  }

  int wordCount() {
    return words.length;
  }

  long word(int index) {
    return index < words.length ? words[index] : 0;
  }

  void add(int seat) {
    addAll(seat >> 6, 1L << seat, 1);
  }

  /** Returns whether it had that seat. */
  boolean remove(int seat) {
    if (size == 0 || (word(seat >> 6) & 1L << seat) == 0) {
      return false;
    }
    words[seat >> 6] &= ~(1L << seat);
    size--;
    return true;
  }

  /** Adds so many seats of one word, none of which it has. */
  void addAll(int index, long seats, int count) {
    if (index >= words.length) {
      words = Arrays.copyOf(words, Math.max(index + 1, 2 * words.length));
    }
    words[index] |= seats;
    size += count;
  }

  void clear() {
    Arrays.fill(words, 0);
    size = 0;
  }
}
