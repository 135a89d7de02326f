package gavel.auction.catalogue;

import com.google.protobuf.ByteString;
import gavel.auction.bidders.Registry;
import gavel.auction.state.Bidder;
import gavel.auction.state.Code;
import gavel.auction.state.Ends;
import gavel.auction.state.ImportRows;
import gavel.auction.state.Keys;
import gavel.auction.state.Lot;
import gavel.auction.state.Problems;
import gavel.auction.state.Records;
import gavel.auction.state.Sale;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.Work;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.CatalogueFile;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.ImportProgress;
import gavel.protocol.auction.ImportStep;
import gavel.protocol.auction.Imported;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.RegistrationStatus;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.store.Import;
import gavel.protocol.auction.store.ImportOrBuilder;
import gavel.protocol.auction.store.ImportPart;
import gavel.protocol.auction.store.ImportRow;
import gavel.protocol.auction.store.ImportRow.Effect;

/**
 * Takes a long list a part at a time. Each row is checked and set aside, where nothing else looks.
 * The last step commits them all by changing one record, and leaves the rest to the {@link
 * Installer}. A sale has one import at a time.
 */
public final class Staging {
  /** An import whose sender is silent for this long is given up. */
  static final long IDLE_MS = 10_000;

  private final WorkingSet workingSet;
  private final Records records;
  private final CatalogueEdits catalogue;
  private final Registry registry;
  private final Respellings respellings;
  private final CatalogueFiles catalogueFiles;
  private final BidderFiles bidderFiles;
  private final Revisions revisions;

  public Staging(WorkingSet workingSet, CatalogueEdits catalogue, Registry registry) {
    this.workingSet = workingSet;
    this.records = workingSet.records;
    this.catalogue = catalogue;
    this.registry = registry;
    respellings = new Respellings(workingSet);
    catalogueFiles = new CatalogueFiles(workingSet);
    bidderFiles = new BidderFiles(workingSet);
    revisions = new Revisions(workingSet);
  }

  public static boolean isDryRun(ImportStep step) {
    return step.getLots().getDryRun() || step.getBidders().getDryRun();
  }

  public static Result progress(Sale sale) {
    Import open = sale.state.getImport();
    var progress = ImportProgress.newBuilder();
    if (sale.isStaging()) {
      progress.setRows(open.getRows()).setChecked(open.getStaged()).setNext(nextStep(open));
    } else if (sale.isInstalling()) {
      progress.setRows(open.getRows()).setChecked(open.getRows()).setSaved(open.getSavedRows());
    }
    return Result.newBuilder().setProgress(progress).build();
  }

  /** A step that was too much work for one entry is asked for again. */
  private static int nextStep(ImportOrBuilder open) {
    return open.getParts() + (open.getRowsOfLastPart() == 0 ? 1 : 0);
  }

  /** Whether the sale has another import, or is still clearing one away. */
  public boolean mustWait(Sale sale, Command command) {
    return sale.state.hasImport() && !isUnderWay(sale, command);
  }

  public Result step(Sale sale, Command command) {
    ImportStep step = command.getImportStep();
    if (!sale.isStaging()) {
      // It may have been given up during an outage, in which case the sender starts again.
      return step.getNumber() == 0
          ? begin(sale, command)
          : Result.newBuilder().setProgress(ImportProgress.getDefaultInstance()).build();
    }
    Import.Builder open =
        sale.state.getImportBuilder().setExpiresAt(workingSet.shard.now() + IDLE_MS);
    if (open.getWeighsCells() != workingSet.shard.features().weighsCells()) {
      // Its rows were checked by the rules from before an upgrade, so its sender must start again.
      open.setPhase(Import.Phase.DISCARDING).clearFaults();
      return progress(sale);
    }
    if (step.getNumber() != nextStep(open)) {
      return progress(sale, step);
    }
    return open.getStaged() < open.getRows() ? stage(sale, step) : finish(sale, step);
  }

  /**
   * Checks staged rows again against what the entry has changed so far, such as a first bid. Done
   * for every entry, this leaves nothing to check at the commit.
   */
  public void recheck(Sale sale) {
    if (!sale.isStaging() || sale.state.getImport().hasFaults()) {
      return;
    }
    var problems = new Problems();
    if (sale.state.getImport().getOfLots()) {
      sale.changedLots.forEach(lot -> recheck(sale, lot, problems));
    } else {
      sale.changedBidders.forEach(bidder -> recheck(sale, bidder, problems));
    }
    keep(sale, problems);
  }

  private boolean isUnderWay(Sale sale, Command command) {
    Import open = sale.state.getImport();
    return sale.isStaging()
        && open.getExpiresAt() > workingSet.shard.now()
        && open.getDigest().equals(command.getImportStep().getDigest())
        && open.getOfLots() == command.getImportStep().hasLots()
        && open.getKey().equals(command.getKey())
        && open.getActor().getSubject().equals(command.getActor().getSubject());
  }

  private Result begin(Sale sale, Command command) {
    ImportStep step = command.getImportStep();
    if (step.getRows() < 0 || step.getRows() > SizeLimits.MAX_IMPORT) {
      return Code.TOO_LARGE.result("an import may have " + SizeLimits.MAX_IMPORT + " rows");
    }
    sale.state.setImport(
        Import.newBuilder()
            .setActor(command.getActor())
            .setKey(command.getKey())
            .setDigest(step.getDigest())
            .setOfLots(step.hasLots())
            .setWeighsCells(workingSet.shard.features().weighsCells())
            .setSameGoods(command.getSameGoods())
            .setRows(step.getRows())
            .setTermsDigest(termsDigest(sale))
            .setBasedOn(command.hasBasedOn() ? command.getBasedOn() : revisions.of(sale))
            .setExpiresAt(workingSet.shard.now() + IDLE_MS));
    return progress(sale);
  }

  private Result stage(Sale sale, ImportStep step) {
    Import.Builder open = sale.state.getImportBuilder();
    int rows = step.getLots().getLotsCount() + step.getBidders().getBiddersCount();
    int done = open.getRowsOfLastPart();
    int before = open.getStaged() - done;
    if (rows <= done || rows > Math.min(SizeLimits.MAX_PART, open.getRows() - before)) {
      return Code.INVALID.result("the step has the wrong number of rows");
    }
    var problems = new Problems(open.getFaults());
    Keys key = Keys.importPart(sale.id, step.getNumber());
    var part =
        done == 0 ? ImportPart.newBuilder() : records.get(key, ImportPart.parser()).toBuilder();
    boolean bounded = workingSet.shard.features().boundsWork();
    long bytes = 0;
    var changes = new Changes(workingSet, sale, namesChanges(step));
    var skipped = new SkippedLots(workingSet, sale);
    var goods = new OtherGoods(workingSet, sale, step.getLots());
    for (; done < rows && bytes < Work.STEP_BYTES; done++) {
      int i = done;
      var row = ImportRow.newBuilder().setIndex(before + i);
      String id = identify(sale, step, i, row.getIndex(), problems);
      if (step.getLots().hasFile()
          && !problems.any()
          && !skipped.searchUpTo(id, step.getLots().getLots(i))) {
        break;
      }
      ImportRow earlier = workingSet.findRow(sale, id);
      boolean first = earlier == null || earlier.getImplied();
      // An edit that the sender cannot have seen is all that need be said of the row's cells.
      Problems ofCells =
          workingSet.shard.features().weighsCells() && isEdited(sale, id)
              ? new Problems()
              : problems;
      if (step.hasLots()) {
        LotSpec spec = step.getLots().getLots(i);
        if (step.getLots().hasFile()) {
          spec = catalogueFiles.merge(sale, step.getLots(), goods, id, spec, row, ofCells);
        } else {
          row.setRestoresReserve(catalogue.restoresReserve(sale, spec));
        }
        checkLot(sale, spec, first, row, problems);
        if (bounded) {
          bytes += spec.getSerializedSize();
          open.setLargestRow(Math.max(open.getLargestRow(), spec.getSerializedSize()));
        }
      } else {
        BidderSpec spec = step.getBidders().getBidders(i);
        if (open.getErasedList().contains(id)) {
          spec = spec.toBuilder().clearName().clearEmail().build();
        }
        if (step.getBidders().getFromFile() && SizeLimits.isId(id)) {
          spec = bidderFiles.merge(sale, id, spec, step.getBidders().getOnEdits(), row, ofCells);
        }
        checkBidder(sale, spec, first, row, problems);
      }
      checkUnedited(sale, id, problems);
      if (first && SizeLimits.isId(id)) {
        setAside(sale, id, row.build());
        part.addIds(id);
        if (step.hasLots() && sale.isTimed() && workingSet.shard.features().listsImportedEnds()) {
          part.addEnds(row.getLot().getEndsAt());
        }
        changes.note(row);
        if (step.getLots().hasFile() && step.getLots().getLots(i).getEndsAt() == 0) {
          changes.noteNewEnd(row);
        }
        if (catalogue.checkGroup(sale, row.getLot(), 0, problems)) {
          workingSet.groups.admit(sale, row.getLot());
        }
        moveReoffer(sale, step.getLots().getFile(), id, row, part, changes, problems);
      }
    }
    if (done == 0) {
      return progress(sale);
    }
    part.addAllChanges(changes.noted());
    open.setParts(step.getNumber())
        .setStaged(before + done)
        .setRowsOfLastPart(done < rows ? done : 0);
    records.put(key, part.build());
    keep(sale, problems);
    return progress(sale, step);
  }

  /** Stages the re-offer of a void lot whose row has put it off. A row of its own replaces this. */
  private void moveReoffer(
      Sale sale,
      CatalogueFile file,
      String id,
      ImportRow.Builder of,
      ImportPart.Builder part,
      Changes changes,
      Problems problems) {
    var row = ImportRow.newBuilder().setIndex(of.getIndex()).setImplied(true);
    LotSpec spec = catalogueFiles.movedReoffer(sale, file, id, of, row);
    if (spec != null) {
      checkLot(sale, spec, true, row, problems);
      checkUnedited(sale, spec.getLot(), problems);
      setAside(sale, spec.getLot(), row.build());
      part.addIds(spec.getLot()).addEnds(row.getLot().getEndsAt());
      changes.note(row);
    }
  }

  /** The id by which the sale knows a row's lot or bidder, if it has that one. */
  private String identify(Sale sale, ImportStep step, int i, int index, Problems problems) {
    if (step.hasLots()) {
      LotSpec spec = step.getLots().getLots(i);
      problems.at(index, spec.getLot());
      return step.getLots().hasFile() ? respellings.lot(sale, spec, problems) : spec.getLot();
    }
    BidderSpec spec = step.getBidders().getBidders(i);
    problems.at(index, spec.getBidder());
    return step.getBidders().getFromFile()
        ? respellings.bidder(sale, spec, problems)
        : spec.getBidder();
  }

  /** A step that is sent again names its changes again, for the first answer may be lost. */
  private Result progress(Sale sale, ImportStep step) {
    ImportPart part =
        namesChanges(step)
            ? records.find(Keys.importPart(sale.id, step.getNumber()), ImportPart.parser())
            : null;
    Result.Builder result = progress(sale).toBuilder();
    if (part != null) {
      result.getProgressBuilder().addAllChanges(part.getChangesList());
    }
    return result.build();
  }

  private static boolean namesChanges(ImportStep step) {
    return step.getLots().getNameChanges() || step.getBidders().getNameChanges();
  }

  private void checkLot(
      Sale sale, LotSpec spec, boolean first, ImportRow.Builder row, Problems problems) {
    Import.Builder open = sale.state.getImportBuilder();
    row.setEffect(catalogue.check(sale, spec, row, first, open.getSameGoods(), problems));
    if (!row.getImplied()) {
      ImportRows.count(row.getEffect(), open.getCountsBuilder());
    }
    if (row.getEffect() == Effect.NONE) {
      return;
    }
    row.setLot(spec);
    if (!sale.isTimed()) {
      return;
    }
    long due = spec.getEndsAt();
    if (row.getEffect() == Effect.CREATE) {
      open.setFirstNewEnd(open.hasFirstNewEnd() ? Math.min(due, open.getFirstNewEnd()) : due);
    } else {
      long stopped = sale.isPaused() ? workingSet.shard.now() - sale.state.getPausedAt() : 0;
      due = workingSet.lot(sale, spec.getLot()).state.getEndsAt() + stopped;
    }
    if (!open.hasFirstDue() || due < open.getFirstDue().getAt()) {
      open.setFirstDue(
          Import.Due.newBuilder().setAt(due).setIndex(row.getIndex()).setLot(spec.getLot()));
    }
  }

  private void checkBidder(
      Sale sale, BidderSpec spec, boolean first, ImportRow.Builder row, Problems problems) {
    boolean firstPaddle =
        spec.getPaddle() == 0 || registry.namedFor(sale, spec.getPaddle()).isEmpty();
    registry.check(sale, spec, first, firstPaddle, problems);
    if (!problems.any()) {
      row.setEffect(registry.count(sale, spec, sale.state.getImportBuilder().getCountsBuilder()));
    }
    row.setBidder(spec);
  }

  /** A list never replaces a write that its sender cannot have seen. */
  private void checkUnedited(Sale sale, String id, Problems problems) {
    if (isEdited(sale, id)) {
      String field = sale.state.getImportOrBuilder().getOfLots() ? "lot" : "bidder";
      problems.conflict(Code.EDITED_MEANWHILE, field, Revisions.SAVED_MEANWHILE);
    }
  }

  private boolean isEdited(Sale sale, String id) {
    return sale.state.getImportOrBuilder().getOfLots()
        ? revisions.isLotEdited(sale, id, revisions.basisOfImport(sale))
        : revisions.isBidderEdited(sale, id, revisions.basisOfImport(sale));
  }

  private void setAside(Sale sale, String id, ImportRow row) {
    records.put(Keys.importRow(sale.id, id), row);
    if (row.getBidder().getPaddle() != 0) {
      records.putId(Keys.importPaddle(sale.id, row.getBidder().getPaddle()), id);
    }
  }

  private void recheck(Sale sale, Lot lot, Problems problems) {
    ImportRow row = workingSet.findRow(sale, lot.id());
    if (row != null && row.getEffect() != Effect.NONE) {
      problems.at(row.getIndex(), lot.id());
      boolean sameGoods = sale.state.getImportOrBuilder().getSameGoods();
      if (catalogue.check(sale, row.getLot(), row, true, sameGoods, problems) != row.getEffect()
          || catalogueFiles.isStale(sale, row)) {
        problems.conflict(Code.LOT_CONFLICT, "lot", Revisions.SAVED_MEANWHILE);
      }
    }
    if (row != null && !problems.any()) {
      problems.at(row.getIndex(), lot.id());
      checkUnedited(sale, lot.id(), problems);
    }
  }

  private void recheck(Sale sale, Bidder bidder, Problems problems) {
    String named = registry.namedFor(sale, bidder.state.getPaddle());
    ImportRow row = named.equals(bidder.id) ? null : workingSet.findRow(sale, named);
    if (row != null) {
      problems.at(row.getIndex(), named);
      registry.check(sale, row.getBidder(), true, true, problems);
    }
    ImportRow own =
        workingSet.shard.features().keepsRevisions() ? workingSet.findRow(sale, bidder.id) : null;
    if (own != null && !problems.any()) {
      problems.at(own.getIndex(), bidder.id);
      checkUnedited(sale, bidder.id, problems);
      if (own.getEffect() == Effect.CREATE && bidder.isRegistered()) {
        recount(sale, bidder, own);
      }
    }
  }

  /** Counts a new bidder's row again, since they have registered themselves. */
  private void recount(Sale sale, Bidder bidder, ImportRow row) {
    Imported.Builder counts = sale.state.getImportBuilder().getCountsBuilder();
    RegistrationStatus status = row.getBidder().getStatus();
    boolean approved =
        (status == RegistrationStatus.UNREGISTERED || status == RegistrationStatus.APPROVED)
            && !registry.countsAsBarred(sale, bidder);
    counts
        .setCreated(counts.getCreated() - 1)
        .setApproved(counts.getApproved() - (approved ? 1 : 0));
    Effect effect = registry.count(sale, row.getBidder(), counts);
    setAside(sale, row.getBidder().getBidder(), row.toBuilder().setEffect(effect).build());
  }

  private Result finish(Sale sale, ImportStep step) {
    recheck(sale);
    Import.Builder open = sale.state.getImportBuilder();
    var problems = new Problems(open.getFaults());
    if (open.hasPostponement() && !new LeftBehind(workingSet, sale).search(problems)) {
      return progress(sale);
    }
    new SkippedLots(workingSet, sale).refusePassedLot(problems);
    Import.Due due = open.getFirstDue();
    if (!problems.any() && isOverdue(sale)) {
      problems.at(due.getIndex(), due.getLot());
      problems.conflict(Code.LOT_CONFLICT, "ends_at", "passed while the import was checked");
    }
    open.setPhase(Import.Phase.DISCARDING).clearFaults();
    if (revisions.isMisread(sale, revisions.basisOfImport(sale))
        || (open.getOfLots() && !open.getTermsDigest().equals(termsDigest(sale)))) {
      return Code.SALE_CHANGED.result("the sale's terms changed meanwhile; nothing was imported");
    }
    if (problems.any()) {
      return problems.refusal();
    }
    Imported.Builder counts = open.getCounts().toBuilder().setDryRun(isDryRun(step));
    if (workingSet.shard.features().keepsReadings() && step.hasReading()) {
      counts.setReading(step.getReading());
    }
    CatalogueFile file = step.getLots().getFile();
    if (!counts.getDryRun()
        && file.hasGapMs()
        && workingSet.shard.features().refusesDoubtfulRows()) {
      sale.state.setGapMs(file.getGapMs());
    }
    if (!counts.getDryRun() && (counts.getUnchanged() < open.getRows() || open.getRelists())) {
      open.setPhase(Import.Phase.INSTALLING)
          .setClockChanges(sale.state.getClockChanges())
          .setShift(sale.state.getShift());
      if (open.getOfLots() && workingSet.shard.features().runsDuringImports()) {
        open.setLotsAfter(sale.state.getLots() + counts.getCreated());
        open.setCommittedAt(workingSet.shard.now());
      }
      workingSet.shard.countOpenLots(sale, open.getOfLots() ? counts.getCreated() : 0);
    }
    return Result.newBuilder().setImported(counts).build();
  }

  /** Whether the time of a lot that the list creates or changes may be up. */
  private boolean isOverdue(Sale sale) {
    Import open = sale.state.getImport();
    if (!open.hasFirstDue() || sale.isDraft()) {
      return false;
    }
    if (open.hasFirstNewEnd() && open.getFirstNewEnd() <= workingSet.shard.now()) {
      return true;
    }
    long asked = workingSet.shard.askedAt();
    // A bid may have extended that lot. Any that has closed instead was checked again as it did.
    return open.getFirstDue().getAt() <= asked
        && (!workingSet.shard.features().runsDuringImports()
            || sale.state.hasOverdueThrough()
            || Ends.earliest(sale) <= asked);
  }

  private static void keep(Sale sale, Problems problems) {
    if (problems.any()) {
      sale.state.getImportBuilder().setFaults(problems.toKeep());
    }
  }

  private static ByteString termsDigest(Sale sale) {
    return ByteString.copyFrom(Records.sha256(sale.terms().toByteArray()));
  }
}
