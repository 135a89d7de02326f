package gavel.gateway.auth;

import static java.util.stream.Collectors.toUnmodifiableSet;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Each person's dates that were still to come when tokens showed them. Any thread may use it. */
final class DatesAhead {
  private static final int MOST = 100_000;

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

  void note(Person person, long date, long now) {
    if (!isFar(date, now)) {
      latestNear.asMap().merge(person, date, Math::max);
    } else if (!far(person).contains(date)) {
      far.asMap().merge(person, Set.of(date), DatesAhead::union);
    }
  }

  private static Set<Long> union(Set<Long> some, Set<Long> others) {
    return Stream.concat(some.stream(), others.stream()).collect(toUnmodifiableSet());
  }

  /** Or 0. */
  long latestNear(Person person) {
    return latestNear.asMap().getOrDefault(person, 0L);
  }

  List<Person> nearIn(String house) {
    return latestNear.asMap().keySet().stream().filter(it -> it.house().equals(house)).toList();
  }

  Set<Long> far(Person person) {
    return far.asMap().getOrDefault(person, Set.of());
  }
}
