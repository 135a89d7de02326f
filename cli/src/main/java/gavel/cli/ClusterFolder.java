package gavel.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Option;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** The {@code --dir} option, and the files of the local cluster that it names. */
public final class ClusterFolder {
  @Option(names = "--dir", paramLabel = "D", description = "The local cluster's folder.")
  private Path dir = Path.of(".gavel");

  public Path path() {
    return dir.toAbsolutePath().normalize();
  }

  public boolean exists() {
    return Files.exists(clusterFile());
  }

  public ClusterFile read() throws IOException {
    if (!exists()) {
      throw new Failure(
          "there is no cluster in " + path() + "; name one with --dir, or run 'gavel up'");
    }
    try {
      return Json.MAPPER.readValue(Files.readAllBytes(clusterFile()), ClusterFile.class);
    } catch (JacksonException e) {
      throw new Failure(clusterFile() + " is damaged: " + e.getOriginalMessage(), e);
    }
  }

  void write(ClusterFile cluster) throws IOException {
    PrivateFiles.write(clusterFile(), Json.MAPPER.writeValueAsString(cluster) + "\n");
  }

  public Secrets secrets() throws IOException {
    return Secrets.read(secretsFile());
  }

  Path secretsFile() {
    return path().resolve("secrets");
  }

  private Path clusterFile() {
    return path().resolve("cluster.json");
  }

  /** Loaded on first use, since every command builds this option and nodes never read the file. */
  private static final class Json {
    static final JsonMapper MAPPER =
        JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(SerializationFeature.INDENT_OUTPUT)
            .build();
  }
}
