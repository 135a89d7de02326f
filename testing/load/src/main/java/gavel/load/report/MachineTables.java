package gavel.load.report;

import static java.util.stream.Collectors.groupingBy;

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
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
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
  }

  public static void write(Recording recording, List<Replay> replays, Target target, Path folder)
      throws IOException {
    List<String> servers =
        Stream.concat(target.gateways().stream(), target.broadcasters().stream())
            .map(URI::getAuthority)
            .toList();
    MachineTables tables = new MachineTables(recording, replays, servers);
    write(folder.resolve("phases.csv"), "place,phase,count,p50_ms,p99_ms", tables.phases());
    write(folder.resolve("turnover.csv"), "ms,server,worker,kind,watchers", tables.turnover());
  }

  private static void write(Path file, String heading, Stream<String> rows) throws IOException {
    Files.write(file, Stream.concat(Stream.of(heading), rows).toList());
  }

  Stream<String> phases() {
    return byPlace.entrySet().stream()
        .flatMap(
            place ->
                place.getValue().entrySet().stream()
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

  /** Joins name no worker, or a million would make as many rows. */
  private Stream<String> turnover() {
    record Row(long at, int server, String worker, Turnover.Kind kind) {}
    Map<Row, Integer> counts = new HashMap<>();
    for (Trace trace : recording.traces()) {
      for (Turnover each : trace.turnover()) {
        String worker = each.kind() == Turnover.Kind.JOINED ? "" : trace.share().name();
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
      add(ALL, Phase.END_TO_STAMP, 1000 * (replay.close().at() - replay.endsAt()), 1);
    }
    recording.traces().stream()
        .flatMap(trace -> steady(trace, replay))
        .collect(groupingBy(Moves::server))
        .forEach(
            (server, moves) -> measureScreens(replay, changes, moves, servers.get(server), ALL));
    for (Trace trace : recording.traces()) {
      measureScreens(replay, changes, steady(trace, replay).toList(), trace.share().name());
    }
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
              for (String place : List.of(servers.get(answer.gateway()), ALL)) {
                add(place, Phase.BID_TO_STAMP, stamp - first.due(), 1);
                add(place, Phase.STAMP_TO_RECEIPT, answer.ended() - stamp, 1);
                add(place, Phase.RECEIPT, answer.ended() - first.due(), 1);
              }
            });
  }

  private void measureScreens(
      Replay replay, List<Change> changes, List<Moves> moves, String... places) {
    long[] versions =
        Arrays.copyOf(changes.stream().mapToLong(Change::version).toArray(), changes.size() + 1);
    versions[changes.size()] = replay.close() == null ? Long.MAX_VALUE : replay.close().version();
    long end = recording.sinceStart(replay.endsAt());
    long[] firstAt = new long[versions.length];
    Arrays.fill(firstAt, Long.MAX_VALUE);
    Screens.measure(
        versions,
        moves,
        new Screens.Sink() {
          @Override
          public void reached(int change, long at, long watchers) {
            boolean isFirst = at < firstAt[change];
            firstAt[change] = Math.min(firstAt[change], at);
            for (String place : places) {
              if (change == changes.size()) {
                add(place, Phase.END_TO_FIRST_SCREEN, at - end, isFirst ? 1 : 0);
                add(place, Phase.END_TO_SCREEN, at - end, watchers);
                continue;
              }
              Change made = changes.get(change);
              long stamp = recording.sinceStart(made.at());
              add(place, Phase.STAMP_TO_FIRST_SCREEN, at - stamp, isFirst ? 1 : 0);
              add(place, Phase.FIRST_TO_EACH_SCREEN, at - firstAt[change], watchers);
              add(place, Phase.BID_TO_SCREEN, at - placed(made).bid().due(), watchers);
            }
          }

          @Override
          public void neverReached(int change, long watchers) {}
        });
  }

  private Placed placed(Change change) {
    return recording.bid(change.key()).orElseThrow();
  }

  private void add(String place, Phase phase, long micros, long count) {
    if (count > 0) {
      byPlace
          .computeIfAbsent(place, _ -> new EnumMap<>(Phase.class))
          .computeIfAbsent(phase, _ -> new Times())
          .add(micros, count);
    }
  }
}
