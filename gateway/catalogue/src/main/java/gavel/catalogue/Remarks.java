package gavel.catalogue;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The words that may stand beside amounts or times without changing what they mean. Any other word
 * could be a unit or a zone, so it must be the sale's own.
 */
final class Remarks {
  private static final Pattern POSSESSIVE = Pattern.compile("['’]s\\b");
  private static final Pattern WORD =
      Pattern.compile("[\\p{L}\\p{M}\\p{Sc}]+(?:\\.[\\p{L}\\p{Sc}]+)*|[\\p{N}%‰]+");

  private static final String OF_EITHER =
      "a an and any blank each for if in is leave lot no none of only optional or per required sale the";

  private static final Set<String> OF_AMOUNTS =
      set(
          "agreed all amount ask before bid bp buyer buyers confidential consignor credit currency"
              + " discretion discretionary estimate ex exc excl excluding exclusive fees firm fixed"
              + " gross hammer hidden high inc incl including inclusive internal limit low max maximum"
              + " min minimum net opening plus premium price private reserve secret seller sellers"
              + " start starting tax total value vat vendor vendors whole with");

  private static final Set<String> OF_TIMES =
      set(
          "am approx at bid bidding bids clock close closes closing d date day daylight dd end ends"
              + " estimated first format h hh hour hours hr hrs iso last local m mean mm mmm planned"
              + " pm saleroom scheduled soft ss staggered standard summer time times timezone yy yyyy"
              + " zone");

  private Remarks() {}

  private static Set<String> set(String words) {
    return Set.copyOf(List.of((OF_EITHER + " " + words).split(" ", 0)));
  }

  /** The words and figures of a text that may say what its amounts are in. */
  static Stream<String> aboutAmounts(String text) {
    return WORD.matcher(POSSESSIVE.matcher(text).replaceAll(""))
        .results()
        .map(MatchResult::group)
        // ALL is the lek.
        .filter(word -> word.equals("ALL") || !OF_AMOUNTS.containsAll(parts(word)));
  }

  static boolean isNoZone(String word) {
    return OF_TIMES.containsAll(parts(word));
  }

  private static List<String> parts(String word) {
    return List.of(word.toLowerCase(Locale.ROOT).split("\\.", 0));
  }
}
