package gavel.cli.operator;

import gavel.cli.ClusterFile;
import gavel.cli.CommandFailure;
import gavel.cli.LocalCluster;
import gavel.storage.RestoredFolder;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "restore",
    description = {
      "Makes a new cluster from the archive or from a backup, with unfinished sales paused. Stop"
          + " the old cluster first.",
      "From the archive, it loses only the last moments, and needs no bookings. If it is"
          + " interrupted, run it again.",
      "From a backup, it makes the first ledger node. Everything after the backup is lost, except"
          + " closes that the accounts system booked."
    })
public final class RestoreCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin HouseBookings houses;

  @Parameters(
      arity = "0..1",
      paramLabel = "FILE",
      description = "A file written by 'gavel backup'.")
  @Nullable Path file;

  @Option(
      names = "--archive",
      paramLabel = "URL",
      description = "Instead of FILE: the cluster's archive, a folder or s3://BUCKET/PREFIX.")
  @Nullable String archive;

  @Mixin TargetCluster target;

  @Option(
      names = "--data",
      paramLabel = "DIR",
      description = "Instead of --dir: the empty data folder of a ledger node on this machine.")
  @Nullable Path data;

  @Option(names = "--name", description = "With --data: that node's name.")
  @Nullable String name;

  @Option(
      names = "--photographs",
      paramLabel = "URL",
      description = "With FILE: only put its photographs back in this store, and make no cluster.")
  @Nullable String photographs;

  @Option(
      names = "--check",
      description = "With --archive: only prove that it can be restored, and change nothing.")
  boolean check;

  @Option(
      names = "--until",
      paramLabel = "TIME",
      description =
          "With --archive: leave out what came after this time, such as 2026-05-01T18:30:00Z. Every node must hold the bookings in memory.")
  @Nullable OffsetDateTime until;

  @Option(
      names = "--accept-gaps",
      description =
          "Go on although the archive lacks some past sales, or some of what came before --until.")
  boolean acceptGaps;

  @Option(
      names = "--cluster",
      paramLabel = "ID",
      description = "With --archive: which cluster, if it holds several, such as a rehearsal's.")
  @Nullable String cluster;

  @Option(
      names = "--take-over",
      description =
          "With --archive: go on although another restore has claimed it, or its cluster still answers. Either is shut out for good."
              + " With FILE: as --call-houses, and the new cluster goes on with the archive.")
  boolean takeOver;

  @Option(
      names = "--call-houses",
      description =
          "Your word that this is no rehearsal. Without it, the new cluster calls no webhook, and no accounts system but the bundled one.")
  boolean callHouses;

  @Option(
      names = "--spare-accounts",
      paramLabel = "URL",
      description =
          "In a rehearsal: the ledgers' --accounts, if that is a spare receiver other than the bundled one.")
  String spareAccounts = "";

  @Option(
      names = "--bookings",
      paramLabel = "PATH",
      description = ExportedBooks.HELP + " Required with FILE or --until, except with --dir.")
  @Nullable Path bookings;

  @Mixin Shortfall shortfall;

  @Option(
      names = "--digest",
      paramLabel = "HEX",
      description =
          "With FILE: what 'gavel backup' printed, if the backup is from before 0.6.0 or --secrets lacks the cluster secret of its time.")
  @Nullable String digest;

  @Option(
      names = "--whole-archive",
      description =
          "With --archive: your word that it has its newest objects, if no receiver can show that. A lot that it lacks can be sold again.")
  boolean wholeArchive;

  @Option(
      names = "--after-epoch",
      paramLabel = "N",
      description =
          "The epoch that the last restore or vouch printed, if neither the books nor the archive have heard from its cluster.")
  long afterEpoch;

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description = "Copies of each shard, if not as many as the lost cluster wanted.")
  @Nullable Integer replicas;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (replicas != null && replicas < 1) {
      throw new CommandFailure("--replicas must be at least 1");
    }
    if (photographs != null) {
      restorePhotographs(photographs);
    } else if (archive != null && file == null) {
      return new ArchiveRestore(this, archive).run();
    } else if (archive != null || file == null) {
      throw new CommandFailure("give either a backup's FILE or --archive URL");
    } else if (check
        || until != null
        || cluster != null
        || acceptGaps
        || !target.ledgers.isEmpty()) {
      throw new CommandFailure(
          "--check, --until, --accept-gaps, --cluster and --ledger need --archive");
    } else if (data != null && name != null && bookings != null) {
      new FileRestore(this, file, Set.of()).restore(data, name, bookings);
    } else if (data != null || name != null || bookings != null) {
      throw new CommandFailure("--data, --name and --bookings go together");
    } else {
      List<ClusterFile.Node> ledgers = target.folder.read().nodes(ClusterFile.Role.LEDGER);
      ledgers.forEach(ledger -> requireEmpty(target.folder.dataDir(ledger.name())));
      String first = ledgers.getFirst().name();
      new FileRestore(
              this,
              file,
              ledgers.stream().map(ClusterFile.Node::address).collect(Collectors.toSet()))
          .restore(target.folder.dataDir(first), first, ExportedBooks.in(target.folder));
      stopLocalGateways();
    }
    return 0;
  }

  private void restorePhotographs(String url) throws IOException {
    if (file == null || archive != null || data != null || check) {
      throw new CommandFailure(
          "--photographs takes only a backup's FILE; gateways fetch the archive's by themselves");
    }
    var backup = new BackupReader(file, target, digest);
    if (backup.read(_ -> {}).photographs() == 0) {
      throw new CommandFailure(file + " has no photographs");
    }
    BackedUpPhotographs.restore(backup, url, out());
  }

  /** Whether it restores into the folder of a cluster that 'gavel up' made. */
  boolean isLocal() {
    return data == null && target.ledgers.isEmpty();
  }

  /** For a restored cluster that calls no house. */
  void sayHowToCallHouses(String cluster) {
    out()
        .printf(
            "It may be a rehearsal, so it calls no house's own accounts system or webhook, and charges only a bundled or a spare --accounts. If it is none, %s.%n",
            isLocal()
                ? "move the ledgers' folders away, and restore again with --call-houses"
                : "start its ledgers with --call-houses " + cluster);
  }

  void requireEmpty(Path folder) {
    if (!RestoredFolder.isEmpty(folder) && !RestoredFolder.isUnfinished(folder)) {
      throw new CommandFailure(
          folder
              + " holds data; move it away first"
              + (data == null ? ", after: " + target.folder.command("down") : ""));
    }
  }

  /** A gateway or broadcaster keeps to the lost cluster for as long as it runs. */
  void stopLocalGateways() throws IOException, InterruptedException {
    for (ClusterFile.Node node : target.folder.read().nodes()) {
      if (node.role().servesBidders()) {
        LocalCluster.stop(target.folder, node.name());
      }
    }
  }

  PrintWriter out() {
    return spec.commandLine().getOut();
  }
}
