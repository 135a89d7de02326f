package gavel.cli.operator;

import gavel.cli.ClusterFile;
import gavel.cli.ClusterFolder;
import gavel.cli.CommandFailure;
import gavel.cli.Secrets;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that name a cluster: a local one's folder, or ledger nodes and the secrets. */
final class TargetCluster {
  @Mixin ClusterFolder folder;

  @Option(
      names = "--ledger",
      paramLabel = "HOST:PORT",
      split = ",",
      description = "Instead of --dir: any ledger nodes of a cluster on other machines.")
  List<String> ledgers = new ArrayList<>();

  @Option(names = "--secrets", paramLabel = "FILE", description = "Instead of --dir: its secrets.")
  @Nullable Path secrets;

  /** The processes of a local cluster. Of any other, only the directory knows. */
  List<ClusterFile.Node> localNodes() throws IOException {
    return ledgers.isEmpty() ? local().read().nodes() : List.of();
  }

  Secrets secrets() throws IOException {
    return secrets == null ? folder.secrets() : Secrets.read(secrets);
  }

  /** A command line for the same cluster. */
  String command(String words) {
    return ledgers.isEmpty()
        ? folder.command(words)
        : "gavel %s --ledger %s --secrets %s".formatted(words, String.join(",", ledgers), secrets);
  }

  boolean hasSecrets() throws IOException {
    return secrets != null || folder.exists();
  }

  Ledgers connect() throws IOException {
    if (ledgers.isEmpty() != (secrets == null)) {
      throw new CommandFailure("--ledger and --secrets go together");
    }
    return secrets == null ? Ledgers.of(local()) : Ledgers.of(ledgers, Secrets.read(secrets));
  }

  /** Unlike the folder's own failure, this does not advise 'gavel up' on a production machine. */
  private ClusterFolder local() throws IOException {
    if (!folder.exists()) {
      throw new CommandFailure(
          "there is no cluster in %s; name one with --dir, or with --ledger and --secrets"
              .formatted(folder.path()));
    }
    return folder;
  }
}
