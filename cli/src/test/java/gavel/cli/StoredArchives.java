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
    return up(withItsOwnArchive(unpack(archive, dir), dir), dir);
  }

  /** Likewise, with the database that has applied the log and sent its past to the cold store. */
  static ClusterFile startFlushed(Path archive, Path dir) throws Exception {
    ClusterFolder folder = withItsOwnArchive(unpack(archive, dir), dir);
    replace(folder.dataDir("ledger-1").resolve("state"), dir.resolve("flushed-state"));
    return up(folder, dir);
  }

  /** Likewise, but from the backup or the continuous archive in it. No house's books are asked. */
  static ClusterFile restore(Path archive, Path dir, String source) throws Exception {
    ClusterFolder folder = unpack(archive, dir);
    Files.move(folder.dataDir("ledger-1"), dir.resolve("lost"));
    String house = "--incomplete-house-bookings=demo";
    Run first =
        gavel("restore", source, "--call-houses", "--incomplete-bookings", house, "--dir", dir);
    if (source.startsWith("--archive")) {
      first.succeeded();
    } else {
      first.failedWithOneLine("may have been altered");
      String digest = first.err().strip().replaceAll(".* --digest ", "--digest=");
      gavel(
              "restore",
              source,
              digest,
              "--call-houses",
              "--incomplete-bookings",
              house,
              "--dir",
              dir)
          .succeeded();
    }
    return up(folder, dir);
  }

  private static ClusterFolder unpack(Path archive, Path dir) throws Exception {
    Run.of(Run.command(Path.of("tar"), "-xf", archive, "-C", dir)).succeeded();
    var folder = CommandLine.populateCommand(new ClusterFolder(), "--dir", dir.toString());
    String port = "--port=" + FreePorts.range();
    var plan =
        CommandLine.populateCommand(
            new ClusterPlan(), port, "--ledgers=1", "--gateways=1", "--no-demo");
    // As a restart, which unlike a founding does not wait for the ledger to warm up.
    Secrets.generate(folder.secretsFile());
    folder.write(plan.applyTo(folder, null).asFormed());
    Path kept = dir.resolve("archive-secret");
    if (Files.exists(kept)) {
      String secrets = Files.readString(folder.secretsFile());
      Files.writeString(
          folder.secretsFile(), secrets.replaceFirst("(?m)^archive=.*\n", Files.readString(kept)));
    }
    return folder;
  }

  /** From 0.7.0, the archive to restore from went on after the folder was copied. */
  private static ClusterFolder withItsOwnArchive(ClusterFolder folder, Path dir)
      throws IOException {
    if (Files.exists(dir.resolve("folders-archive"))) {
      replace(dir.resolve("archive"), dir.resolve("folders-archive"));
    }
    return folder;
  }

  private static void replace(Path folder, Path by) throws IOException {
    Files.move(folder, by.resolveSibling("unused-" + folder.getFileName()));
    Files.move(by, folder);
  }

  private static ClusterFile up(ClusterFolder folder, Path dir) throws Exception {
    gavel("up", "--dir", dir, "--detach").succeeded();
    return folder.read();
  }
}
