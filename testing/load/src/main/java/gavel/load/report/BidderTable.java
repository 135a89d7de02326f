package gavel.load.report;

import gavel.load.trace.Recording;
import gavel.load.trace.Trace;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** How each worker's bidders fared, for a run whose machines are in different places. */
public final class BidderTable {
  private BidderTable() {}

  public static void write(Recording recording, Path file) throws IOException {
    List<String> rows = new ArrayList<>();
    rows.add("worker,bids,errors,receipt_p50_ms,receipt_p99_ms,receipt_max_ms,longest_gap_ms");
    for (Trace trace : recording.traces()) {
      if (!trace.bids().isEmpty()) {
        var figures = new BidFigures(recording, trace.bids(), new Timeline());
        rows.add(trace.share().name() + "," + figures.row());
      }
    }
    Files.write(file, rows);
  }
}
