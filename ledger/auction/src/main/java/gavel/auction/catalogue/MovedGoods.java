package gavel.auction.catalogue;

import com.google.protobuf.Descriptors.FieldDescriptor;
import gavel.auction.state.Keys;
import gavel.auction.state.Lot;
import gavel.auction.state.Sale;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.OnEdits;
import gavel.protocol.auction.store.FileCells;
import gavel.protocol.auction.store.LotRecord;
import java.util.List;
import java.util.Objects;

/**
 * Has a lot's {@link Cells} follow its goods to a new id. An id that goods leave remembers what
 * they looked like, so that {@link RowGoods} can tell a row that has not followed them.
 */
public final class MovedGoods {
  private static final int MAX_DEPARTED = 8;

  private final WorkingSet workingSet;
  private final Sale sale;

  public MovedGoods(WorkingSet workingSet, Sale sale) {
    this.workingSet = workingSet;
    this.sale = sale;
  }

  /** Call before the old lot is removed, and the new one is created on {@code record}. */
  public void carry(Lot from, String to, LotRecord.Builder record) {
    if (!workingSet.shard.features().weighsCells()) {
      return;
    }
    FileCells carried = LotCells.withAllBases(workingSet, sale, from, entry(from)).toKeep();
    long goods = name(carried);
    var arrived =
        FileCells.newBuilder()
            .addAllCells(carried.getCellsList())
            .setGoods(goods)
            .setUnlisted(true)
            .addAllDeparted(departedBesides(goods, stored(to).toKeep()))
            .setLayout(carried.getLayout())
            .setOutOfTurn(true);
    workingSet.records.put(key(to), arrived.build());
    record.setReserveCell(from.state.getReserveCell());
  }

  /** Call before a lot is removed. */
  void vacate(Lot lot) {
    if (!workingSet.shard.features().weighsCells()) {
      return;
    }
    Cells cells = stored(lot.id());
    LotSpec entry = entry(lot);
    var leaving = FileCells.Departed.newBuilder().setGoods(name(cells.toKeep()));
    for (FieldDescriptor field : LotCells.fields(sale)) {
      long mark =
          Objects.requireNonNullElse(
              cells.last(field.getNumber()), Cells.mark(entry.getField(field)));
      leaving.addCellsBuilder().setField(field.getNumber()).setLast(mark);
    }
    var left =
        FileCells.newBuilder()
            .setUnlisted(true)
            .addDeparted(leaving)
            .addAllDeparted(departedBesides(leaving.getGoods(), cells.toKeep()));
    workingSet.records.put(key(lot.id()), left.build());
  }

  /** Lots may be alike in every field, so goods are named after the write that first moved them. */
  private long name(FileCells cells) {
    return cells.getGoods() != 0 ? cells.getGoods() : sale.state.getEdits().getLast() + 1;
  }

  private static List<FileCells.Departed> departedBesides(long goods, FileCells cells) {
    return cells.getDepartedList().stream()
        .filter(other -> other.getGoods() != goods)
        .limit(MAX_DEPARTED)
        .toList();
  }

  private Cells stored(String lot) {
    return new Cells(workingSet.records, key(lot), OnEdits.REFUSE_FILE);
  }

  private Keys key(String lot) {
    return Keys.lotCells(sale.id, lot);
  }

  private LotSpec entry(Lot lot) {
    return workingSet.records.get(Keys.spec(sale.id, lot.id()), LotSpec.parser());
  }
}
