package gavel.ledger.requests;

import gavel.ports.Loop;
import gavel.ports.StateMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * Tells each lane how many commands it may have unanswered at one owner. Together the lanes may
 * queue what the owner has lately logged in a quarter of a second, so the owner is never idle under
 * overload, and spends no time on refusals. An owner that keeps up sends no grants at all.
 */
public final class Credits {
  private static final long PERIOD_MILLIS = 250;

  /** So that an owner which has been idle or stalled has full batches to start with. */
  private static final int LEAST_ROOM = 2 * CommandQueue.BATCH_COMMANDS;

  /** What a lane may queue, however much the others have. */
  private static final int ASSURED = 4;

  /** One link's dealings with this owner. */
  public final class Account {
    private final IntConsumer tell;
    private int granted = StateMachine.FIRST_CREDIT;
    private int unanswered;
    private int queued;
    private boolean changed;

    private Account(IntConsumer tell) {
      this.tell = tell;
    }

    boolean isWith(Credits credits) {
      return credits.equals(Credits.this);
    }

    /** Counts a command until the answer that this returns is given. */
    Completion received(Completion answer) {
      active += unanswered++ == 0 ? 1 : 0;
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
        granted = credit;
        tell.accept(credit);
      }
    }
  }

  private final Loop loop;
  private final List<Account> toReview = new ArrayList<>();
  private int active;
  private int allQueued;
  private long periodFrom;
  private int drained;
  private int drainedBefore;

  Credits(Loop loop) {
    this.loop = loop;
    periodFrom = loop.millis();
  }

  /** Opens an account, whose grants go to {@code tell}. */
  Account open(IntConsumer tell) {
    return new Account(tell);
  }

  /** Call once the owner has logged all that it can for now. */
  void review() {
    long elapsed = loop.millis() - periodFrom;
    if (elapsed >= PERIOD_MILLIS) {
      periodFrom += elapsed;
      drainedBefore = (int) (drained * PERIOD_MILLIS / elapsed);
      drained = 0;
    }
    int free = Math.max(LEAST_ROOM, Math.max(drained, drainedBefore)) - allQueued;
    toReview.forEach(account -> account.review(free));
    toReview.clear();
  }

  private boolean isCrowded() {
    return allQueued >= CommandQueue.BATCH_COMMANDS;
  }
}
