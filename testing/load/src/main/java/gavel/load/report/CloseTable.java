package gavel.load.report;

import gavel.load.check.Replay;
import gavel.load.trace.Recording;
import gavel.load.trace.Trace;
import gavel.load.trace.Trace.Sighting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** How late each lot closed, for a reader who knows which sales a fault could touch. */
public final class CloseTable {
  private CloseTable() {}

  public static void write(Recording recording, List<Replay> replays, Path file)
      throws IOException {
    Map<Integer, Long> firstSeen = firstSeen(recording);
    List<String> rows = new ArrayList<>(List.of("sale,lot,end_ms,late_ms,times_given_back"));
    for (Replay replay : replays) {
      long end = recording.sinceStart(replay.endsAt());
      Long seen = firstSeen.get(replay.lot().index());
      rows.add(
          String.join(
              ",",
              replay.lot().sale().id(),
              replay.lot().id(),
              Long.toString(end / 1000),
              seen == null ? "" : Long.toString((seen - end) / 1000),
              Integer.toString(replay.timesGivenBack())));
    }
    Files.write(file, rows);
  }

  /** By lot, when a client first saw it closed. */
  static Map<Integer, Long> firstSeen(Recording recording) {
    Map<Integer, Long> firstSeen = new HashMap<>();
    for (Sighting sighting : recording.all(Trace::sightings)) {
      if (sighting.state().closed()) {
        firstSeen.merge(sighting.lot(), sighting.at(), Math::min);
      }
    }
    return firstSeen;
  }
}
