package gavel.gateway.stream;

import gavel.gateway.stream.Sweeper.Turn;
import java.util.ArrayDeque;
import java.util.Queue;

/** The screens that wait for the sweep, and the order in which it takes them. */
final class Behind {
  /**
   * While a crowd is arriving, those of it who are already in get this share of the updates. They
   * would otherwise lengthen the lap of everyone who was there before them.
   */
  private static final double NEWCOMERS_SHARE = 0.25;

  /** They get more if their lap would take longer than so many of the others'. */
  private static final int MOST_LAPS = 6;

  private final Queue<Screen> inOrder = new ArrayDeque<>();
  private final Queue<Screen> besideCrowds = new ArrayDeque<>();
  private final Queue<Screen> newcomers = new ArrayDeque<>();
  private boolean crowdsTurn;
  private double owedToNewcomers;
  private long welcomed;

  /** The number of the first screen of the crowd that is arriving, if one is. */
  private long firstNewcomer = Long.MAX_VALUE;

  /** Gives a new screen its number. */
  void welcome(Screen screen) {
    screen.number = ++welcomed;
  }

  void setCrowdArriving(boolean arriving) {
    firstNewcomer = arriving ? Math.min(firstNewcomer, welcomed + 1) : Long.MAX_VALUE;
    while (!arriving && !newcomers.isEmpty()) {
      add(nextNewcomer(), Turn.IN_ORDER);
    }
  }

  /** Returns false if the screen was waiting for such a turn already. */
  boolean add(Screen screen, Turn turn) {
    if (turn == Turn.BESIDE_CROWDS) {
      if (!screen.queuedBesideCrowds) {
        screen.queuedBesideCrowds = true;
        return besideCrowds.add(screen);
      }
    } else if (turn == Turn.UPDATE && screen.number >= firstNewcomer) {
      if (!screen.queuedAsNewcomer) {
        screen.queuedAsNewcomer = true;
        return newcomers.add(screen);
      }
    } else if (!screen.queuedInOrder) {
      screen.queuedInOrder = true;
      return inOrder.add(screen);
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

  Screen next() {
    crowdsTurn = besideCrowds.isEmpty() || (!crowdsTurn && inCrowds() > 0);
    if (!crowdsTurn) {
      Screen screen = besideCrowds.remove();
      screen.queuedBesideCrowds = false;
      return screen;
    }
    if (!newcomers.isEmpty() && isNewcomersTurn()) {
      return nextNewcomer();
    }
    Screen screen = inOrder.remove();
    screen.queuedInOrder = false;
    return screen;
  }

  private boolean isNewcomersTurn() {
    double least = (double) newcomers.size() / (newcomers.size() + MOST_LAPS * inOrder.size());
    owedToNewcomers = owedToNewcomers % 1 + Math.max(NEWCOMERS_SHARE, least);
    return owedToNewcomers >= 1;
  }

  private Screen nextNewcomer() {
    Screen screen = newcomers.remove();
    screen.queuedAsNewcomer = false;
    return screen;
  }
}
