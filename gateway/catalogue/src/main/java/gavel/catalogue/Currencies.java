package gavel.catalogue;

import static com.ibm.icu.util.Currency.NARROW_SYMBOL_NAME;

import java.text.Normalizer;
import java.util.Currency;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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

  /** What people call a currency, beside the words of its name in English. */
  private static final Map<String, List<String>> NICKNAMES =
      Map.of(
          "GBP", List.of("STERLING", "STG", "UK"),
          "CNY", List.of("RMB", "RENMINBI", "元"),
          "CHF", List.of("FR", "SFR"),
          "TRY", List.of("TL"),
          "RUB", List.of("Р", "РУБ"),
          "AED", List.of("دإ"),
          "JPY", List.of("円"),
          // ICU has this only as the sign of other rupees.
          "INR", List.of("RS"));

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
    marks.addAll(NICKNAMES.getOrDefault(code, List.of()));
  }

  /** Whether a word of a heading, a format or a cell is one for this currency. */
  boolean isCalled(String word) {
    if (isOurs(word) || (word.matches(".*\\p{Sc}s") && isOurs(word.replaceFirst("s$", "")))) {
      return true;
    }
    String name = com.ibm.icu.util.Currency.getInstance(code).getDisplayName(Locale.ENGLISH);
    return Stream.of(name.split(" ", 0))
        .anyMatch(part -> word.equalsIgnoreCase(part) || word.equalsIgnoreCase(part + "s"));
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

  /** What a heading says beside its field's name that may be a unit. */
  static Stream<String> unitsOfHeading(String heading) {
    String bare = Headings.withoutRemark(heading);
    return Stream.of(
            Remarks.withoutBasis(Headings.remark(heading)),
            Objects.toString(in(bare), ""),
            bare.replaceAll("[^%‰\\p{Sc}]", " "))
        .flatMap(Remarks::aboutAmounts);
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
