package gavel.gateway.stream;

import gavel.gateway.json.Problem;
import gavel.gateway.stream.Sweeper.Turn;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.Receipt;
import gavel.protocol.wire.Topic;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What one client is looking at, and what it has yet to be told. States and notices are never
 * queued: they are worked out from each feed's newest state at the moment of writing. This is where
 * versions are kept from going back on a connection.
 */
final class Screen extends Swept {
  /** Past this, the rest of a screen's lots wait for the next lap. */
  private static final int BYTES_A_WRITE = 32 << 10;

  /** What a screen may still watch when those who watch more have no room. */
  private static final int FEW_WATCHES = 16;

  /** In place of a count of states, for a watch that has been told that there is no current lot. */
  private static final long SHOWN_NO_LOT = -1;

  final Notices notices;

  private final Streams lane;
  private final SendQueue sendQueue;
  private final Map<Topic, Watch> watches = new HashMap<>(2);

  private @Nullable SaleFloors saleFloors;
  private @Nullable Refusals refusals;
  private int visible;
  private boolean signedIn;
  private Bidders.@Nullable Id bidder;
  private int bidderHash;
  private boolean explicit;

  /** The sale that the client has joined, and is therefore told of in short. */
  private @Nullable String joined;

  /** The id of the last join, until a pong can bear its sale's time. */
  private @Nullable String joinId;

  /** The sales that it watches, if they have been worked out since the last change. */
  private @Nullable List<String> sales;

  /** How often {@link Beats} has come by since the client was last sent the time. */
  private int quietRounds;

  private boolean ended;

  Screen(Streams lane, SendQueue sendQueue) {
    this.lane = lane;
    this.sendQueue = sendQueue;
    notices = new Notices(lane, this);
  }

  /** Queues a frame ahead of any state. */
  void send(byte[] frame, Turn turn) {
    sendQueue.queue(frame);
    lane.sweeper.add(this, turn);
  }

  /** Has a ping go with the next write, if this screen is sampled and can take one. */
  boolean ping(long now) {
    if (probe == null || sendQueue.isBlocked() || !probe.ping(now)) {
      return false;
    }
    sendQueue.queue(Frames.probe());
    return true;
  }

  /** Sets whose notices this screen gets, and under what token. */
  void signIn(Bidders.@Nullable Id id, @Nullable Pass token) {
    boolean same = id != null && id.equals(bidder);
    bidder = id;
    signedIn = token != null;
    bidderHash = Objects.hashCode(id);
    notices.signIn(id, token);
    if (joined != null) {
      notices.announce(joined);
    }
    for (Watch watch : watches.values()) {
      if (!same) {
        watch.forgetBidder();
      }
      watch.feed.hadSignedInWatch |= signedIn;
      watch.stated = null;
      if (joined != null && id != null && !watch.feed.followsEditions()) {
        // Silence about a standing means something only beside a state.
        watch.shown = 0;
      }
      wake(watch, Turn.IN_ORDER);
    }
  }

  /** From now on the client is told what it would otherwise have to infer from silence. */
  void beExplicit() {
    if (!explicit) {
      explicit = true;
      watches.values().forEach(watch -> wake(watch, Turn.IN_ORDER));
    }
  }

  /** From now on the client is told of this sale in short. Returns whether that is new. */
  boolean join(String sale) {
    if (joined == null) {
      lane.beats.add(this);
    }
    beExplicit();
    boolean isNew = !sale.equals(joined);
    joined = sale;
    return isNew;
  }

  boolean isJoined() {
    return joined != null;
  }

  /** Ends the watches, and the following, of all other topics. */
  void keepOnly(Set<Topic> watched, Set<Topic> followed) {
    for (Watch watch : List.copyOf(watches.values())) {
      boolean follows = followed.contains(watch.feed.topic);
      watch.followed &= follows;
      boolean shows = watched.contains(watch.feed.topic);
      if (watch.visible && !shows) {
        visible--;
        watch.visible = false;
        watch.followed = false;
      }
      // A won lot may be the current one, whose watch has yet to start.
      boolean mayBeCurrent =
          watch.won && watched.contains(Messages.topic(watch.feed.topic.getSale(), ""));
      if (!follows && !shows && !mayBeCurrent && !isNeeded(watch)) {
        end(watch);
      }
    }
  }

  /** Starts a watch unless it is under way, and returns whether it did. */
  boolean watchOnce(Topic topic, long heldVersion) {
    Watch watch = watches.get(topic);
    if (watch != null && watch.visible) {
      return false;
    }
    reveal(watch, topic, heldVersion).held = heldVersion;
    return true;
  }

  /** Has the bidder told of a lot that is not shown, and returns false if there is no room. */
  boolean followOnce(Topic lot) {
    Watch watch = followIfRoom(lot, 0);
    if (watch != null && !watch.visible && !watch.followed) {
      watch.followed = true;
      confirm(watch);
    }
    return watch != null;
  }

  /** Takes a join's refusals in place of the last one's, which no longer hold. */
  void refuse(Refusals lots) {
    refusals = lots.isEmpty() ? null : lots;
    if (refusals != null) {
      lane.sweeper.add(this, Turn.FIRST);
    }
  }

  /** What waits for a client that does not read. */
  int backlogBytes() {
    return sendQueue.heldBytes() + (refusals == null ? 0 : refusals.heapBytes());
  }

  /** Answers a join's id, at once or else with the next news of a watch. */
  void pongJoin(String id, boolean withNews) {
    if (joinId != null) {
      pong(joinId);
    }
    joinId = withNews ? id : null;
    if (!withNews) {
      pong(id);
    }
  }

  void pong(String id) {
    lane.pongs.send(this, id);
  }

  /** Has a beat sent, and says so, if the client watches and has long gone without the time. */
  boolean beat() {
    boolean owed = visible > 0 && ++quietRounds >= Beats.QUIET_ROUNDS;
    if (owed) {
      lane.sweeper.add(this, Turn.IN_ORDER);
    }
    return owed;
  }

  void hurryBeat() {
    if (quietRounds >= Beats.QUIET_ROUNDS) {
      lane.sweeper.add(this, Turn.FIRST);
    }
  }

  boolean isEnded() {
    return ended;
  }

  void watch(Topic topic, long since) {
    reveal(watches.get(topic), topic, since).held = 0;
  }

  private Watch reveal(@Nullable Watch existing, Topic topic, long since) {
    Watch watch = existing;
    if (watch == null || !watch.visible) {
      if (visible == lane.limits.watches()) {
        throw new Problem(
            429, "too_many_watches", "a stream may watch " + visible + " lots at once");
      }
      if (!hasRoom()) {
        throw Refusals.noRoom();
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

  private void confirm(Watch watch) {
    watch.stated = null;
    watch.confirmation = watch.feed.confirmAfresh();
    wake(watch, Turn.FIRST);
  }

  void unwatch(Topic topic) {
    Watch watch = watches.get(topic);
    if (watch != null && watch.visible) {
      visible--;
      watch.visible = false;
      if (!isNeeded(watch)) {
        end(watch);
      }
    }
  }

  /** Notes that an answer showed this version, and has the lot follow it without waiting. */
  void answered(Topic lot, long version) {
    Watch watch = watches.get(lot);
    if (watch != null) {
      watch.floor = Math.max(watch.floor, version);
      expect(watch);
    }
    Watch current =
        saleFloors == null ? null : saleFloors.raise(lot.getSale(), lot.getLot(), version);
    if (current != null) {
      wake(current, Turn.FIRST);
    }
  }

  /** Takes the standing from a receipt, unless the client has heard something later. */
  void stands(Topic lot, Receipt receipt) {
    Watch watch = receipt.getLeading() ? follow(lot, receipt.getVersion()) : watches.get(lot);
    if (watch != null && receipt.getVersion() >= watch.standingVersion) {
      watch.bidOn |= receipt.getLeading();
      watch.leading = receipt.getLeading();
      watch.standingVersion = receipt.getVersion();
    }
  }

  void hurry(Topic topic) {
    Watch watch = watches.get(topic);
    if (watch != null) {
      wake(watch, Turn.FIRST);
    }
  }

  /** Takes a watch that is no longer parked. */
  void due(Watch watch, Turn turn) {
    addDue(watch);
    lane.sweeper.add(this, turn);
  }

  /** A client that does not read is never written, so nothing else would let go of these. */
  private void dropEndedDue() {
    for (int left = dueCount(); left > 0; left--) {
      Watch watch = nextDue();
      if (!watch.ended) {
        due(watch, Turn.IN_ORDER);
      }
    }
  }

  /** Brings the client up to date in one write, unless its socket is full. */
  boolean write() {
    if (sendQueue.isInBatch()) {
      lane.batch.flush();
    }
    if (sendQueue.isBlocked()) {
      return false;
    }
    sendQueue.begin(lane.batch);
    int queued = lane.batch.size();
    if (refusals != null && refusals.tell(lane.batch, queued + BYTES_A_WRITE)) {
      refusals = null;
    }
    while (dueCount() > 0 && lane.batch.size() < queued + BYTES_A_WRITE) {
      Watch watch = nextDue();
      if (!watch.ended) {
        catchUp(watch);
      }
    }
    if (dueCount() > 0 || refusals != null) {
      lane.sweeper.add(this, Turn.IN_ORDER);
    }
    if (joined != null) {
      endJoinedWrite(queued);
    }
    return sendQueue.write(lane.batch);
  }

  private void endJoinedWrite(int queued) {
    if (!lane.unchanged.isEmpty()) {
      lane.batch.add(Messages.same(lane.unchanged));
      lane.unchanged.clear();
    }
    if (joinId != null && lane.batch.size() > queued) {
      if (lane.suspends.isSureOfTime()) {
        lane.batch.add(lane.pongs.frame(joinId, sales()));
      } else {
        pong(joinId);
      }
      joinId = null;
    }
    if (quietRounds >= Beats.QUIET_ROUNDS && !ended && lane.suspends.isSureOfTime()) {
      lane.batch.add(Messages.beat(lane.pongs.timeFor(sales())));
      quietRounds = 0;
    }
  }

  /** The sales that it watches. */
  List<String> sales() {
    if (sales == null) {
      sales = watches.keySet().stream().map(Topic::getSale).distinct().toList();
    }
    return sales;
  }

  int watches() {
    return watches.size();
  }

  void forEachSale(Consumer<String> action) {
    sales().forEach(action);
  }

  boolean watchesAnySale(Predicate<String> which) {
    return sales().stream().anyMatch(which);
  }

  void clear() {
    List.copyOf(watches.values()).forEach(this::end);
    visible = 0;
    refusals = null;
    probe = null;
    ended = true;
  }

  private void catchUp(Watch watch) {
    Feed feed = watch.feed;
    Problem absence = feed.absenceFor(watch);
    if (absence != null) {
      lane.batch.add(Messages.error(absence, feed.topic));
      visible -= watch.visible ? 1 : 0;
      end(watch);
      return;
    }
    boolean stale = feed.isStaleFor(watch);
    if (watch.toldStale && !stale) {
      watch.toldStale = false;
      watch.shown = 0;
      watch.shape = 0;
    }
    LotView view = feed.view();
    if (view != null && feed.isConfirmedFor(watch) && view.getVersion() >= floor(watch, view)) {
      watch.expectant = false;
      boolean leads = bidder != null && feed.isLedBy(bidder, bidderHash);
      if (explicit && bidder != null && (leads || feed.mayChangeStanding(watch))) {
        notices.stateStanding(watch, view, leads);
      }
      if (watch.visible && watch.shown != feed.states()) {
        show(watch, view, stale);
      }
      if (leads || watch.leading || watch.won) {
        notices.notice(watch, view, leads);
      }
      if (view.getBidsCarried() && !watch.toldCarried) {
        notices.followBids(watch, view, leads);
      }
      if (watch.bidOn && isClosed(view.getStatus()) && !notices.areHeldBack()) {
        watch.bidOn = false;
      }
    } else if (view == null && feed.followsSale() && feed.isConfirmedFor(watch) && !stale) {
      showNoLot(watch);
    }
    if (stale && watch.visible && !watch.toldStale && !feed.followsEditions()) {
      lane.batch.add(Messages.stale(feed.topic));
      watch.toldStale = true;
    }
    if (watch.expectant || isNeeded(watch)) {
      feed.park(watch);
    } else {
      end(watch);
    }
  }

  private boolean isNeeded(Watch watch) {
    return watch.visible
        || watch.awaitsOutcome()
        || (saleFloors != null && saleFloors.keeps(watch));
  }

  private void show(Watch watch, LotView view, boolean stale) {
    Renderings state = watch.feed.renderings;
    if (joined == null || view.hasEdition()) {
      lane.batch.add(state.whole(view));
    } else if (watch.shape == state.shape(view) && !watch.toldStale) {
      lane.batch.add(state.update(view));
      quietRounds = 0;
    } else if (watch.held == view.getVersion() && !stale) {
      lane.unchanged.add(view.getLot());
    } else {
      lane.batch.add(state.withRef(view));
      watch.shape = state.shape(view);
    }
    watch.held = 0;
    watch.shown = watch.feed.states();
    watch.toldStale = false;
    if (saleFloors == null) {
      return;
    }
    // The same lot may be on this screen twice, by feeds that are not in step.
    if (watch.feed.followsSale()) {
      Watch twin = watches.get(Messages.topic(view.getSale(), view.getLot()));
      if (twin != null) {
        twin.floor = Math.max(twin.floor, view.getVersion());
      }
    } else {
      saleFloors.raise(view.getSale(), view.getLot(), view.getVersion());
    }
  }

  private void showNoLot(Watch watch) {
    if (explicit && watch.shown != SHOWN_NO_LOT) {
      lane.batch.add(Messages.noLot(watch.feed.topic));
      watch.shown = SHOWN_NO_LOT;
    }
  }

  static boolean isClosed(LotStatus status) {
    return switch (status) {
      case SOLD, PASSED, WITHDRAWN, VOID -> true;
      case OPEN, UPCOMING, HAMMERED, UNRECOGNIZED -> false;
    };
  }

  private long floor(Watch watch, LotView view) {
    return saleFloors != null && watch.feed.followsSale()
        ? saleFloors.of(watch, view)
        : watch.floor;
  }

  /**
   * The lot's watch, started unseen if need be; null if there is no room, as the client is told.
   */
  @Nullable Watch follow(Topic lot, long version) {
    Watch watch = followIfRoom(lot, version);
    if (watch == null) {
      send(Messages.error(Refusals.noRoom(), lot), Turn.FIRST);
    }
    return watch;
  }

  private @Nullable Watch followIfRoom(Topic lot, long version) {
    Watch watch = watches.get(lot);
    if (watch == null && hasRoom()) {
      watch = start(lot);
      watch.floor = version;
      watch.feed.askAgainIfMissing();
    }
    return watch;
  }

  private boolean hasRoom() {
    return lane.memory.hasRoom(signedIn, watches.size() < FEW_WATCHES);
  }

  private Watch start(Topic topic) {
    if (dueCount() > 2 * watches.size()) {
      dropEndedDue();
    }
    var watch = new Watch(this, lane.feeds.acquire(topic));
    watch.feed.hadSignedInWatch |= signedIn;
    watches.put(watch.feed.topic, watch);
    sales = null;
    if (watch.feed.followsSale()) {
      if (saleFloors == null) {
        saleFloors = new SaleFloors();
      }
      saleFloors.add(watch);
    }
    watch.feed.park(watch);
    return watch;
  }

  private void end(Watch watch) {
    watch.ended = true;
    watch.unpark();
    watches.remove(watch.feed.topic);
    sales = null;
    if (saleFloors != null && watch.feed.followsSale()) {
      saleFloors.remove(watch);
    }
    lane.feeds.release(watch.feed);
  }

  void expect(Watch watch) {
    watch.expectant = true;
    wake(watch, Turn.FIRST);
  }

  void wake(Watch watch, Turn turn) {
    if (watch.unpark()) {
      due(watch, turn);
    } else {
      lane.sweeper.add(this, turn);
    }
  }
}
