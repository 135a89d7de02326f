package gavel.auction.state;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;

/**
 * A time for each of a shard's sales.
 *
 * @param shared the time of all but a few
 * @param behind the earlier times of those, in the order of their ids
 */
public record SaleTimes(long shared, Map<String, Long> behind) {
  public SaleTimes {
    behind = new TreeMap<>(behind);
    behind.values().removeIf(time -> time >= shared);
  }

  public static SaleTimes all(long time) {
    return new SaleTimes(time, Map.of());
  }

  public long of(String sale) {
    return behind.getOrDefault(sale, shared);
  }

  public long earliest() {
    return behind.values().stream().reduce(shared, Math::min);
  }

  public SaleTimes map(LongUnaryOperator change) {
    return combine(this, (time, _) -> change.applyAsLong(time));
  }

  /** Combines the two times of each sale. */
  public SaleTimes combine(SaleTimes other, LongBinaryOperator how) {
    Map<String, Long> times = new TreeMap<>(behind);
    times.putAll(other.behind);
    times.replaceAll((sale, _) -> how.applyAsLong(of(sale), other.of(sale)));
    return new SaleTimes(how.applyAsLong(shared, other.shared), times);
  }
}
