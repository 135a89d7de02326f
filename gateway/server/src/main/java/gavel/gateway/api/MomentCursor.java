package gavel.gateway.api;

import gavel.protocol.auction.Query;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A place in a list of invoices or results, with the moment that the list shows. It is longer than
 * any id, so it is never taken for one.
 */
final class MomentCursor {
  private static final Pattern FORM = Pattern.compile("0{112}([0-9]{16})(.+)", Pattern.DOTALL);

  private MomentCursor() {}

  /** A list that shows the present, as that of lots does, has no moment. */
  static String of(long moment, String next) {
    return next.isEmpty() || moment == 0
        ? next
        : String.format(Locale.ROOT, "%0128d%s", moment, next);
  }

  /** Splits the query's cursor into its place and its moment. */
  static Query.Builder split(Query.Builder query) {
    Matcher cursor = FORM.matcher(query.getAfter());
    return cursor.matches()
        ? query.setMoment(Long.parseLong(cursor.group(1))).setAfter(cursor.group(2))
        : query;
  }
}
