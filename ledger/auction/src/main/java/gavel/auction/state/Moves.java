package gavel.auction.state;

import gavel.protocol.auction.Event;
import java.util.function.Predicate;

/**
 * The one place where a lot's bids are read back. Its moves are the events that shaped its bidding:
 * accepted bids, asks, lowered reserves, and maximums that were checked, cut or lowered. Each names
 * the one before it, so they are found without decoding the refusals between them, and cost no
 * write of their own.
 */
public final class Moves {
  /** The most events that one walk decodes. See journal/striking-a-bid.md for what they cost. */
  public static final int MAX_READ = 25_000;

  /** So many are replayed in about 2 ms. */
  public static final int A_STEP = 500;

  private Moves() {}

  /** Call for each new event, once the lot has counted it. */
  public static void link(Shard shard, Lot lot, Event.Builder event) {
    boolean linked =
        event.getType() == Event.Type.RESERVE_LOWERED
            ? shard.features().replaysTheRoom()
            : shard.features().linksMoves();
    if (isMove(event.getType()) && linked) {
      event.setPreviousMove(lot.state.getLastMove());
      lot.state.setLastMove(lot.state.getEvents());
    }
  }

  /** Where a walk over all of a lot's moves begins. */
  public static long newest(Lot lot) {
    return lot.state.getLastMove() == 0 ? lot.state.getEvents() : lot.state.getLastMove();
  }

  /**
   * Visits the moves from an event backwards, for as long as the visitor returns true. Events from
   * before format 4 have no links, so each of those is read.
   *
   * @param most how many events to read
   * @return where to go on if that was too few, or else 0
   */
  public static long walk(Timeline timeline, long from, int most, Predicate<Event> visitor) {
    return walk(timeline, from, most, true, visitor);
  }

  /** The same, or else through every event, since format 4's links pass over a lowered reserve. */
  public static long walk(
      Timeline timeline, long from, int most, boolean byLinks, Predicate<Event> visitor) {
    long next = from;
    for (int read = 0; next != 0 && read < most; read++) {
      Event event = timeline.back(next);
      if (isMove(event.getType())
          && (!visitor.test(event) || event.getType() == Event.Type.LOT_CREATED)) {
        return 0;
      }
      next =
          byLinks && event.getPreviousMove() != 0 ? event.getPreviousMove() : timeline.previous();
    }
    return next;
  }

  /** A lot's creation counts, so that a walk knows when it has seen them all. */
  private static boolean isMove(Event.Type type) {
    return switch (type) {
      case LOT_CREATED,
          BID_ACCEPTED,
          ASK_SET,
          MAXIMUM_CUT,
          MAXIMUM_CHECKED,
          MAXIMUM_LOWERED,
          RESERVE_LOWERED ->
          true;
      default -> false;
    };
  }
}
