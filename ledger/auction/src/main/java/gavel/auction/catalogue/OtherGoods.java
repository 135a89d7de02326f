package gavel.auction.catalogue;

import com.google.protobuf.Descriptors.FieldDescriptor;
import gavel.auction.catalogue.Cells.Verdict;
import gavel.auction.catalogue.Traits.Trait;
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

  private final WorkingSet workingSet;
  private final Sale sale;
  private final PutLots part;
  private final CatalogueFile file;
  private final boolean replaces;

  /** The titles that the step's rows take away from their lots. */
  private @Nullable Set<String> vacated;

  private @Nullable Set<String> ordered;

  /** Many lots may be alike, and each search reads the entries of all their rows. */
  private final Map<Traits, Boolean> elsewhere = new HashMap<>();

  private final Map<LotSpec, Traits> traitsOfRows = new HashMap<>();

  OtherGoods(WorkingSet workingSet, Sale sale, PutLots part) {
    this.workingSet = workingSet;
    this.sale = sale;
    this.part = part;
    file = part.getFile();
    replaces = file.getOnEdits() == OnEdits.REPLACE_EDITS;
  }

  Ruling judge(@Nullable LotSpec before, LotSpec row) {
    var taken = new Ruling(file, null);
    if (before == null
        || !workingSet.shard.features().gatesFiles()
        || sale.state.getImportOrBuilder().getSameGoods()
        || (row.getTitle().equals(before.getTitle()) && !sharesTitle(before))) {
      return taken;
    }
    Traits goods = Traits.of(file, before);
    Set<Trait> differing = goods.notIn(traits(row));
    Lot lot = workingSet.lot(sale, before.getLot());
    // Such a lot takes no other goods at all.
    if (differing.isEmpty() || lot.isClosed() || lot.hasBids() || lot.hasHeldBids()) {
      return taken;
    }
    boolean moves;
    if (differing.contains(Trait.TITLE)) {
      if (!applies(Trait.TITLE, before, row)) {
        return taken;
      }
      moves = isElsewhere(goods.words()) || vacated().contains(row.getTitle());
      if (!moves && corrects(before, row)) {
        return taken;
      }
    } else {
      differing.removeIf(trait -> !applies(trait, before, row));
      boolean replaced = differing.stream().anyMatch(trait -> trait.isReplaced(before, row));
      boolean mayMove =
          (differing.contains(Trait.DESCRIPTION) && isElsewhere(goods.words()))
              || (replaced && isElsewhere(goods));
      // Goods of one title may have moved to a row of another step.
      boolean unseen = part.getLotsCount() < sale.state.getImportOrBuilder().getRows();
      if (!mayMove && !(replaced && unseen)) {
        return taken;
      }
      // A description that only grows may be of the same goods, so nothing is cleared for it.
      moves = mayMove && replaced;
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

  private boolean sharesTitle(LotSpec lot) {
    return file.getSharedTitlesList().contains(lot.getTitle());
  }

  private Traits traits(LotSpec row) {
    return traitsOfRows.computeIfAbsent(row, _ -> Traits.of(file, row));
  }

  /** Whether a cell that differs from its lot's may be taken. An old one is passed over. */
  private boolean applies(Trait trait, LotSpec before, LotSpec row) {
    Lot lot = workingSet.lot(sale, before.getLot());
    Verdict verdict =
        trait.weigh(LotCells.withAllBases(workingSet, sale, lot, before), before, row);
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

  /** Whether a row gives these goods a number that they lack. */
  private boolean isElsewhere(Traits goods) {
    return elsewhere.computeIfAbsent(
        goods, _ -> part.getLotsList().stream().anyMatch(row -> brings(row, goods)));
  }

  private boolean brings(LotSpec row, Traits goods) {
    if (!goods.areIn(traits(row))) {
      return false;
    }
    LotSpec there = CatalogueEdits.lastGiven(workingSet, sale, row.getLot());
    if (there == null) {
      return true;
    }
    Set<Trait> lacking = goods.notIn(Traits.of(file, there));
    return !lacking.isEmpty() && lacking.stream().allMatch(trait -> applies(trait, there, row));
  }

  private Set<String> vacated() {
    if (vacated == null) {
      vacated = new HashSet<>();
      for (LotSpec row : part.getLotsList()) {
        LotSpec there = CatalogueEdits.lastGiven(workingSet, sale, row.getLot());
        if (there != null
            && !there.getTitle().equals(row.getTitle())
            && applies(Trait.TITLE, there, row)) {
          vacated.add(there.getTitle());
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
