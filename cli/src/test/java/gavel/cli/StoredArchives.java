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
    var folder = CommandLine.populateCommand(new ClusterFolder(), "--dir", dir.toString());
    String port = "--port=" + FreePorts.range();
    var plan =
        CommandLine.populateCommand(
            new ClusterPlan(), port, "--ledgers=1", "--gateways=1", "--no-demo");
    // As a restart, which unlike a founding does not wait for the ledger to warm up.
    Secrets.generate(folder.secretsFile());
    folder.write(plan.applyTo(folder, null).asFormed());
    gavel("up", "--dir", dir, "--detach").succeeded();
    return folder.read();
  }
}
