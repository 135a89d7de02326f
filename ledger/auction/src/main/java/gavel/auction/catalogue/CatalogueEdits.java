package gavel.auction.catalogue;

import gavel.auction.settlement.Charges;
import gavel.auction.settlement.Reconciliation;
import gavel.auction.settlement.Reoffers;
import gavel.auction.state.Code;
import gavel.auction.state.Editions;
import gavel.auction.state.FirstLot;
import gavel.auction.state.History;
import gavel.auction.state.ImportRows;
import gavel.auction.state.Keys;
import gavel.auction.state.Lot;
import gavel.auction.state.Problems;
import gavel.auction.state.Rfc3339;
import gavel.auction.state.Sale;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.Timers;
import gavel.auction.state.WorkingSet;
import gavel.auction.view.Views;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.Imported;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.store.ImportRow;
import gavel.protocol.auction.store.ImportRow.Effect;
import gavel.protocol.auction.store.ImportRowOrBuilder;
import gavel.protocol.auction.store.LotRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Creates and updates lots, all or none. A lot is compared with what staff last gave, not with its
 * live state, so saving it again undoes no extension. See {@link ReserveCells} for its reserve.
 */
public final class CatalogueEdits {
  static final int MAX_IMAGES = 50;

  /** How many characters of a title a refusal repeats. */
  private static final int EXCERPT = 60;

  private final WorkingSet workingSet;
  private final Timers timers;
  private final Views views;
  private final Reconciliation reconciliation;

  public CatalogueEdits(
      WorkingSet workingSet, Timers timers, Views views, Reconciliation reconciliation) {
    this.reconciliation = reconciliation;
    this.workingSet = workingSet;
    this.timers = timers;
    this.views = views;
  }

  public Result putLot(Sale sale, Command command) {
    LotSpec spec = command.getPutLot();
    Result result = putLots(sale, command, List.of(spec), false);
    if (result.hasRefusal()) {
      return result;
    }
    return views.forStaff(sale, workingSet.lot(sale, spec.getLot())).toBuilder()
        .setCreated(result.getImported().getCreated() > 0)
        .build();
  }

  public Result putLots(Sale sale, Command command, List<LotSpec> specs, boolean dryRun) {
    if (specs.size() > SizeLimits.MAX_LIST) {
      return Code.TOO_LARGE.result("a list may have " + SizeLimits.MAX_LIST + " lots");
    }
    var problems = new Problems();
    Set<String> ids = new HashSet<>();
    Map<String, Integer> joining = new HashMap<>();
    var imported = Imported.newBuilder().setDryRun(dryRun);
    List<LotSpec> created = new ArrayList<>();
    List<LotSpec> updated = new ArrayList<>();
    for (int i = 0; i < specs.size(); i++) {
      LotSpec spec = specs.get(i);
      problems.at(i, spec.getLot());
      Effect effect =
          check(
              sale,
              spec,
              rowOf(sale, spec),
              ids.add(spec.getLot()),
              command.getSameGoods(),
              problems);
      ImportRows.count(effect, imported);
      if (effect != Effect.NONE) {
        (effect == Effect.CREATE ? created : updated).add(spec);
        if (checkGroup(sale, spec, joining.getOrDefault(spec.getClosingGroup(), 0), problems)) {
          joining.merge(spec.getClosingGroup(), 1, Integer::sum);
        }
      }
    }
    if (problems.any()) {
      return problems.refusal();
    }
    if (!dryRun) {
      created.forEach(spec -> create(sale, spec, command, Lot.blank(sale)));
      updated.forEach(spec -> update(sale, spec, command, rowOf(sale, spec)));
    }
    return Result.newBuilder().setImported(imported).build();
  }

  /** Stands for the row of a lot that did not come in steps. */
  private ImportRow rowOf(Sale sale, LotSpec spec) {
    return ImportRow.newBuilder().setRestoresReserve(restoresReserve(sale, spec)).build();
  }

  /** Whether a lot that is not from a file names the reserve from which its own was lowered. */
  boolean restoresReserve(Sale sale, LotSpec spec) {
    if (spec.getReserve() == 0 || !workingSet.shard.features().obeysSavedReserves()) {
      return false;
    }
    LotSpec given = lastGiven(workingSet, sale, spec.getLot());
    return given != null
        && spec.getReserve() == given.getReserve()
        && spec.getReserve() != workingSet.lot(sale, spec.getLot()).state.getReserve();
  }

  /**
   * Checks one lot of a list, which is the {@code first} to have its id or not.
   *
   * @param sameGoods staff's word that a new title names what was bid on
   */
  Effect check(
      Sale sale,
      LotSpec spec,
      ImportRowOrBuilder row,
      boolean first,
      boolean sameGoods,
      Problems problems) {
    problems.require(first, "lot", "is listed twice");
    LotSpec given = lastGiven(workingSet, sale, spec.getLot());
    if (given == null) {
      checkNew(sale, spec, workingSet.shard.now(), problems);
      return Effect.CREATE;
    }
    LotSpec before = ImportRows.basis(given, row);
    if (before.equals(spec) || restatesClosedLot(sale, given, spec)) {
      return Effect.NONE;
    }
    checkFields(sale, spec, problems);
    checkUpdate(sale, before, spec, sameGoods, problems);
    return Effect.UPDATE;
  }

  /** The catalogue has the reserve that was given, and an export has it as it was lowered. */
  private boolean restatesClosedLot(Sale sale, LotSpec given, LotSpec spec) {
    long reserve = spec.getReserve();
    if (!workingSet.shard.features().recognisesClosedLots()
        || !given.toBuilder().setReserve(reserve).build().equals(spec)) {
      return false;
    }
    Lot lot = workingSet.lot(sale, spec.getLot());
    return lot.isClosed() && (reserve == given.getReserve() || reserve == lot.state.getReserve());
  }

  private String whyFixed(Sale sale, Lot lot) {
    String why = "has closed, and cannot change";
    if (lot.state.getReofferedAs().isEmpty()
        || !workingSet.shard.features().recognisesClosedLots()) {
      return why;
    }
    String latest = new Reoffers(workingSet).chain(sale.id, lot.id()).getLast();
    return why + "; it has been offered again as lot " + SizeLimits.quote(latest);
  }

  /** What staff last gave for a lot, if the sale has it. */
  static @Nullable LotSpec lastGiven(WorkingSet workingSet, Sale sale, String id) {
    return sale.state.getLots() > 0 && SizeLimits.isId(id)
        ? workingSet.records.find(Keys.spec(sale.id, id), LotSpec.parser())
        : null;
  }

  public void checkNew(Sale sale, LotSpec spec, long now, Problems problems) {
    checkFields(sale, spec, problems);
    long opensAt = sale.terms().getBiddingOpensAt();
    // A mistyped date would close the lot for good.
    if (sale.isTimed() && spec.getEndsAt() != 0 && spec.getEndsAt() <= now) {
      problems.require(false, "ends_at", "must be after " + Rfc3339.of(now));
    } else if (spec.getEndsAt() > 0 && spec.getEndsAt() <= opensAt && !sale.isDraft()) {
      problems.require(false, "ends_at", "must be after bidding opens, at " + Rfc3339.of(opensAt));
    }
  }

  /**
   * Returns whether the lot needs a place in a closing group, and there is one for it.
   *
   * @param ahead how many others the same command has yet to put there
   */
  public boolean checkGroup(Sale sale, LotSpec spec, int ahead, Problems problems) {
    if (!SizeLimits.isId(spec.getClosingGroup())) {
      return false;
    }
    List<String> places = workingSet.groups.places(sale, spec.getClosingGroup());
    if (places.contains(spec.getLot())) {
      return false;
    }
    boolean fits = places.size() + ahead < SizeLimits.MAX_GROUP;
    problems.require(fits, "closing_group", "may have " + SizeLimits.MAX_GROUP + " open lots");
    return fits;
  }

  /** Creates a lot that has passed {@link #checkNew}, on a record that has its first status. */
  public Lot create(Sale sale, LotSpec spec, Command command, LotRecord.Builder record) {
    Lot lot = workingSet.createLot(sale, spec, record);
    workingSet.shard.countOpenLots(sale, 1);
    file(sale, lot, spec, command);
    return lot;
  }

  /** Saves a row of a committed import. The commit has counted a new lot among the shard's. */
  void install(Sale sale, ImportRow row, Command command) {
    if (row.getEffect() == Effect.CREATE) {
      Lot lot = workingSet.newLot(sale, row);
      lot.state.setSlippedIn(row.getSlippedIn());
      file(sale, lot, row.getLot(), command);
    } else {
      update(sale, row.getLot(), command, row);
    }
    if (workingSet.shard.features().weighsCells()
        && !row.hasCells()
        && row.getMergedWith().isEmpty()) {
      // A program's list is staff's own write, however long it is.
      Lot lot = workingSet.lot(sale, row.getLot().getLot());
      lot.state.setEdited(Math.max(lot.state.getEdited(), sale.state.getEdits().getLots()));
      sale.changed(lot);
    }
  }

  private void file(Sale sale, Lot lot, LotSpec spec, Command command) {
    workingSet.succeedDeletedLot(sale, lot);
    store(sale, lot, "", spec);
    if (workingSet.shard.features().barsSellers()) {
      lot.state.setConsignor(spec.getConsignor());
    }
    sale.state.setLots(sale.state.getLots() + 1);
    new ReserveCells(workingSet).created(lot);
    if (sale.isTimed()) {
      timers.file(sale, lot);
      workingSet.groups.admit(sale, spec);
      noteEndGiven(sale, lot);
    } else {
      FirstLot.added(workingSet, sale, lot);
    }
    workingSet.history.add(
        sale, lot, History.byStaff(Event.Type.LOT_CREATED, command).setAmount(spec.getOpening()));
    reconciliation.created(sale, lot);
  }

  private void update(Sale sale, LotSpec spec, Command command, ImportRow row) {
    LotSpec given = workingSet.records.get(Keys.spec(sale.id, spec.getLot()), LotSpec.parser());
    LotSpec before = ImportRows.basis(given, row);
    Lot lot = workingSet.lot(sale, spec.getLot());
    if (workingSet.shard.features().weighsCells() && row.getMergedWith().isEmpty()) {
      LotCells.beforeEdit(workingSet, sale, given, spec);
    }
    LotSpec shown =
        row.getRestoresReserve() && workingSet.shard.features().obeysSavedReserves()
            ? before.toBuilder().setReserve(lot.state.getReserve()).build()
            : before;
    new ReserveCells(workingSet).edited(lot, before, spec, !row.getMergedWith().isEmpty());
    new Charges(workingSet).replaceCodes(sale, lot, spec);
    if (retitles(before, spec) || replaced(before, spec) != null || changesNotice(given, spec)) {
      lot.state
          .setTitleChangedAt(sale.timeOfEdit(workingSet.shard))
          .setTitleEdition(Editions.ofChange(workingSet.shard, sale));
    }
    if (spec.getQuantity() != before.getQuantity()) {
      lot.state
          .setQuantityChangedAt(sale.timeOfEdit(workingSet.shard))
          .setQuantityEdition(Editions.ofChange(workingSet.shard, sale));
    }
    lot.revise(sale, before, spec);
    if (!spec.getClosingGroup().equals(before.getClosingGroup())) {
      workingSet.groups.release(sale, before.getClosingGroup(), lot.id());
      workingSet.groups.admit(sale, spec);
    }
    if (spec.getEndsAt() != before.getEndsAt()) {
      timers.refile(sale, lot);
      lot.state.clearSlippedIn();
      noteEndGiven(sale, lot);
    }
    store(sale, lot, given.getNotice(), spec);
    var changed = History.byStaff(Event.Type.LOT_CHANGED, command);
    if (workingSet.shard.features().recordsDifferences()) {
      changed.setDifference(Differences.of(shown, spec));
    }
    workingSet.history.add(sale, lot, changed);
  }

  private void store(Sale sale, Lot lot, String oldNotice, LotSpec spec) {
    if (LotDetails.areIn(spec)) {
      sale.state.setHasDetails(true);
    }
    if (!spec.getNotice().equals(oldNotice)) {
      lot.state.setNoticeAt(spec.getNotice().isEmpty() ? 0 : workingSet.shard.now());
    }
    workingSet.records.put(Keys.spec(sale.id, lot.id()), spec);
    workingSet.storedBytes.add(sale.record().getHouse(), sale.id, spec.getSerializedSize());
  }

  private boolean retitles(LotSpec before, LotSpec spec) {
    return workingSet.shard.features().bindsBids() && !spec.getTitle().equals(before.getTitle());
  }

  private boolean changesNotice(LotSpec before, LotSpec spec) {
    return workingSet.shard.features().bindsToNotices()
        && !spec.getNotice().equals(before.getNotice());
  }

  private @Nullable String replaced(LotSpec before, LotSpec spec) {
    return workingSet.shard.features().guardsGoods() ? Goods.replaced(before, spec) : null;
  }

  private static String excerpt(String title) {
    return SizeLimits.fits(title, EXCERPT)
        ? '"' + title + '"'
        : '"' + title.substring(0, title.offsetByCodePoints(0, EXCERPT)) + "...\"";
  }

  private void noteEndGiven(Sale sale, Lot lot) {
    if (workingSet.shard.features().shiftsTimetables()) {
      lot.state.setShiftWhenGiven(
          sale.isInstalling() ? sale.state.getImport().getShift() : sale.state.getShift());
    }
  }

  private static void checkFields(Sale sale, LotSpec spec, Problems problems) {
    problems.require(SizeLimits.isId(spec.getLot()), "lot", SizeLimits.ID_RULE);
    problems.title(spec.getTitle());
    problems.amount("opening", spec.getOpening());
    problems.require(
        SizeLimits.isQuantity(spec.getQuantity()),
        "quantity",
        "must be from 1 to " + SizeLimits.MAX_QUANTITY);
    problems.require(
        SizeLimits.fitsWhole(spec.getOpening(), spec.getQuantity()),
        "opening",
        "times the quantity " + SizeLimits.AMOUNT_RULE);
    problems.amountOrZero("reserve", spec.getReserve());
    problems.amountOrZero("low_estimate", spec.getLowEstimate());
    problems.amountOrZero("high_estimate", spec.getHighEstimate());
    problems.require(
        spec.getHighEstimate() == 0 || spec.getLowEstimate() <= spec.getHighEstimate(),
        "low_estimate",
        "is above the high estimate");
    problems.text("description", spec.getDescription());
    problems.text("condition", spec.getCondition());
    problems.line("consignor", spec.getConsignor());
    problems.require(spec.getImagesCount() <= MAX_IMAGES, "images", "may list " + MAX_IMAGES);
    problems.require(
        spec.getImagesCount() == 0
            || spec.getImagesList().stream()
                .allMatch(image -> SizeLimits.fits(image, SizeLimits.MAX_LINE)),
        "images",
        "has one over " + SizeLimits.MAX_LINE + " characters");
    problems.require(
        spec.getTaxCode().isEmpty() || Sales.hasCode(sale.terms(), spec.getTaxCode()),
        "tax_code",
        "is not one of the sale's tax codes");
    ChargeChecks.check(sale, spec, problems);
    LotDetails.check(spec, problems);
    if (sale.isTimed()) {
      problems.require(spec.getEndsAt() != 0, "ends_at", "is required in a timed sale");
      problems.require(
          spec.getEndsAt() <= SizeLimits.MAX_TIME, "ends_at", "is after the year 9999");
      problems.require(
          spec.getClosingGroup().isEmpty() || SizeLimits.isId(spec.getClosingGroup()),
          "closing_group",
          SizeLimits.ID_RULE);
    } else {
      problems.require(spec.getEndsAt() == 0, "ends_at", "does not apply in a live sale");
      problems.require(
          spec.getClosingGroup().isEmpty(), "closing_group", "does not apply in a live sale");
    }
  }

  private void checkUpdate(
      Sale sale, LotSpec before, LotSpec spec, boolean sameGoods, Problems problems) {
    Lot lot = workingSet.lot(sale, spec.getLot());
    boolean movesEnd = spec.getEndsAt() != before.getEndsAt();
    long asked = movesEnd ? workingSet.shard.movableAfter(sale) : workingSet.shard.askedAt();
    if (lot.isOver(sale, asked)) {
      problems.conflict(Code.LOT_CONFLICT, "lot", whyFixed(sale, lot));
      return;
    }
    if (lot.hasBids() || lot.hasHeldBids()) {
      String reason = "cannot change once the lot has a bid";
      if (spec.getOpening() != before.getOpening()) {
        problems.conflict(Code.LOT_CONFLICT, "opening", reason);
      }
      if (spec.getReserve() != before.getReserve() && spec.getReserve() != lot.state.getReserve()) {
        problems.conflict(Code.LOT_CONFLICT, "reserve", reason);
      }
      if (!spec.getTaxCode().equals(before.getTaxCode())) {
        problems.conflict(Code.LOT_CONFLICT, "tax_code", reason);
      }
      if (!spec.getChargesList().equals(before.getChargesList())) {
        problems.conflict(Code.LOT_CONFLICT, "charges", reason);
      }
      if (spec.getQuantity() != before.getQuantity()) {
        problems.conflict(Code.LOT_CONFLICT, "quantity", reason);
      }
      if (retitles(before, spec) && !sameGoods) {
        problems.conflict(
            Code.LOT_CONFLICT,
            "title",
            "cannot change from %s to %s once the lot has a bid, unless they are the same goods (same_goods)"
                .formatted(excerpt(before.getTitle()), excerpt(spec.getTitle())));
      }
      String replaced = sameGoods || retitles(before, spec) ? null : replaced(before, spec);
      if (replaced != null) {
        problems.conflict(
            Code.LOT_CONFLICT,
            replaced,
            "cannot be replaced once the lot has a bid, unless they are the same goods (same_goods)");
      }
    }
    long end = lot.state.getEndsAt();
    if (spec.getEndsAt() != before.getEndsAt() && spec.getEndsAt() < end && !sale.isDraft()) {
      problems.conflict(Code.LOT_CONFLICT, "ends_at", "cannot move before " + Rfc3339.of(end));
    }
  }
}
