package gavel.gateway.fanout;

import gavel.protocol.auction.LotView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A joined screen's watches of lots in which it has no part, as nearly all of a crowd's are. Each
 * is a slot in two arrays and a bit in its feed's {@link Audience}.
 *
 * <p>This only shows a confirmed public state. For anything else a slot is unfolded into a watch,
 * which has all the rules, and which is folded again once it is plain. See
 * journal/plain-watches.md.
 */
final class PlainWatches {
  private static final int MOST = Long.SIZE;

  /** In place of a shape, which a client that has been told so must be sent afresh anyway. */
  private static final int TOLD_STALE = -1;

  private static final Feed[] NO_FEEDS = {};
  private static final int[] NOTHING_TOLD = {};

  private final Screen screen;

  // A bit for each slot.
  private long used;
  private long due;
  private long unanswered;

  private @Nullable Feed[] feeds = NO_FEEDS;

  /** For each slot, {@link Watch#shape} and the low half of {@link Watch#shown}. */
  private int[] told = NOTHING_TOLD;

  /** For each unanswered slot, {@link Watch#confirmation} and {@link Watch#held}. */
  private long @Nullable [] asked;

  /** Whether the screen has a bidder, and the hash of their name. */
  private boolean hasBidder;

  private int bidderHash;

  PlainWatches(Screen screen) {
    this.screen = screen;
  }

  void setBidder(@Nullable String name) {
    hasBidder = name != null;
    bidderHash = Objects.hashCode(name);
  }

  int size() {
    return Long.bitCount(used);
  }

  boolean isFull() {
    return used == -1;
  }

  /** Makes those due that their feeds have woken. */
  void collectWoken() {
    for (int slot = 0; slot < feeds.length; slot++) {
      Feed feed = feeds[slot];
      if (feed != null && audience(feed, slot).takeWoken(screen.seat)) {
        due |= 1L << slot;
      }
    }
  }

  boolean anyDue() {
    return due != 0;
  }

  /** Negative if it has none for that feed. */
  @SuppressWarnings("ReferenceEquality") // The quick compiler would make a call of each equals.
  int slotOf(Feed feed) {
    for (int slot = 0; slot < feeds.length; slot++) {
      if (feeds[slot] == feed) {
        return slot;
      }
    }
    return -1;
  }

  List<Feed> feeds() {
    List<Feed> all = new ArrayList<>(size());
    for (Feed feed : feeds) {
      if (feed != null) {
        all.add(feed);
      }
    }
    return all;
  }

  /** Makes room for so many in all, so that the arrays need not grow. */
  void expect(int count) {
    int slots = Math.min(count, MOST);
    if (slots > feeds.length) {
      feeds = Arrays.copyOf(feeds, slots);
      told = Arrays.copyOf(told, 2 * slots);
      asked = asked == null ? null : Arrays.copyOf(asked, 2 * slots);
    }
  }

  /** Starts one for a client that holds this version, or 0. */
  void start(Feed feed, long held) {
    int slot = add(feed, 0, 0);
    if (asked == null) {
      asked = new long[told.length];
    }
    unanswered |= 1L << slot;
    asked[2 * slot] = feed.confirmAfresh();
    asked[2 * slot + 1] = held;
    if (feed.isInTouch()) {
      feed.unconfirmed.add(screen.seat);
    } else {
      due |= 1L << slot;
      screen.plan(Priority.FIRST);
    }
  }

  /** Takes the place of a watch that is up to date, and neither parked nor due. */
  void fold(Watch watch) {
    add(watch.feed, watch.toldStale ? TOLD_STALE : watch.shape, watch.shown);
    watch.feed.onlookers.add(screen.seat);
  }

  /** Gives a new watch what a slot held, and frees the slot. Returns whether that was due. */
  boolean unfold(int slot, Watch watch) {
    watch.visible = true;
    watch.toldStale = told[2 * slot] == TOLD_STALE;
    watch.shape = watch.toldStale ? 0 : told[2 * slot];
    if (isUnanswered(slot)) {
      watch.confirmation = asked()[2 * slot];
      watch.held = asked()[2 * slot + 1];
      watch.floor = watch.held;
    } else {
      long states = watch.feed.states();
      watch.shown = states - ((int) states - told[2 * slot + 1]);
    }
    watch.firstConfirmation = watch.confirmation;
    return remove(slot);
  }

  /** Returns whether it was due. */
  boolean remove(int slot) {
    boolean wasDue = audience(feed(slot), slot).remove(screen.seat) || (due & 1L << slot) != 0;
    feeds[slot] = null;
    used &= ~(1L << slot);
    due &= ~(1L << slot);
    answered(slot);
    return wasDue;
  }

  Feed firstDue() {
    return feed(Long.numberOfTrailingZeros(due));
  }

  /**
   * Adds the news of the first that is due to the write in hand, and parks it. Returns false,
   * having done nothing, if that needs a {@link Watch}.
   */
  boolean catchUpFirst() {
    int slot = Long.numberOfTrailingZeros(due);
    Feed feed = feed(slot);
    int shape = told[2 * slot];
    if (shape == TOLD_STALE) {
      return false;
    }
    if (isStale(slot)) {
      if (!screen.isToldOfSale(feed)) {
        return false;
      }
      screen.noteStale();
    }
    if (!feed.isConfirmed(confirmation(slot))) {
      due &= due - 1;
      feed.unconfirmed.add(screen.seat);
      return true;
    }
    LotView view = feed.plainView();
    if (view == null || (hasBidder && bidderHash == feed.leaderHash())) {
      return false;
    }
    long held = 0;
    if (isUnanswered(slot)) {
      held = asked()[2 * slot + 1];
      if (view.getVersion() < held) {
        return false;
      }
      answered(slot);
    }
    int behind = (int) feed.states() - told[2 * slot + 1];
    if (behind != 0) {
      told[2 * slot] = screen.showJoined(feed, view, shape, held, behind);
      told[2 * slot + 1] = (int) feed.states();
    }
    due &= due - 1;
    feed.onlookers.add(screen.seat);
    return true;
  }

  /** Null if none of that sale is stale. */
  @Nullable Feed firstStale(String sale) {
    for (int slot = 0; slot < feeds.length; slot++) {
      Feed feed = feeds[slot];
      if (feed != null && isStale(slot) && feed.topic.getSale().equals(sale)) {
        return feed;
      }
    }
    return null;
  }

  private boolean isStale(int slot) {
    return feed(slot).isStaleFor(confirmation(slot));
  }

  private long confirmation(int slot) {
    return isUnanswered(slot) ? asked()[2 * slot] : 0;
  }

  private int add(Feed feed, int shape, long shown) {
    int slot = Long.numberOfTrailingZeros(~used);
    if (slot == feeds.length) {
      expect(2 * slot + 1);
    }
    used |= 1L << slot;
    feeds[slot] = feed;
    told[2 * slot] = shape;
    told[2 * slot + 1] = (int) shown;
    return slot;
  }

  private Feed feed(int slot) {
    return Objects.requireNonNull(feeds[slot]);
  }

  private Audience audience(Feed feed, int slot) {
    return isUnanswered(slot) ? feed.unconfirmed : feed.onlookers;
  }

  private long[] asked() {
    return Objects.requireNonNull(asked);
  }

  private boolean isUnanswered(int slot) {
    return (unanswered & 1L << slot) != 0;
  }

  private void answered(int slot) {
    unanswered &= ~(1L << slot);
    if (unanswered == 0) {
      asked = null;
    }
  }
}
