package gavel.load.worker;

import gavel.load.trace.Trace.Turnover;
import gavel.load.trace.Trace.Turnover.Kind;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Counts the watchers that come to each server or lose it, in steps of 100 ms. */
final class TurnoverCount {
  private static final long STEP_MICROS = 100_000;

  private record Key(int server, Kind kind, long at) {}

  private final Map<Key, Integer> counts = new LinkedHashMap<>();

  void add(int server, Kind kind, long now) {
    Key key = new Key(server, kind, Math.ceilDiv(now, STEP_MICROS) * STEP_MICROS);
    counts.merge(key, 1, Integer::sum);
  }

  /** A broken connection is noticed at once, and a silence only later. */
  void addLoss(int server, long since, long now) {
    add(server, now - since < STEP_MICROS ? Kind.DISCONNECTED : Kind.HEARD_NOTHING, since);
  }

  List<Turnover> since(long start) {
    return counts.entrySet().stream()
        .map(
            each -> {
              Key key = each.getKey();
              return new Turnover(key.server(), key.kind(), key.at() - start, each.getValue());
            })
        .toList();
  }
}
