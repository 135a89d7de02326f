package gavel.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that name a cluster's secrets: a local cluster's folder, or the file itself. */
final class SecretsSource {
  @Mixin ClusterFolder folder;

  @Option(
      names = "--secrets",
      paramLabel = "FILE",
      description = "The secrets of a cluster on other machines, in place of --dir.")
  @Nullable Path file;

  Secrets read() throws IOException {
    return file == null ? folder.secrets() : Secrets.read(file);
  }
}
