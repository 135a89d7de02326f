package gavel.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options by which a command for staff reaches a gateway. */
final class StaffConnection {
  @Mixin ClusterFolder folder;

  @Option(
      names = "--gateway",
      paramLabel = "URL",
      description = "In place of --dir: any gateway, with a staff token in GAVEL_TOKEN.")
  @Nullable String gateway;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      description = "PEM certificates to trust for it.")
  @Nullable Path caFile;

  ApiClient connect() throws IOException {
    String token = System.getenv("GAVEL_TOKEN");
    if (gateway != null) {
      if (token == null) {
        throw new CommandFailure("--gateway needs a staff token in the variable GAVEL_TOKEN");
      }
      var api = new ApiClient(gateway, token);
      return caFile == null ? api : api.trusting(caFile);
    }
    ClusterFile cluster = folder.read();
    for (String url : cluster.gateways()) {
      var api = new ApiClient(url, token == null ? cluster.staffToken() : token);
      if (api.get("/healthz").ok()) {
        return api;
      }
    }
    throw new CommandFailure("no gateway answers; start the cluster with: " + folder.command("up"));
  }
}
