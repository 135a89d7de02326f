package gavel.auction.catalogue;

import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import gavel.auction.catalogue.Cells.Verdict;
import gavel.protocol.NamedValue;
import gavel.protocol.auction.CatalogueFile;
import gavel.protocol.auction.LotSpec;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * What tells goods apart, as far as a file has columns for it: the title, the description, and each
 * attribute or item of metadata that has a value.
 */
record Traits(Map<Trait, String> values) {
  private static final Pattern WORD = Pattern.compile("[^\\s\\p{Punct}\\x00]+");

  /**
   * One cell of an entry.
   *
   * @param name the key of an attribute or an item of metadata, or else empty
   */
  record Trait(int field, String name) {
    static final Trait TITLE = new Trait(LotSpec.TITLE_FIELD_NUMBER, "");
    static final Trait DESCRIPTION = new Trait(LotSpec.DESCRIPTION_FIELD_NUMBER, "");

    private String of(LotSpec spec) {
      return switch (field) {
        case LotSpec.TITLE_FIELD_NUMBER -> spec.getTitle();
        case LotSpec.DESCRIPTION_FIELD_NUMBER -> spec.getDescription();
        default -> String.join("\0", NamedCells.values(NamedCells.lines(spec, field), name));
      };
    }

    /** Whether the row drops a word, whatever its case and the punctuation around it. */
    boolean isReplaced(LotSpec before, LotSpec row) {
      return !wordsOf(of(row)).containsAll(wordsOf(of(before)));
    }

    Verdict weigh(Cells cells, LotSpec before, LotSpec row) {
      int number = field;
      if (NamedCells.isNamed(field)) {
        var named = new NamedCells(cells, field);
        named.split(NamedCells.lines(before, field));
        named.split(NamedCells.lines(row, field));
        named.assumeAbsent(name);
        number = named.number(name);
      }
      return cells.weigh(number, Cells.mark(of(row)), Cells.mark(of(before)));
    }
  }

  static Traits of(CatalogueFile file, LotSpec spec) {
    Map<Trait, String> values = new HashMap<>();
    values.put(Trait.TITLE, spec.getTitle());
    if (!file.getAbsentList().contains(Trait.DESCRIPTION.field())) {
      values.put(Trait.DESCRIPTION, spec.getDescription());
    }
    add(values, spec, LotSpec.ATTRIBUTES_FIELD_NUMBER, file.getAttributeNamesList());
    add(values, spec, LotSpec.METADATA_FIELD_NUMBER, file.getMetadataNamesList());
    return new Traits(values);
  }

  static Traits titleOf(LotSpec spec) {
    return new Traits(Map.of(Trait.TITLE, spec.getTitle()));
  }

  private static Set<String> wordsOf(String text) {
    return WORD.matcher(text.toLowerCase(Locale.ROOT))
        .results()
        .map(MatchResult::group)
        .collect(toSet());
  }

  private static void add(
      Map<Trait, String> values, LotSpec spec, int field, List<String> columns) {
    List<String> keys = columns.stream().map(LotDetails::key).toList();
    for (NamedValue line : NamedValue.of(NamedCells.lines(spec, field))) {
      String key = LotDetails.key(line.name());
      if (keys.contains(key)) {
        values.merge(new Trait(field, key), line.value(), (a, b) -> a + "\0" + b);
      }
    }
  }

  /** The title and the description alone. */
  Traits words() {
    Map<Trait, String> words = new HashMap<>(values);
    words.keySet().removeIf(trait -> NamedCells.isNamed(trait.field()));
    return new Traits(words);
  }

  boolean areIn(Traits other) {
    return other.values.entrySet().containsAll(values.entrySet());
  }

  Set<Trait> notIn(Traits other) {
    return values.entrySet().stream()
        .filter(it -> !it.getValue().equals(other.values.get(it.getKey())))
        .map(Map.Entry::getKey)
        .collect(toCollection(HashSet::new));
  }
}
