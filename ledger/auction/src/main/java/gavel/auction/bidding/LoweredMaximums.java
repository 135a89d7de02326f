package gavel.auction.bidding;

import gavel.auction.state.Code;
import gavel.auction.state.Lot;
import gavel.auction.state.Moves;
import gavel.auction.state.Timeline;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.Refusal;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A lot's list of the maximums that staff have lowered. If one of those turns out to be a slip,
 * nobody can know whose wish the lowering was, so staff must strike all of that bidder's.
 */
final class LoweredMaximums {
  private static final int MAX_NAMED = 20;

  private LoweredMaximums() {}

  /** Call on lowering the leader's maximum to this amount. */
  static void note(Lot lot, Timeline history, long amount) {
    Set<Long> lowered = new TreeSet<>(lot.state.getLoweredMaximumsList());
    long unread =
        Moves.walk(
            history,
            Moves.newest(lot),
            Moves.MAX_READ,
            move -> {
              if (move.getType() == Event.Type.BID_ACCEPTED
                  && move.getBidder().equals(lot.state.getLeader())
                  && OldMoves.uncut(move) > amount) {
                lowered.add(move.getSequence());
              }
              return true;
            });
    lot.state.clearLoweredMaximums().addAllLoweredMaximums(lowered);
    if (unread != 0) {
      lot.state.setHasUnlistedLowerings(true);
    }
  }

  /**
   * Refuses a correction that names a lowered maximum, and leaves any of its bidder's standing.
   *
   * @param named the bids that it strikes or gives to another bidder
   */
  static Refusal.@Nullable Builder check(
      Lot lot, Timeline history, Collection<Event> named, Set<Long> struck) {
    Set<Long> lowered = new HashSet<>(lot.state.getLoweredMaximumsList());
    List<String> bidders =
        named.stream()
            .filter(bid -> lowered.contains(bid.getSequence()))
            .map(Event::getBidder)
            .distinct()
            .toList();
    for (String bidder : bidders) {
      List<Long> theirs =
          lot.state.getLoweredMaximumsList().stream()
              .filter(bid -> Objects.requireNonNull(history.find(bid)).getBidder().equals(bidder))
              .toList();
      if (!struck.containsAll(theirs)) {
        return Code.LOT_CONFLICT.refusal(
            "staff lowered this bidder's maximum, and Gavel cannot know for whom; strike %s, and enter the right maximums afresh"
                .formatted(inWords(theirs)));
      }
    }
    return null;
  }

  private static String inWords(List<Long> bids) {
    String first =
        bids.stream().limit(MAX_NAMED).map(String::valueOf).collect(Collectors.joining(", "));
    String more = bids.size() > MAX_NAMED ? " and their later lowered ones" : "";
    return bids.size() == 1 ? "bid " + first : "bids " + first + more + " together";
  }
}
