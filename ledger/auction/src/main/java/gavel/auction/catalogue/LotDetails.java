package gavel.auction.catalogue;

import static java.util.stream.Collectors.toSet;

import gavel.auction.state.Problems;
import gavel.auction.state.SizeLimits;
import gavel.protocol.NamedValue;
import gavel.protocol.auction.CatalogueFile;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.LotSpecOrBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;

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

  private static final Pattern PUNCTUATION = Pattern.compile("[\\s.,:;_/()\\[\\]*-]");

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

  /** A name as it is compared: whatever its case, spaces and punctuation. */
  static String key(String name) {
    String key = PUNCTUATION.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
    return key.isEmpty() ? name : key;
  }

  /** The names that a file speaks for. A column of metadata takes its name out of public view. */
  static List<String> columns(CatalogueFile file, int field) {
    return field == LotSpec.METADATA_FIELD_NUMBER
        ? file.getMetadataNamesList()
        : Stream.concat(file.getAttributeNamesList().stream(), file.getMetadataNamesList().stream())
            .toList();
  }

  /**
   * Keeps in a file's row whatever the file has no column for.
   *
   * @param byKey false before format 7, when names were compared as they were typed
   */
  static void keepUnsaid(CatalogueFile file, LotSpec before, LotSpec.Builder row, boolean byKey) {
    UnaryOperator<String> key = byKey ? LotDetails::key : UnaryOperator.identity();
    var names =
        byKey ? columns(file, LotSpec.ATTRIBUTES_FIELD_NUMBER) : file.getAttributeNamesList();
    var attributes = merge(before.getAttributesList(), names, row.getAttributesList(), key);
    var metadata =
        merge(before.getMetadataList(), file.getMetadataNamesList(), row.getMetadataList(), key);
    row.clearAttributes().addAllAttributes(attributes).clearMetadata().addAllMetadata(metadata);
    if (!file.getHasNotices()) {
      row.setNotice(before.getNotice());
    }
  }

  /** The lot's lines, with a row's in place of those that have one of these names. */
  static List<String> replace(List<String> before, List<String> names, List<String> row) {
    Set<String> keys = names.stream().map(LotDetails::key).collect(toSet());
    var cells = row.stream().filter(line -> keys.contains(key(NamedValue.of(line).name())));
    return merge(before, names, cells.toList(), LotDetails::key);
  }

  /** The cells take the place, and the spelling, of the first line that they replace. */
  private static List<String> merge(
      List<String> before, List<String> columns, List<String> cells, UnaryOperator<String> key) {
    Set<String> keys = columns.stream().map(key).collect(toSet());
    List<String> names = NamedValue.of(before).stream().map(NamedValue::name).toList();
    List<String> lines = new ArrayList<>();
    List<String> unplaced = new ArrayList<>(cells);
    for (String line : before) {
      String name = NamedValue.of(line).name();
      String wanted = key.apply(name);
      if (!keys.contains(wanted)) {
        lines.add(line);
        continue;
      }
      var named =
          unplaced.stream()
              .filter(it -> key.apply(NamedValue.of(it).name()).equals(wanted))
              .toList();
      for (NamedValue cell : NamedValue.of(named)) {
        lines.add(
            new NamedValue(names.contains(cell.name()) ? cell.name() : name, cell.value()).line());
      }
      unplaced.removeAll(named);
    }
    lines.addAll(unplaced);
    return lines;
  }
}
