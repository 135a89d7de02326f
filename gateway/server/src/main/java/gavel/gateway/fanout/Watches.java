package gavel.gateway.fanout;

import gavel.gateway.admission.ClientMemory;
import gavel.gateway.json.Problem;
import gavel.gateway.json.ShownLot;
import gavel.protocol.auction.LotView;
import gavel.protocol.wire.Topic;
import gavel.routing.Share;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What one screen watches: how its watches begin and end, and how many it may have. */
public final class Watches {
  /** What a screen may still watch when those who watch more have no room. */
  private static final int FEW = 16;

  private final Fanout lane;
  private final Screen screen;
  private final BiFunction<Screen, Feed, Watch> newWatch;

  /** All but the {@link PlainWatches}, one of which is unfolded whenever it is asked for. */
  private Map<Topic, Watch> byTopic = new HashMap<>(2);

  /** What that map has grown to hold. */
  private int mostByTopic;

  /** With the plain ones. */
  private int visible;

  /** Null for a stranger. */
  private @Nullable Share share;

  private ClientMemory.@Nullable Loan loan;
  private boolean startsPlain = true;

  /** The sales that it watches, if they have been worked out since the last change. */
  private @Nullable List<String> sales;

  Watches(Fanout lane, Screen screen, BiFunction<Screen, Feed, Watch> newWatch) {
    this.lane = lane;
    this.screen = screen;
    this.newWatch = newWatch;
  }

  public @Nullable Watch get(Topic topic) {
    Watch watch = byTopic.get(topic);
    if (watch != null || screen.plain.size() == 0) {
      return watch;
    }
    Feed feed = lane.feeds.find(topic.getSale(), topic.getLot());
    return feed == null || screen.plain.slotOf(feed) < 0 ? null : unfold(feed);
  }

  /** The watch of whichever lot of this sale is current, if there is one. */
  public @Nullable Watch currentLotOf(String sale) {
    return screen.saleFloors == null ? null : screen.saleFloors.currentLotOf(sale);
  }

  /** The action must not begin or end any. */
  public void forEach(Consumer<Watch> action) {
    screen.plain.feeds().forEach(this::unfold);
    byTopic.values().forEach(action);
  }

  public int size() {
    return byTopic.size() + screen.plain.size();
  }

  public List<String> sales() {
    if (sales == null) {
      Set<String> all = new LinkedHashSet<>(2);
      feeds().forEach(feed -> all.add(feed.topic.getSale()));
      sales = List.copyOf(all);
    }
    return sales;
  }

  /**
   * A client with a token has more room, here and at the owner.
   *
   * @param share whose room it takes, or null for a stranger
   * @param bidder for whom a state that names them as its leader is never plain
   */
  public void setSignedIn(@Nullable Share share, @Nullable String bidder) {
    this.share = share;
    screen.plain.setBidder(bidder);
    feeds().forEach(feed -> feed.hadSignedInWatch |= share != null);
  }

  /** From now on each new watch is told its first state as a {@link Watch}. */
  public void startNonePlain() {
    startsPlain = false;
  }

  /** Shows a topic from this version on, or throws a {@link Problem} if there is no room. */
  public void watch(Topic topic, long since) {
    reveal(get(topic), topic, since).held = 0;
  }

  public void unwatch(Topic topic) {
    Watch watch = get(topic);
    if (watch != null && watch.visible) {
      hide(watch);
      if (!watch.isNeeded()) {
        end(watch);
      }
    }
  }

  /**
   * The lot's watch, started unseen if need be; null if there is no room, as the client is told.
   */
  public @Nullable Watch follow(Topic lot, long version) {
    Watch watch = followIfRoom(lot, version);
    if (watch == null) {
      screen.send(PublicMessages.error(JoinRefusals.noRoom(), lot), Priority.FIRST);
    }
    return watch;
  }

  /** Notes that an answer showed this version, and has the lot follow it without waiting. */
  public void answered(Topic lot, long version) {
    Watch watch = get(lot);
    if (watch != null) {
      watch.floor = Math.max(watch.floor, version);
      watch.expect();
    }
    SaleFloors floors = screen.saleFloors;
    Watch current = floors == null ? null : floors.raise(lot.getSale(), lot.getLot(), version);
    if (current != null) {
      current.wake(Priority.FIRST);
    }
  }

  /** Notes that a read showed these versions, which may have overtaken the lane's updates. */
  public void read(List<ShownLot> lots) {
    for (ShownLot shown : lots) {
      Feed feed = lane.feeds.find(shown.sale(), shown.lot());
      LotView view = feed == null ? null : feed.view();
      // Only a feed that is behind needs a floor, so plain watches nearly always stay so.
      boolean isBehind = view == null || view.getVersion() < shown.version();
      Watch watch = feed != null && isBehind ? get(feed.topic) : null;
      if (watch != null) {
        watch.floor = Math.max(watch.floor, shown.version());
      }
    }
    if (screen.saleFloors != null) {
      screen.saleFloors.read(lots);
    }
  }

  /** Notes that a notice or a standing named this version, which may have come with no state. */
  public void named(LotView view) {
    if (screen.saleFloors != null) {
      screen.saleFloors.raise(view.getSale(), view.getLot(), view.getVersion());
    }
  }

  /** The feed of a lot of this sale that is shown and stale, if there is one. */
  @Nullable Feed firstStale(String sale) {
    Feed plain = screen.plain.firstStale(sale);
    if (plain != null) {
      return plain;
    }
    for (Watch watch : byTopic.values()) {
      Feed feed = watch.feed;
      boolean isShown = watch.visible && !feed.followsEditions();
      if (isShown && feed.isStaleFor(watch) && feed.topic.getSale().equals(sale)) {
        return feed;
      }
    }
    return null;
  }

  boolean anyVisible() {
    return visible > 0;
  }

  /** Ends the watches, and the following, of all other topics. */
  void keepOnly(String sale, Set<String> watched, Set<String> followed) {
    for (Feed feed : screen.plain.feeds()) {
      if (!feed.topic.getSale().equals(sale) || !watched.contains(feed.topic.getLot())) {
        endPlain(feed);
      }
    }
    for (Watch watch : List.copyOf(byTopic.values())) {
      Topic topic = watch.feed.topic;
      boolean isOfSale = topic.getSale().equals(sale);
      boolean follows = isOfSale && followed.contains(topic.getLot());
      watch.followed &= follows;
      boolean shows = isOfSale && watched.contains(topic.getLot());
      if (watch.visible && !shows) {
        hide(watch);
        watch.followed = false;
      }
      // The watch of the current lot has yet to start.
      boolean mayBeCurrent = watch.mayBeKeptAsCurrentLot() && isOfSale && watched.contains("");
      if (!follows && !shows && !mayBeCurrent && !watch.isNeeded()) {
        end(watch);
      }
    }
  }

  /** Starts a watch unless it is under way, and returns whether it did. */
  boolean watchOnce(String sale, String lot, long heldVersion) {
    Feed feed = lane.feeds.find(sale, lot);
    Watch watch = feed == null ? null : byTopic.get(feed.topic);
    if (watch != null ? watch.visible : feed != null && screen.plain.slotOf(feed) >= 0) {
      return false;
    }
    if (watch == null && feed != null && startsPlain && canBePlain(feed)) {
      countVisible();
      screen.plain.start(acquired(lane.feeds.acquire(feed)), heldVersion);
      sales = null;
    } else {
      reveal(watch, feed == null ? Topics.of(sale, lot) : feed.topic, heldVersion).held =
          heldVersion;
    }
    return true;
  }

  /** Follows a lot that is not shown, and returns false if there is no room. */
  boolean followOnce(Topic lot) {
    Watch watch = followIfRoom(lot, 0);
    if (watch != null && !watch.isAskedFor()) {
      watch.followed = true;
      confirm(watch);
    }
    return watch != null;
  }

  void end(Watch watch) {
    if (watch.visible) {
      countHidden();
    }
    watch.ended = true;
    watch.unpark();
    byTopic.remove(watch.feed.topic);
    sales = null;
    if (screen.saleFloors != null && watch.feed.followsSale()) {
      screen.saleFloors.remove(watch);
    }
    watch.onEnded();
    release(watch.feed);
    trim();
  }

  /** Lets go of what ended watches leave behind, for which the budget is no longer charged. */
  private void trim() {
    if (screen.dueCount() > 2 * size()) {
      screen.dropEndedDue();
    }
    mostByTopic = Math.max(mostByTopic, byTopic.size());
    if (mostByTopic > 4 * byTopic.size() + FEW) {
      byTopic = new HashMap<>(byTopic);
      mostByTopic = byTopic.size();
    }
  }

  /** Makes a watch plain, if it can be. It must have just been told its news. */
  boolean fold(Watch watch) {
    Feed feed = watch.feed;
    LotView view = feed.view();
    boolean isCurrent =
        watch.visible
            && view != null
            && view.getVersion() >= watch.floor
            && watch.shown == feed.states()
            && feed.isConfirmedFor(watch);
    if (!isCurrent || watch.followed || watch.expectant || !canBePlain(feed) || !watch.isPlain()) {
      return false;
    }
    byTopic.remove(feed.topic);
    watch.ended = true;
    screen.plain.fold(watch);
    return true;
  }

  /** Turns a plain watch into an object, which is parked or due as that was. */
  Watch unfold(Feed feed) {
    Watch watch = newWatch.apply(screen, feed);
    byTopic.put(feed.topic, watch);
    if (screen.plain.unfold(screen.plain.slotOf(feed), watch)) {
      screen.enqueue(watch);
    } else {
      feed.park(watch);
    }
    return watch;
  }

  private boolean canBePlain(Feed feed) {
    return screen.seat != Seats.NONE
        && screen.saleFloors == null
        && feed.followsLot()
        && !screen.plain.isFull();
  }

  private void endPlain(Feed feed) {
    screen.plain.remove(screen.plain.slotOf(feed));
    countHidden();
    sales = null;
    release(feed);
  }

  private List<Feed> feeds() {
    List<Feed> all = screen.plain.feeds();
    byTopic.values().forEach(watch -> all.add(watch.feed));
    return all;
  }

  void endAll() {
    screen.plain.feeds().forEach(this::endPlain);
    List.copyOf(byTopic.values()).forEach(this::end);
  }

  private Watch reveal(@Nullable Watch existing, Topic topic, long since) {
    Watch watch = existing;
    if (watch == null || !watch.visible) {
      countVisible();
    }
    if (watch == null) {
      watch = start(topic);
    }
    watch.visible = true;
    watch.shown = 0;
    watch.shape = 0;
    watch.toldStale = false;
    watch.floor = Math.max(watch.floor, since);
    confirm(watch);
    return watch;
  }

  /** Throws a {@link Problem} if there is no room for another. */
  private void countVisible() {
    if (visible == lane.mostWatches) {
      throw new Problem(429, "too_many_watches", "a stream may watch " + visible + " lots at once");
    }
    if (!hasRoom()) {
      throw JoinRefusals.noRoom();
    }
    visible++;
  }

  private void countHidden() {
    visible--;
    screen.noteHidden();
  }

  private void hide(Watch watch) {
    countHidden();
    watch.visible = false;
  }

  private static void confirm(Watch watch) {
    watch.onAsked();
    watch.confirmation = watch.feed.confirmAfresh();
    watch.wake(Priority.FIRST);
  }

  private @Nullable Watch followIfRoom(Topic lot, long version) {
    Watch watch = get(lot);
    if (watch == null && hasRoom()) {
      watch = start(lot);
      watch.floor = version;
      watch.feed.askAgainIfMissing();
    }
    return watch;
  }

  private boolean hasRoom() {
    return lane.memory.hasRoom(loan, share, size() < FEW);
  }

  private Feed acquired(Feed feed) {
    feed.hadSignedInWatch |= share != null;
    loan = lane.memory.lend(loan, share, Feeds.WATCH_BYTES);
    return feed;
  }

  private void release(Feed feed) {
    loan = lane.memory.lend(loan, share, -Feeds.WATCH_BYTES);
    lane.feeds.release(feed);
  }

  private Watch start(Topic topic) {
    Watch watch = newWatch.apply(screen, acquired(lane.feeds.acquire(topic, share)));
    byTopic.put(watch.feed.topic, watch);
    sales = null;
    if (watch.feed.followsSale()) {
      if (screen.saleFloors == null) {
        screen.saleFloors = new SaleFloors();
      }
      screen.saleFloors.add(watch);
    }
    watch.feed.park(watch);
    return watch;
  }
}
