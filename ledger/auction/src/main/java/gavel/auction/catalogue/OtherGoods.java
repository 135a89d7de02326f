package gavel.auction.catalogue;

import com.google.protobuf.Descriptors.FieldDescriptor;
import gavel.auction.catalogue.Cells.Verdict;
import gavel.auction.state.Code;
import gavel.auction.state.Lot;
import gavel.auction.state.Problems;
import gavel.auction.state.RunningOrders;
import gavel.auction.state.Sale;
import gavel.auction.state.WorkingSet;
import gavel.protocol.NamedValue;
import gavel.protocol.auction.CatalogueFile;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.OnEdits;
import gavel.protocol.auction.PutLots;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what a lot's goods have, and a file has no column for, from passing to other goods that the
 * file gives their number. It serves one step of an import.
 */
final class OtherGoods {
  /**
   * What becomes of a row.
   *
   * @param columns the file's, or all, if what it leaves unsaid is to be cleared
   * @param objection why the row is refused, or null
   */
  record Ruling(CatalogueFile columns, @Nullable String objection) {
    void object(Problems problems) {
      if (objection != null) {
        problems.conflict(Code.LOT_CONFLICT, "title", objection);
      }
    }
  }

  private static final FieldDescriptor TITLE = field(LotSpec.TITLE_FIELD_NUMBER);
  private static final FieldDescriptor DESCRIPTION = field(LotSpec.DESCRIPTION_FIELD_NUMBER);

  private final WorkingSet workingSet;
  private final Sale sale;
  private final PutLots part;
  private final CatalogueFile file;
  private final boolean replaces;

  /** The titles that the step's rows take away from their lots. */
  private @Nullable Set<String> vacated;

  private @Nullable Set<String> ordered;

  /** Many lots may be alike, and each search reads the entries of all their rows. */
  private final Map<List<String>, Boolean> elsewhere = new HashMap<>();

  OtherGoods(WorkingSet workingSet, Sale sale, PutLots part) {
    this.workingSet = workingSet;
    this.sale = sale;
    this.part = part;
    file = part.getFile();
    replaces = file.getOnEdits() == OnEdits.REPLACE_EDITS;
  }

  private static FieldDescriptor field(int number) {
    return LotSpec.getDescriptor().findFieldByNumber(number);
  }

  Ruling judge(@Nullable LotSpec before, LotSpec row) {
    var taken = new Ruling(file, null);
    if (before == null
        || !workingSet.shard.features().gatesFiles()
        || sale.state.getImportOrBuilder().getSameGoods()
        || isAlike(row, before)) {
      return taken;
    }
    Lot lot = workingSet.lot(sale, before.getLot());
    // Such a lot takes no other goods at all.
    if (lot.isClosed() || lot.hasBids() || lot.hasHeldBids() || !renames(lot, before, row)) {
      return taken;
    }
    boolean moves = isElsewhere(before) || vacated().contains(row.getTitle());
    if (!moves && corrects(before, row)) {
      return taken;
    }
    if (lot.state.getHasCalls()) {
      return refusal(before, "telephone calls", "cancel them first");
    }
    List<String> left = unsaid(before, row);
    if (moves && ordered().contains(lot.id())) {
      left.add("place in the running order");
    }
    if (left.isEmpty()) {
      return taken;
    }
    if (moves && replaces) {
      return new Ruling(withAllColumns(before), null);
    }
    return refusal(
        before,
        String.join(", ", left),
        moves
            ? "to clear whatever the file has no column for, say to replace edits by hand (edits)"
            : "give the file a column for each");
  }

  private Ruling refusal(LotSpec before, String left, String remedy) {
    return new Ruling(
        file,
        "may be of other goods than \"%s\", whose %s would pass to them; say that they are the same goods (same_goods), or %s"
            .formatted(Changes.excerpt(before.getTitle()), left, remedy));
  }

  private boolean hasDescriptions() {
    return !file.getAbsentList().contains(DESCRIPTION.getNumber());
  }

  private boolean isAlike(LotSpec row, LotSpec lot) {
    return row.getTitle().equals(lot.getTitle())
        && (!hasDescriptions() || row.getDescription().equals(lot.getDescription()));
  }

  /** Whether the lot would get a new title, or a new description where lots share a title. */
  private boolean renames(Lot lot, LotSpec before, LotSpec row) {
    boolean retitles = !row.getTitle().equals(before.getTitle());
    if (!retitles && !isElsewhere(before)) {
      return false;
    }
    FieldDescriptor field = retitles ? TITLE : DESCRIPTION;
    Verdict verdict =
        LotCells.withAllBases(workingSet, sale, lot, before)
            .weigh(
                field.getNumber(),
                Cells.mark(row.getField(field)),
                Cells.mark(before.getField(field)));
    return verdict == Verdict.APPLIES
        || (verdict == Verdict.DOUBTFUL && file.getOnEdits() != OnEdits.KEEP_EDITS);
  }

  /** Whether a new title only adds to the old one, or heads the same description. */
  private boolean corrects(LotSpec before, LotSpec row) {
    return (!row.getDescription().isEmpty() && row.getDescription().equals(before.getDescription()))
        || row.getTitle()
            .toLowerCase(Locale.ROOT)
            .contains(before.getTitle().toLowerCase(Locale.ROOT));
  }

  /** Whether a row gives the lot's goods a number that they lack. */
  private boolean isElsewhere(LotSpec before) {
    return elsewhere.computeIfAbsent(
        List.of(before.getTitle(), hasDescriptions() ? before.getDescription() : ""),
        _ -> searchElsewhere(before));
  }

  private boolean searchElsewhere(LotSpec before) {
    return part.getLotsList().stream()
        .filter(other -> isAlike(other, before))
        .map(other -> CatalogueEdits.lastGiven(workingSet, sale, other.getLot()))
        .anyMatch(there -> there == null || !isAlike(there, before));
  }

  private Set<String> vacated() {
    if (vacated == null) {
      vacated = new HashSet<>();
      for (LotSpec row : part.getLotsList()) {
        Lot lot = workingSet.findLot(sale, row.getLot());
        if (lot != null && !lot.state.getTitle().equals(row.getTitle())) {
          vacated.add(lot.state.getTitle());
        }
      }
    }
    return vacated;
  }

  private Set<String> ordered() {
    if (ordered == null) {
      ordered = Set.copyOf(RunningOrders.of(workingSet.records, sale));
    }
    return ordered;
  }

  /** The fields in which the lot would keep something of its present goods. */
  private List<String> unsaid(LotSpec before, LotSpec row) {
    LotSpec.Builder kept = row.toBuilder();
    CatalogueFiles.keepUnsaid(workingSet, file, before, kept, null);
    List<String> fields = new ArrayList<>();
    for (FieldDescriptor field : LotSpec.getDescriptor().getFields()) {
      boolean adds =
          field.isRepeated()
              ? kept.getRepeatedFieldCount(field) > row.getRepeatedFieldCount(field)
              : !kept.getField(field).equals(row.getField(field));
      // A closing group belongs to the timetable.
      if (adds && field.getNumber() != LotSpec.CLOSING_GROUP_FIELD_NUMBER) {
        fields.add(field.getName().replace('_', ' '));
      }
    }
    return fields;
  }

  private CatalogueFile withAllColumns(LotSpec before) {
    return file.toBuilder()
        .clearAbsent()
        .setImageColumns(CatalogueEdits.MAX_IMAGES + 1)
        .setHasQuantities(true)
        .setHasCharges(true)
        .setHasNotices(true)
        .addAllAttributeNames(names(before.getAttributesList()))
        .addAllMetadataNames(names(before.getMetadataList()))
        .build();
  }

  private static List<String> names(List<String> lines) {
    return NamedValue.of(lines).stream().map(NamedValue::name).toList();
  }
}
