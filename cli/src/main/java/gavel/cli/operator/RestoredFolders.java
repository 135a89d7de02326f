package gavel.cli.operator;

import gavel.cli.ClusterFile;
import gavel.cli.ClusterFolder;
import gavel.cli.CommandFailure;
import gavel.cli.LocalCluster;
import gavel.ledger.archive.ClusterLineage.Claim;
import gavel.ledger.restore.NodeRestore;
import gavel.ports.Background;
import gavel.ports.ObjectStore;
import gavel.protocol.directory.NodeRecord;
import gavel.storage.ArchiveLoader;
import gavel.storage.RestoredFolder;
import gavel.storage.archive.SideBySide;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The data folders on this machine that a restore from the archive fills, side by side. */
final class RestoredFolders implements ArchiveRestore.Destination {
  private final RestoreCommand options;
  private final String url;
  private final Map<NodeRecord, Path> folders = new LinkedHashMap<>();

  RestoredFolders(RestoreCommand options, String url) throws IOException {
    this.options = options;
    this.url = url;
    if ((options.data == null) != (options.name == null)) {
      throw new CommandFailure("--data and --name go together");
    }
    if (options.data != null) {
      var node = NodeRecord.newBuilder().setName(options.name).build();
      folders.put(node, options.data.toAbsolutePath().normalize());
      return;
    }
    ClusterFolder local = options.target.folder;
    for (ClusterFile.Node ledger : local.read().nodes(ClusterFile.Role.LEDGER)) {
      var node = NodeRecord.newBuilder().setName(ledger.name()).setAddress(ledger.address());
      Optional.ofNullable(ledger.cell()).ifPresent(node::setCell);
      folders.put(node.build(), local.dataDir(ledger.name()));
    }
  }

  @Override
  public String describe() {
    return options.data == null
        ? options.target.folder.path().toString()
        : options.name + " in " + folders.values().iterator().next();
  }

  @Override
  public boolean hasBegun(Claim claim) throws IOException {
    for (Path folder : folders.values()) {
      if (isFinished(folder, claim) || RestoredFolder.isUnfinished(folder)) {
        return claim.plan().getNodesList().equals(List.copyOf(folders.keySet()));
      }
    }
    return false;
  }

  private static boolean isFinished(Path folder, Claim claim) throws IOException {
    return !RestoredFolder.isUnfinished(folder)
        && RestoredFolder.restoredAs(folder).equals(Optional.of(claim.plan().getClusterId()));
  }

  @Override
  public List<NodeRecord> emptyNodes() {
    folders.values().forEach(options::requireEmpty);
    return List.copyOf(folders.keySet());
  }

  @Override
  public void load(Claim claim, ObjectStore store) throws IOException, InterruptedException {
    int threads = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), folders.size());
    List<Background.Job<Path>> jobs = new ArrayList<>();
    for (var each : folders.entrySet()) {
      String node = each.getKey().getName();
      Path root = each.getValue();
      if (!isFinished(root, claim)) {
        options.requireEmpty(root);
        var restore = new NodeRestore(store, claim.plan(), node);
        jobs.add(
            () -> {
              try (var folder = new RestoredFolder(root, node)) {
                folder.finish(ArchiveLoader.load(restore, folder.workspaces(), threads));
              }
              return root;
            });
      }
    }
    if (options.data == null) {
      LocalCluster.setArchive(options.target.folder, url);
      options.stopLocalGateways();
    }
    SideBySide.run(jobs);
  }

  @Override
  public void close() {}
}
