package gavel.load.report;

import gavel.load.plan.Target;
import gavel.load.trace.Recording;
import gavel.load.trace.Request;
import gavel.load.trace.Request.Attempt;
import gavel.load.trace.Trace.Placed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;

/** How bids' attempts ended, by the step in which they were sent, so that errors can be traced. */
public final class AttemptTable {
  private static final long STEP_MILLIS = 100;

  private record Row(long millis, String sale, String server, boolean http, String code) {}

  private AttemptTable() {}

  public static void write(Recording recording, Target target, Path file) throws IOException {
    Files.write(file, rows(recording, MachineTables.servers(target)));
  }

  static List<String> rows(Recording recording, List<String> servers) {
    Map<Row, LongSummaryStatistics> waits = new HashMap<>();
    for (Placed placed : recording.bids()) {
      String sale = recording.workload().lots().get(placed.bid().lot()).sale().id();
      for (Request request : placed.requests()) {
        for (Attempt attempt : request.attempts()) {
          long step = Math.floorDiv(attempt.sent(), 1000 * STEP_MILLIS) * STEP_MILLIS;
          String server = attempt.gateway() < 0 ? "" : servers.get(attempt.gateway());
          var row = new Row(step, sale, server, attempt.http(), attempt.code());
          waits
              .computeIfAbsent(row, _ -> new LongSummaryStatistics())
              .accept((attempt.ended() - attempt.sent()) / 1000);
        }
      }
    }
    List<String> rows = new ArrayList<>(List.of("ms,sale,server,via,code,attempts,mean_ms,max_ms"));
    waits.entrySet().stream()
        .sorted(Map.Entry.comparingByKey((a, b) -> Long.compare(a.millis(), b.millis())))
        .forEach(each -> rows.add(line(each.getKey(), each.getValue())));
    return rows;
  }

  private static String line(Row row, LongSummaryStatistics waits) {
    return String.join(
        ",",
        Long.toString(row.millis()),
        row.sale(),
        row.server(),
        row.http() ? "http" : "stream",
        row.code(),
        Long.toString(waits.getCount()),
        Long.toString(Math.round(waits.getAverage())),
        Long.toString(waits.getMax()));
  }
}
