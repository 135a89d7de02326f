package gavel.load.report;

import gavel.load.trace.Recording;
import gavel.load.trace.Trace.Recovery;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Locale;
import java.util.stream.Stream;

/** When watchers were cut off, for a reader who knows when the cluster could have served them. */
public final class RecoveryTable {
  private RecoveryTable() {}

  public static void write(Recording recording, Path file) throws IOException {
    Stream<String> rows =
        recording.all(trace -> trace.links().recoveries()).stream()
            .sorted(Comparator.comparingLong(Recovery::from))
            .map(RecoveryTable::row);
    Files.write(file, Stream.concat(Stream.of("cohort,watchers,from_ms,to_ms"), rows).toList());
  }

  private static String row(Recovery recovery) {
    return String.join(
        ",",
        recovery.cohort().name().toLowerCase(Locale.ROOT),
        Integer.toString(recovery.watchers()),
        millis(recovery.from()),
        recovery.to() == Recovery.UNFINISHED ? "" : millis(recovery.to()));
  }

  private static String millis(long micros) {
    return String.format(Locale.ROOT, "%.3f", micros / 1e3);
  }
}
