package gavel.gateway.fanout;

import gavel.protocol.auction.LotView;
import java.util.HashSet;
import java.util.Set;

/** Says whether a lane has time for work that can wait: not in a storm, and not near a close. */
public final class Calm {
  /** A smaller audience's storm leaves the lane time. */
  static final int CROWD = 500;

  /** So many states for a crowd, each within {@link #PAUSE_MILLIS} of the last, are a storm. */
  private static final int STORM_STATES = 3;

  private static final long PAUSE_MILLIS = 1_000;
  private static final long AFTER_STORM_MILLIS = 3_000;
  private static final long BEFORE_CLOSE_MILLIS = 10_000;

  /** {@code closing} has the sales with a watched lot that is about to close, however small. */
  public record Outlook(boolean isCalm, Set<String> closing) {}

  private final Fanout lane;
  private int states;
  private long changedAt;
  private long stormUntil = Long.MIN_VALUE;

  Calm(Fanout lane) {
    this.lane = lane;
  }

  /** Call for each new state of a lot that a crowd watches. */
  void changed() {
    long now = lane.loop.millis();
    states = now - changedAt > PAUSE_MILLIS ? 1 : states + 1;
    changedAt = now;
    if (states >= STORM_STATES) {
      stormUntil = now + AFTER_STORM_MILLIS;
    }
  }

  public boolean isStorming() {
    return lane.loop.millis() < stormUntil;
  }

  /** Looks at every feed, unless there is a storm. */
  public Outlook outlook(long serverTime) {
    Set<String> closing = new HashSet<>();
    boolean isCalm = !isStorming();
    if (isCalm) {
      for (Feed feed : lane.feeds.all()) {
        if (isClosing(feed, serverTime)) {
          closing.add(feed.topic.getSale());
          isCalm &= feed.watches < CROWD;
        }
      }
    }
    return new Outlook(isCalm, closing);
  }

  private static boolean isClosing(Feed feed, long serverTime) {
    LotView view = feed.view();
    return view != null
        && !Feed.isClosed(view)
        && Math.abs(view.getEndsAt() - serverTime) < BEFORE_CLOSE_MILLIS;
  }
}
