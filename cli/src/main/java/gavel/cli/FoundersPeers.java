package gavel.cli;

import gavel.files.Draft;
import gavel.files.Folders;
import gavel.protocol.wire.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The nodes that have joined a sole founder, noted beside its secrets. Its first command line names
 * none of them, so on an empty disk it would otherwise found a second cluster.
 */
final class FoundersPeers {
  private static final Logger LOG = LoggerFactory.getLogger(FoundersPeers.class);
  private static final long PERIOD_NANOS = 250_000_000;
  private static final int MOST = 10;

  private final String name;
  private final Path file;

  /** Several clusters on one machine may share their secrets and their names, but no address. */
  FoundersPeers(Path secrets, String name, String address) {
    this.name = name;
    file = folderBeside(secrets).resolve((name + "@" + address).replace('/', '_'));
  }

  private static Path folderBeside(Path secrets) {
    return Path.of(secrets + ".peers");
  }

  /** For a local cluster that is made afresh, with no node or data left of the one before. */
  static void forget(Path secrets) throws IOException {
    if (Files.exists(folderBeside(secrets))) {
      try (var notes = Files.newDirectoryStream(folderBeside(secrets))) {
        for (Path note : notes) {
          Files.delete(note);
        }
      }
    }
  }

  /** For a start as the sole founder: seeds, as NAME=HOST:PORT. The first such start has none. */
  List<String> recall() throws IOException {
    if (!Files.exists(file)) {
      write(List.of());
      return List.of();
    }
    List<String> peers = Files.readAllLines(file).stream().filter(it -> !it.isBlank()).toList();
    if (!peers.isEmpty()) {
      LOG.atInfo()
          .addKeyValue("file", file)
          .log("these have joined this node before, so they count as seeds: {}", peers);
    }
    return peers;
  }

  /** Keeps the note current in the background, if this node has ever been a sole founder. */
  void follow(Supplier<List<Node>> cluster) {
    if (Files.exists(file)) {
      Thread.ofPlatform().name("founders-peers").daemon().start(() -> keep(cluster));
    }
  }

  private void keep(Supplier<List<Node>> cluster) {
    List<String> noted = List.of();
    while (true) {
      List<String> peers =
          cluster.get().stream()
              .filter(node -> !node.getName().equals(name))
              .limit(MOST)
              .map(node -> node.getName() + "=" + node.getAddress())
              .toList();
      // An empty disk knows of nobody, and that is when the note is needed.
      if (!peers.isEmpty() && !peers.equals(noted)) {
        write(peers);
        noted = peers;
      }
      LockSupport.parkNanos(PERIOD_NANOS);
    }
  }

  /** Secrets are often mounted read-only, which must not stop a ledger. */
  private void write(List<String> peers) {
    try {
      Folders.create(file.resolveSibling(""));
      try (var draft = new Draft(file)) {
        Files.write(draft.path(), peers);
        draft.replace();
      }
    } catch (IOException e) {
      LOG.atWarn()
          .addKeyValue("file", file)
          .addKeyValue("cause", e)
          .log(
              "cannot note which nodes join this one; if it loses its disk, --found would start a"
                  + " second cluster");
    }
  }
}
