package gavel.gateway.fanout;

import gavel.gateway.json.Problem;
import gavel.protocol.wire.Topic;
import java.util.HashMap;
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
  private final Map<Topic, Watch> byTopic = new HashMap<>(2);

  private int visible;
  private boolean signedIn;

  /** The sales that it watches, if they have been worked out since the last change. */
  private @Nullable List<String> sales;

  Watches(Fanout lane, Screen screen, BiFunction<Screen, Feed, Watch> newWatch) {
    this.lane = lane;
    this.screen = screen;
    this.newWatch = newWatch;
  }

  public @Nullable Watch get(Topic topic) {
    return byTopic.get(topic);
  }

  /** The watch of whichever lot of this sale is current, if there is one. */
  public @Nullable Watch currentLotOf(String sale) {
    return screen.saleFloors == null ? null : screen.saleFloors.currentLotOf(sale);
  }

  /** The action must not begin or end any. */
  public void forEach(Consumer<Watch> action) {
    byTopic.values().forEach(action);
  }

  public int size() {
    return byTopic.size();
  }

  public List<String> sales() {
    if (sales == null) {
      sales = byTopic.keySet().stream().map(Topic::getSale).distinct().toList();
    }
    return sales;
  }

  /** A client with a token has more room, here and at the owner. */
  public void setSignedIn(boolean signedIn) {
    this.signedIn = signedIn;
    forEach(watch -> watch.feed.hadSignedInWatch |= signedIn);
  }

  /** Shows a topic from this version on, or throws a {@link Problem} if there is no room. */
  public void watch(Topic topic, long since) {
    reveal(byTopic.get(topic), topic, since).held = 0;
  }

  public void unwatch(Topic topic) {
    Watch watch = byTopic.get(topic);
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
    Watch watch = byTopic.get(lot);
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

  boolean anyVisible() {
    return visible > 0;
  }

  /** Ends the watches, and the following, of all other topics. */
  void keepOnly(Set<Topic> watched, Set<Topic> followed) {
    for (Watch watch : List.copyOf(byTopic.values())) {
      Topic topic = watch.feed.topic;
      boolean follows = followed.contains(topic);
      watch.followed &= follows;
      boolean shows = watched.contains(topic);
      if (watch.visible && !shows) {
        hide(watch);
        watch.followed = false;
      }
      // The watch of the current lot has yet to start.
      boolean mayBeCurrent =
          watch.mayBeKeptAsCurrentLot() && watched.contains(Topics.of(topic.getSale(), ""));
      if (!follows && !shows && !mayBeCurrent && !watch.isNeeded()) {
        end(watch);
      }
    }
  }

  /** Starts a watch unless it is under way, and returns whether it did. */
  boolean watchOnce(Topic topic, long heldVersion) {
    Watch watch = byTopic.get(topic);
    if (watch != null && watch.visible) {
      return false;
    }
    reveal(watch, topic, heldVersion).held = heldVersion;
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
    visible -= watch.visible ? 1 : 0;
    watch.ended = true;
    watch.unpark();
    byTopic.remove(watch.feed.topic);
    sales = null;
    if (screen.saleFloors != null && watch.feed.followsSale()) {
      screen.saleFloors.remove(watch);
    }
    watch.onEnded();
    lane.feeds.release(watch.feed);
  }

  void endAll() {
    List.copyOf(byTopic.values()).forEach(this::end);
  }

  private Watch reveal(@Nullable Watch existing, Topic topic, long since) {
    Watch watch = existing;
    if (watch == null || !watch.visible) {
      if (visible == lane.mostWatches) {
        throw new Problem(
            429, "too_many_watches", "a stream may watch " + visible + " lots at once");
      }
      if (!hasRoom()) {
        throw JoinRefusals.noRoom();
      }
      visible++;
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

  private void hide(Watch watch) {
    visible--;
    watch.visible = false;
  }

  private static void confirm(Watch watch) {
    watch.onAsked();
    watch.confirmation = watch.feed.confirmAfresh();
    watch.wake(Priority.FIRST);
  }

  private @Nullable Watch followIfRoom(Topic lot, long version) {
    Watch watch = byTopic.get(lot);
    if (watch == null && hasRoom()) {
      watch = start(lot);
      watch.floor = version;
      watch.feed.askAgainIfMissing();
    }
    return watch;
  }

  private boolean hasRoom() {
    return lane.memory.hasRoom(signedIn, byTopic.size() < FEW);
  }

  private Watch start(Topic topic) {
    if (screen.dueCount() > 2 * byTopic.size()) {
      screen.dropEndedDue();
    }
    Watch watch = newWatch.apply(screen, lane.feeds.acquire(topic));
    watch.feed.hadSignedInWatch |= signedIn;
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
