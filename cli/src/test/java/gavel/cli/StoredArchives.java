package gavel.cli;

import static gavel.cli.Run.gavel;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine;

/** The data of one-ledger clusters, as earlier releases left it. */
final class StoredArchives {
  private StoredArchives() {}

  static List<Path> in(String folder) throws IOException {
    try (var files = Files.list(Path.of(folder))) {
      return files.filter(file -> file.toString().endsWith(".tar.gz")).sorted().toList();
    }
  }

  /** Unpacks an archive, and starts a cluster on it. */
  static ClusterFile start(Path archive, Path dir) throws Exception {
    Run.of(Run.command(Path.of("tar"), "-xf", archive, "-C", dir)).succeeded();
    String port = "--port=" + FreePorts.range();
    gavel("up", "--dir", dir, port, "--ledgers=1", "--gateways=1", "--no-demo", "--detach")
        .succeeded();
    return CommandLine.populateCommand(new ClusterFolder(), "--dir", dir.toString()).read();
  }
}
