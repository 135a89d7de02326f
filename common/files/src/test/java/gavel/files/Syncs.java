package gavel.files;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;

/** Sees syncs through the JDK's flight recorder. */
final class Syncs {
  interface Work {
    void run() throws IOException;
  }

  private Syncs() {}

  /** The files and folders that some work synced, in order. */
  static List<Path> during(Path scratch, Work work) throws IOException {
    Path record = scratch.resolve("syncs.jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
      recording.start();
      work.run();
      recording.stop();
      recording.dump(record);
    }
    return RecordingFile.readAllEvents(record).stream()
        .sorted(Comparator.comparing(RecordedEvent::getStartTime))
        .map(event -> Path.of(event.getString("path")).normalize())
        .toList();
  }
}
