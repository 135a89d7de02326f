package gavel.ledger;

import gavel.auction.AuctionMachine;
import gavel.ports.Deadlines;
import gavel.ports.Loop;
import gavel.protocol.wire.Reply.Status;
import gavel.protocol.wire.Watermark;
import java.util.ArrayList;
import java.util.List;

/**
 * How far an owner has heard its bidders, and so which ends are final. Times are the shard's.
 *
 * <p>The invariant: {@link #through} passes a time T in only two ways.
 *
 * <ol>
 *   <li>Every lane on the roll has said that it had answers to all the bids that it read before T,
 *       less {@link #SLACK_MILLIS}, and turned none away. At least one of them was taking clients.
 *   <li>A committed gap has moved every end up to T to at least 2 s after it.
 * </ol>
 *
 * <p>A lane stops counting only by giving notice, or by staying silent through such a gap, which is
 * its bidders' time to move. No count, timeout or empty roll makes an end final. The thresholds
 * below decide only whether to go on waiting or to log a gap.
 */
final class Hearing {
  /**
   * The promise leaves a bid's last 100 ms to chance. Using most of that lets the watermarks arrive
   * by the end, so that a healthy close waits for nothing.
   */
  static final long SLACK_MILLIS = 80;

  /** The longest silence before time is given back. It is well inside a gateway's patience. */
  static final long WAIT_MILLIS = Deadlines.SILENCE;

  /** Lanes speak five times a second. */
  private static final long QUIET_MILLIS = 500;

  /** A gap that goes on is logged in pieces, so that bidders see the ends move ahead of them. */
  private static final long PIECE_MILLIS = 1000;

  /** Bids that are turned away this soon after a piece belong to the same gap. */
  private static final long RUNS_ON_MILLIS = 2000;

  /** After so many pieces, while the owner and most lanes take bids, the rest must stand down. */
  private static final int PIECES_FOR_FEW_LANES = 10;

  /** The count starts again after this long without a piece. */
  private static final long FORGIVEN_MILLIS = 60_000;

  /** Lanes go on turning bids away for a while after the owner was full or slow. */
  private static final long STRAINED_MILLIS = 10_000;

  private static final long REVIEW_MILLIS = 100;

  /** As a gap's beginning, this makes it a short one. */
  private static final long JUST_NOW = Long.MAX_VALUE;

  private final AuctionMachine auction;
  private final ShardClock clock;
  private final Loop loop;
  private final Publisher publisher;
  private final Roll roll;

  /** On the loop's clock. Beats from before this did not name the shard. */
  private final long ownedAt;

  private long heard;

  /** When the shard last had no timed lot open. */
  private long idleAt = Long.MIN_VALUE;

  private long runSince;
  private long runUntil = Long.MIN_VALUE;
  private long strainedAt = Long.MIN_VALUE;
  private int piecesForFewLanes;
  private boolean unreachable;
  private boolean shortGapOwed;
  private boolean gapInFlight;
  private long reviewedAt = Long.MIN_VALUE;
  private long reviewedChanges;

  Hearing(AuctionMachine auction, Replica replica, Services services) {
    this.auction = auction;
    clock = replica.clock();
    loop = services.loop();
    publisher = services.publisher();
    roll = publisher.roll();
    ownedAt = loop.millis();
    heard = auction.heard();
    unreachable = auction.lastStamp() - heard >= WAIT_MILLIS;
  }

  /** Ends up to this time may be made final. */
  long through() {
    if (!isWaiting()) {
      heard = Math.max(heard, clock.now());
    }
    return heard;
  }

  private boolean isWaiting() {
    return auction.waitsForWatermarks() && auction.needsTicks();
  }

  /** Whether the next end is so near that the watermarks are wanted now. */
  boolean isUrgent() {
    long deadline = auction.nextDeadline();
    return isWaiting() && heard < deadline && deadline - SLACK_MILLIS <= clock.now();
  }

  /** Whether ends that are not yet final are about to move. */
  boolean isGivingBack() {
    return gapInFlight || shortGapOwed;
  }

  /** Has a short gap logged before any more ends become final. */
  void oweShortGap() {
    shortGapOwed = true;
  }

  /** Notes that the owner is slow, so that no lane is to blame for turning bids away. */
  void strained() {
    strainedAt = clock.now();
  }

  /** Whether the owner has lately been full or slow. */
  boolean isStrained(Owner owner) {
    return owner.isFull() || strainedAt >= clock.now() - STRAINED_MILLIS;
  }

  /** Call on each turn. It costs a look at every lane, so it does that only when it may matter. */
  void drive(Owner owner) {
    long now = clock.now();
    if (!isWaiting()) {
      unreachable = false;
      shortGapOwed = false;
      idleAt = now;
      return;
    }
    boolean urgent = isUrgent();
    long period =
        !urgent ? REVIEW_MILLIS : roll.changes() == reviewedChanges ? Replicas.TICK_MILLIS : 1;
    if (!gapInFlight && (shortGapOwed || now >= reviewedAt + period)) {
      reviewedAt = now;
      reviewedChanges = roll.changes();
      review(owner, now, urgent);
    }
  }

  private void review(Owner owner, long now, boolean urgent) {
    heard = Math.max(heard, auction.movedThrough());
    strainedAt = owner.isFull() ? now : strainedAt;
    var survey = new Survey(owner.shard(), now, urgent);
    roll.lanes().forEach(survey::add);
    if (survey.serving == 0 || !roll.hasHeardWithin(WAIT_MILLIS) || clock.isDisputed()) {
      // No bidder can count on a way in, or on the time. The whole gap is logged when it is over.
      unreachable = true;
      shortGapOwed = false;
    } else if (unreachable) {
      giveBack(owner, heard);
    } else if (!survey.turningAway.isEmpty()) {
      giveBackAPiece(owner, survey, now);
    } else if (shortGapOwed || (survey.anyIsLost && roll.hasHeardWithin(QUIET_MILLIS))) {
      giveBack(owner, JUST_NOW);
    } else if (!roll.isGathering()) {
      heard = Math.max(heard, Math.min(survey.through, now) + SLACK_MILLIS);
    }
  }

  /** Gives time back for bids that have been turned away, unless it has only just done so. */
  private void giveBackAPiece(Owner owner, Survey survey, long now) {
    if (now < runUntil + PIECE_MILLIS) {
      return;
    }
    if (survey.turnedAwayAt > runUntil + RUNS_ON_MILLIS) {
      runSince = heard;
    }
    if (survey.turnedAwayAt > runUntil + FORGIVEN_MILLIS) {
      piecesForFewLanes = 0;
    }
    boolean fewLanes = 2 * survey.sound >= survey.lanes && !isStrained(owner);
    if (fewLanes && ++piecesForFewLanes >= PIECES_FOR_FEW_LANES) {
      survey.turningAway.forEach(Roll.Lane::standDown);
    }
    giveBack(owner, runSince);
  }

  private void giveBack(Owner owner, long since) {
    gapInFlight = true;
    shortGapOwed = false;
    owner.enqueue(
        AuctionMachine.gap(heard, since, true),
        (status, _) -> {
          if (status == Status.OK) {
            gapInFlight = false;
            heard = Math.max(heard, auction.lastStamp());
            if (since != JUST_NOW) {
              unreachable = false;
              runSince = since;
              runUntil = auction.lastStamp();
            }
          }
        });
  }

  /** What the lanes that still count say of this shard. */
  private final class Survey {
    private final int shard;
    private final long now;
    private final long toShardTime;
    private final long wanted;

    /** Up to this time, no lot can have closed on a lane that was then silent. */
    private final long madeGood = Math.max(idleAt, auction.movedThrough());

    final List<Roll.Lane> turningAway = new ArrayList<>();
    long through = Long.MAX_VALUE;
    long turnedAwayAt = Long.MIN_VALUE;
    boolean anyIsLost;
    int lanes;

    /** The lanes that take new clients, and those of them that turn no bids away. */
    int serving;

    int sound;

    Survey(int shard, long now, boolean urgent) {
      this.shard = shard;
      this.now = now;
      toShardTime = now - loop.millis();
      wanted = urgent ? auction.nextDeadline() - SLACK_MILLIS : Long.MIN_VALUE;
    }

    void add(Roll.Lane lane) {
      Watermark mark = lane.watermark;
      long heardAt = lane.heardAt + toShardTime;
      boolean lost = now - heardAt >= WAIT_MILLIS;
      // A gap that ended as the lane fell silent gave its bidders no time to go elsewhere.
      if (mark == null || (lost && madeGood >= heardAt + QUIET_MILLIS * 2)) {
        return;
      }
      LaneReport report = LaneReport.of(mark, shard, ownedAt, auction);
      long answered = report.answered() + toShardTime;
      boolean turnsAway = isOwed(report.turnedAwayAt() + toShardTime);
      boolean serves = report.serves();
      lanes++;
      serving += serves ? 1 : 0;
      sound += serves && !turnsAway ? 1 : 0;
      anyIsLost |= lost;
      through = Math.min(through, answered);
      if (turnsAway) {
        turningAway.add(lane);
      }
      if (answered < wanted) {
        publisher.ask(lane);
      }
    }

    /** Whether a bid that was turned away at this time calls for a gap. Notes it if so. */
    private boolean isOwed(long at) {
      boolean owed = at > Math.max(runUntil, auction.movedThrough()) && at + RUNS_ON_MILLIS > heard;
      turnedAwayAt = owed ? Math.max(turnedAwayAt, at) : turnedAwayAt;
      return owed;
    }
  }
}
