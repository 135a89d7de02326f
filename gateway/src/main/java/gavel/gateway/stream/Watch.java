package gavel.gateway.stream;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One screen's interest in one feed, and what it has been told. A watch is always in one place:
 * parked with its feed until there is news, or due on its screen until that is next written.
 */
final class Watch {
  private static final int UNPARKED = -1;

  final Screen screen;
  final Feed feed;

  /** False when the lot is followed only to tell its leader of the outcome. */
  boolean visible;

  /** The feed's confirmation that must be answered before anything is shown. */
  long confirmation;

  /** The lowest version that may still be sent. */
  long floor;

  /** The feed's count of states when this watch was last sent one; 0 to send it again. */
  long shown;

  boolean toldStale;

  /** Whether the client last heard that it leads. */
  boolean leading;

  /** The version of the last receipt or notice that gave the client's standing. */
  long standingVersion;

  /** Whether the next state should go ahead of the sweep, because it follows a bid. */
  boolean expectant;

  boolean ended;

  /** The next in the screen's list of due watches. */
  @Nullable Watch nextDue;

  private @Nullable Parked parkedIn;
  private int slot = UNPARKED;

  Watch(Screen screen, Feed feed) {
    this.screen = screen;
    this.feed = feed;
  }

  /** Returns false if it was not parked, and so is due already. */
  boolean unpark() {
    if (parkedIn == null || slot == UNPARKED) {
      return false;
    }
    List<Watch> list = parkedIn.watches;
    Watch last = list.removeLast();
    if (slot < list.size()) {
      list.set(slot, last);
      last.slot = slot;
    }
    slot = UNPARKED;
    return true;
  }

  /** Watches that wait for the same news, in the order in which they were last written. */
  static final class Parked {
    private final List<Watch> watches = new ArrayList<>();

    void add(Watch watch) {
      // Usually it is the same list, and the store would only make work for the collector.
      if (!equals(watch.parkedIn)) {
        watch.parkedIn = this;
      }
      watch.slot = watches.size();
      watches.add(watch);
    }

    int size() {
      return watches.size();
    }

    /** Makes them all due. */
    void wake(Sweeper.Turn turn) {
      for (Watch watch : watches) {
        watch.slot = UNPARKED;
        watch.screen.due(watch, turn);
      }
      watches.clear();
    }
  }
}
