package gavel.auction;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import gavel.protocol.auction.CatalogueFile;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.store.ImportRow;
import gavel.protocol.auction.store.Timetable;
import org.jspecify.annotations.Nullable;

/** Completes a file's rows from the sale's lots, so that what a file does not say stays. */
final class CatalogueFiles {
  private static final long DEFAULT_GAP_MS = 30_000;

  private final Books books;

  CatalogueFiles(Books books) {
    this.books = books;
  }

  /** The whole entry that the import's next row gives the lot with this id. */
  LotSpec merge(
      Sale sale,
      CatalogueFile file,
      String id,
      LotSpec given,
      ImportRow.Builder row,
      Problems problems) {
    LotSpec.Builder spec = given.toBuilder().setLot(id).clearDistinct();
    LotSpec before = Catalogue.lastGiven(books, sale, id);
    if (before != null) {
      keepUnsaid(file, before, spec);
      if (spec.getReserve() > before.getReserve()
          && spec.getReserve() == books.lot(sale, id).state.getSupersededReserve()) {
        spec.setReserve(before.getReserve());
      }
      row.setMergedWith(digest(before));
    }
    if (sale.isTimed()) {
      schedule(sale, file, row.getIndex() == 0, before, spec);
      if (spec.getEndsAt() == 0) {
        problems.require(false, "ends_at", "is needed for a new lot; give a time or a first close");
        spec.setEndsAt(Limits.MAX_TIME);
      }
    }
    return spec.build();
  }

  /** Whether another request has changed the lot since the row was merged with it. */
  boolean isStale(Sale sale, ImportRow row) {
    LotSpec now = Catalogue.lastGiven(books, sale, row.getLot().getLot());
    return now != null
        && !row.getMergedWith().isEmpty()
        && !row.getMergedWith().equals(digest(now));
  }

  private static void keepUnsaid(CatalogueFile file, LotSpec before, LotSpec.Builder spec) {
    for (FieldDescriptor field : LotSpec.getDescriptor().getFields()) {
      if (file.getAbsentList().contains(field.getNumber())) {
        spec.setField(field, before.getField(field));
      }
    }
    if (spec.getImagesCount() == file.getImageColumns()) {
      before.getImagesList().stream().skip(spec.getImagesCount()).forEach(spec::addImages);
    }
  }

  /**
   * A gap lays all the lots out afresh. Without one, those that the sale has keep their spacing,
   * and move only as far as the first of them must to end at the first close. A new lot follows the
   * row before it.
   */
  private void schedule(
      Sale sale,
      CatalogueFile file,
      boolean first,
      @Nullable LotSpec before,
      LotSpec.Builder spec) {
    Timetable.Builder table = sale.state.getImportBuilder().getTimetableBuilder();
    if (first && file.hasFirstClose()) {
      table.setNext(file.getFirstClose());
      table.setShift(before == null ? 0 : file.getFirstClose() - before.getEndsAt());
    }
    if (spec.getEndsAt() != 0) {
      table.clearLastLot();
    } else if (before != null && !(file.hasGapMs() && table.hasNext())) {
      spec.setEndsAt(before.getEndsAt() + table.getShift());
      follow(table, spec);
    } else if (table.hasNext()) {
      if (!file.hasGapMs() && !table.getLastLot().isEmpty()) {
        // A pause or an outage may have moved that lot on from the end that staff gave it.
        long end = books.lot(sale, table.getLastLot()).state.getEndsAt();
        table.setNext(Math.max(table.getNext(), end + gap(file, table))).clearLastLot();
      }
      spec.setEndsAt(table.getNext());
    }
    if (table.hasNext()) {
      table.setNext(table.getNext() + gap(file, table));
    }
  }

  /** Carries the timetable on from a lot that has kept its place. */
  private static void follow(Timetable.Builder table, LotSpec.Builder spec) {
    long gap = table.getLastEnd() == 0 ? 0 : spec.getEndsAt() - table.getLastEnd();
    if (gap > 0 && (table.getGap() == 0 || gap < table.getGap())) {
      table.setGap(gap);
    }
    table.setNext(spec.getEndsAt()).setLastLot(spec.getLot()).setLastEnd(spec.getEndsAt());
  }

  private static long gap(CatalogueFile file, Timetable.Builder table) {
    if (file.hasGapMs()) {
      return file.getGapMs();
    }
    return table.getGap() > 0 ? table.getGap() : DEFAULT_GAP_MS;
  }

  private static ByteString digest(LotSpec spec) {
    return ByteString.copyFrom(Records.sha256(spec.toByteArray()));
  }
}
