package gavel.auction.catalogue;

import gavel.auction.state.Lot;
import gavel.auction.state.Sale;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.store.ImportRow;
import gavel.protocol.auction.store.LotRecord;
import gavel.protocol.auction.store.ReserveCell;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a catalogue that is imported again from undoing what staff have done to a reserve. A lot
 * remembers its cell in the last file. A cell that differs from that applies, and one that does not
 * changes nothing.
 *
 * <p>From format 5 {@link Cells} decide, and this cell only shows whether an edit has left the
 * reserve out. Format 3 kept two figures in place of the cell, and its entries must still apply by
 * them.
 */
public final class ReserveCells {
  private static final ReserveCell NONE = ReserveCell.getDefaultInstance();

  private final WorkingSet workingSet;

  ReserveCells(WorkingSet workingSet) {
    this.workingSet = workingSet;
  }

  /** The reserve that a file's cell, 0 if it is empty, gives the entry. */
  long merge(Sale sale, @Nullable LotSpec before, long cell, ImportRow.Builder row) {
    if (!workingSet.shard.features().keepsReserveCells()) {
      return mergeByFigures(sale, before, cell, row);
    }
    var lot = state(sale, before);
    note(sale, before, cell, row);
    if (before == null) {
      return cell;
    }
    ReserveCell last = last(lot, before);
    // Nothing says whether a file gave an older lot the reserve in its entry, so it is taken to
    // have.
    boolean unrecorded = !lot.hasReserveCell() && !last.hasAmount();
    if (cell(cell).equals(unrecorded ? cell(before.getReserve()) : last)) {
      return before.getReserve();
    }
    row.setRestoresReserve(cell == before.getReserve() && cell != lot.getReserve());
    return cell;
  }

  /** Has a row keep its cell. */
  void note(Sale sale, @Nullable LotSpec before, long cell, ImportRow.Builder row) {
    if (!cell(cell).equals(state(sale, before).getReserveCell())) {
      row.setReserveCell(cell(cell));
      sale.state.getImportBuilder().setRelists(true);
    }
  }

  /** The last file's cell, or what format 4 would take for it, or null if there is none. */
  static @Nullable Long lastCell(LotRecord.Builder lot, LotSpec entry) {
    ReserveCell last = last(lot, entry);
    if (last.hasAmount()) {
      return last.getAmount();
    }
    return lot.hasReserveCell() ? null : entry.getReserve();
  }

  /** Remembers the cell of a row that has been saved. */
  void remember(Sale sale, String id, ImportRow row) {
    if (!row.hasReserveCell() && !row.hasListedReserve()) {
      return;
    }
    Lot lot = workingSet.lot(sale, id);
    if (row.hasReserveCell()) {
      keep(lot.state, row.getReserveCell());
    } else if (row.getListedReserve() == 0) {
      lot.state.clearListedReserve().clearSupersededReserve();
    } else {
      lot.state.setListedReserve(row.getListedReserve());
    }
    sale.changed(lot);
  }

  void created(Lot lot) {
    if (workingSet.shard.features().keepsReserveCells()) {
      keep(lot.state, lot.state.getReserveCell());
    }
  }

  /** Call before the lot takes on its new entry. */
  void edited(Lot lot, LotSpec before, LotSpec spec, boolean fromFile) {
    if (spec.getReserve() == before.getReserve()) {
      return;
    }
    boolean changesLot = spec.getReserve() != lot.state.getReserve();
    if (workingSet.shard.features().keepsReserveCells()) {
      // An edit that leaves a standing reserve out may not mean to, so the next file restores it.
      keep(lot.state, changesLot && spec.getReserve() == 0 ? NONE : last(lot.state, before));
    } else if (fromFile || changesLot) {
      lot.state.clearSupersededReserve();
    } else if (workingSet.shard.features().guardsEditsFromFiles()
        && lot.state.getSupersededReserve() == 0) {
      lot.state.setSupersededReserve(before.getReserve());
    }
  }

  private long mergeByFigures(
      Sale sale, @Nullable LotSpec before, long cell, ImportRow.Builder row) {
    var lot = state(sale, before);
    if (workingSet.shard.features().listsReserves() && cell != lot.getListedReserve()) {
      row.setListedReserve(cell);
      sale.state.getImportBuilder().setRelists(true);
    }
    return before != null && cell == last(lot, before).getAmount()
        ? Math.min(cell, before.getReserve())
        : cell;
  }

  private LotRecord.Builder state(Sale sale, @Nullable LotSpec entry) {
    return entry == null ? LotRecord.newBuilder() : workingSet.lot(sale, entry.getLot()).state;
  }

  /** The last file's cell, or for a lot from before format 4 the figure that stood for it. */
  private static ReserveCell last(LotRecord.Builder lot, LotSpec entry) {
    if (lot.hasReserveCell()) {
      return lot.getReserveCell();
    }
    boolean leftOut = entry.getReserve() == 0 && lot.getSupersededReserve() == 0;
    long figure = lot.getListedReserve() != 0 ? lot.getListedReserve() : lot.getSupersededReserve();
    return leftOut || figure == 0 ? NONE : cell(figure);
  }

  private static void keep(LotRecord.Builder lot, ReserveCell cell) {
    lot.setReserveCell(cell).clearListedReserve().clearSupersededReserve();
  }

  private static ReserveCell cell(long amount) {
    return ReserveCell.newBuilder().setAmount(amount).build();
  }
}
