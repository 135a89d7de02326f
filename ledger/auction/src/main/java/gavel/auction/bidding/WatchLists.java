package gavel.auction.bidding;

import gavel.auction.catalogue.SizeLimits;
import gavel.auction.state.Bidder;
import gavel.auction.state.Code;
import gavel.auction.state.Keys;
import gavel.auction.state.Lot;
import gavel.auction.state.LotOrder;
import gavel.auction.state.Sale;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.store.WatchList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The lots that each bidder follows without bidding. They are kept by number, so a watch outlasts a
 * struck bid.
 */
public final class WatchLists {
  private final WorkingSet workingSet;

  public WatchLists(WorkingSet workingSet) {
    this.workingSet = workingSet;
  }

  /** In lot order. */
  public List<String> of(Sale sale, Bidder bidder) {
    WatchList list =
        bidder.state.getWatchKeys() == 0
            ? null
            : workingSet.records.find(Keys.watchList(sale.id, bidder.id), WatchList.parser());
    return list == null ? List.of() : list.getLotsList();
  }

  /** Counts a new key apart from those of bids, so that no amount of watching can bar a bid. */
  public @Nullable Result spendKey(Sale sale, Command command) {
    Bidder bidder = workingSet.bidder(sale, command.getActor().getSubject());
    int max = sale.terms().getMaxKeysPerBidder();
    if (bidder.state.getWatchKeys() >= max) {
      return Code.TOO_MANY_KEYS.result("a watch list may be changed " + max + " times");
    }
    bidder.state.setWatchKeys(bidder.state.getWatchKeys() + 1);
    sale.changed(bidder);
    return null;
  }

  public Result change(Sale sale, Lot lot, Command command) {
    Bidder bidder = workingSet.bidder(sale, command.getActor().getSubject());
    String number = lot.state.getNumber().isEmpty() ? lot.id() : lot.state.getNumber();
    boolean watching = command.getWatch().getWatching();
    List<String> lots = new ArrayList<>(of(sale, bidder));
    int place = Collections.binarySearch(lots, number, Comparator.comparing(LotOrder::new));
    if (watching != (place >= 0)) {
      if (!watching) {
        lots.remove(place);
      } else if (lots.size() < SizeLimits.MAX_WATCHED) {
        lots.add(-place - 1, number);
      } else {
        return Code.WATCHLIST_FULL.result(
            "a watch list may have " + SizeLimits.MAX_WATCHED + " lots");
      }
      workingSet.records.put(
          Keys.watchList(sale.id, bidder.id), WatchList.newBuilder().addAllLots(lots).build());
      var event = Event.newBuilder().setBidder(bidder.id).setKey(command.getKey());
      workingSet.history.add(
          sale, lot, event.setType(watching ? Event.Type.WATCHED : Event.Type.UNWATCHED));
    }
    return Result.newBuilder().setWatch(command.getWatch().toBuilder().setLot(number)).build();
  }
}
