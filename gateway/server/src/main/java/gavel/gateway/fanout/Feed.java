package gavel.gateway.fanout;

import com.google.protobuf.ByteString;
import gavel.auction.state.Editions;
import gavel.gateway.admission.ClientMemory;
import gavel.gateway.json.LotJson;
import gavel.gateway.json.Problem;
import gavel.protocol.auction.LotView;
import gavel.protocol.wire.Topic;
import gavel.routing.Failure;
import gavel.routing.Outcome;
import gavel.routing.Share;
import gavel.routing.Watcher;
import org.jspecify.annotations.Nullable;

/**
 * A lane's newest state of one topic, and the watches that wait for a newer one. Only watches that
 * were up to date are touched by an update, so its cost is paid once for each write, however fast
 * the lot changes.
 */
public final class Feed implements Watcher {
  private static final long RETRY_NANOS = 250_000_000;

  /** Fewer than one slice of the sweep reaches. */
  private static final int SMALL_AUDIENCE = 32;

  /** A newcomer's first state goes ahead of the sweep, unless so many must be paced. */
  private static final int CROWD_OF_NEWCOMERS = 1_024;

  /** A crowd that is arriving shares each confirmation, and does not keep one always in flight. */
  private static final long NANOS_BETWEEN_CONFIRMATIONS = 20_000_000;

  /** The heap that a feed and its subscription take, beside their names and any state. */
  private static final int FEED_BYTES = 1_000;

  /** A state is held decoded and rendered, and so takes this much more than a few of its size. */
  private static final int STATE_BYTES = 800;

  private static final int STATE_COPIES = 5;

  public final Topic topic;
  final Renderings renderings;
  final ClockRun clockRun = new ClockRun();
  final Audience onlookers;
  final Audience unconfirmed;
  private final Audience urgent;
  private final Fanout lane;
  private final boolean followsLot;
  private final Runnable afterGap = this::ask;
  private final Runnable afterRest = this::rested;
  private final Runnable afterClose = this::wakeForClose;

  private @Nullable LotView view;

  /** The next confirmation usually yields these again, and they need not be parsed. */
  private ByteString lastConfirmed = ByteString.EMPTY;

  private @Nullable String leader;
  private int leaderHash;

  /** Whether the view tells a bidder who does not lead nothing about their own standing. */
  private boolean isPlain;

  private long states;
  private int chargedBytes;
  private ClientMemory.@Nullable Loan loan;
  private long statesAtRest;
  private boolean stale;
  private boolean resting;
  private boolean ended;

  /** Whether a view that was stale stays so, because its new owner may not have the lot. */
  private boolean doubted;

  // Confirmations are numbered, and one is out at a time.
  private long wanted;
  private long asked;
  private long confirmed;
  private long missing;
  private long askedAt;
  private long statesWhenAsked;
  private boolean asking;
  private boolean unreachable;

  int watches;

  /** What its audiences may have grown to hold. */
  private int mostWatches;

  long unusedSince;

  /** Whether any client with a token has watched it. */
  boolean hadSignedInWatch;

  Feed(Fanout lane, Topic topic, @Nullable Share share) {
    this.lane = lane;
    this.topic = topic;
    followsLot = !followsSale() && !followsEditions();
    onlookers = new Audience(lane);
    unconfirmed = new Audience(lane);
    urgent = new Audience(lane);
    renderings = new Renderings(lane, this);
    askedAt = lane.loop.nanos() - NANOS_BETWEEN_CONFIRMATIONS;
    charge(0);
    loan = lane.memory.lend(null, share, chargedBytes);
  }

  /** Sizes are rounded, so that a storm of updates leaves the shared budget alone. */
  private void charge(int viewBytes) {
    int state = viewBytes == 0 ? 0 : STATE_BYTES + STATE_COPIES * (viewBytes | 63);
    int bytes = FEED_BYTES + 2 * topic.getSerializedSize() + state;
    lane.memory.charge(bytes - chargedBytes);
    loan = lane.memory.lend(loan, null, bytes - chargedBytes);
    chargedBytes = bytes;
  }

  /** Call when the lane lets go of it. A confirmation that is out may still be answered. */
  void end() {
    setStale(false);
    ended = true;
    onlookers.end();
    unconfirmed.end();
    lane.memory.charge(-chargedBytes);
    loan = lane.memory.lend(loan, null, -chargedBytes);
  }

  /**
   * Call before a watch leaves. The budget is charged for those that stay, not for a past crowd.
   */
  void trimAudiences() {
    mostWatches = Math.max(mostWatches, watches);
    if (mostWatches > 4 * watches) {
      mostWatches = watches;
      onlookers.trim();
      unconfirmed.trim();
      urgent.trim();
    }
  }

  public boolean followsSale() {
    return topic.getLot().isEmpty();
  }

  public boolean followsEditions() {
    return topic.getLot().equals(Editions.TOPIC);
  }

  public @Nullable LotView view() {
    return view;
  }

  /** How many states this feed has held. */
  long states() {
    return states;
  }

  boolean followsLot() {
    return followsLot;
  }

  /** Whether every watch may be taken to be in touch with the owner. */
  boolean isInTouch() {
    return !stale && !doubted && !unreachable;
  }

  /** The view, if it is all that there is to tell anyone but its leader. */
  @Nullable LotView plainView() {
    return isPlain ? view : null;
  }

  int leaderHash() {
    return leaderHash;
  }

  boolean isConfirmed(long confirmation) {
    return confirmed >= confirmation;
  }

  boolean isConfirmedFor(Watch watch) {
    return isConfirmed(watch.confirmation);
  }

  boolean isStaleFor(Watch watch) {
    return isStaleFor(watch.confirmation);
  }

  /** For a watch that needs this confirmation. */
  boolean isStaleFor(long confirmation) {
    return stale || doubted || (unreachable && !isConfirmed(confirmation));
  }

  /** Why there is nothing to follow, if a confirmation since the watch began has found that. */
  @Nullable Problem absenceFor(Watch watch) {
    if (view != null || missing < Math.max(watch.firstConfirmation, watch.confirmation)) {
      return null;
    }
    return followsSale() || followsEditions()
        ? new Problem(404, "no_such_sale", "there is no sale " + topic.getSale())
        : new Problem(
            404,
            "no_such_lot",
            "there is no lot " + topic.getLot() + " in the sale " + topic.getSale());
  }

  long nextConfirmation() {
    return asked + 1;
  }

  /** Returns the number of a confirmation that will be asked for after this call began. */
  long confirmAfresh() {
    long number = nextConfirmation();
    wanted = number;
    if (!asking) {
      ask();
    }
    return number;
  }

  /** For a lot that is known to exist now. A busy owner does not follow one that was missing. */
  void askAgainIfMissing() {
    if (view == null && missing > 0) {
      confirmAfresh();
    }
  }

  void park(Watch watch) {
    if (!isConfirmedFor(watch)) {
      unconfirmed.add(watch);
    } else if (watch.expectant || watch.isUrgent()) {
      urgent.add(watch);
    } else {
      onlookers.add(watch);
    }
  }

  @Override
  public void updated(ByteString bytes) {
    if (view != null && bytes.equals(lastConfirmed)) {
      return;
    }
    LotView next = LotJson.view(bytes);
    if (ended || (view != null && !isNewer(next, view))) {
      return;
    }
    LotView last = view;
    clockRun.note(followsLot ? last : null, next);
    view = next;
    leaderHash = next.getLeader().hashCode();
    isPlain =
        next.getAdjustments() == 0 && next.getTakenBackFromCount() == 0 && !next.getBidsCarried();
    charge(bytes.size());
    renderings.forget();
    states++;
    lane.metrics.updates.inc();
    if (watches >= Calm.CROWD) {
      lane.calm.changed();
    }
    urgent.wake(Priority.FIRST);
    if (!next.getLeader().equals(leader)) {
      leader = next.getLeader();
      lane.onNewLeader.accept(topic, next);
    }
    if (watches <= SMALL_AUDIENCE) {
      // It need not wait behind another lot's crowd.
      onlookers.wake(isClosed(next) ? Priority.FIRST : Priority.BESIDE_CROWDS);
    } else if (isClosed(next)) {
      afterReceipts(afterClose);
    } else if (last == null || !clockRun.covers(1) || !lane.farClocks.putOff(this, last, next)) {
      wakeCrowd();
    }
  }

  void wakeCrowd() {
    if (!resting) {
      resting = true;
      afterReceipts(afterRest);
    }
  }

  /** Queueing a crowd takes milliseconds, so this turn's receipts and notices are written first. */
  private void afterReceipts(Runnable wake) {
    lane.loop.schedule(0, wake);
  }

  private void wakeForClose() {
    onlookers.wake(Priority.IN_ORDER);
  }

  private void wakeOnlookers() {
    onlookers.wake(watches > SMALL_AUDIENCE ? Priority.UPDATE : Priority.BESIDE_CROWDS);
    if (watches > SMALL_AUDIENCE) {
      statesAtRest = states;
      resting = true;
      lane.sweeper.rest(watches, afterRest);
    }
  }

  private void rested() {
    resting = false;
    if (states != statesAtRest) {
      wakeOnlookers();
    }
  }

  @Override
  public boolean isForStrangers() {
    return !hadSignedInWatch;
  }

  @Override
  public void missing() {
    if (view != null) {
      doubted |= stale;
      confirmAfresh();
    }
  }

  @Override
  public void stale() {
    setStale(true);
  }

  @Override
  public void fresh() {
    setStale(false);
  }

  private void setStale(boolean now) {
    if (stale != now) {
      stale = now;
      lane.metrics.staleFeeds.inc(now ? 1 : -1);
      wakeAll();
    }
  }

  private void wakeAll() {
    urgent.wake(Priority.FIRST);
    // A fault does this to all of a page's lots, and an update finds each page once.
    onlookers.wake(Priority.UPDATE);
    unconfirmed.wake(Priority.IN_ORDER);
  }

  private static boolean isNewer(LotView next, LotView held) {
    if (next.getTurn() != held.getTurn()) {
      return next.getTurn() > held.getTurn();
    }
    return next.getVersion() != held.getVersion()
        ? next.getVersion() > held.getVersion()
        : next.getAdjustments() > held.getAdjustments();
  }

  public static boolean isClosed(LotView view) {
    return switch (view.getStatus()) {
      case SOLD, PASSED, WITHDRAWN, VOID -> true;
      case OPEN, UPCOMING, HAMMERED, UNRECOGNIZED -> false;
    };
  }

  private void ask() {
    asking = wanted > confirmed && watches > 0;
    long rest = askedAt + NANOS_BETWEEN_CONFIRMATIONS - lane.loop.nanos();
    if (asking && rest > 0) {
      lane.loop.schedule(rest, afterGap);
    } else if (asking) {
      askedAt = lane.loop.nanos();
      asked++;
      statesWhenAsked = states;
      lane.upstream.confirmWatch(topic, this::answered);
    }
  }

  /** Takes the outcome of the confirmation that was out. */
  void answered(Outcome<ByteString> outcome) {
    switch (outcome) {
      case Outcome.Done<ByteString>(ByteString found) when !found.isEmpty() -> {
        updated(found);
        lastConfirmed = found;
        settle(false, doubted);
      }
      // A sale may have no current lot yet, and is still worth following.
      case Outcome.Done<ByteString> _ -> settle(!followsSale(), dropView());
      case Outcome.Failed<ByteString>(Failure why) when why == Failure.NO_SUCH_SALE ->
          settle(true, dropView());
      case Outcome.Failed<ByteString> _ -> {
        if (!unreachable) {
          unreachable = true;
          unconfirmed.wake(Priority.IN_ORDER);
        }
        lane.loop.schedule(RETRY_NANOS, this::ask);
      }
    }
  }

  /**
   * A recovery can lose a lot, but a view that came during the confirmation may be newer than its
   * answer. Returns whether the view was dropped.
   */
  private boolean dropView() {
    if (view == null || states != statesWhenAsked) {
      return false;
    }
    view = null;
    lastConfirmed = ByteString.EMPTY;
    renderings.forget();
    return true;
  }

  private void settle(boolean absent, boolean isNewsToAll) {
    confirmed = asked;
    if (absent) {
      missing = asked;
    }
    unreachable = false;
    unconfirmed.wake(unconfirmed.size() < CROWD_OF_NEWCOMERS ? Priority.SOON : Priority.IN_ORDER);
    if (isNewsToAll) {
      doubted = false;
      wakeAll();
    }
    ask();
  }
}
