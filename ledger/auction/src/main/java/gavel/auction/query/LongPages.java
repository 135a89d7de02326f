package gavel.auction.query;

import com.google.protobuf.ByteString;
import gavel.auction.state.Records;
import gavel.ports.StateMachine;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;

/** Tells which pages are too long to be read between bids. */
public final class LongPages {
  /** The bundled pages ask for no more. */
  private static final int LONGEST_USUAL_ITEMS = 200;

  /** Most who ask for a long page get few items, as a reader at the end of a feed does. */
  private static final int TRIAL_ITEMS = 50;

  private LongPages() {}

  public static boolean mayBeLong(Query query) {
    if (query.hasRehearsal()) {
      return true;
    }
    return Integer.compareUnsigned(query.getLimit(), LONGEST_USUAL_ITEMS) > 0
        && switch (query.getKind()) {
          // A filter needs the index, which only the replica's own machine has in memory.
          case LOTS, RESULTS -> query.getSearch().isEmpty() && !query.hasClosed();
          case HISTORY, BIDS, REGISTRATIONS, MY_BIDS, BOOK, EVENTS, HOUSE_EVENTS -> true;
          default -> false;
        };
  }

  /** The answer to a query that may be long, or no bytes if it is. */
  public static ByteString ifShort(StateMachine machine, Query query) {
    if (query.hasRehearsal()) {
      return ByteString.EMPTY;
    }
    ByteString bytes =
        machine.query(query.toBuilder().setLimit(TRIAL_ITEMS).build().toByteString());
    return goesOn(Records.parse(bytes.toByteArray(), Result.parser())) ? ByteString.EMPTY : bytes;
  }

  private static boolean goesOn(Result page) {
    return switch (page.getBodyCase()) {
      case LOTS -> !page.getLots().getNext().isEmpty();
      case HISTORY -> !page.getHistory().getNext().isEmpty();
      case REGISTRATIONS -> !page.getRegistrations().getNext().isEmpty();
      case MY_BIDS -> !page.getMyBids().getNext().isEmpty();
      case BOOK -> !page.getBook().getNext().isEmpty();
      case FEED -> page.getFeed().getMore();
      default -> !page.hasRefusal();
    };
  }
}
