package gavel.auction;

import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.store.BidderRecord;
import gavel.protocol.auction.store.ImportRow;
import gavel.protocol.auction.store.LotRecord;
import gavel.protocol.auction.store.SaleRecord;
import gavel.protocol.auction.store.SaleState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Sales, lots and bidders, decoded and with lost time folded in. Each that an entry changes is
 * written once, at the entry's end. What is written depends only on the log, never on what happened
 * to be in memory.
 */
final class Books {
  /** How many of each to keep between entries. */
  record Capacity(int sales, int lots, int bidders, int keyHashes) {
    static final Capacity DEFAULT = new Capacity(1_024, 8_192, 65_536, 4_000_000);
  }

  /** A lot may have folded clock changes that only this copy of its sale has worked out. */
  private record InCopy(Sale sale, String id) {}

  final Records records;
  final Shard shard;
  final Clocks clocks;
  final History history;

  private final Capacity capacity;
  private final SequencedMap<String, Sale> sales = leastRecentlyUsedFirst();
  private final SequencedMap<InCopy, Lot> lots = leastRecentlyUsedFirst();
  private final BidderCache bidders = new BidderCache();
  private final List<Sale> salesInEntry = new ArrayList<>();
  private int keyHashes;

  Books(Records records, Capacity capacity) {
    this.records = records;
    this.capacity = capacity;
    shard = new Shard(records);
    clocks = new Clocks(records, shard, this::lot);
    history = new History(records, shard);
  }

  /** A sale to read. */
  @Nullable Sale findSale(String id) {
    Sale sale = sales.get(id);
    if (sale == null) {
      SaleRecord record = Limits.isId(id) ? records.find(Keys.sale(id), SaleRecord.parser()) : null;
      if (record == null) {
        return null;
      }
      sale = new Sale(id, record, records.get(Keys.saleState(id), SaleState.parser()));
      sales.put(id, sale);
    }
    clocks.fold(sale);
    return sale;
  }

  /** A sale that the entry being applied may change. */
  @Nullable Sale findSaleToChange(String id) {
    Sale sale = findSale(id);
    if (sale != null && !sale.inEntry) {
      sale.inEntry = true;
      salesInEntry.add(sale);
    }
    return sale;
  }

  /** As {@link #findSaleToChange}, for a sale that another record names. */
  Sale saleToChange(String id) {
    return named(findSaleToChange(id), id);
  }

  Sale createSale(String id, SaleRecord record) {
    records.put(Keys.sale(id), record);
    records.put(
        Keys.saleState(id), SaleState.newBuilder().setOutages(shard.state.getOutages()).build());
    return saleToChange(id);
  }

  @Nullable Lot findLot(Sale sale, String id) {
    var name = new InCopy(sale, id);
    Lot lot = lots.get(name);
    if (lot == null && Limits.isId(id)) {
      LotRecord record = records.find(Keys.lots(sale.id).lot(id), LotRecord.parser());
      if (record != null) {
        lot = new Lot(record.toBuilder());
        lots.put(name, lot);
      }
    }
    if (sale.isInstalling() && sale.state.getImport().getOfLots()) {
      lot = withRow(sale, id, lot);
    }
    if (lot != null) {
      clocks.fold(sale, lot);
    }
    return lot;
  }

  /** Folds in a row that is committed but not yet installed, as of the commit. */
  private @Nullable Lot withRow(Sale sale, String id, @Nullable Lot lot) {
    ImportRow row = findRow(sale, id);
    if (row == null) {
      return lot;
    }
    long committed = sale.state.getImport().getClockChanges();
    if (lot == null) {
      lot = fromRow(sale, row);
    } else if (row.getEffect() == ImportRow.Effect.UPDATE) {
      clocks.fold(sale, lot, committed);
      lot.revise(sale, records.get(Keys.spec(sale.id, id), LotSpec.parser()), row.getLot());
    }
    return lot;
  }

  /** The lot that a committed row creates, without looking for either in the store. */
  Lot newLot(Sale sale, ImportRow row) {
    Lot lot = fromRow(sale, row);
    clocks.fold(sale, lot);
    return lot;
  }

  private Lot fromRow(Sale sale, ImportRow row) {
    return lots.computeIfAbsent(
        new InCopy(sale, row.getLot().getLot()),
        _ -> new Lot(row.getLot(), Lot.blank(sale), sale.state.getImport().getClockChanges()));
  }

  /** The row that the sale's import has set aside for a lot or bidder. */
  @Nullable ImportRow findRow(Sale sale, String id) {
    return Limits.isId(id) ? records.find(Keys.importRow(sale.id, id), ImportRow.parser()) : null;
  }

  /** A lot that another record names. */
  Lot lot(Sale sale, String id) {
    return named(findLot(sale, id), id);
  }

  Lot createLot(Sale sale, LotSpec spec, LotRecord.Builder record) {
    var lot = new Lot(spec, record, sale.state.getClockChanges());
    lots.put(new InCopy(sale, lot.id()), lot);
    sale.changed(lot);
    return lot;
  }

  /** A bidder, who is blank if the sale has not met them. The id must be valid. */
  Bidder bidder(Sale sale, String id) {
    Bidder bidder = bidders.get(sale.id, id);
    if (bidder == null) {
      BidderRecord record = records.find(Keys.bidder(sale.id, id), BidderRecord.parser());
      bidder = new Bidder(id, record == null ? BidderRecord.newBuilder() : record.toBuilder());
      bidders.add(sale.id, bidder);
    }
    return bidder;
  }

  /** Stores a bid's answer under its key. */
  void putAnswer(Bidder bidder, String key, byte[] storeKey, byte[] answer) {
    records.store().put(storeKey, answer);
    if (bidder.keyHashes != null && bidder.keyHashes.add(key)) {
      keyHashes++;
    }
  }

  /** The sales that the entry being applied may have changed. */
  List<Sale> salesInEntry() {
    return salesInEntry;
  }

  /** Writes what the entry changed, and returns the news for the listener. */
  List<Runnable> save(AuctionMachine.Listener listener) {
    List<Runnable> news = new ArrayList<>();
    for (Sale sale : salesInEntry) {
      saveLots(sale, listener, news);
      for (Bidder bidder : sale.changedBidders) {
        records.put(Keys.bidder(sale.id, bidder.id), bidder.state.build());
        bidder.changed = false;
      }
      sale.changedBidders.clear();
      saveState(sale);
      sale.inEntry = false;
    }
    salesInEntry.clear();
    return news;
  }

  /** Forgets what has gone longest unused. Not for use in the middle of an entry. */
  void trim() {
    trim(sales, capacity.sales());
    trim(lots, capacity.lots());
    while (bidders.size() > capacity.bidders() || keyHashes > capacity.keyHashes()) {
      KeyHashes forgotten = bidders.evict().keyHashes;
      keyHashes -= forgotten == null ? 0 : forgotten.size();
    }
  }

  private void saveLots(Sale sale, AuctionMachine.Listener listener, List<Runnable> news) {
    boolean currentChanged = sale.state.getTurn() != sale.saved.getTurn();
    for (Lot lot : sale.changedLots) {
      records.put(Keys.lots(sale.id).lot(lot.id()), lot.state.build());
      history.save(sale.id, lot.id(), lot.newEvents);
      if (lot.changedVisibly) {
        news.add(() -> listener.lotChanged(sale.id, lot.id()));
        currentChanged |= lot.id().equals(sale.state.getCurrentLot());
      }
      lot.changed = false;
      lot.changedVisibly = false;
    }
    sale.changedLots.clear();
    if (currentChanged) {
      news.add(() -> listener.lotChanged(sale.id, ""));
    }
    if (Editions.isNews(sale)) {
      news.add(() -> listener.lotChanged(sale.id, Editions.TOPIC));
    }
    if (sale.state.getClockChanges() != sale.saved.getClockChanges()) {
      news.add(() -> listener.saleChanged(sale.id));
    }
  }

  private void saveState(Sale sale) {
    history.save(sale.id, "", sale.newEvents);
    SaleState state = sale.state.build();
    for (long n = sale.saved.getClockChanges() + 1; n <= state.getClockChanges(); n++) {
      records.put(Keys.clockChange(sale.id, n), named(sale.clockChanges.get(n), sale.id));
    }
    if (!state.equals(sale.saved)) {
      records.put(Keys.saleState(sale.id), state);
      sale.saved = state;
    }
  }

  private static <T> T named(@Nullable T record, String id) {
    if (record == null) {
      throw new IllegalStateException("the store lacks a record for " + id);
    }
    return record;
  }

  private static <K, V> SequencedMap<K, V> leastRecentlyUsedFirst() {
    return new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  }

  private static void trim(SequencedMap<?, ?> cache, int size) {
    while (cache.size() > size) {
      cache.pollFirstEntry();
    }
  }
}
