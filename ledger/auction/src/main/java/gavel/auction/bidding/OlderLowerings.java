package gavel.auction.bidding;

import gavel.auction.state.Lot;
import gavel.auction.state.Sale;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.Event;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Finds whose maximums staff lowered before format 5. One command reads each lot's moves once, and
 * on a lot that has too many, anyone's may have been.
 */
final class OlderLowerings {
  /** What may still be read of each lot once the command has read {@link Moves#MAX_READ}. */
  private static final int LEAST_READ = 500;

  private final WorkingSet workingSet;
  private final Sale sale;
  private final Map<String, Predicate<String>> byLot = new HashMap<>();
  private int read;

  OlderLowerings(WorkingSet workingSet, Sale sale) {
    this.workingSet = workingSet;
    this.sale = sale;
  }

  boolean mayInclude(Lot lot, String bidder) {
    return lot.mayHaveOlderEdits(sale)
        && byLot.computeIfAbsent(lot.id(), _ -> find(lot)).test(bidder);
  }

  private Predicate<String> find(Lot lot) {
    Set<String> bidders = new HashSet<>();
    long unread =
        Moves.walk(
            workingSet.history.of(sale, lot),
            Moves.newest(lot),
            Math.max(LEAST_READ, Moves.MAX_READ - read),
            move -> {
              read++;
              if (move.getType() == Event.Type.MAXIMUM_LOWERED) {
                bidders.add(move.getBidder());
              }
              return true;
            });
    return unread == 0 ? bidders::contains : _ -> true;
  }
}
