package gavel.auction.catalogue;

import gavel.auction.state.Problems;
import gavel.auction.state.SizeLimits;
import gavel.protocol.NamedValue;
import gavel.protocol.auction.CatalogueFile;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.LotSpecOrBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** The rules for a lot's attributes, metadata and notice. */
final class LotDetails {
  static final Set<Integer> FIELDS =
      Set.of(
          LotSpec.ATTRIBUTES_FIELD_NUMBER,
          LotSpec.METADATA_FIELD_NUMBER,
          LotSpec.NOTICE_FIELD_NUMBER);

  private static final int MAX_ATTRIBUTES = 30;
  private static final int MAX_METADATA = 10;
  private static final int MAX_NAME = 60;
  private static final int MAX_ATTRIBUTE = 500;

  /** Every settlement repeats these. */
  private static final int MAX_METADATUM = 200;

  private LotDetails() {}

  static boolean areIn(LotSpecOrBuilder spec) {
    return spec.getAttributesCount() + spec.getMetadataCount() > 0 || !spec.getNotice().isEmpty();
  }

  static boolean areIn(CatalogueFile file) {
    return file.getAttributeNamesCount() + file.getMetadataNamesCount() > 0 || file.getHasNotices();
  }

  static void check(LotSpec spec, Problems problems) {
    if (areIn(spec)) {
      check("attributes", spec.getAttributesList(), MAX_ATTRIBUTES, MAX_ATTRIBUTE, problems);
      check("metadata", spec.getMetadataList(), MAX_METADATA, MAX_METADATUM, problems);
      problems.require(
          SizeLimits.fits(spec.getNotice(), SizeLimits.MAX_LINE),
          "notice",
          "may have " + SizeLimits.MAX_LINE + " characters");
    }
  }

  private static void check(
      String field, List<String> lines, int most, int mostChars, Problems problems) {
    problems.require(lines.size() <= most, field, "may list " + most);
    problems.require(
        NamedValue.of(lines).stream()
            .allMatch(each -> fits(each.name(), MAX_NAME) && fits(each.value(), mostChars)),
        field,
        "must each have a name of 1 to %d characters and a value of 1 to %d, on one line"
            .formatted(MAX_NAME, mostChars));
  }

  private static boolean fits(String text, int mostChars) {
    return !text.isBlank()
        && SizeLimits.fits(text, mostChars)
        && text.chars().noneMatch(Character::isISOControl);
  }

  /** Keeps in a file's row whatever the file has no column for. */
  static void keepUnsaid(CatalogueFile file, LotSpec before, LotSpec.Builder row) {
    var attributes =
        merge(before.getAttributesList(), file.getAttributeNamesList(), row.getAttributesList());
    var metadata =
        merge(before.getMetadataList(), file.getMetadataNamesList(), row.getMetadataList());
    row.clearAttributes().addAllAttributes(attributes).clearMetadata().addAllMetadata(metadata);
    if (!file.getHasNotices()) {
      row.setNotice(before.getNotice());
    }
  }

  /** The cells take the place of the first line that they replace. */
  private static List<String> merge(List<String> before, List<String> columns, List<String> cells) {
    List<String> lines = new ArrayList<>();
    List<String> unplaced = new ArrayList<>(cells);
    for (String line : before) {
      String name = NamedValue.of(line).name();
      if (!columns.contains(name)) {
        lines.add(line);
        continue;
      }
      var named = unplaced.stream().filter(it -> NamedValue.of(it).name().equals(name)).toList();
      lines.addAll(named);
      unplaced.removeAll(named);
    }
    lines.addAll(unplaced);
    return lines;
  }
}
