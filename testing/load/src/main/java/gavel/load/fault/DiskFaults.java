package gavel.load.fault;

import static gavel.load.fault.Stage.SECOND;
import static java.nio.file.StandardOpenOption.WRITE;

import gavel.load.fault.LocalCluster.Node;
import gavel.load.fault.Stage.Shard;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * The case in which plain Raft loses receipts. A and B commit bids while C is down. Then A freezes,
 * B comes back without those bids, and C comes back too: the two must not form a quorum.
 */
final class DiskFaults {
  /** What has become of B's disk. */
  enum Spoil {
    EMPTY,
    OLD,
    DAMAGED
  }

  private static final int SECTOR = 512;

  private DiskFaults() {}

  static Fault.Script returnSpoilt(Stage stage, Spoil spoil)
      throws IOException, InterruptedException {
    if (spoil == Spoil.OLD) {
      // Of every ledger, since any may be B by then.
      for (String name : stage.cluster.names("ledger")) {
        Path copy = oldCopy(stage, name);
        delete(copy);
        Files.createDirectories(copy.getParent());
        stage.cluster.pause(name);
        Shell.run("cp", "-a", stage.cluster.node(name).dataDir(), copy.toString());
        stage.cluster.resume(name);
        stage.cluster.awaitHealthy();
      }
    }
    return _ -> play(stage, spoil);
  }

  private static void play(Stage stage, Spoil spoil) throws IOException, InterruptedException {
    Shard shard = stage.shardAt(stage.peak() / 2, stage.hotSale());
    List<String> followers = shard.followers();
    List<String> lagging = followers.subList(0, followers.size() / 2);
    List<String> holding = followers.subList(lagging.size(), followers.size());
    stage.cluster.kill(lagging);
    stage.waitUntil(stage.peak());
    stage.cluster.pause(shard.owner());
    stage.cluster.kill(holding);
    long from = stage.now();
    for (String name : holding) {
      Node node = stage.cluster.node(name);
      spoil(Path.of(node.dataDir()), spoil, oldCopy(stage, name));
      if (stage.loseWitness) {
        removeWitness(node);
      }
    }
    stage.cluster.start(followers);
    // Ample time for them to start and hold an election, if they are going to.
    stage.waitFor(6 * SECOND);
    long to = stage.now();
    stage.cluster.resume(shard.owner());
    CrashFaults.outage(stage, from, to);
    delete(oldCopy(stage, ""));
  }

  private static void spoil(Path data, Spoil spoil, Path oldCopy) throws IOException {
    switch (spoil) {
      case EMPTY -> {
        delete(data);
        Files.createDirectory(data);
      }
      case OLD -> {
        delete(data);
        Files.move(oldCopy, data);
      }
      case DAMAGED -> {
        byte[] noise = new byte[SECTOR];
        new SplittableRandom(0).nextBytes(noise);
        for (Path file : contents(data.resolve("log"))) {
          if (file.toString().endsWith(".segment")) {
            try (FileChannel segment = FileChannel.open(file, WRITE)) {
              segment.write(ByteBuffer.wrap(noise), 4 * SECTOR);
            }
          }
        }
      }
    }
  }

  /** What a reboot does. */
  static void removeWitness(Node node) throws IOException {
    if (node.witness() == null) {
      throw new IOException(
          "cluster.json does not say where the witness of " + node.name() + " is");
    }
    delete(Path.of(node.witness()));
  }

  private static Path oldCopy(Stage stage, String node) {
    return stage.cluster.dir().resolve("load").resolve("old-disks").resolve(node);
  }

  private static void delete(Path folder) throws IOException {
    for (Path path : contents(folder)) {
      Files.delete(path);
    }
  }

  /** The folder and all in it, deepest first. */
  private static List<Path> contents(Path folder) throws IOException {
    if (!Files.exists(folder)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.walk(folder)) {
      return paths.sorted(Comparator.reverseOrder()).toList();
    }
  }
}
