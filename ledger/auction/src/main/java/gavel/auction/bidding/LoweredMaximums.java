package gavel.auction.bidding;

import gavel.auction.state.Code;
import gavel.auction.state.FormatFeatures;
import gavel.auction.state.Lot;
import gavel.auction.state.Moves;
import gavel.auction.state.Sale;
import gavel.auction.state.Timeline;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.Refusal;
import gavel.protocol.auction.store.LotRecord.UnfinishedLowering;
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
  static void note(Lot lot, Timeline history, long amount, FormatFeatures features) {
    var search =
        UnfinishedLowering.newBuilder()
            .setBidder(lot.state.getLeader())
            .setAmount(amount)
            .setNext(Moves.newest(lot));
    if (list(lot, history, search)) {
      return;
    }
    if (features.keepsStandings()) {
      lot.state.addUnfinishedLowerings(search);
    } else {
      lot.state.setHasUnlistedLowerings(true);
    }
  }

  /** Lists the maximums among the next moves, and returns whether those were the last. */
  private static boolean list(Lot lot, Timeline history, UnfinishedLowering.Builder search) {
    Set<Long> lowered = new TreeSet<>(lot.state.getLoweredMaximumsList());
    search.setNext(
        Moves.walk(
            history,
            search.getNext(),
            Moves.MAX_READ,
            move -> {
              if (move.getType() == Event.Type.BID_ACCEPTED
                  && move.getBidder().equals(search.getBidder())
                  && OldMoves.uncut(move) > search.getAmount()) {
                lowered.add(move.getSequence());
              }
              return true;
            }));
    lot.state.clearLoweredMaximums().addAllLoweredMaximums(lowered);
    return search.getNext() == 0;
  }

  /**
   * Goes on with one search for the maximums of a bidder whom a correction names, and refuses that
   * while any is unfinished.
   */
  static Refusal.@Nullable Builder searchOn(
      Sale sale, Lot lot, Timeline history, Collection<Event> named) {
    Set<String> bidders = named.stream().map(Event::getBidder).collect(Collectors.toSet());
    List<UnfinishedLowering> theirs =
        lot.state.getUnfinishedLoweringsList().stream()
            .filter(it -> bidders.contains(it.getBidder()))
            .toList();
    if (theirs.isEmpty()) {
      return null;
    }
    var search = theirs.getFirst().toBuilder();
    lot.state.removeUnfinishedLowerings(
        lot.state.getUnfinishedLoweringsList().indexOf(theirs.getFirst()));
    boolean done = list(lot, history, search);
    if (!done) {
      lot.state.addUnfinishedLowerings(search);
    }
    sale.changed(lot);
    return done && theirs.size() == 1
        ? null
        : Code.TOO_LARGE.refusal(
            "staff lowered this bidder's maximum, and more bids have yet to be searched for earlier ones; send this again with a new key");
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
