package gavel.ledger;

import gavel.auction.AuctionMachine;
import gavel.ports.Loop;
import gavel.protocol.wire.Reply.Status;
import gavel.protocol.wire.Watermark;

/**
 * How far an owner has heard its bidders. A lot's end is final only once every gateway has had
 * answers to the bids that it read in time. If waiting cannot bring that about, because bids were
 * turned away or gateways are silent, the time is given back instead. Times are the shard's.
 */
final class Hearing {
  /**
   * The promise leaves a bid's last 100 ms to chance. Using most of that lets the watermarks arrive
   * by the end, so that a healthy close waits for nothing.
   */
  static final long SLACK_MILLIS = 80;

  /** The longest wait before time is given back. It is well inside a gateway's patience. */
  static final long WAIT_MILLIS = 1500;

  /** A lane that speaks, but is this far behind, is no longer waited for. */
  private static final long HOPELESS_MILLIS = 10_000;

  /** Lanes speak five times a second. */
  private static final long QUIET_MILLIS = 500;

  /** A gap that goes on is logged in pieces, so that bidders see the ends move ahead of them. */
  private static final long PIECE_MILLIS = 1000;

  /** Bids that are turned away this soon after a piece belong to the same gap. */
  private static final long RUNS_ON_MILLIS = 2000;

  /** What a few lanes can be given, while the owner and the other lanes take bids. */
  private static final int MAX_PIECES_FOR_FEW_LANES = 10;

  /** They can be given as much again after this long, by when their lots have closed. */
  private static final long FORGIVEN_MILLIS = 60_000;

  /** Lanes go on turning bids away for a while after the owner was full. */
  private static final long FULL_MILLIS = 10_000;

  private static final long REVIEW_MILLIS = 100;

  private final AuctionMachine auction;
  private final ShardClock clock;
  private final Loop loop;
  private final Publisher publisher;
  private final Roll roll;

  /** On the loop's clock. Beats from before this did not name the shard. */
  private final long ownedAt;

  private long heard;
  private long lastGapAt;
  private long runSince;
  private long runUntil = Long.MIN_VALUE;
  private long ownerFullAt = Long.MIN_VALUE;
  private int piecesForFewLanes;
  private boolean unreachable;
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
    lastGapAt = clock.now();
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
    return !auction.hasFirstRules() && auction.needsTicks();
  }

  /** Whether the next end is so near that the watermarks are wanted now. */
  boolean isUrgent() {
    long deadline = auction.nextDeadline();
    return isWaiting() && heard < deadline && deadline - SLACK_MILLIS <= clock.now();
  }

  /** Call on each turn. It costs a look at every lane, so it does that only when it may matter. */
  void drive(Owner owner) {
    long now = clock.now();
    if (!isWaiting()) {
      unreachable = false;
      lastGapAt = now;
      return;
    }
    boolean urgent = isUrgent();
    long period =
        !urgent ? REVIEW_MILLIS : roll.changes() == reviewedChanges ? Replicas.TICK_MILLIS : 1;
    if (!gapInFlight && now >= reviewedAt + period) {
      reviewedAt = now;
      reviewedChanges = roll.changes();
      review(owner, now, urgent);
    }
  }

  private void review(Owner owner, long now, boolean urgent) {
    heard = Math.max(heard, auction.movedThrough());
    ownerFullAt = owner.isFull() ? now : ownerFullAt;
    if (isCutOff()) {
      // Nobody can see a lot, so the whole gap is logged once, when it is over.
      unreachable = true;
      return;
    }
    if (unreachable) {
      giveBack(owner, heard, true);
      return;
    }
    if (roll.isGathering()) {
      return;
    }
    var survey = new Survey(owner.shard(), now, urgent);
    roll.lanes().forEach(survey::add);
    if (survey.turningAway > 0 && isOwed(survey, now)) {
      if (isPieceDue(now)) {
        giveBack(owner, runSince, true);
      }
      return;
    }
    long answered = Math.min(survey.through, now);
    heard = Math.max(heard, Math.min(answered, survey.locating) + SLACK_MILLIS);
    // Any bidder can name a sale that is slow to locate, so that delays a close but is no gap.
    if (now - Math.max(answered, lastGapAt) >= WAIT_MILLIS && roll.hasHeardWithin(QUIET_MILLIS)) {
      // However long this goes on, it counts as short gaps, of which a lot has only three.
      giveBack(owner, Long.MAX_VALUE, false);
    }
  }

  private boolean isCutOff() {
    return !roll.hasHeardWithin(WAIT_MILLIS)
        && !roll.hasWaitedLongEnough()
        && (unreachable || roll.expectsGateways() || roll.hasNeverHeard());
  }

  /** Whether the bids that have been turned away call for a gap. Notes when that began. */
  private boolean isOwed(Survey survey, long now) {
    if (survey.turnedAwayAt > runUntil + RUNS_ON_MILLIS) {
      runSince = heard;
    }
    if (survey.turnedAwayAt > runUntil + FORGIVEN_MILLIS) {
      piecesForFewLanes = 0;
    }
    boolean fewLanes = 2 * survey.turningAway <= survey.lanes && ownerFullAt < now - FULL_MILLIS;
    if (fewLanes && piecesForFewLanes == MAX_PIECES_FOR_FEW_LANES) {
      runUntil = Math.max(runUntil, survey.turnedAwayAt);
      return false;
    }
    piecesForFewLanes += fewLanes && isPieceDue(now) ? 1 : 0;
    return true;
  }

  private boolean isPieceDue(long now) {
    return now >= runUntil + PIECE_MILLIS;
  }

  private void giveBack(Owner owner, long since, boolean unlimited) {
    gapInFlight = true;
    owner.enqueue(
        AuctionMachine.gap(heard, since, unlimited),
        (status, _) -> {
          if (status == Status.OK) {
            gapInFlight = false;
            lastGapAt = auction.lastStamp();
            if (unlimited) {
              unreachable = false;
              runSince = since;
              runUntil = lastGapAt;
              heard = Math.max(heard, lastGapAt);
            }
          }
        });
  }

  /** What the lanes that are still waited for say of this shard. */
  private final class Survey {
    private final int shard;
    private final long now;
    private final long toShardTime;
    private final long wanted;
    private final boolean anyIsPrompt;

    long through = Long.MAX_VALUE;
    long locating = Long.MAX_VALUE;
    long turnedAwayAt = Long.MIN_VALUE;
    int turningAway;
    int lanes;

    Survey(int shard, long now, boolean urgent) {
      this.shard = shard;
      this.now = now;
      toShardTime = now - loop.millis();
      wanted = urgent ? auction.nextDeadline() - SLACK_MILLIS : Long.MIN_VALUE;
      long lately = loop.millis() - WAIT_MILLIS;
      anyIsPrompt =
          roll.lanes().stream()
              .anyMatch(l -> l.watermark != null && l.watermark.getBeat() > lately);
    }

    void add(Roll.Lane lane) {
      Watermark mark = lane.watermark;
      long heardAt = lane.heardAt + toShardTime;
      // A gap that ended as the lane fell silent gave its bidders no time to go elsewhere.
      if (mark == null
          || (now - heardAt >= WAIT_MILLIS && lastGapAt - heardAt >= QUIET_MILLIS * 2)) {
        return;
      }
      long answered =
          mark.getBeat() > ownedAt ? mark.getBeat() + toShardTime : heard - SLACK_MILLIS;
      if (now - Math.max(mark.getBeat(), ownedAt) - toShardTime >= HOPELESS_MILLIS && anyIsPrompt) {
        return;
      }
      for (Watermark.Shard own : mark.getShardsList()) {
        if (own.getShard() == shard) {
          answered = own.hasOldest() ? Math.min(answered, own.getOldest() + toShardTime) : answered;
          if (own.hasTurnedAwayAt()) {
            turnedAway(own.getTurnedAwayAt() + toShardTime);
          }
        }
      }
      lanes++;
      through = Math.min(through, answered);
      if (mark.hasLocating()) {
        locating = Math.min(locating, mark.getLocating() + toShardTime);
      }
      if (answered < wanted || (mark.hasLocating() && mark.getLocating() + toShardTime < wanted)) {
        publisher.ask(lane);
      }
    }

    private void turnedAway(long at) {
      if (at > Math.max(runUntil, auction.movedThrough()) && at + RUNS_ON_MILLIS > heard) {
        turningAway++;
        turnedAwayAt = Math.max(turnedAwayAt, at);
      }
    }
  }
}
