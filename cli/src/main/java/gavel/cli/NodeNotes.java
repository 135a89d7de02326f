package gavel.cli;

import gavel.files.Draft;
import gavel.files.Folders;
import gavel.ports.OwnCluster;
import gavel.protocol.wire.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A ledger's clusters and peers, noted apart from its data. On an old or empty disk, with a command
 * line that names none of today's nodes, it would otherwise begin a second history.
 */
final class NodeNotes {
  private static final Logger LOG = LoggerFactory.getLogger(NodeNotes.class);
  private static final long PERIOD_NANOS = 250_000_000;
  private static final int MOST = 10;

  private final String name;
  private final Path peersFile;
  private final Path clustersFile;

  /** Several clusters on one machine may share their secrets and their names, but no address. */
  NodeNotes(Path folder, String name, String address) {
    this.name = name;
    peersFile = folder.resolve((name + "@" + address).replace('/', '_'));
    clustersFile = Path.of(peersFile + ".clusters");
  }

  static Path folderBeside(Path secrets) {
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

  /** As NAME=HOST:PORT. */
  List<String> peers() throws IOException {
    return read(peersFile);
  }

  /** Their ids, the latest last. */
  List<String> clusters() throws IOException {
    return read(clustersFile);
  }

  /**
   * Keeps the notes current in the background.
   *
   * @param nodes none while the disk may be old or empty, which is when the notes are needed
   * @param troubles hears why the notes cannot be written, and "" once they can again
   */
  void follow(OwnCluster cluster, Supplier<List<Node>> nodes, Consumer<String> troubles) {
    Thread.ofPlatform().name("node-notes").daemon().start(() -> keep(cluster, nodes, troubles));
  }

  private void keep(OwnCluster cluster, Supplier<List<Node>> nodes, Consumer<String> troubles) {
    boolean failing = false;
    List<String> noted = List.of();
    String notedId = "";
    while (true) {
      LockSupport.parkNanos(PERIOD_NANOS);
      List<Node> known = nodes.get();
      String id = cluster.get().getId();
      List<String> peers =
          known.stream()
              .filter(node -> !node.getName().equals(name))
              .limit(MOST)
              .map(node -> node.getName() + "=" + node.getAddress())
              .toList();
      if (!cluster.isMember() || known.isEmpty() || (peers.equals(noted) && id.equals(notedId))) {
        continue;
      }
      try {
        note(id, peers);
        noted = peers;
        notedId = id;
        failing = false;
        troubles.accept("");
      } catch (IOException e) {
        // Secrets are often mounted read-only, which must not stop a ledger.
        if (!failing) {
          LOG.atWarn()
              .addKeyValue("cause", e)
              .log(
                  "cannot note which nodes join this one, so it could not tell an old or empty disk by that");
          troubles.accept("it cannot write " + peersFile);
        }
        failing = true;
      }
    }
  }

  private void note(String id, List<String> peers) throws IOException {
    write(peersFile, peers);
    List<String> ids = new ArrayList<>(clusters());
    ids.remove(id);
    ids.add(id);
    write(clustersFile, ids);
  }

  private static List<String> read(Path file) throws IOException {
    return Files.exists(file)
        ? Files.readAllLines(file).stream().filter(it -> !it.isBlank()).toList()
        : List.of();
  }

  private static void write(Path file, List<String> lines) throws IOException {
    Folders.create(file.resolveSibling(""));
    try (var draft = new Draft(file)) {
      Files.write(draft.path(), lines);
      draft.replace();
    }
  }
}
