package gavel.auction.catalogue;

import gavel.auction.bidders.Eligibility;
import gavel.auction.bidders.Registry;
import gavel.auction.catalogue.Cells.Verdict;
import gavel.auction.state.Bidder;
import gavel.auction.state.Code;
import gavel.auction.state.Keys;
import gavel.auction.state.Lot;
import gavel.auction.state.Offerings;
import gavel.auction.state.Problems;
import gavel.auction.state.Sale;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.ClientBid;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.store.FileCells;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The one way from a file's rows to the lots and clients that they name. It resolves their ids,
 * heeds erasures and {@code based_on}, and weighs each cell against edits by hand. See
 * journal/one-gate-for-files.md.
 */
public final class FileGate {
  /**
   * The field of a cell that stands for all that is under its key, such as that a call is booked.
   */
  public static final int WHOLE = 0;

  /** Either is null if the sale lacks it. */
  public record Named(@Nullable Lot lot, @Nullable Bidder client) {}

  /** The cells that are kept under one key, and the verdicts that this file's have had. */
  private record Weighed(Keys key, Cells cells, Map<Integer, Verdict> verdicts) {}

  private final WorkingSet workingSet;
  private final Sale sale;
  private final Command command;
  private final Respellings respellings;
  private final Revisions revisions;
  private final boolean gates;
  private final Set<String> lotsAsNumbers;
  private final Set<String> biddersAsNumbers;
  private final Map<ByteBuffer, Weighed> weighed = new LinkedHashMap<>();
  private int keptEdits;

  public FileGate(WorkingSet workingSet, Sale sale, Command command) {
    this.workingSet = workingSet;
    this.sale = sale;
    this.command = command;
    respellings = new Respellings(workingSet);
    revisions = new Revisions(workingSet);
    gates = workingSet.shard.features().gatesFiles();
    lotsAsNumbers = Set.copyOf(command.getFile().getLotsAsNumbersList());
    biddersAsNumbers = Set.copyOf(command.getFile().getBiddersAsNumbersList());
  }

  /** False before format 7, when only files of bids had their ids and cells checked. */
  public boolean isInForce() {
    return gates;
  }

  /** The lot that a row names, or null. One that may be another respelt is a problem too. */
  public @Nullable Lot lot(String id, Problems problems) {
    ClientBid row = marked(ClientBid.newBuilder().setLot(id));
    Lot lot = find(row, problems);
    respellings.bid(sale, row, problems);
    return lot;
  }

  /** The same, with a client who is named by id, by paddle or by both. */
  public Named lotAndClient(
      Registry registry, String lot, String bidder, int paddle, Problems problems) {
    ClientBid row = marked(ClientBid.newBuilder().setLot(lot).setBidder(bidder).setPaddle(paddle));
    if (gates) {
      return lotAndClient(registry, row, problems);
    }
    var named = new Named(find(row, problems), registry.find(sale, bidder, paddle));
    problems.require(named.client() != null, who(row), "is not registered for the sale");
    return named;
  }

  /** The same for a row that bears its own marks. */
  public Named lotAndClient(Registry registry, ClientBid row, Problems problems) {
    Lot lot = find(row, problems);
    Bidder client =
        new Eligibility(workingSet).named(registry, sale, row.getBidder(), row.getPaddle());
    problems.require(
        client != null,
        who(row),
        row.getBidder().isEmpty() || row.getPaddle() == 0
            ? "is not registered for the sale"
            : "is not registered with that paddle");
    respellings.bid(sale, row, problems);
    if (gates && lot != null && client != null && row.getBidder().isEmpty()) {
      checkHolder(lot, row.getPaddle(), client, problems);
    }
    return new Named(lot, client);
  }

  /** A row that an earlier file gave for a paddle's former holder is not the present one's. */
  private void checkHolder(Lot lot, int paddle, Bidder client, Problems problems) {
    String goods = new Offerings(workingSet).first(sale, lot).id();
    Cells cells = weighed(Keys.paddleCells(sale.id, goods, paddle)).cells();
    long holder = Cells.mark(client.id);
    cells.assume(WHOLE, holder);
    if (!cells.all(WHOLE).contains(holder)) {
      problems.conflict(
          Code.LOT_CONFLICT,
          "paddle",
          "was another client's when a file first gave it for this lot; give the row its"
              + " bidder's id, or delete it");
    }
  }

  /** A registered bidder with this prefix whose id may be this one respelt, if it is not itself. */
  public @Nullable Bidder respelt(String prefix, String id) {
    String twin =
        gates && !workingSet.bidder(sale, prefix + id).isRegistered()
            ? respellings.twinOfBuyer(sale, prefix, id)
            : null;
    return twin == null ? null : workingSet.bidder(sale, twin);
  }

  private ClientBid marked(ClientBid.Builder row) {
    row.setLotAsNumber(lotsAsNumbers.contains(row.getLot()))
        .setBidderAsNumber(biddersAsNumbers.contains(row.getBidder()));
    return gates ? respellings.asStored(sale, row.build()) : row.build();
  }

  private @Nullable Lot find(ClientBid row, Problems problems) {
    Lot lot = workingSet.findLot(sale, row.getLot());
    problems.require(lot != null, "lot", "is not in the sale");
    return lot;
  }

  private static String who(ClientBid row) {
    return row.getBidder().isEmpty() ? "paddle" : "bidder";
  }

  /** Whether no file may give the bidder a name, an email or a telephone number. */
  public boolean isErased(Bidder bidder) {
    FileCells cells =
        workingSet.records.find(Keys.bidderCells(sale.id, bidder.id), FileCells.parser());
    return (cells != null && cells.getErased())
        || (gates && workingSet.houses.hasErased(sale, bidder.id));
  }

  /**
   * Whether a cell may stand. If an edit by hand is newer, that is counted as kept.
   *
   * @param doubts takes a cell that may be older or newer than an edit, as its field {@code name}
   */
  public boolean admits(
      Keys key, int field, String name, Object cell, Object present, Problems doubts) {
    return admits(key, field, name, cell, present, doubts, false);
  }

  /** The same for a cell that is the whole file, which is not passed over unless staff say so. */
  boolean admitsWhole(Keys key, String name, Object cell, Object present, Problems doubts) {
    return admits(key, WHOLE, name, cell, present, doubts, true);
  }

  private boolean admits(
      Keys key, int field, String name, Object cell, Object present, Problems doubts, boolean all) {
    if (!gates) {
      return true;
    }
    Weighed record = weighed(key);
    Verdict verdict = record.verdicts().get(field);
    if (verdict == null) {
      Cells cells = record.cells();
      verdict = cells.weigh(field, Cells.mark(cell), Cells.mark(present));
      verdict = all && verdict == Verdict.OUTDATED ? cells.doubt() : verdict;
      cells.note(field, Cells.mark(cell), Cells.mark(present));
      record.verdicts().put(field, verdict);
      keptEdits += verdict == Verdict.OUTDATED ? 1 : 0;
      if (verdict == Verdict.DOUBTFUL) {
        // A refusal is stored, so it repeats nothing that an erasure would have to find.
        doubts.conflict(
            Code.LOT_CONFLICT,
            name,
            "has been changed by hand, which may be newer than this file; " + Cells.REMEDY);
      }
    }
    return verdict == Verdict.AGREES || verdict == Verdict.APPLIES;
  }

  /** The cell, if it fills a blank that staff have not made, or else the empty text. */
  public String filling(Keys key, int field, String cell, String present) {
    return present.isEmpty() && !cell.isEmpty() && admits(key, field, "", cell, "", new Problems())
        ? cell
        : "";
  }

  /** Whether an earlier file gave this very cell. */
  public boolean wasGiven(Keys key, int field, Object cell) {
    return new Cells(workingSet.records, key, command.getFile().getOnEdits())
        .all(field)
        .contains(Cells.mark(cell));
  }

  private Weighed weighed(Keys key) {
    return weighed.computeIfAbsent(
        ByteBuffer.wrap(key.bytes()),
        _ ->
            new Weighed(
                key,
                new Cells(workingSet.records, key, command.getFile().getOnEdits()),
                new HashMap<>()));
  }

  public int keptEdits() {
    return keptEdits;
  }

  /** The file's refusal, if it has problems or staff wrote its cells after its sender looked. */
  public @Nullable Result refusal(Problems problems) {
    boolean overtaken =
        command.hasBasedOn()
            && weighed.values().stream()
                .anyMatch(
                    it -> revisions.isAfter(it.cells().record().getEdited(), command.getBasedOn()));
    if (overtaken) {
      return Code.EDITED_MEANWHILE.result(
          "something that the file lists " + Revisions.SAVED_MEANWHILE + "; nothing was saved");
    }
    return problems.any() ? problems.refusal() : null;
  }

  /** Makes the cells that were weighed the base for the next file. Call once they have applied. */
  public void keepCells() {
    long edit = 0;
    for (Weighed each : weighed.values()) {
      if (each.verdicts().containsValue(Verdict.APPLIES)) {
        edit = edit == 0 ? revisions.next(sale) : edit;
        each.cells().record().setEdited(edit);
      }
      if (each.cells().hasChanged()) {
        workingSet.records.put(each.key(), each.cells().toKeep());
      }
    }
    weighed.clear();
  }

  /**
   * Numbers a write by hand to something that files list.
   *
   * @param cleared the fields that it leaves blank, which would pass for never having been filled
   */
  public static void noteEdit(WorkingSet workingSet, Sale sale, Keys key, int... cleared) {
    if (!workingSet.shard.features().gatesFiles()) {
      return;
    }
    var cells = new Cells(workingSet.records.find(key, FileCells.parser()), Cells.UNTOLD);
    for (int field : cleared) {
      cells.assume(field, Cells.UNKNOWN);
    }
    cells.record().setEdited(new Revisions(workingSet).next(sale));
    workingSet.records.put(key, cells.toKeep());
  }
}
