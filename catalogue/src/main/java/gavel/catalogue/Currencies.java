package gavel.catalogue;

import java.util.Currency;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The signs and codes that may stand beside a sale's amounts, or in their headings. */
final class Currencies {
  private static final Set<String> CODES =
      Currency.availableCurrencies().map(Currency::getCurrencyCode).collect(Collectors.toSet());

  /** In a heading: a sign anywhere, or a code at the end. */
  private static final Pattern IN_HEADING =
      Pattern.compile("\\p{Sc}|(?<=[\\s_(\\[])\\p{Alpha}{3}(?=[)\\]]?$)");

  private final String code;
  private final Set<String> marks = new HashSet<>();

  Currencies(String code) {
    this.code = code;
    Currency currency = Currency.getInstance(code);
    marks.add(normal(code));
    marks.add(normal(currency.getSymbol(Locale.ROOT)));
    marks.add(
        normal(
            com.ibm.icu.util.Currency.getInstance(code)
                .getName(Locale.ENGLISH, com.ibm.icu.util.Currency.NARROW_SYMBOL_NAME, null)));
  }

  static String without(String heading) {
    String mark = in(heading);
    return mark == null ? heading : heading.replace(mark, "");
  }

  static @Nullable String in(String heading) {
    Matcher mark = IN_HEADING.matcher(heading);
    while (mark.find()) {
      if (mark.group().length() < 3 || CODES.contains(normal(mark.group()))) {
        return mark.group();
      }
    }
    return null;
  }

  static boolean isMark(String text) {
    return CODES.contains(normal(text)) || text.matches("\\p{Alpha}{0,3}\\p{Sc}");
  }

  boolean isOurs(String mark) {
    return marks.contains(normal(mark));
  }

  String code() {
    return code;
  }

  private static String normal(String mark) {
    return mark.replace(".", "").toUpperCase(Locale.ROOT);
  }
}
