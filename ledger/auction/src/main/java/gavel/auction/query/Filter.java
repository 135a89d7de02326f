package gavel.auction.query;

import gavel.auction.state.Bidder;
import gavel.auction.state.Lot;
import gavel.auction.state.Sale;
import gavel.protocol.auction.Query;

/** Which lots or bidders a query wants in its list. */
final class Filter {
  /** Characters folded or compared, after which a search leaves the rest for its next page. */
  private static final long MAX_WORK = 200_000;

  private final Query query;
  private final String words;
  private long work;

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
        && (isIn(lot.state.getTitle())
            || fold(lot.id()).equals(words)
            || fold(lot.state.getNumber()).equals(words));
  }

  boolean wants(Bidder bidder) {
    var state = bidder.state;
    return (!query.hasStatus() || query.getStatus() == state.getStatus())
        && (isIn(bidder.id)
            || isIn(state.getName())
            || isIn(state.getEmail())
            || Integer.toString(state.getPaddle()).equals(words));
  }

  /** Whether it has searched enough text for one page. */
  boolean isSpent() {
    return work >= MAX_WORK;
  }

  private boolean isIn(String text) {
    if (words.isEmpty()) {
      return true;
    }
    work += (long) text.length() * (1 + words.length() / 32);
    return fold(text).contains(words);
  }

  /** Letter by letter, since lowering a whole word depends on its context, and can be very slow. */
  private static String fold(String text) {
    var folded = new StringBuilder(text.length());
    text.codePoints()
        .forEach(c -> folded.appendCodePoint(Character.toLowerCase(Character.toUpperCase(c))));
    return folded.toString();
  }
}
