package gavel.auction.state;

import gavel.ports.Packs;
import gavel.ports.Store;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.store.BidderRecord;
import gavel.protocol.auction.store.ImportRow;
import gavel.protocol.auction.store.LotRecord;
import gavel.protocol.auction.store.SaleRecord;
import gavel.protocol.auction.store.SaleState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sales, lots and bidders, decoded and with gaps folded in. Each that an entry changes is written
 * once, at the entry's end or with the {@link LateRows}. What is written depends only on the log,
 * never on what happened to be in memory.
 */
public final class WorkingSet {
  public final Records records;
  public final Shard shard;
  public final Clocks clocks;
  public final History history;
  public final Listings listings = new Listings(this);
  public final ClosingGroups groups = new ClosingGroups(this);
  public final KeyIndex keyIndex;
  public final Houses houses;
  public final StoredBytes storedBytes;
  public final Retirements retirements;
  public final PastSales past;
  public final Deletions deletions;

  private final Cache cache;
  private final LateRows lateRows;
  private final Cache.Shelf<String, Sale> sales;
  private final List<Sale> salesInEntry = new ArrayList<>();

  public WorkingSet(Store store, Packs packs, Cache cache) {
    var packed = new PackedStore(store, packs);
    records = new Records(packed);
    this.cache = cache;
    sales = cache.newShelf();
    shard = new Shard(records);
    houses = new Houses(this);
    storedBytes = new StoredBytes(records, shard);
    clocks = new Clocks(shard, new Ends(shard, records, this::peekLot));
    lateRows = new LateRows(records);
    history = new History(records, shard, cache, lateRows);
    keyIndex = new KeyIndex(records, shard, cache);
    packed.hasPacks = shard.state.getLastPack() > 0;
    deletions = new Deletions(this, packed);
    retirements = new Retirements(this, packed, lateRows);
    past = new PastSales(this, packed, retirements);
  }

  /** The answer about a sale that {@link #findSale} does not find. */
  public Result missing(Actor actor, String id) {
    Sale deleted = findUnfoldedSale(id);
    return deleted == null ? Access.noSuchSale(id) : Access.deleted(actor, deleted);
  }

  /** A sale to read, unless it has been deleted. */
  public @Nullable Sale findSale(String id) {
    Sale sale = findUnfoldedSale(id);
    if (sale != null && sale.state.getDeleted()) {
      return null;
    }
    if (sale != null && sale.state.getGaps() < shard.state.getGaps()) {
      clocks.fold(sale);
      cache.reweigh(sale, Weights.of(sale));
    }
    return sale;
  }

  /**
   * A sale of which to read only what no gap changes: not its lots, its shift or its pause. It may
   * have been deleted.
   */
  public @Nullable Sale findUnfoldedSale(String id) {
    Sale sale = sales.get(id);
    if (sale == null) {
      SaleRecord record =
          SizeLimits.isId(id) ? records.find(Keys.sale(id), SaleRecord.parser()) : null;
      if (record == null) {
        return null;
      }
      SaleState state = records.get(Keys.saleState(id), SaleState.parser());
      sale = new Sale(id, record, state, shard, records, cache, lateRows);
      sales.add(id, sale, Weights.of(sale));
    }
    return sale;
  }

  /**
   * A sale that the entry being applied may change.
   *
   * @throws RetiredSale if it must be revived first
   */
  public @Nullable Sale findSaleToChange(String id) {
    return unlessRetired(findSaleToChangeClocks(id));
  }

  /** The same for a client's command. Another house's is refused, and so needs no revival. */
  public @Nullable Sale findSaleToChange(String id, String house) {
    Sale sale = findSaleToChangeClocks(id);
    boolean isForeign =
        sale != null && sale.state.getRetired() && !sale.record().getHouse().equals(house);
    return isForeign ? sale : unlessRetired(sale);
  }

  /** Call first in a command that reads a sale's rows before it changes them. */
  public void requireNotRetired(String id) {
    unlessRetired(shard.state.getLastPack() == 0 ? null : findUnfoldedSale(id));
  }

  private static @Nullable Sale unlessRetired(@Nullable Sale sale) {
    if (sale != null && sale.state.getRetired()) {
      throw new RetiredSale(sale.id);
    }
    return sale;
  }

  /** A sale of which to read and change only its state and its clocks, so it may be retired. */
  public @Nullable Sale findSaleToChangeClocks(String id) {
    Sale sale = findSale(id);
    if (sale != null) {
      addToEntry(sale);
    }
    return sale;
  }

  void addToEntry(Sale sale) {
    if (!sale.inEntry) {
      sale.inEntry = true;
      salesInEntry.add(sale);
    }
  }

  /** As {@link #findSaleToChange}, for a sale that another record names. */
  public Sale saleToChange(String id) {
    return named(findSaleToChange(id), id);
  }

  public Sale createSale(String id, SaleRecord record) {
    records.put(Keys.sale(id), record);
    var state = SaleState.newBuilder().setGaps(shard.state.getGaps());
    if (shard.features().tracksExtensions()) {
      state.setExtendedThrough(0);
    }
    records.put(Keys.saleState(id), state.build());
    return saleToChange(id);
  }

  public @Nullable Lot findLot(Sale sale, String id) {
    return findLot(sale, id, true);
  }

  /** A lot that another record names, for a walk. {@link #keep} it before changing it. */
  public Lot peekLot(Sale sale, String id) {
    return named(findLot(sale, id, false), id);
  }

  /** Makes this the lot's one copy in memory, unless it is already. */
  Lot keep(Sale sale, Lot lot) {
    Lot kept = sale.lots.get(lot.id());
    return kept != null ? kept : sale.lots.add(lot.id(), lot, Weights.of(lot.state.build()));
  }

  @Nullable Lot findLot(Sale sale, String id, boolean keep) {
    Lot lot = sale.lots.get(id);
    if (lot == null && SizeLimits.isId(id)) {
      LotRecord record = records.find(Keys.lots(sale.id).lot(id), LotRecord.parser());
      if (record != null) {
        lot = new Lot(record.toBuilder());
        if (keep) {
          sale.lots.add(id, lot, Weights.of(record));
        }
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
      LotSpec before = records.get(Keys.spec(sale.id, id), LotSpec.parser());
      lot.revise(sale, ImportRows.basis(before, row), row.getLot());
    }
    return lot;
  }

  /** The lot that a committed row creates, without looking for either in the store. */
  public Lot newLot(Sale sale, ImportRow row) {
    Lot lot = fromRow(sale, row);
    clocks.fold(sale, lot);
    return lot;
  }

  private Lot fromRow(Sale sale, ImportRow row) {
    return keep(
        sale, new Lot(row.getLot(), Lot.blank(sale), sale.state.getImport().getClockChanges()));
  }

  /** The row that the sale's import has set aside for a lot or bidder. */
  public @Nullable ImportRow findRow(Sale sale, String id) {
    return SizeLimits.isId(id)
        ? records.find(Keys.importRow(sale.id, id), ImportRow.parser())
        : null;
  }

  /** A lot that another record names. */
  public Lot lot(Sale sale, String id) {
    return named(findLot(sale, id), id);
  }

  public Lot createLot(Sale sale, LotSpec spec, LotRecord.Builder record) {
    Lot lot = keep(sale, new Lot(spec, record, sale.state.getClockChanges()));
    sale.changed(lot);
    return lot;
  }

  /** Removes a lot that has no bids and no timer. Its history stays. */
  public void deleteLot(Sale sale, Lot lot) {
    records.delete(Keys.lots(sale.id).lot(lot.id()));
    records.delete(Keys.spec(sale.id, lot.id()));
    records.put(Keys.deletedLot(sale.id, lot.id()), lot.record(shard.features()));
    groups.release(sale, lot.state.getClosingGroup(), lot.id());
    sale.lots.forget(lot.id());
    sale.state.setHasDeletedLots(true).setLots(sale.state.getLots() - 1);
    shard.countOpenLots(sale, -1);
    lot.deleted = true;
  }

  /** What is left of a lot that was deleted or renumbered, until another takes its id. */
  public @Nullable LotRecord findDeletedLot(Sale sale, String id) {
    return sale.state.getHasDeletedLots() && SizeLimits.isId(id)
        ? records.find(Keys.deletedLot(sale.id, id), LotRecord.parser())
        : null;
  }

  /** Notes which of staff's writes removed a lot. */
  public void stampDeletedLot(Sale sale, String id, long edit) {
    Keys key = Keys.deletedLot(sale.id, id);
    records.put(key, records.get(key, LotRecord.parser()).toBuilder().setEdited(edit).build());
  }

  /** Has a new lot carry on the history and the versions of any deleted one that had its id. */
  public void succeedDeletedLot(Sale sale, Lot lot) {
    LotRecord former = findDeletedLot(sale, lot.id());
    if (former != null) {
      lot.state.setEvents(former.getEvents()).setTrail(former.getTrail());
      if (shard.features().remembersRemovedLots()) {
        lot.state.setRevision(former.getRevision() + lot.state.getRevision());
      }
      records.delete(Keys.deletedLot(sale.id, lot.id()));
    }
  }

  /** A bidder, who is blank if the sale has not met them. The id must be valid. */
  public Bidder bidder(Sale sale, String id) {
    Bidder bidder = sale.bidders.get(id);
    if (bidder == null) {
      BidderRecord found = records.find(Keys.bidder(sale.id, id), BidderRecord.parser());
      BidderRecord record = found == null ? BidderRecord.getDefaultInstance() : found;
      bidder = new Bidder(sale, id, record.toBuilder());
      sale.bidders.add(id, bidder, Weights.of(bidder, record));
    }
    return bidder;
  }

  /** One to read, or null if the sale has not met them. A crowd's reads displace nobody. */
  public @Nullable Bidder peekBidder(Sale sale, String id) {
    Bidder bidder = sale.bidders.get(id);
    if (bidder != null) {
      return bidder;
    }
    BidderRecord found = records.find(Keys.bidder(sale.id, id), BidderRecord.parser());
    return found == null ? null : new Bidder(sale, id, found.toBuilder());
  }

  /** The sales that the entry being applied may have changed. */
  public List<Sale> salesInEntry() {
    return salesInEntry;
  }

  /** Writes what the entry changed, and returns the news for the listener. */
  public List<Runnable> save(SaleListener listener) {
    List<Runnable> news = new ArrayList<>();
    for (Sale sale : salesInEntry) {
      Ends.noteChangedLots(shard, sale);
      saveLots(sale, listener, news);
      for (Bidder bidder : sale.changedBidders) {
        if (bidder.edited) {
          bidder.writeLate(records);
        } else {
          lateRows.add(bidder);
        }
        bidder.edited = false;
        bidder.changed = false;
      }
      sale.changedBidders.clear();
      storedBytes.noteIn(sale);
      saveState(sale);
      sale.inEntry = false;
    }
    salesInEntry.clear();
    storedBytes.save();
    lateRows.endEntry();
    for (String house : history.grown) {
      news.add(() -> listener.eventsLogged(house));
    }
    history.grown.clear();
    if (retirements.takeSteps()) {
      news.addAll(save(listener));
    }
    return news;
  }

  /** Forgets what the cache has no room for. Not for use in the middle of an entry. */
  public void trim() {
    cache.trim();
  }

  private void saveLots(Sale sale, SaleListener listener, List<Runnable> news) {
    boolean currentChanged = sale.state.getTurn() != sale.saved.getTurn();
    for (Lot lot : sale.changedLots) {
      LotRecord record = lot.record(shard.features());
      if (!lot.deleted) {
        records.put(Keys.lots(sale.id).lot(lot.id()), record);
      }
      cache.reweigh(lot, Weights.of(record));
      sale.reindex(lot);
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
    if (sale.published || sale.state.getClockChanges() != sale.saved.getClockChanges()) {
      sale.published = false;
      news.add(() -> listener.saleChanged(sale.id));
    }
  }

  private void saveState(Sale sale) {
    history.save(sale.id, "", sale.newEvents);
    SaleState state = sale.state.build();
    sale.clockChanges.save(shard);
    sale.unsavedGaps = 0;
    if (!state.equals(sale.saved)) {
      listings.note(sale);
      records.put(Keys.saleState(sale.id), state);
      sale.saved = state;
    }
    cache.reweigh(sale, Weights.of(sale));
  }

  private static <T> T named(@Nullable T record, String id) {
    if (record == null) {
      throw new IllegalStateException("the store lacks a record for " + id);
    }
    return record;
  }
}
