package gavel.catalogue;

import static com.ibm.icu.util.Currency.NARROW_SYMBOL_NAME;

import java.text.Normalizer;
import java.util.Currency;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The signs, codes and names that may stand beside a sale's amounts, or in their headings. */
public final class Currencies {
  /** Those that have no minor unit, such as XXX and gold, are not money that a sale can be in. */
  private static final Set<String> CODES =
      Currency.availableCurrencies()
          .filter(currency -> currency.getDefaultFractionDigits() >= 0)
          .map(Currency::getCurrencyCode)
          .collect(Collectors.toSet());

  private static final Map<String, String> SIGNS_BY_NAME =
      Map.of("POUNDS", "£", "DOLLARS", "$", "EURO", "€", "EUROS", "€", "YEN", "¥", "PENCE", "p");

  /** Codes that are more often plain words. */
  private static final Set<String> WORDS = Set.of("all", "All", "top", "Top", "try", "Try");

  private static final Pattern WORD =
      Pattern.compile("[\\p{L}\\p{Sc}]+|%|(?<![\\d#,.])(?:1[,.]?)?000s?(?=[])])");
  private static final Pattern MULTIPLE =
      Pattern.compile("(?i)k|m|mn|thousands?|millions?|[1,.]*000s?");
  private static final Pattern FRACTION =
      Pattern.compile("(?i)%|percent(age)?|pct|p|c|ct|cents?|centimes|pence|pennies|minor");

  /** Loaded only for a file that has words beside its amounts. */
  private static final class Known {
    /** Signs such as kr and zł. */
    static final Set<String> SIGNS =
        CODES.stream().map(Currencies::narrowSign).collect(Collectors.toSet());

    /** Names such as "us dollar", with their codes. */
    static final Map<String, String> NAMES =
        CODES.stream()
            .collect(
                Collectors.toMap(
                    code ->
                        Currency.getInstance(code)
                            .getDisplayName(Locale.ENGLISH)
                            .toLowerCase(Locale.ROOT),
                    code -> code,
                    (first, _) -> first));
  }

  /** In a heading: a sign anywhere, or a code or a name at the end. */
  private static final Pattern IN_HEADING =
      Pattern.compile("\\p{Sc}|(?<=[\\s_(\\[])\\p{Alpha}{3,7}(?=[)\\]]?$)");

  private final String code;
  private final Set<String> marks = new HashSet<>();

  /** Any three letters will do, since a sale that is stored may have a code that is none. */
  Currencies(String code) {
    this.code = code;
    var currency = com.ibm.icu.util.Currency.getInstance(code);
    marks.add(normal(code));
    marks.add(normal(currency.getSymbol(Locale.ROOT)));
    String sign = narrowSign(code);
    marks.add(sign);
    marks.add(code.charAt(0) + sign);
    marks.add(code.substring(0, 2) + sign);
    if (code.equals("INR")) {
      // ICU has this only as the sign of other rupees.
      marks.add("RS");
    }
  }

  private static String narrowSign(String code) {
    var currency = com.ibm.icu.util.Currency.getInstance(code);
    return normal(currency.getName(Locale.ENGLISH, NARROW_SYMBOL_NAME, null));
  }

  /** Whether ISO 4217 has this currency. */
  public static boolean isCode(String code) {
    return CODES.contains(code);
  }

  static String without(String heading) {
    String mark = in(heading);
    return mark == null ? heading : heading.replace(mark, "");
  }

  /** Every currency, fraction or multiple that a heading or a format names. */
  static Stream<String> units(String text) {
    return WORD.matcher(text)
        .results()
        .map(MatchResult::group)
        .filter(word -> !WORDS.contains(word) && isUnit(word));
  }

  /** Likewise, with currencies that are named in full. */
  static Stream<String> unitsOfHeading(String heading) {
    int remark = Math.max(heading.indexOf('('), heading.indexOf('['));
    if (remark < 0) {
      return units(heading);
    }
    String words = heading.substring(remark).toLowerCase(Locale.ROOT);
    Stream<String> named =
        Known.NAMES.entrySet().stream()
            .filter(name -> name.getKey().contains(" ") && words.contains(name.getKey()))
            .map(Map.Entry::getValue);
    return Stream.concat(units(heading), named);
  }

  static boolean isMultiple(String unit) {
    return MULTIPLE.matcher(unit).matches();
  }

  private static boolean isUnit(String word) {
    return isMark(word)
        || isMultiple(word)
        || FRACTION.matcher(word).matches()
        || word.chars().anyMatch(c -> Character.getType(c) == Character.CURRENCY_SYMBOL)
        || word.equals("R")
        || (word.length() > 1 && word.length() <= 4 && Known.SIGNS.contains(normal(word)));
  }

  private static @Nullable String in(String heading) {
    Matcher mark = IN_HEADING.matcher(heading);
    while (mark.find()) {
      if (isMark(mark.group())) {
        return mark.group();
      }
    }
    return null;
  }

  static boolean isMark(String text) {
    return CODES.contains(normal(text))
        || SIGNS_BY_NAME.containsKey(text.toUpperCase(Locale.ROOT))
        || text.matches("\\p{Alpha}{0,3}\\p{Sc}");
  }

  boolean isOurs(String mark) {
    return marks.contains(normal(mark));
  }

  String code() {
    return code;
  }

  private static String normal(String mark) {
    String plain = Normalizer.normalize(mark, Normalizer.Form.NFKC);
    String capitals = plain.replace(".", "").toUpperCase(Locale.ROOT);
    return SIGNS_BY_NAME.getOrDefault(capitals, capitals);
  }
}
