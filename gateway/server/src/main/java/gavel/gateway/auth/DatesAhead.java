package gavel.gateway.auth;

import static java.util.stream.Collectors.toUnmodifiableSet;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The dates of one house's people that were still to come when tokens showed them. Any thread may
 * use it.
 */
final class DatesAhead {
  static final int MOST = 100_000;

  /** Each new one copies the rest. */
  static final int MOST_FAR_OF_A_PERSON = 1_024;

  /** Raising a revocation past a date further ahead would lock its holder out for as long. */
  private static final Duration NEAR = Duration.ofDays(1);

  private final Cache<Person, Long> latestNear =
      Caffeine.newBuilder()
          .maximumSize(MOST)
          .expireAfterWrite(NEAR)
          .executor(Runnable::run)
          .build();

  private final Cache<Person, Set<Long>> far =
      Caffeine.newBuilder()
          .maximumWeight(MOST)
          .weigher((Person _, Set<Long> dates) -> dates.size())
          .executor(Runnable::run)
          .build();

  static boolean isFar(long date, long now) {
    return date - now > NEAR.toMillis();
  }

  /** Returns false if there is no room for it. */
  boolean note(Person person, long date, long now) {
    if (!isFar(date, now)) {
      latestNear.asMap().merge(person, date, Math::max);
    } else if (!far(person).contains(date)) {
      if (far(person).size() >= MOST_FAR_OF_A_PERSON) {
        return false;
      }
      far.asMap().merge(person, Set.of(date), DatesAhead::union);
    }
    return true;
  }

  private static Set<Long> union(Set<Long> some, Set<Long> others) {
    return Stream.concat(some.stream(), others.stream()).collect(toUnmodifiableSet());
  }

  /** Or 0. */
  long latestNear(Person person) {
    return latestNear.asMap().getOrDefault(person, 0L);
  }

  List<Person> near() {
    return List.copyOf(latestNear.asMap().keySet());
  }

  Set<Long> far(Person person) {
    return far.asMap().getOrDefault(person, Set.of());
  }
}
