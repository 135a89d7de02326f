package gavel.auction.query;

import com.google.protobuf.ByteString;
import gavel.auction.state.Keys;
import gavel.auction.state.Lot;
import gavel.auction.state.LotIndex;
import gavel.auction.state.Records;
import gavel.auction.state.Sale;
import gavel.auction.state.SearchTerms;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.LotEntry;
import gavel.protocol.auction.LotPage;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.store.LotRecord;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A page of a sale's lots. It reads past the cache, so as not to push hot lots out of it. */
final class LotList {
  /** The cursor after the lot that a search names, which comes first. It is no lot's id. */
  private static final String AFTER_NAMED = ".";

  private final WorkingSet workingSet;
  private final Records records;
  private final Sale sale;
  private final Query query;
  private final Function<Lot, LotEntry.Builder> entry;
  private final Page<LotEntry> page;

  LotList(WorkingSet workingSet, Sale sale, Query query, Function<Lot, LotEntry.Builder> entry) {
    this.workingSet = workingSet;
    this.sale = sale;
    this.query = query;
    this.entry = entry;
    records = workingSet.records;
    page = new Page<>(query);
  }

  Result read() {
    long wanted = wantsOnlyOpen() ? sale.state.getLots() - sale.closedLots() : sale.closedLots();
    if (query.getSearch().isEmpty() && (!query.hasClosed() || wanted == sale.state.getLots())) {
      records.scanAfter(
          Keys.lots(sale.id), key(query.getAfter()), (_, value) -> add(decode(value)));
    } else if (!query.hasClosed() || wanted > 0) {
      search();
    }
    return result();
  }

  /** These lots, whose numbers are the cursors. */
  Result numbered(SortedMap<String, Lot> lots) {
    for (var each : lots.tailMap(query.getAfter()).entrySet()) {
      if (!each.getKey().equals(query.getAfter()) && !add(each.getKey(), each.getValue())) {
        break;
      }
    }
    return result();
  }

  /** These lots, in the map's order, by their cursors. */
  Result chosen(Map<String, String> lots) {
    for (var each : lots.entrySet()) {
      if (!add(each.getKey(), stored(each.getValue()))) {
        break;
      }
    }
    return result();
  }

  private Result result() {
    return Result.newBuilder()
        .setLots(LotPage.newBuilder().addAllLots(page.items).setNext(page.next()))
        .build();
  }

  private void search() {
    var terms = SearchTerms.of(query.getSearch());
    Lot named = named(terms);
    if (named != null && query.getAfter().isEmpty() && wants(named)) {
      add(AFTER_NAMED, named);
    }
    LotIndex index = sale.index(records);
    String stoppedAfter =
        (sale.state.getHasDetails() ? index.withFacts() : index)
            .search(
                terms,
                query.hasClosed() ? query.getClosed() : null,
                query.getAfter().equals(AFTER_NAMED) ? "" : query.getAfter(),
                id -> (named != null && id.equals(named.id())) || add(stored(id)));
    if (stoppedAfter != null) {
      page.leaveTheRestAfter(stoppedAfter);
    }
  }

  /** The lot with this id, or else the first that differs only in case and leading zeros. */
  private @Nullable Lot named(SearchTerms terms) {
    for (String id : List.of(terms.number(), terms.bareNumber())) {
      if (SizeLimits.isId(id)) {
        for (Keys prefix : List.of(key(id), Keys.lots(sale.id).lotsLike(id))) {
          var first = records.first(prefix, ByteString.copyFrom(prefix.bytes()));
          if (first != null) {
            return soughtOffering(decode(first.getValue()));
          }
        }
      }
    }
    return null;
  }

  /** A re-offer stands for its lot if it has kept the number, or if only open lots are wanted. */
  private Lot soughtOffering(Lot named) {
    Lot lot = named;
    while (!lot.state.getReofferedAs().isEmpty()) {
      Lot next = stored(lot.state.getReofferedAs());
      if (!wantsOnlyOpen() && !(next.state.getNumber().equals(named.id()) && wants(next))) {
        break;
      }
      lot = next;
    }
    return lot;
  }

  private boolean wantsOnlyOpen() {
    return query.hasClosed() && !query.getClosed();
  }

  private boolean wants(Lot lot) {
    return !query.hasClosed() || query.getClosed() == lot.isClosed();
  }

  private boolean add(Lot lot) {
    return add(lot.id(), lot);
  }

  private boolean add(String cursor, Lot lot) {
    workingSet.clocks.fold(sale, lot);
    return page.add(cursor, entry.apply(lot).build());
  }

  private Keys key(String lot) {
    return Keys.lots(sale.id).lot(lot);
  }

  private Lot stored(String id) {
    return new Lot(records.get(key(id), LotRecord.parser()).toBuilder());
  }

  private static Lot decode(byte[] value) {
    return new Lot(Records.parse(value, LotRecord.parser()).toBuilder());
  }
}
