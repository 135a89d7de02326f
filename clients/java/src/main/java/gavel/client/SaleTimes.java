package gavel.client;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The times on the latest answers about sales. Each is by its sale's own clock, and no earlier than
 * any change that its answer showed. Safe for use by many threads.
 */
final class SaleTimes {
  private static final Pattern SALE = Pattern.compile("/v1/sales/[^/?]+");
  private static final int MOST = 256;

  /** Longer than any other estimate of the time errs early. */
  private static final Duration RECENT = Duration.ofSeconds(10);

  private record Heard(String salePath, Moment at, long time) {
    boolean isJustBefore(Moment moment) {
      long since = moment.millisSince(at);
      return moment.isInStepWith(at) && since >= 0 && since <= RECENT.toMillis();
    }
  }

  private final Deque<Heard> heard = new ArrayDeque<>();

  synchronized void add(String path, Moment at, long time) {
    Matcher sale = SALE.matcher(path);
    if (sale.lookingAt()) {
      heard.add(new Heard(sale.group(), at, time));
    }
    if (heard.size() > MOST) {
      heard.remove();
    }
  }

  /** The time that a sale had reached by a moment, if it had just been heard from. */
  synchronized OptionalLong reachedBy(String sale, Moment moment) {
    String path = GavelClient.path(sale);
    return heard.stream()
        .filter(it -> it.isJustBefore(moment) && it.salePath().equals(path))
        .mapToLong(it -> BidDates.earliest(it.time(), moment.millisSince(it.at())))
        .max();
  }
}
