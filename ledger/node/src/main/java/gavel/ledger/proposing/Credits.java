package gavel.ledger.proposing;

import gavel.ports.Loop;
import gavel.ports.StateMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * Tells each lane how many commands it may have unanswered at one owner. Together the lanes may
 * queue what the owner has lately logged in a quarter of a second, so the owner is never idle under
 * overload, and spends no time on refusals. An owner that keeps up sends no grants at all.
 *
 * <p>A queue that never runs low only makes every sale of the shard wait. So that quarter second is
 * halved while the queue stands, and grows back while it does not, as when the lanes are far away.
 */
public final class Credits {
  private static final int PERIOD_MILLIS = 250;

  /** What the queue may grow by in a period, and the least to which it is cut. */
  private static final int STEP_MILLIS = 25;

  /** So that an owner which has been idle or stalled has full batches to start with. */
  private static final int LEAST_ROOM = 2 * CommandQueue.BATCH_COMMANDS;

  /** What a lane may queue, however much the others have. */
  private static final int ASSURED = 4;

  /** One link's dealings with this owner. */
  public final class Account {
    private final IntConsumer tell;
    private int granted = StateMachine.FIRST_CREDIT;
    private long grantedAt;
    private int receivedSince;
    private int unanswered;
    private int queued;
    private boolean changed;

    private Account(IntConsumer tell) {
      this.tell = tell;
    }

    public boolean isWith(Credits credits) {
      return credits.equals(Credits.this);
    }

    /** Counts a command until the answer that this returns is given. */
    public Completion received(Completion answer) {
      active += unanswered++ == 0 ? 1 : 0;
      receivedSince++;
      touch();
      return (status, result) -> {
        active -= --unanswered == 0 ? 1 : 0;
        answer.give(status, result);
      };
    }

    /** Counts commands as they join or leave the owner's backlog. */
    void queued(int more) {
      queued += more;
      allQueued += more;
      drained += Math.max(0, -more);
      touch();
    }

    private void touch() {
      if (!changed) {
        changed = true;
        toReview.add(this);
      }
    }

    /**
     * A lane may queue as much as all leave free, so busy lanes end up with equal shares. It moves
     * only its part of the way there, since the others move too. What has left the queue is not
     * held against it, so neither a slow commit nor a held command keeps its other bids back.
     */
    private void review(int free) {
      changed = false;
      int step = Math.ceilDiv(free - queued, Math.max(1, active));
      int credit = unanswered + Math.max(step, ASSURED - queued);
      boolean wanted = credit > granted && 2 * unanswered >= granted;
      if (wanted || (credit < granted && isCrowded())) {
        grant(credit);
      } else if (mayBeStarved()) {
        grant(Math.min(granted + Math.ceilDiv(granted, 2), StateMachine.FIRST_CREDIT));
      }
    }

    /** Most of a distant lane's credit is in the network, so the owner never sees it used up. */
    private boolean mayBeStarved() {
      long age = loop.millis() - grantedAt;
      return granted < StateMachine.FIRST_CREDIT
          && Math.min(age, loop.millis() - crowdedAt) >= PERIOD_MILLIS
          && (long) receivedSince * PERIOD_MILLIS >= granted * age;
    }

    private void grant(int credit) {
      granted = credit;
      grantedAt = loop.millis();
      receivedSince = 0;
      tell.accept(credit);
    }
  }

  private final Loop loop;
  private final List<Account> toReview = new ArrayList<>();
  private int active;
  private int allQueued;
  private long periodFrom;
  private int drained;
  private int drainedBefore;
  private int queueMillis = PERIOD_MILLIS;
  private boolean ranLow;
  private long crowdedAt;

  public Credits(Loop loop) {
    this.loop = loop;
    periodFrom = loop.millis();
    crowdedAt = periodFrom;
  }

  /** Opens an account, whose grants go to {@code tell}. */
  public Account open(IntConsumer tell) {
    return new Account(tell);
  }

  /** Call once the owner has logged all that it can for now. */
  public void review() {
    ranLow |= !isCrowded();
    crowdedAt = isCrowded() ? loop.millis() : crowdedAt;
    long elapsed = loop.millis() - periodFrom;
    if (elapsed >= PERIOD_MILLIS) {
      periodFrom += elapsed;
      drainedBefore = (int) ((long) drained * PERIOD_MILLIS / elapsed);
      // A stall is no sign that the queue is too long.
      boolean stood = !ranLow && drained > 0;
      int next = stood ? queueMillis / 2 : queueMillis + STEP_MILLIS;
      queueMillis = Math.clamp(next, STEP_MILLIS, PERIOD_MILLIS);
      ranLow = false;
      drained = 0;
    }
    int room = Math.max(drained, drainedBefore) * queueMillis / PERIOD_MILLIS;
    int free = Math.max(LEAST_ROOM, room) - allQueued;
    toReview.forEach(account -> account.review(free));
    toReview.clear();
  }

  private boolean isCrowded() {
    return allQueued >= CommandQueue.BATCH_COMMANDS;
  }
}
