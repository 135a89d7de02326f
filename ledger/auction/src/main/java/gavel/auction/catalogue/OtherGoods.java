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
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what a lot's goods have from passing to other goods that a file gives their number. A row
 * is known to be of the same goods only if it keeps every word of their {@link Traits}, and no move
 * is seen. It serves one step of an import. See journal/other-goods.md.
 */
final class OtherGoods {
  /**
   * What becomes of a row.
   *
   * @param columns the file's, or all, if what it leaves unsaid is to be cleared
   * @param inDoubt whether it may be of other goods
   * @param objection why the row is refused, or null
   */
  record Ruling(CatalogueFile columns, boolean inDoubt, @Nullable String objection) {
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

  /** The goods that the step's rows take away from their lots, and their titles if those go too. */
  private @Nullable Set<Traits> vacated;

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
    var same = new Ruling(file, false, null);
    if (before == null
        || !workingSet.shard.features().gatesFiles()
        || sale.state.getImportOrBuilder().getSameGoods()) {
      return same;
    }
    Set<Trait> changed = changed(before, row);
    Lot lot = workingSet.lot(sale, before.getLot());
    if (changed.isEmpty() || lot.isClosed()) {
      return same;
    }
    boolean replaced = changed.stream().anyMatch(trait -> trait.isReplaced(before, row));
    boolean seemsMoved = seemsMoved(before, row, changed);
    if (!replaced && !seemsMoved) {
      return same;
    }
    if (file.getOnEdits() == OnEdits.KEEP_EDITS
        && changed.contains(Trait.TITLE)
        && weigh(Trait.TITLE, before, row) == Verdict.DOUBTFUL) {
      return refusal(before, "title", "say to replace edits by hand (edits)");
    }
    // Such a lot takes no other goods at all.
    if (lot.hasBids() || lot.hasHeldBids()) {
      return new Ruling(file, true, null);
    }
    // Nothing is cleared for a description that only grows, since it may be of the same goods.
    boolean moves = seemsMoved && (replaced || changed.contains(Trait.TITLE));
    if (lot.state.getHasCalls()) {
      return refusal(before, "telephone calls", "cancel them first");
    }
    List<String> left = unsaid(before, row);
    if (moves && ordered().contains(lot.id())) {
      left.add("place in the running order");
    }
    if (left.isEmpty()) {
      return new Ruling(file, true, null);
    }
    if (moves && replaces) {
      return new Ruling(withAllColumns(before), true, null);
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
        true,
        "may be of other goods than \"%s\", whose %s would pass to them; say that they are the same goods (same_goods), or %s"
            .formatted(Changes.excerpt(before.getTitle()), left, remedy));
  }

  private Traits traits(LotSpec row) {
    return traitsOfRows.computeIfAbsent(row, _ -> Traits.of(file, row));
  }

  /** The traits in which a row is news. A cell that only repeats an earlier file's is not. */
  private Set<Trait> changed(LotSpec before, LotSpec row) {
    Traits goods = Traits.of(file, before);
    Set<Trait> changed = goods.notIn(traits(row));
    changed.addAll(traits(row).notIn(goods));
    changed.removeIf(trait -> weigh(trait, before, row) == Verdict.OUTDATED);
    return changed;
  }

  private Verdict weigh(Trait trait, LotSpec before, LotSpec row) {
    Lot lot = workingSet.lot(sale, before.getLot());
    return trait.weigh(LotCells.withAllBases(workingSet, sale, lot, before), before, row);
  }

  /** Whether the step gives the lot's goods to another row, or this row another lot's. */
  private boolean seemsMoved(LotSpec before, LotSpec row, Set<Trait> changed) {
    Traits goods = Traits.of(file, before);
    boolean retitled = changed.contains(Trait.TITLE);
    return isElsewhere(retitled || changed.contains(Trait.DESCRIPTION) ? goods.words() : goods)
        || vacated().contains(retitled ? Traits.titleOf(row) : traits(row));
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
    return !lacking.isEmpty() && changed(there, row).containsAll(lacking);
  }

  private Set<Traits> vacated() {
    if (vacated == null) {
      vacated = new HashSet<>();
      for (LotSpec row : part.getLotsList()) {
        LotSpec there = CatalogueEdits.lastGiven(workingSet, sale, row.getLot());
        Set<Trait> changed = there == null ? Set.of() : changed(there, row);
        if (there != null && !changed.isEmpty()) {
          vacated.add(Traits.of(file, there));
        }
        if (there != null && changed.contains(Trait.TITLE)) {
          vacated.add(Traits.titleOf(there));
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
