package gavel.catalogue;

import gavel.protocol.auction.AmountBasis;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The words that may stand beside amounts or times without changing what they mean. Any other word
 * could be a unit or a zone, so it must be the sale's own. A word belongs here only if no phrase
 * made of these words changes an amount, as "with premium" or "net" would.
 */
final class Remarks {
  private static final Pattern POSSESSIVE = Pattern.compile("['’]s\\b");
  private static final Pattern WORD =
      Pattern.compile("[\\p{L}\\p{M}\\p{Sc}]+(?:\\.[\\p{L}\\p{Sc}]+)*|[\\p{N}%‰]+");

  private static final String OF_EITHER =
      "a an and any blank for if in is leave no none of only optional or required sale the";

  private static final Set<String> OF_AMOUNTS =
      set(
          "agreed amount ask bid confidential consignor credit currency discretion discretionary"
              + " estimate firm fixed hammer hidden high internal limit low max maximum min minimum"
              + " opening price private reserve secret seller sellers start starting value vendor"
              + " vendors");

  private static final Set<String> OF_TIMES =
      set(
          "am approx at bid bidding bids clock close closes closing d date day daylight dd end ends"
              + " estimated first format h hh hour hours hr hrs iso last local m mean mm mmm planned"
              + " pm saleroom scheduled soft ss staggered standard summer time times timezone yy yyyy"
              + " zone each lot per");

  private static final String CHARGE = "(?:buyers?|bp|premium|vat|tax|fees)\\b";

  /** Gavel's amounts are hammer prices, so a charge may be named only as one that is left out. */
  private static final Pattern WITHOUT_CHARGES =
      Pattern.compile(
          "(?i)(?:\\b(?:ex(?:cl?|cluding|clusive)?|before)\\b|(\\bplus\\b|\\+))(?:[\\s.,&+/-]|and\\b|of\\b|%s)*+"
              .formatted(CHARGE));

  private static final Pattern FOR_EACH =
      Pattern.compile("(?i)\\b(?:each|per (?:piece|item))\\b(?! lot)");

  private static final Pattern FOR_THE_LOT =
      Pattern.compile("(?i)\\b(?:(?:per|each|whole) )?lot\\b|\\btotal (?=for|per)");

  private Remarks() {}

  private static Set<String> set(String words) {
    return Set.copyOf(List.of((OF_EITHER + " " + words).split(" ", 0)));
  }

  /** The words and figures of a text that may say what its amounts are in. */
  static Stream<String> aboutAmounts(String text) {
    String plain = POSSESSIVE.matcher(text).replaceAll("");
    String rest =
        WITHOUT_CHARGES.matcher(plain).replaceAll(found -> isSum(plain, found) ? "$0" : " ");
    return WORD.matcher(rest)
        .results()
        .map(MatchResult::group)
        .filter(word -> !OF_AMOUNTS.containsAll(parts(word)));
  }

  /** After the name of an amount, as in "hammer + premium", a plus adds the charge in. */
  private static boolean isSum(String text, MatchResult charges) {
    return charges.group(1) != null
        && WORD.matcher(text.substring(0, charges.start()))
            .results()
            .map(word -> word.group().toLowerCase(Locale.ROOT))
            .anyMatch(word -> OF_AMOUNTS.contains(word) && !set("").contains(word));
  }

  /** What a remark says that its amounts are for: one thing, none, or in error both. */
  static Stream<AmountBasis> bases(String remark) {
    return Stream.concat(
        FOR_EACH.matcher(remark).results().map(_ -> AmountBasis.EACH_PIECE),
        FOR_THE_LOT.matcher(remark).results().map(_ -> AmountBasis.WHOLE_LOT));
  }

  static String withoutBasis(String text) {
    return FOR_THE_LOT.matcher(FOR_EACH.matcher(text).replaceAll(" ")).replaceAll(" ");
  }

  static boolean isNoZone(String word) {
    return OF_TIMES.containsAll(parts(word));
  }

  private static List<String> parts(String word) {
    return List.of(word.toLowerCase(Locale.ROOT).split("\\.", 0));
  }
}
