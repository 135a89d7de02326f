package gavel.auction;

import gavel.protocol.auction.Query;
import java.util.Locale;

/** Which lots or bidders a query wants in its list. */
final class Filter {
  private final Query query;
  private final String words;

  Filter(Query query) {
    this.query = query;
    words = fold(query.getSearch());
  }

  boolean onlyOpen() {
    return query.hasClosed() && !query.getClosed();
  }

  /** Whether the sale's counts already show that no lot is wanted. */
  boolean wantsNoLotOf(Sale sale) {
    return query.hasClosed() && sale.closedLots() == (onlyOpen() ? sale.state.getLots() : 0);
  }

  boolean wants(Lot lot) {
    return (!query.hasClosed() || query.getClosed() == lot.isClosed())
        && (isIn(lot.state.getTitle()) || fold(lot.id()).equals(words));
  }

  boolean wants(Bidder bidder) {
    var state = bidder.state;
    return (!query.hasStatus() || query.getStatus() == state.getStatus())
        && (isIn(bidder.id)
            || isIn(state.getName())
            || isIn(state.getEmail())
            || Integer.toString(state.getPaddle()).equals(words));
  }

  private boolean isIn(String text) {
    return words.isEmpty() || fold(text).contains(words);
  }

  private static String fold(String text) {
    return text.toLowerCase(Locale.ROOT);
  }
}
