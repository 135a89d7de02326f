package gavel.auction.catalogue;

import gavel.auction.state.Code;
import gavel.auction.state.Keys;
import gavel.auction.state.Problems;
import gavel.auction.state.Sale;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.Imported;
import gavel.protocol.auction.OnEdits;
import gavel.protocol.auction.RegistrationStatus;
import gavel.protocol.auction.store.Import;
import gavel.protocol.auction.store.ImportRow;

/**
 * Keeps a file of bidders from undoing what staff have decided since the last one. A cell counts
 * only if it differs from what files last said, and a file lifts no decline but a file's own. From
 * format 5, {@link BidderCells} decide that.
 */
final class BidderFiles {
  private final WorkingSet workingSet;

  BidderFiles(WorkingSet workingSet) {
    this.workingSet = workingSet;
  }

  /** What the import's next row changes in the bidder with this id. */
  BidderSpec merge(
      Sale sale,
      String id,
      BidderSpec cellsOfRow,
      OnEdits told,
      ImportRow.Builder row,
      Problems problems) {
    Import.Builder open = sale.state.getImportBuilder();
    BidderCells cells =
        workingSet.shard.features().weighsCells()
            ? new BidderCells(workingSet.records, sale, workingSet.bidder(sale, id), told)
            : null;
    boolean knowsErasures = workingSet.shard.features().refusesDoubtfulRows();
    if (cells != null && knowsErasures && workingSet.houses.hasErased(sale, id)) {
      cells.noteErasure();
    }
    if (cells != null && workingSet.houses.of(sale.record().getHouse()).getRevision() > 0) {
      cells.doubtOlderErasure(cellsOfRow, problems);
    }
    BidderSpec given = cells == null ? cellsOfRow : cells.withoutErased(cellsOfRow);
    if (knowsErasures && !given.equals(cellsOfRow)) {
      open.getCountsBuilder().setStillErased(open.getCounts().getStillErased() + 1);
    }
    BidderSpec last = last(sale, id);
    BidderSpec written = keepWholeName(sale, given.toBuilder().setBidder(id), last, problems);
    var present = workingSet.bidder(sale, id).state;
    if (cells != null && Respellings.hasGuard(present.getConsignor(), written.getConsignor())) {
      written = written.toBuilder().setConsignor(present.getConsignor()).build();
    }
    if (cells == null && mayHaveUnrecordedFile(sale, id)) {
      refuseOldText("name", written.getName(), last.getName(), present.getName(), problems);
      refuseOldText("email", written.getEmail(), last.getEmail(), present.getEmail(), problems);
    }
    if (cells == null && mayBeOldLimit(sale, written, last)) {
      refuseOld("limit", problems);
    }
    BidderSpec listed = update(last, written.toBuilder().clearUnbarred().build());
    if (!written.getName().isEmpty()) {
      // A name that was given whole stays whole, though a later file has all of it in one half.
      boolean repeatsWhole =
          given.getHalf() != BidderSpec.Half.UNSAID
              && written.getName().equals(present.getName())
              && !(last.getHalfName() && last.getName().equals(present.getName()));
      BidderSpec marks = repeatsWhole ? BidderSpec.getDefaultInstance() : given;
      listed = listed.toBuilder().setHalfName(marks.getHalfName()).setHalf(marks.getHalf()).build();
    }
    if (!listed.equals(last)) {
      row.setListed(listed);
      open.setRelists(true);
    }
    BidderSpec news =
        cells == null ? news(sale, written, last) : cells.weigh(written, last, row, problems);
    if (workingSet.shard.features().catchesRespellings()) {
      Respellings.consignor(news.getConsignor(), present.getConsignor(), problems);
    }
    if (isDeclined(sale, id) && liftsDecline(written) && !liftsDecline(news)) {
      Imported.Builder counts = open.getCountsBuilder();
      counts.setStillDeclined(counts.getStillDeclined() + 1);
    }
    return news;
  }

  /** What a staged row saves. Before format 5, staff may have declined the bidder since. */
  BidderSpec toSave(Sale sale, ImportRow row) {
    BidderSpec spec = row.getBidder();
    return row.hasListed() && !row.hasCells()
        ? news(sale, spec, last(sale, spec.getBidder()))
        : spec;
  }

  /** Remembers the cells of a row that has been saved. */
  void remember(Sale sale, String id, ImportRow row) {
    if (row.hasListed()) {
      workingSet.records.put(Keys.listed(sale.id, row.getListed().getBidder()), row.getListed());
    }
    if (row.hasCells()) {
      BidderCells.remember(workingSet.records, sale, workingSet.bidder(sale, id), row);
    }
  }

  private BidderSpec news(Sale sale, BidderSpec row, BidderSpec last) {
    BidderSpec.Builder news = row.toBuilder();
    last.getAllFields()
        .forEach(
            (field, value) -> {
              if (value.equals(row.getField(field))) {
                news.clearField(field);
              }
            });
    if (isDeclined(sale, row.getBidder()) && !isFilesDecline(sale, last)) {
      news.clearStatus();
    }
    news.setDeclinedByFile(
        workingSet.shard.features().guardsEditsFromFiles()
            && news.getStatus() == RegistrationStatus.DECLINED);
    return news.setBidder(row.getBidder()).build();
  }

  /**
   * A sale keeps a name in one piece, so half of one can only agree with it, unless a file gave
   * that name as the same half.
   */
  private BidderSpec keepWholeName(
      Sale sale, BidderSpec.Builder row, BidderSpec last, Problems problems) {
    String whole = workingSet.bidder(sale, row.getBidder()).state.getName();
    String half = row.getName();
    boolean onePart =
        last.getHalfName() && row.getHalf() == last.getHalf() && whole.equals(last.getName());
    if (row.getHalfName() && !whole.isEmpty() && !half.equals(whole) && !onePart) {
      problems.require(
          half.equals(last.getName()) || whole.startsWith(half + " ") || whole.endsWith(" " + half),
          "name",
          "is only a first or a last name, and no part of the one that the sale has;"
              + " give both, or the whole in a column headed Name");
      row.clearName();
    }
    return row.clearHalfName().clearHalf().build();
  }

  /**
   * Whether format 1 may have saved the bidder from a file, and staff have not edited them since.
   */
  private boolean mayHaveUnrecordedFile(Sale sale, String id) {
    return workingSet.shard.features().guardsEditsFromFiles()
        && sale.isFromFirstRules()
        && workingSet.bidder(sale, id).state.getEdited() == 0;
  }

  private static void refuseOldText(
      String field, String given, String last, String present, Problems problems) {
    if (last.isEmpty() && !given.isEmpty() && !present.isEmpty() && !given.equals(present)) {
      refuseOld(field, problems);
    }
  }

  private static void refuseOld(String field, Problems problems) {
    problems.conflict(
        Code.BIDDER_EXISTS,
        field,
        "differs from one that an earlier version saved, which may be the newer;"
            + " correct the cell, or give the bidder this "
            + field
            + " by hand");
  }

  /** Before format 2 nothing kept what files said, so an echo cannot be told from a change. */
  private boolean mayBeOldLimit(Sale sale, BidderSpec row, BidderSpec last) {
    var present = workingSet.bidder(sale, row.getBidder()).state;
    return workingSet.shard.features().guardsEditsFromFiles()
        && present.getEdited() == 0
        && present.hasLimit()
        && !last.hasLimit()
        && !last.getClearLimit()
        && (row.hasLimit() ? row.getLimit() != present.getLimit() : row.getClearLimit());
  }

  private boolean isFilesDecline(Sale sale, BidderSpec last) {
    return workingSet.shard.features().guardsEditsFromFiles()
        ? workingSet.bidder(sale, last.getBidder()).state.getDeclinedByFile()
        : last.getStatus() == RegistrationStatus.DECLINED;
  }

  private BidderSpec last(Sale sale, String id) {
    BidderSpec last = workingSet.records.find(Keys.listed(sale.id, id), BidderSpec.parser());
    return last != null ? last : BidderSpec.newBuilder().setBidder(id).build();
  }

  /** An empty cell or a missing column leaves the last word on that field. */
  private static BidderSpec update(BidderSpec last, BidderSpec row) {
    BidderSpec.Builder listed = last.toBuilder();
    if (row.hasLimit() || row.getClearLimit()) {
      listed.clearLimit().clearClearLimit();
    }
    return listed.mergeFrom(row).build();
  }

  private boolean isDeclined(Sale sale, String id) {
    return workingSet.bidder(sale, id).state.getStatus() == RegistrationStatus.DECLINED;
  }

  private static boolean liftsDecline(BidderSpec spec) {
    return spec.getStatus() == RegistrationStatus.APPROVED
        || spec.getStatus() == RegistrationStatus.PENDING;
  }
}
