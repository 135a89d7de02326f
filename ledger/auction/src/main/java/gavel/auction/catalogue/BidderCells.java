package gavel.auction.catalogue;

import gavel.auction.catalogue.Cells.Verdict;
import gavel.auction.state.Bidder;
import gavel.auction.state.Code;
import gavel.auction.state.Keys;
import gavel.auction.state.Problems;
import gavel.auction.state.Records;
import gavel.auction.state.Sale;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.Call;
import gavel.protocol.auction.Imported;
import gavel.protocol.auction.OnEdits;
import gavel.protocol.auction.RegistrationStatus;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.store.BidderRecordOrBuilder;
import gavel.protocol.auction.store.FileCells;
import gavel.protocol.auction.store.ImportRow;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Weighs the {@link Cells} of one row of a list of bidders. An empty cell says nothing. */
public final class BidderCells {
  private static final int NAME = BidderSpec.NAME_FIELD_NUMBER;
  private static final int EMAIL = BidderSpec.EMAIL_FIELD_NUMBER;
  private static final int STATUS = BidderSpec.STATUS_FIELD_NUMBER;
  private static final int PADDLE = BidderSpec.PADDLE_FIELD_NUMBER;
  private static final int LIMIT = BidderSpec.LIMIT_FIELD_NUMBER;
  private static final int CONSIGNOR = BidderSpec.CONSIGNOR_FIELD_NUMBER;
  private static final int BUYER_CLASS = BidderSpec.BUYER_CLASS_FIELD_NUMBER;
  private static final List<Integer> FIELDS =
      List.of(NAME, EMAIL, STATUS, PADDLE, LIMIT, CONSIGNOR);
  private static final List<Integer> WITH_CLASS =
      Stream.concat(FIELDS.stream(), Stream.of(BUYER_CLASS)).toList();
  private static final long DECLINED = RegistrationStatus.DECLINED_VALUE;

  private final Sale sale;
  private final Bidder bidder;
  private final BidderSpec present;
  private final Cells cells;

  BidderCells(Records records, Sale sale, Bidder bidder, OnEdits told) {
    this.sale = sale;
    this.bidder = bidder;
    present = asRow(bidder.state);
    cells = new Cells(records, Keys.bidderCells(sale.id, bidder.id), told);
  }

  /** A sale without buyer classes keeps what the formats before them did. */
  private static List<Integer> fields(Sale sale) {
    return sale.terms().getBuyerClassesCount() > 0 ? WITH_CLASS : FIELDS;
  }

  /** Saves the cells of a row that has been installed. A new bidder's defaults count as cells. */
  static void remember(Records records, Sale sale, Bidder bidder, ImportRow row) {
    var cells = new Cells(row.getCells(), OnEdits.REFUSE_FILE);
    if (row.getEffect() == ImportRow.Effect.CREATE) {
      fields(sale).forEach(field -> cells.assume(field, mark(asRow(bidder.state), field)));
    }
    records.put(Keys.bidderCells(sale.id, bidder.id), cells.toKeep());
  }

  /** Makes a save by hand. A blank that it leaves would otherwise pass for one never filled. */
  public static Result saveByHand(
      WorkingSet workingSet, Sale sale, String id, Supplier<Result> save) {
    if (!workingSet.shard.features().gatesFiles() || !SizeLimits.isId(id)) {
      return save.get();
    }
    Bidder bidder = workingSet.bidder(sale, id);
    BidderSpec before = asRow(bidder.state);
    Result result = save.get();
    BidderSpec after = asRow(bidder.state);
    Records records = workingSet.records;
    for (int field : List.of(LIMIT, CONSIGNOR, BUYER_CLASS)) {
      if (mark(before, field) != 0 && mark(after, field) == 0) {
        Keys key = Keys.bidderCells(sale.id, bidder.id);
        var cells = new Cells(records, key, Cells.UNTOLD);
        cells.noteReplaced(field, mark(before, field));
        records.put(key, cells.toKeep());
      }
    }
    return result;
  }

  /** Cells without the name, email and telephone number, which no file may then put back. */
  public static FileCells erased(FileCells cells) {
    return cells.toBuilder()
        .clearCells()
        .addAllCells(cells.getCellsList().stream().filter(c -> !isPersonal(c.getField())).toList())
        .setErased(true)
        .build();
  }

  /**
   * An erasure left no mark before format 5, so it may be why a bidder of such a sale is nameless.
   * Call this if the house may have made one.
   */
  void doubtOlderErasure(BidderSpec row, Problems problems) {
    boolean nameless =
        Stream.of(NAME, EMAIL)
            .allMatch(
                field -> !has(present, field) && cells.all(field).stream().allMatch(it -> it == 0));
    if (!nameless
        || !(has(row, NAME) || has(row, EMAIL))
        || !bidder.isRegistered()
        || sale.lastEditBeforeFifth() == 0
        || cells.record().getErased()) {
      return;
    }
    if (cells.doubt() == Verdict.DOUBTFUL) {
      problems.conflict(
          Code.BIDDER_EXISTS,
          has(row, NAME) ? "name" : "email",
          "is blank in the sale, and may have been erased; " + Cells.REMEDY);
    }
    cells.record().setErased(cells.doubt() != Verdict.APPLIES);
  }

  /** Call if the house has erased the bidder, perhaps before this sale knew them. */
  void noteErasure() {
    cells.record().setErased(true);
  }

  /** The row without a name or email that has been erased, and not given by hand since. */
  BidderSpec withoutErased(BidderSpec row) {
    BidderSpec.Builder rest = row.toBuilder();
    for (int field : List.of(NAME, EMAIL)) {
      if (cells.record().getErased() && mark(present, field) == 0 && has(row, field)) {
        clear(rest, field);
        countKept();
      }
    }
    return rest.build();
  }

  /**
   * The part of a row that is to apply.
   *
   * @param listed what files said before format 5
   */
  BidderSpec weigh(BidderSpec given, BidderSpec listed, ImportRow.Builder row, Problems problems) {
    boolean untouched = bidder.state.getEdited() == 0 && !sale.isFromFirstRules();
    boolean wasListed = fields(sale).stream().anyMatch(field -> has(listed, field));
    // A list numbers its writes as staff's are, and before format 5 kept none of its defaults.
    boolean fromOlderList =
        WITH_CLASS.stream().allMatch(field -> cells.last(field) == null)
            && (wasListed || isLastSavedByOlderList());
    BidderSpec.Builder news = given.toBuilder().clearUnbarred();
    for (int field : fields(sale)) {
      if (has(listed, field)) {
        cells.assume(field, mark(listed, field));
      } else if (untouched && bidder.isRegistered() && !(field == LIMIT && present.hasLimit())) {
        cells.assume(field, mark(present, field));
      }
      if (fromOlderList && field == PADDLE) {
        // Paddles that nobody gave follow the order of registration.
        cells.assume(
            field,
            isLastSavedByOlderList() && wasListed ? present.getPaddle() : bidder.state.getNumber());
      } else if (fromOlderList && field == STATUS && bidder.isApproved()) {
        cells.assume(field, mark(present, field));
      }
      if (has(given, field) && !applies(field, mark(given, field), problems)) {
        clear(news, field);
      }
    }
    if (given.getUnbarred() && !has(given, STATUS) && isLast(STATUS, DECLINED)) {
      // It lifts nothing, but the next bar is a new one.
      cells.note(STATUS, isDeclined() ? 0 : mark(present, STATUS), DECLINED);
    }
    if (cells.hasChanged() || row.hasListed() || !bidder.isRegistered()) {
      row.setCells(cells.toKeep());
      sale.state.getImportBuilder().setRelists(true);
    }
    return news.setDeclinedByFile(news.getStatus() == RegistrationStatus.DECLINED).build();
  }

  private boolean applies(int field, long cell, Problems problems) {
    long has = mark(present, field);
    Verdict verdict = field == STATUS ? weighStatus(cell, has) : cells.weigh(field, cell, has);
    cells.note(field, cell, has);
    if (verdict == Verdict.DOUBTFUL) {
      String name = BidderSpec.getDescriptor().findFieldByNumber(field).getName();
      problems.conflict(Code.BIDDER_EXISTS, name, Cells.doubtful(shown(field)));
    } else if (verdict == Verdict.OUTDATED && !(field == STATUS && isDeclined())) {
      countKept();
    }
    return verdict == Verdict.APPLIES || !bidder.isRegistered();
  }

  /** A new decline always applies, and a file lifts no decline but a file's own. */
  private Verdict weighStatus(long cell, long has) {
    if (cell == has) {
      return Verdict.AGREES;
    }
    if (isDeclined()) {
      return bidder.state.getDeclinedByFile() ? Verdict.APPLIES : Verdict.OUTDATED;
    }
    if (cell == DECLINED) {
      return isLast(STATUS, cell) ? Verdict.OUTDATED : Verdict.APPLIES;
    }
    boolean undecided =
        has == RegistrationStatus.PENDING_VALUE
            && cells.last(STATUS) == null
            && bidder.state.getEdited() == 0;
    return undecided ? Verdict.APPLIES : cells.weigh(STATUS, cell, has);
  }

  private boolean isLastSavedByOlderList() {
    long edit = bidder.state.getEdited();
    return edit != 0
        && edit == sale.state.getEdits().getBidders()
        && edit <= sale.lastEditBeforeFifth();
  }

  private boolean isLast(int field, long cell) {
    return Long.valueOf(cell).equals(cells.last(field));
  }

  private boolean isDeclined() {
    return present.getStatus() == RegistrationStatus.DECLINED;
  }

  private void countKept() {
    Imported.Builder counts = sale.state.getImportBuilder().getCountsBuilder();
    counts.setKeptEdits(counts.getKeptEdits() + 1);
  }

  /** A refusal is stored, and an erasure does not search those for a name. */
  private String shown(int field) {
    return switch (field) {
      case STATUS -> "status, " + present.getStatus().name().toLowerCase(Locale.ROOT);
      case PADDLE -> "paddle " + present.getPaddle();
      case LIMIT -> present.hasLimit() ? sale.money(present.getLimit()) : "blank";
      case CONSIGNOR -> '"' + Changes.excerpt(present.getConsignor()) + '"';
      case BUYER_CLASS -> '"' + present.getBuyerClass() + '"';
      default -> "own";
    };
  }

  private static boolean isPersonal(int field) {
    return field == NAME || field == EMAIL || field == Call.TELEPHONE_FIELD_NUMBER;
  }

  private static BidderSpec asRow(BidderRecordOrBuilder record) {
    var row =
        BidderSpec.newBuilder()
            .setName(record.getName())
            .setEmail(record.getEmail())
            .setStatus(record.getStatus())
            .setPaddle(record.getPaddle())
            .setConsignor(record.getConsignor())
            .setBuyerClass(record.getBuyerClass());
    return (record.hasLimit() ? row.setLimit(record.getLimit()) : row).build();
  }

  private static boolean has(BidderSpec row, int field) {
    return mark(row, field) != 0 || (field == LIMIT && row.getClearLimit());
  }

  private static long mark(BidderSpec row, int field) {
    return switch (field) {
      case NAME -> Cells.mark(row.getName());
      case EMAIL -> Cells.mark(row.getEmail());
      case STATUS -> row.getStatusValue();
      case PADDLE -> row.getPaddle();
      // A limit of 0 is not the lack of one.
      case LIMIT -> row.hasLimit() ? row.getLimit() + 1 : 0;
      case BUYER_CLASS -> Cells.mark(row.getBuyerClass());
      default -> Cells.mark(row.getConsignor());
    };
  }

  private static void clear(BidderSpec.Builder row, int field) {
    row.clearField(BidderSpec.getDescriptor().findFieldByNumber(field));
    if (field == LIMIT) {
      row.clearClearLimit();
    }
  }
}
