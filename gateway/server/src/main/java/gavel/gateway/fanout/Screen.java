package gavel.gateway.fanout;

import gavel.gateway.json.Problem;
import gavel.protocol.auction.LotView;
import java.util.Objects;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * What one client has yet to be told of its {@link Watches}. States are never queued: they are
 * worked out from each feed's newest state at the moment of writing. This is where versions are
 * kept from going back on a connection.
 */
public final class Screen extends Recipient {
  /** Past this, the rest of a screen's lots wait for the next lap. */
  private static final int BYTES_A_WRITE = 32 << 10;

  /** A late beat takes the most urgent state with it, and any moved clocks before that. */
  private static final int BYTES_A_BRIEF_WRITE = 1;

  /** In place of a count of states, for a watch that has been told that there is no current lot. */
  private static final long SHOWN_NO_LOT = -1;

  private static final long NO_VERSION = -1;

  public final Watches watches;

  final PlainWatches plain = new PlainWatches(this);

  /** It has one from its first join until it ends. */
  int seat = Seats.NONE;

  /** Null until it watches a sale's current lot. Each write looks, so it is kept here. */
  @Nullable SaleFloors saleFloors;

  private final Fanout lane;
  private final Outlet outlet;

  // The watches that have news. An emptied list keeps its last watch, because storing references in
  // every screen on every lap would make each young collection scan them all.
  private @Nullable Watch firstDue;
  private @Nullable Watch lastDue;
  private int dueCount;

  private @Nullable JoinRefusals refusals;
  private boolean explicit;
  private boolean takesClocks;

  /** Null unless its client knows those messages. */
  private @Nullable Touch touch;

  /** The sale that the client has joined, and is therefore told of in short. */
  private @Nullable String joined;

  /** The id of the last join, until a pong can bear its sale's time. */
  private @Nullable String joinId;

  /** How often {@link Beats} has come by since the client was last sent the time, less any lull. */
  private int quietRounds;

  private boolean ended;

  Screen(Fanout lane, Outlet outlet, BiFunction<Screen, Feed, Watch> newWatch) {
    this.lane = lane;
    this.outlet = outlet;
    group = (byte) Math.floorMod(outlet.addressHash(), Seats.GROUPS);
    watches = new Watches(lane, this, newWatch);
  }

  /** Queues a frame ahead of any state. */
  public void send(byte[] frame, Priority priority) {
    outlet.queue(frame);
    plan(priority);
  }

  /** Adds a frame to the write in hand. Only for {@link Watch#tell}. */
  public void append(byte[] frame) {
    lane.buffer.add(frame);
  }

  /** Call when the outlet is no longer blocked. */
  public void resume(Priority priority) {
    plan(priority);
  }

  /** Writes at once, as to a socket that is about to be closed. */
  public void flush() {
    write();
    lane.buffer.flush();
  }

  /** From now on the client is told what it would otherwise have to infer from silence. */
  public void beExplicit() {
    if (!explicit) {
      explicit = true;
      watches.forEach(watch -> watch.wake(Priority.IN_ORDER));
    }
  }

  /** Its client knows the message of {@link MovedClocks}. */
  public void allowClocks() {
    takesClocks = true;
  }

  /** Its client knows the messages of {@link Touch}, and lulls. */
  public void allowTouch() {
    if (touch == null) {
      touch = new Touch(lane, this);
    }
  }

  /** Whether a stale watch of this feed is told of for its whole sale, and not by itself. */
  boolean isToldOfSale(Feed feed) {
    return touch != null && feed.topic.getSale().equals(joined);
  }

  /** Call when such a watch is stale. */
  void noteStale() {
    Objects.requireNonNull(touch).noteStale();
  }

  /** Call when a watch is no longer shown. */
  void noteHidden() {
    if (touch != null) {
      touch.noteEnded();
    }
  }

  public boolean isExplicit() {
    return explicit;
  }

  /** From now on the client is told of this sale in short. Returns whether that is new. */
  public boolean join(String sale) {
    if (joined == null && !ended) {
      lane.beats.add(this);
      seat = lane.seats.take(this);
    }
    beExplicit();
    boolean isNew = !sale.equals(joined);
    joined = sale;
    if (touch != null) {
      touch.joined(sale);
    }
    return isNew;
  }

  public @Nullable String joinedSale() {
    return joined;
  }

  public boolean isJoined() {
    return joined != null;
  }

  /** Answers a client's ping with the time. */
  public void pong(String id) {
    lane.pongs.send(this, id);
  }

  /** Whether the sweep is timing a ping to this client. */
  public boolean isProbed() {
    return probe != null && probe.isAwaited();
  }

  /** Call when the client answers such a ping. */
  public void probeAnswered() {
    lane.sweeper.ponged(this);
  }

  /** What waits for a client that does not read. */
  public int backlogBytes() {
    return outlet.heldBytes() + (refusals == null ? 0 : refusals.heapBytes());
  }

  /** Ends its watches for good. What is queued is still written. */
  public void end() {
    if (touch != null) {
      touch.end();
    }
    watches.endAll();
    if (seat != Seats.NONE) {
      lane.seats.leave(seat);
      seat = Seats.NONE;
    }
    refusals = null;
    probe = null;
    ended = true;
  }

  boolean isEnded() {
    return ended;
  }

  /** Takes a join's refusals in place of the last one's, which no longer hold. */
  void refuse(JoinRefusals lots) {
    refusals = lots.isEmpty() ? null : lots;
    if (refusals != null) {
      plan(Priority.FIRST);
    }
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

  /** Has a beat sent, and says so, if the client watches and has long gone without the time. */
  boolean beat() {
    boolean owed = watches.anyVisible() && ++quietRounds >= Beats.QUIET_ROUNDS;
    if (owed) {
      plan(Priority.IN_ORDER);
    }
    return owed;
  }

  /** Has a beat sent in its turn, and says so, if the client watches. */
  boolean beatNow() {
    quietRounds = watches.anyVisible() ? Beats.QUIET_ROUNDS : quietRounds;
    return beat();
  }

  void hurryBeat() {
    if (quietRounds >= Beats.QUIET_ROUNDS) {
      plan(Priority.BRIEF);
    }
  }

  /** Has it written. */
  void plan(Priority priority) {
    lane.sweeper.add(this, priority);
  }

  /** Takes a watch that is no longer parked. */
  void due(Watch watch, Priority priority) {
    enqueue(watch);
    plan(priority);
  }

  /** The same, when a write is planned already. */
  void enqueue(Watch watch) {
    if (dueCount++ > 0) {
      Objects.requireNonNull(lastDue).nextDue = watch;
      lastDue = watch;
    } else if (!watch.equals(lastDue)) {
      firstDue = watch;
      lastDue = watch;
    }
  }

  int dueCount() {
    return dueCount;
  }

  /** A client that does not read is never written, so nothing else would let go of these. */
  void dropEndedDue() {
    for (int left = dueCount; left > 0; left--) {
      Watch watch = nextDue();
      if (!watch.ended) {
        enqueue(watch);
      }
    }
  }

  private Watch nextDue() {
    Watch watch = Objects.requireNonNull(firstDue);
    if (--dueCount > 0) {
      firstDue = watch.nextDue;
      watch.nextDue = null;
    }
    return watch;
  }

  @Override
  boolean ping(long now) {
    if (probe == null || outlet.isBlocked() || !probe.ping(now)) {
      return false;
    }
    outlet.queue(Frames.probe());
    return true;
  }

  @Override
  boolean write() {
    return write(BYTES_A_WRITE);
  }

  @Override
  boolean writeBriefly() {
    // The sweep may have come by meanwhile.
    boolean isOwed = quietRounds >= Beats.QUIET_ROUNDS || outlet.heldBytes() > 0;
    return isOwed && write(BYTES_A_BRIEF_WRITE);
  }

  private boolean write(int room) {
    if (!outlet.begin()) {
      return false;
    }
    WriteBuffer buffer = lane.buffer;
    int queued = buffer.size();
    if (refusals != null && refusals.tell(buffer, queued + room)) {
      refusals = null;
    }
    if (seat != Seats.NONE && lane.seats.settle(seat)) {
      plain.collectWoken();
    }
    catchUp(queued + room);
    if (room == BYTES_A_WRITE) {
      lineUpTheRest();
    }
    if (isBehind() || refusals != null) {
      plan(Priority.IN_ORDER);
    }
    if (joined != null) {
      endJoinedWrite(joined, queued);
    }
    lane.sweeper.wrote(buffer.size());
    return outlet.end();
  }

  private boolean isBehind() {
    return dueCount > 0 || plain.anyDue();
  }

  /** Adds news until the buffer has this size. */
  private void catchUp(int size) {
    while (isBehind() && lane.buffer.size() < size) {
      if (dueCount > 0) {
        Watch watch = nextDue();
        if (!watch.ended) {
          catchUp(watch);
        }
      } else if (saleFloors != null || !plain.catchUpFirst()) {
        watches.unfold(plain.firstDue());
      }
    }
  }

  /** Plain watches are told in the order of their slots, in which the last could starve. */
  private void lineUpTheRest() {
    while (plain.anyDue()) {
      watches.unfold(plain.firstDue());
    }
  }

  private void endJoinedWrite(String sale, int queued) {
    lane.unchanged.tell(lane.buffer);
    lane.movedClocks.tell(lane.buffer);
    if (touch != null) {
      touch.tell(sale, !isBehind());
    }
    if (joinId != null && lane.buffer.size() > queued) {
      if (lane.suspends.isSureOfTime()) {
        append(lane.pongs.frame(joinId, watches.sales()));
      } else {
        pong(joinId);
      }
      joinId = null;
      announceAnyLull();
    }
    if (quietRounds >= Beats.QUIET_ROUNDS && !ended && lane.suspends.isSureOfTime()) {
      append(PublicMessages.beat(lane.pongs.timeFor(watches.sales())));
      quietRounds = 0;
      announceAnyLull();
    }
  }

  private void announceAnyLull() {
    if (touch != null && lane.input.isCrowdArriving()) {
      append(Beats.LULL);
      quietRounds = Beats.QUIET_ROUNDS - Beats.LULL_ROUNDS;
    }
  }

  private void catchUp(Watch watch) {
    Feed feed = watch.feed;
    Problem absence = feed.absenceFor(watch);
    if (absence != null) {
      append(PublicMessages.error(absence, feed.topic));
      watches.end(watch);
      return;
    }
    boolean stale = feed.isStaleFor(watch);
    boolean isToldOfSale = stale && isToldOfSale(feed);
    if (isToldOfSale) {
      noteStale();
    }
    if (watch.toldStale && !stale) {
      watch.toldStale = false;
      watch.shown = 0;
      watch.shape = 0;
    }
    LotView view = feed.view();
    if (view != null && feed.isConfirmedFor(watch) && view.getVersion() >= floor(watch, view)) {
      watch.expectant = false;
      watch.tell(view, stale && !isToldOfSale);
    } else if (view == null && feed.followsSale() && feed.isConfirmedFor(watch) && !stale) {
      showNoLot(watch);
    }
    if (stale && !isToldOfSale && watch.visible && !watch.toldStale && !feed.followsEditions()) {
      append(PublicMessages.stale(feed.topic));
      watch.toldStale = true;
    }
    if (!watch.expectant && !watch.isNeeded()) {
      watches.end(watch);
    } else if (!watches.fold(watch)) {
      feed.park(watch);
    }
  }

  private long floor(Watch watch, LotView view) {
    return saleFloors != null && watch.feed.followsSale()
        ? saleFloors.of(watch, view)
        : watch.floor;
  }

  /** Adds a state to the write in hand, in the shortest form that the client can follow. */
  void show(Watch watch, LotView view, boolean stale) {
    if (joined == null || view.hasEdition()) {
      append(watch.feed.renderings.whole(view));
    } else {
      int shape = watch.toldStale ? 0 : watch.shape;
      long behind = stale || watch.toldStale ? 0 : watch.feed.states() - watch.shown;
      if (watch.feed.followsSale()) {
        // They may include an older version of this lot.
        lane.movedClocks.tell(lane.buffer);
      }
      watch.shape = showJoined(watch.feed, view, shape, stale ? NO_VERSION : watch.held, behind);
    }
    watch.held = 0;
    watch.shown = watch.feed.states();
    watch.toldStale = false;
    if (saleFloors == null) {
      return;
    }
    // The same lot may be on this screen twice, by feeds that are not in step.
    if (watch.feed.followsSale()) {
      Watch twin = watches.get(Topics.of(view.getSale(), view.getLot()));
      if (twin != null) {
        twin.floor = Math.max(twin.floor, view.getVersion());
      }
    } else {
      saleFloors.raise(view.getSale(), view.getLot(), view.getVersion());
    }
  }

  /**
   * Adds a state for a joined client that has this shape of it, and holds this version, or 0.
   * Returns the shape that the client has then.
   *
   * @param behind how many states the feed has had since the one that the client was shown, or 0
   */
  int showJoined(Feed feed, LotView view, int shape, long held, long behind) {
    Renderings state = feed.renderings;
    if (takesClocks && feed.clockRun.covers(behind)) {
      lane.movedClocks.add(feed.clockRun.versionBefore(behind), view);
      return shape;
    } else if (takesClocks && ClockRun.includes(view, held)) {
      lane.movedClocks.add(held, view);
      return shape;
    } else if (shape == state.shape(view)) {
      append(state.update(view));
      quietRounds = 0;
    } else if (held == view.getVersion()) {
      lane.unchanged.add(view.getLot());
      return shape;
    } else {
      append(state.withRef(view));
    }
    return state.shape(view);
  }

  private void showNoLot(Watch watch) {
    if (explicit && watch.shown != SHOWN_NO_LOT) {
      append(PublicMessages.noLot(watch.feed.topic));
      watch.shown = SHOWN_NO_LOT;
    }
  }
}
