package gavel.auction.catalogue;

import gavel.auction.state.Keys;
import gavel.auction.state.Lot;
import gavel.auction.state.Problems;
import gavel.auction.state.Records;
import gavel.auction.state.Sale;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.Work;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.store.ImportRow;
import gavel.protocol.auction.store.LotRecord;
import gavel.protocol.auction.store.Postponement;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds a re-offer that a file would leave at its old time while it puts other lots off. A house's
 * file does not know of re-offers, so each is looked for in the place of its first offer.
 */
final class LeftBehind {
  /** Counts the reads that even a short lot takes. */
  static final int BYTES_A_LOT = 1 << 10;

  private final WorkingSet workingSet;
  private final Sale sale;
  private final Turns turns;
  private final Postponement.Builder state;
  private long bytes;

  LeftBehind(WorkingSet workingSet, Sale sale) {
    this.workingSet = workingSet;
    this.sale = sale;
    turns = new Turns(workingSet);
    state = sale.state.getImportBuilder().getPostponementBuilder();
  }

  /** Call for a row that gives its lot a later turn. */
  void putOff(long end) {
    long nextTurn = sale.state.getImportOrBuilder().getTimetable().getNext();
    state.setUntil(Math.max(state.getUntil(), Math.max(end + 1, nextTurn)));
  }

  /** Goes through the next of the sale's lots, once all rows are staged. True if that was all. */
  boolean search(Problems problems) {
    if (!sale.mayHaveReoffers() || problems.any()) {
      return true;
    }
    workingSet.records.scanAfter(
        Keys.lots(sale.id),
        Keys.lots(sale.id).lot(state.getSearched()),
        (_, value) -> {
          bytes += BYTES_A_LOT + value.length;
          visit(Records.parse(value, LotRecord.parser()), problems);
          return bytes < Work.STEP_BYTES && !problems.any();
        });
    if (problems.any() || bytes >= Work.STEP_BYTES) {
      return problems.any();
    }
    if (state.getPastARow() && !state.getLeavesOthers()) {
      refuse(problems);
    }
    return true;
  }

  private void visit(LotRecord lot, Problems problems) {
    state.setSearched(lot.getLot());
    if (!lot.getReofferOf().isEmpty()) {
      return;
    }
    Lot latest = workingSet.peekLot(sale, lot.getLot());
    SequencedSet<String> offers = new LinkedHashSet<>();
    for (Lot next = latest;
        next != null && offers.add(next.id());
        next = workingSet.findLot(sale, next.state.getReofferedAs())) {
      latest = next;
    }
    ImportRow row = rowOf(offers, latest);
    if (row != null) {
      // A file that leaves other lots before its first row is for a later part of the sale.
      if (state.getPastARow() || !state.getLeavesOthers()) {
        refuse(problems);
      }
      state.setPastARow(true).clearReoffer().clearLeavesOthers();
    } else if (!latest.isClosed() && latest.state.getEndsAt() < state.getUntil()) {
      if (offers.size() == 1) {
        state.setLeavesOthers(true);
      } else {
        state.setReoffer(latest.id());
      }
    }
  }

  /** The row that says when these goods are to close. */
  private @Nullable ImportRow rowOf(SequencedSet<String> offers, Lot latest) {
    for (String id : offers.reversed()) {
      ImportRow row = workingSet.findRow(sale, id);
      bytes += row == null ? 0 : row.getSerializedSize();
      if (row != null
          && ((id.equals(latest.id()) && !latest.isClosed()) || turns.isTakenOut(sale, id))) {
        return row;
      }
    }
    return null;
  }

  private void refuse(Problems problems) {
    if (state.getReoffer().isEmpty()) {
      return;
    }
    String earlier = workingSet.peekLot(sale, state.getReoffer()).state.getReofferOf();
    var open = sale.state.getImportOrBuilder();
    problems.at(open.getRows() - 1, open.getTimetable().getLastRow());
    problems.require(
        false,
        "ends_at",
        "would leave lot %s behind; put that in the file too%s"
            .formatted(
                SizeLimits.quote(state.getReoffer()),
                workingSet.findLot(sale, earlier) != null && turns.isTakenOut(sale, earlier)
                    ? ", or lot %s, which it offers again".formatted(SizeLimits.quote(earlier))
                    : ""));
  }
}
