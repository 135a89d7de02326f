package gavel.gateway.fanout;

import java.util.ArrayList;

/** The watches that wait for the same news of one feed: objects, and the seats of plain ones. */
final class Audience {
  private final Fanout lane;

  /** In the order in which they were last written. */
  private final ArrayList<Watch> watches = new ArrayList<>();

  private final SeatSet seats = new SeatSet();

  /** Those that have been woken, until their screens are written and look here. */
  private final SeatSet woken = new SeatSet();

  /** The seat that has waited longest. Waking from there keeps the order of a lap. */
  private int firstSeat;

  private int chargedBytes;

  Audience(Fanout lane) {
    this.lane = lane;
  }

  int size() {
    return watches.size() + seats.size();
  }

  void add(Watch watch) {
    // Usually it is the same one, and the store would only make work for the collector.
    if (!equals(watch.parkedIn)) {
      watch.parkedIn = this;
    }
    watch.slot = watches.size();
    watches.add(watch);
  }

  void remove(Watch watch) {
    Watch last = watches.removeLast();
    if (watch.slot < watches.size()) {
      watches.set(watch.slot, last);
      last.slot = watch.slot;
    }
    watch.slot = Watch.UNPARKED;
  }

  void add(int seat) {
    if (seats.size() == 0) {
      firstSeat = seat;
    }
    seats.add(seat);
    // The woken can grow as large.
    if (2 * Long.BYTES * seats.wordCount() != chargedBytes) {
      charge(2 * Long.BYTES * seats.wordCount());
    }
  }

  /** Returns whether the seat had been woken. */
  boolean remove(int seat) {
    return !seats.remove(seat) && takeWoken(seat);
  }

  /** Returns whether the seat had been woken, in which case it is now its screen's to tell. */
  boolean takeWoken(int seat) {
    return woken.remove(seat);
  }

  /** Makes them all due. */
  void wake(Priority priority) {
    for (Watch watch : watches) {
      watch.slot = Watch.UNPARKED;
      watch.screen.due(watch, priority);
    }
    watches.clear();
    if (seats.size() > 0) {
      int first = firstSeat >> 6;
      long fromFirst = -1L << firstSeat;
      wake(first, seats.word(first) & fromFirst, priority);
      for (int n = 1; n < seats.wordCount(); n++) {
        int index = (first + n) % seats.wordCount();
        wake(index, seats.word(index), priority);
      }
      wake(first, seats.word(first) & ~fromFirst, priority);
      seats.clear();
    }
  }

  private void wake(int index, long word, Priority priority) {
    if (word != 0) {
      woken.addAll(index, word, Long.bitCount(word));
      lane.seats.stir(index, word, priority);
    }
  }

  void trim() {
    watches.trimToSize();
  }

  /** Call when its feed ends. */
  void end() {
    charge(0);
  }

  private void charge(int bytes) {
    lane.memory.charge(bytes - chargedBytes);
    chargedBytes = bytes;
  }
}
