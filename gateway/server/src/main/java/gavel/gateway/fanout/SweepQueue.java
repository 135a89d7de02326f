package gavel.gateway.fanout;

import java.util.ArrayDeque;
import java.util.Queue;

/** The recipients that wait for the sweep, and the order in which it takes them. */
final class SweepQueue {
  /**
   * While a crowd is arriving, those of it who are already in get this share of the updates. They
   * would otherwise lengthen the lap of everyone who was there before them.
   */
  private static final double NEWCOMERS_SHARE = 0.25;

  /** They get more if their lap would take longer than so many of the others'. */
  private static final int MOST_LAPS = 6;

  private final Queue<Recipient> inOrder = new ArrayDeque<>();
  private final Queue<Recipient> besideCrowds = new ArrayDeque<>();
  private final Queue<Recipient> newcomers = new ArrayDeque<>();
  private boolean crowdIsNext;
  private double owedToNewcomers;
  private long welcomed;

  /** The number of the first recipient of the crowd that is arriving, if one is. */
  private long firstNewcomer = Long.MAX_VALUE;

  /** Gives a new recipient its number. */
  void welcome(Recipient recipient) {
    recipient.number = ++welcomed;
  }

  void setCrowdArriving(boolean arriving) {
    firstNewcomer = arriving ? Math.min(firstNewcomer, welcomed + 1) : Long.MAX_VALUE;
    while (!arriving && !newcomers.isEmpty()) {
      add(nextNewcomer(), Priority.IN_ORDER);
    }
  }

  /** Returns false if the recipient was waiting at that priority already. */
  boolean add(Recipient recipient, Priority priority) {
    if (priority == Priority.BESIDE_CROWDS) {
      if (!recipient.queuedBesideCrowds) {
        recipient.queuedBesideCrowds = true;
        return besideCrowds.add(recipient);
      }
    } else if (priority == Priority.UPDATE && recipient.number >= firstNewcomer) {
      if (!recipient.queuedAsNewcomer) {
        recipient.queuedAsNewcomer = true;
        return newcomers.add(recipient);
      }
    } else if (!recipient.queuedInOrder) {
      recipient.queuedInOrder = true;
      return inOrder.add(recipient);
    }
    return false;
  }

  boolean any() {
    return inCrowds() > 0 || !besideCrowds.isEmpty();
  }

  /** How many wait, leaving out small audiences. */
  int inCrowds() {
    return inOrder.size() + newcomers.size();
  }

  Recipient next() {
    crowdIsNext = besideCrowds.isEmpty() || (!crowdIsNext && inCrowds() > 0);
    if (!crowdIsNext) {
      Recipient recipient = besideCrowds.remove();
      recipient.queuedBesideCrowds = false;
      return recipient;
    }
    if (!newcomers.isEmpty() && isNewcomerNext()) {
      return nextNewcomer();
    }
    Recipient recipient = inOrder.remove();
    recipient.queuedInOrder = false;
    return recipient;
  }

  private boolean isNewcomerNext() {
    double least = (double) newcomers.size() / (newcomers.size() + MOST_LAPS * inOrder.size());
    owedToNewcomers = owedToNewcomers % 1 + Math.max(NEWCOMERS_SHARE, least);
    return owedToNewcomers >= 1;
  }

  private Recipient nextNewcomer() {
    Recipient recipient = newcomers.remove();
    recipient.queuedAsNewcomer = false;
    return recipient;
  }
}
