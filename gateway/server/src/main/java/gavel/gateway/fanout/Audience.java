package gavel.gateway.fanout;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The watches that wait for the same news of one feed: objects, and the seats of plain ones. */
final class Audience {
  private final Fanout lane;
  private final Feed feed;

  /** In the order in which they were last written. */
  private final List<Watch> watches = new ArrayList<>();

  private final BitSet seats = new BitSet(0);
  private int seated;

  /** The seat that has waited longest. Waking from there keeps the order of a lap. */
  private int firstSeat;

  private int chargedBytes;

  Audience(Fanout lane, Feed feed) {
    this.lane = lane;
    this.feed = feed;
  }

  int size() {
    return watches.size() + seated;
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
    if (seated++ == 0) {
      firstSeat = seat;
    }
    seats.set(seat);
    if (seats.size() / Byte.SIZE != chargedBytes) {
      charge(seats.size() / Byte.SIZE);
    }
  }

  void remove(int seat) {
    if (seats.get(seat)) {
      seats.clear(seat);
      seated--;
    }
  }

  /** Makes them all due. */
  void wake(Priority priority) {
    for (Watch watch : watches) {
      watch.slot = Watch.UNPARKED;
      watch.screen.due(watch, priority);
    }
    watches.clear();
    for (int seat = firstSeat; seated > 0; seated--, seat++) {
      seat = seats.nextSetBit(seat);
      seat = seat < 0 ? seats.nextSetBit(0) : seat;
      Screen screen = lane.seats.at(seat);
      screen.plain.due(feed);
      screen.plan(priority);
    }
    seats.clear();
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
