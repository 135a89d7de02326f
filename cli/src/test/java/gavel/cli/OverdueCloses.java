package gavel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.StringJoiner;
import java.util.stream.Stream;

/** Finds the lines in which a local cluster's owners said what a late close awaited. */
final class OverdueCloses {
  private OverdueCloses() {}

  static String loggedIn(Path cluster) {
    try (Stream<Path> logs = Files.list(cluster.resolve("logs"))) {
      var lines = new StringJoiner("\n");
      for (Path log : logs.filter(Files::isRegularFile).toList()) {
        new String(Files.readAllBytes(log), UTF_8)
            .lines()
            .filter(line -> line.contains("a close is overdue"))
            .forEach(lines::add);
      }
      return lines.toString();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
