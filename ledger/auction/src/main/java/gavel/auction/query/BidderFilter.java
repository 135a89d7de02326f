package gavel.auction.query;

import gavel.auction.state.Bidder;
import gavel.auction.state.SearchTerms;
import gavel.protocol.auction.Query;

/** Which bidders a query wants in its list. */
final class BidderFilter {
  /** Characters folded or compared, after which a search leaves the rest for its next page. */
  private static final long MAX_WORK = 200_000;

  private final Query query;
  private final SearchTerms terms;
  private long work;

  BidderFilter(Query query) {
    this.query = query;
    terms = SearchTerms.of(query.getSearch());
  }

  boolean wants(Bidder bidder) {
    var state = bidder.state;
    if (query.hasStatus() && query.getStatus() != state.getStatus()) {
      return false;
    }
    if (terms.words().isEmpty() || Integer.toString(state.getPaddle()).equals(terms.number())) {
      return true;
    }
    String text = SearchTerms.fold(String.join(" ", bidder.id, state.getName(), state.getEmail()));
    work += (long) text.length() * (1 + query.getSearch().length() / 32);
    return terms.words().stream().allMatch(text::contains);
  }

  /** Whether it has searched enough text for one page. */
  boolean isSpent() {
    return work >= MAX_WORK;
  }
}
