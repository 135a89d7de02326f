package gavel.auction.bidding;

import gavel.auction.state.Bidder;
import gavel.auction.state.Code;
import gavel.auction.state.Keys;
import gavel.auction.state.Lot;
import gavel.auction.state.LotOrder;
import gavel.auction.state.Sale;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.WatchLot;
import gavel.protocol.auction.store.WatchChange;
import gavel.protocol.auction.store.WatchList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The lots that each bidder follows without bidding. A list names one offering of the goods, and a
 * read follows the re-offers from there, so a re-offer visits no watcher.
 */
public final class WatchLists {
  private static final Comparator<String> LOT_ORDER = Comparator.comparing(LotOrder::new);

  /** A change that is dated ahead outranks those that are made until then. */
  private static final long MAX_AHEAD_MS = 60_000;

  private final WorkingSet workingSet;

  public WatchLists(WorkingSet workingSet) {
    this.workingSet = workingSet;
  }

  /** The latest offering of each watched lot, by its number, in lot order. Not to be changed. */
  public SortedMap<String, Lot> of(Sale sale, Bidder bidder) {
    SortedMap<String, Lot> lots = new TreeMap<>(LOT_ORDER);
    for (String id : stored(sale, bidder)) {
      Lot latest = offerings(sale, workingSet.peekLot(sale, id)).getLast();
      lots.put(number(latest), latest);
    }
    return lots;
  }

  /** The keys of {@link #of}. No lot is read unless the sale has offered one again. */
  public Collection<String> numbers(Sale sale, Bidder bidder) {
    return sale.mayHaveReoffers() ? of(sale, bidder).keySet() : stored(sale, bidder);
  }

  private List<String> stored(Sale sale, Bidder bidder) {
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

  public Result change(Sale sale, Lot named, Command command) {
    WatchLot change = command.getWatch();
    if (change.getMadeAt() > workingSet.shard.now() + MAX_AHEAD_MS) {
      return Code.INVALID.result("made_at is over a minute ahead of the server's time");
    }
    Bidder bidder = workingSet.bidder(sale, command.getActor().getSubject());
    boolean ofGoods = workingSet.shard.features().watchesGoods();
    List<Lot> offerings = ofGoods ? offerings(sale, named) : List.of(named);
    List<String> numbers = offerings.stream().map(WatchLists::number).toList();
    List<String> lots = new ArrayList<>(stored(sale, bidder));
    boolean was = !Collections.disjoint(lots, numbers);
    boolean outdated = ofGoods && !takeDate(sale, bidder, offerings.getFirst(), change);
    boolean watching = outdated ? was : change.getWatching();
    if (watching != was) {
      if (!watching) {
        lots.removeAll(numbers);
      } else if (lots.size() < SizeLimits.MAX_WATCHED) {
        lots.add(numbers.getFirst());
        lots.sort(LOT_ORDER);
      } else {
        return Code.WATCHLIST_FULL.result(
            "a watch list may have " + SizeLimits.MAX_WATCHED + " lots");
      }
      workingSet.records.put(
          Keys.watchList(sale.id, bidder.id), WatchList.newBuilder().addAllLots(lots).build());
      var event = Event.newBuilder().setBidder(bidder.id).setKey(command.getKey());
      event.setType(watching ? Event.Type.WATCHED : Event.Type.UNWATCHED);
      workingSet.history.add(sale, offerings.getLast(), event);
    }
    var answer = WatchLot.newBuilder().setLot(numbers.getLast()).setWatching(watching);
    return Result.newBuilder().setWatch(answer).build();
  }

  /** Returns false if the bidder has made a later change. One with no date is the latest. */
  private boolean takeDate(Sale sale, Bidder bidder, Lot first, WatchLot change) {
    Keys key = Keys.watchChange(sale.id, bidder.id, first.id());
    WatchChange last = workingSet.records.find(key, WatchChange.parser());
    long latest = last == null ? Long.MIN_VALUE : last.getMadeAt();
    long madeAt =
        change.getMadeAt() == 0 ? Math.max(latest + 1, workingSet.shard.now()) : change.getMadeAt();
    if (madeAt > latest) {
      workingSet.records.put(key, WatchChange.newBuilder().setMadeAt(madeAt).build());
    }
    return madeAt >= latest;
  }

  /** Those of this lot's goods, oldest first, without any whose void a recovery has overruled. */
  private List<Lot> offerings(Sale sale, Lot any) {
    Lot lot = any;
    while (!lot.state.getReofferOf().isEmpty()) {
      lot = workingSet.lot(sale, lot.state.getReofferOf());
    }
    List<Lot> offerings = new ArrayList<>(List.of(lot));
    while (!lot.state.getReofferedAs().isEmpty()) {
      lot = workingSet.lot(sale, lot.state.getReofferedAs());
      offerings.add(lot);
    }
    return offerings;
  }

  private static String number(Lot lot) {
    return lot.state.getNumber().isEmpty() ? lot.id() : lot.state.getNumber();
  }
}
