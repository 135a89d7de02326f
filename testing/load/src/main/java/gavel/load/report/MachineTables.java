package gavel.load.report;

import gavel.load.check.Replay;
import gavel.load.check.Replay.Change;
import gavel.load.plan.Cohort;
import gavel.load.plan.Target;
import gavel.load.trace.Recording;
import gavel.load.trace.Request;
import gavel.load.trace.Trace;
import gavel.load.trace.Trace.Moves;
import gavel.load.trace.Trace.Placed;
import gavel.load.trace.Trace.Turnover;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The timed lots' phases for each server and each worker, which show who was last. */
public final class MachineTables {
  /** Only steady watchers count, and only what reached them. */
  enum Phase {
    BID_TO_STAMP,
    STAMP_TO_RECEIPT,
    RECEIPT,
    STAMP_TO_FIRST_SCREEN,
    FIRST_TO_EACH_SCREEN,
    BID_TO_SCREEN,
    END_TO_STAMP,
    END_TO_FIRST_SCREEN,
    END_TO_SCREEN
  }

  private static final String ALL = "all";

  private final Recording recording;
  private final List<String> servers;
  private final Map<String, Map<Phase, Times>> byPlace = new TreeMap<>();

  MachineTables(Recording recording, List<Replay> replays, List<String> servers) {
    this.recording = recording;
    this.servers = servers;
    for (Replay replay : replays) {
      if (replay.lot().measured()) {
        measure(replay);
      }
    }
    for (String server : Set.copyOf(servers)) {
      byPlace.getOrDefault(server, Map.of()).forEach((phase, own) -> times(ALL, phase).add(own));
    }
  }

  public static void write(Recording recording, List<Replay> replays, Target target, Path folder)
      throws IOException {
    MachineTables tables = new MachineTables(recording, replays, servers(target));
    write(folder.resolve("phases.csv"), "place,phase,count,p50_ms,p99_ms", tables.phases());
    write(folder.resolve("turnover.csv"), "ms,server,worker,kind,watchers", tables.turnover());
  }

  /** Their addresses, by the numbers that traces give them. */
  static List<String> servers(Target target) {
    return Stream.concat(target.gateways().stream(), target.broadcasters().stream())
        .map(URI::getAuthority)
        .toList();
  }

  private static void write(Path file, String heading, Stream<String> rows) throws IOException {
    Files.write(file, Stream.concat(Stream.of(heading), rows).toList());
  }

  Stream<String> phases() {
    return byPlace.entrySet().stream()
        .flatMap(
            place ->
                place.getValue().entrySet().stream()
                    .filter(phase -> phase.getValue().count() > 0)
                    .map(phase -> row(place.getKey(), phase.getKey(), phase.getValue())));
  }

  private static String row(String place, Phase phase, Times times) {
    return String.format(
        Locale.ROOT,
        "%s,%s,%d,%.1f,%.1f",
        place,
        name(phase),
        times.count(),
        times.millis(50),
        times.millis(99));
  }

  /** Only losses name a worker, or a million joins would make as many rows. */
  private Stream<String> turnover() {
    record Row(long at, int server, String worker, Turnover.Kind kind) {}
    Map<Row, Integer> counts = new HashMap<>();
    for (Trace trace : recording.traces()) {
      for (Turnover each : trace.turnover()) {
        String worker = each.kind().isLoss() ? trace.share().name() : "";
        var row = new Row(each.at() / 1000, each.server(), worker, each.kind());
        counts.merge(row, each.watchers(), Integer::sum);
      }
    }
    return counts.keySet().stream()
        .sorted(Comparator.comparingLong(Row::at))
        .map(
            row ->
                String.join(
                    ",",
                    Long.toString(row.at()),
                    servers.get(row.server()),
                    row.worker(),
                    name(row.kind()),
                    String.valueOf(counts.get(row))));
  }

  private static String name(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  private void measure(Replay replay) {
    List<Change> changes =
        replay.changes().stream().filter(each -> recording.bid(each.key()).isPresent()).toList();
    changes.forEach(this::measureReceipt);
    if (replay.close() != null) {
      times(ALL, Phase.END_TO_STAMP).add(1000 * (replay.close().at() - replay.endsAt()), 1);
    }
    Map<String, List<Moves>> movesByPlace = new HashMap<>();
    for (Trace trace : recording.traces()) {
      for (Moves moves : steady(trace, replay).toList()) {
        for (String place : List.of(servers.get(moves.server()), trace.share().name())) {
          movesByPlace.computeIfAbsent(place, _ -> new ArrayList<>()).add(moves);
        }
      }
    }
    movesByPlace.entrySet().parallelStream()
        .forEach(each -> measureScreens(replay, changes, each.getValue(), each.getKey()));
  }

  private static Stream<Moves> steady(Trace trace, Replay replay) {
    return trace.moves().stream()
        .filter(moves -> moves.lot() == replay.lot().index() && moves.cohort() == Cohort.STEADY);
  }

  /** Only a bid that changed the lot is known to have been stamped for its first request. */
  private void measureReceipt(Change change) {
    Request first = placed(change).requests().getFirst();
    long stamp = recording.sinceStart(change.at());
    first
        .answer()
        .filter(answer -> answer.gateway() >= 0)
        .ifPresent(
            answer -> {
              String place = servers.get(answer.gateway());
              times(place, Phase.BID_TO_STAMP).add(stamp - first.due(), 1);
              times(place, Phase.STAMP_TO_RECEIPT).add(answer.ended() - stamp, 1);
              times(place, Phase.RECEIPT).add(answer.ended() - first.due(), 1);
            });
  }

  private void measureScreens(
      Replay replay, List<Change> changes, List<Moves> moves, String place) {
    // The close is the last change.
    int close = changes.size();
    long[] versions =
        Arrays.copyOf(changes.stream().mapToLong(Change::version).toArray(), close + 1);
    versions[close] = replay.close() == null ? Long.MAX_VALUE : replay.close().version();
    long[] due = changes.stream().mapToLong(change -> placed(change).bid().due()).toArray();
    long end = recording.sinceStart(replay.endsAt());
    long[] firstAt = new long[versions.length];
    Arrays.fill(firstAt, Long.MAX_VALUE);
    Times laps = times(place, Phase.FIRST_TO_EACH_SCREEN);
    Times screens = times(place, Phase.BID_TO_SCREEN);
    Times closes = times(place, Phase.END_TO_SCREEN);
    Screens.measure(
        versions,
        moves,
        new Screens.Sink() {
          @Override
          public void reached(int change, long at, long watchers) {
            firstAt[change] = Math.min(firstAt[change], at);
            if (change == close) {
              closes.add(at - end, watchers);
            } else {
              laps.add(at - firstAt[change], watchers);
              screens.add(at - due[change], watchers);
            }
          }

          @Override
          public void neverReached(int change, long watchers) {}
        });
    for (int i = 0; i <= close && firstAt[i] != Long.MAX_VALUE; i++) {
      long from = i == close ? end : recording.sinceStart(changes.get(i).at());
      times(place, i == close ? Phase.END_TO_FIRST_SCREEN : Phase.STAMP_TO_FIRST_SCREEN)
          .add(firstAt[i] - from, 1);
    }
  }

  private Placed placed(Change change) {
    return recording.bid(change.key()).orElseThrow();
  }

  private synchronized Times times(String place, Phase phase) {
    return byPlace
        .computeIfAbsent(place, _ -> new EnumMap<>(Phase.class))
        .computeIfAbsent(phase, _ -> new Times());
  }
}
