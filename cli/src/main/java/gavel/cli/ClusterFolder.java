package gavel.cli;

import gavel.files.Draft;
import gavel.files.Folders;
import gavel.storage.archive.Stores;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.UUID;
import picocli.CommandLine.Option;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** The {@code --dir} option, and the files of the local cluster that it names. */
public final class ClusterFolder {
  static final String ARCHIVE = "archive";

  private static final Path DEFAULT = Path.of(".gavel");
  private static final Set<String> CONTENTS =
      Set.of(
          ARCHIVE,
          "cluster.json",
          "config",
          "data",
          "load",
          "lock",
          "logs",
          "secrets",
          "secrets.peers");

  @Option(names = "--dir", paramLabel = "D", description = "The local cluster's folder.")
  private Path dir = DEFAULT;

  /** The folder with links resolved, so that every spelling of it finds the same processes. */
  public Path path() {
    try {
      return Path.of(dir.toFile().getCanonicalPath());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A command on this folder, as it can be pasted into the user's shell. */
  public String command(String name) {
    String launcher = System.getProperty("gavel.launcher", "gavel");
    String line = shellWord(launcher) + " " + name;
    return dir.equals(DEFAULT) ? line : line + " --dir " + shellWord(path().toString());
  }

  private static String shellWord(String text) {
    return text.matches("[\\w./@%+:,-]+") ? text : "'" + text.replace("'", "'\\''") + "'";
  }

  /** Waits for any other command that is starting or stopping nodes. Closing unlocks. */
  Closeable lock() throws IOException {
    Folders.makePrivate(Folders.create(path()), CONTENTS);
    var file =
        FileChannel.open(
            path().resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    file.lock();
    return file;
  }

  public boolean exists() {
    return Files.exists(clusterFile());
  }

  public ClusterFile read() throws IOException {
    if (!exists()) {
      throw new CommandFailure(
          "there is no cluster in " + path() + "; name one with --dir, or run: " + command("up"));
    }
    try {
      return Json.MAPPER.readValue(Files.readAllBytes(clusterFile()), ClusterFile.class);
    } catch (JacksonException e) {
      throw new CommandFailure(clusterFile() + " is damaged: " + e.getOriginalMessage(), e);
    }
  }

  /** Loads the classes that {@link #read} needs. */
  static void preload() {
    Json.MAPPER.readerFor(ClusterFile.class);
  }

  void write(ClusterFile cluster) throws IOException {
    try (var draft = new Draft(clusterFile())) {
      Files.writeString(draft.path(), Json.MAPPER.writeValueAsString(cluster) + "\n");
      draft.replace();
    }
  }

  public Secrets secrets() throws IOException {
    return Secrets.read(secretsFile());
  }

  Path secretsFile() {
    return path().resolve("secrets");
  }

  /** An archive's URL as cluster.json notes it. The folder's own moves with the folder. */
  String noteOf(String url) {
    String canonical = Stores.canonical(url);
    return canonical.equals(urlOf(ARCHIVE)) ? ARCHIVE : canonical;
  }

  String urlOf(String noted) {
    return noted.equals(ARCHIVE) ? path().resolve(ARCHIVE).toString() : noted;
  }

  public Path dataDir(String node) {
    return path().resolve("data").resolve(node);
  }

  /**
   * Outside the folder, so that copying or restoring the folder leaves it behind. It outlives the
   * folder too, so each user has their own.
   */
  Path witnessDir(String node) {
    String name = System.getProperty("user.name") + ":" + path();
    UUID id = UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8));
    return Path.of("/dev/shm", "gavel-" + id, node);
  }

  Path configFile(String node) {
    return path().resolve("config").resolve(node + ".conf");
  }

  Path logFile(String node) {
    return logsDir().resolve(node + ".log");
  }

  Path mailDir() {
    return path().resolve("mail");
  }

  public Path photographsDir() {
    return path().resolve("photographs");
  }

  Path logsDir() {
    return path().resolve("logs");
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
