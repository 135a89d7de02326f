package gavel.storage;

import gavel.ledger.archive.ClusterLineage;
import gavel.ledger.archive.OrderedRestore;
import gavel.ledger.disk.Database;
import gavel.ledger.disk.Workspace;
import gavel.ledger.restore.NodeRestore;
import gavel.ports.Background;
import gavel.ports.Loop;
import gavel.ports.ObjectStore;
import gavel.protocol.archive.RestorePlan;
import gavel.protocol.disk.WalBatch;
import gavel.storage.archive.PatientStore;
import gavel.storage.archive.SideBySide;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link NodeRestore} on several threads. */
public final class ArchiveLoader {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveLoader.class);
  private static final Duration LOOK = Duration.ofMillis(100);

  /** A node waits for its store for as long as an operator might. */
  private static final Duration NODES_TIMEOUT = Duration.ofMinutes(10);

  /** What a ledger's heap has room for. */
  private static final int NODES_THREADS = 3;

  /** What one thread does with a shard. */
  public interface ShardJob<T> {
    T run(RestorePlan.Shard shard, Workspace workspace) throws IOException;
  }

  private ArchiveLoader() {}

  /** Returns the first batch of the node's log, once every node of the restore has loaded. */
  public static WalBatch load(NodeRestore restore, Workspaces workspaces, int threads)
      throws IOException {
    List<NodeRestore.Loaded> loaded = forEach(restore.shards(), workspaces, threads, restore::load);
    restore.report(loaded);
    Workspace workspace = workspaces.open();
    while (true) {
      Optional<WalBatch> first = restore.finish(loaded, workspace);
      if (first.isPresent()) {
        return first.get();
      }
      SideBySide.rest(LOOK);
    }
  }

  /** The results, in no particular order. */
  public static <T> List<T> forEach(
      List<RestorePlan.Shard> shards, Workspaces workspaces, int threads, ShardJob<T> job)
      throws IOException {
    Queue<RestorePlan.Shard> left = new ConcurrentLinkedQueue<>(shards);
    Background.Job<List<T>> worker =
        () -> {
          List<T> done = new ArrayList<>();
          Workspace workspace = workspaces.open();
          for (var shard = left.poll(); shard != null; shard = left.poll()) {
            done.add(job.run(shard, workspace));
          }
          return done;
        };
    return SideBySide.run(Collections.nCopies(threads, worker)).stream()
        .flatMap(List::stream)
        .toList();
  }

  /** For a running node, which stops by itself if its database fails. */
  static OrderedRestore.Loader into(Database database, ObjectStore given, String node, Loop loop) {
    var store = new PatientStore(given, NODES_TIMEOUT);
    int threads = Math.min(NODES_THREADS, Runtime.getRuntime().availableProcessors());
    return (plan, loaded, failed) -> {
      Runnable work =
          () -> {
            try {
              LOG.atInfo().addKeyValue("plan", plan).log("restoring");
              var restore =
                  new NodeRestore(store, new ClusterLineage(store).read(plan).plan(), node);
              WalBatch first = load(restore, new Workspaces(database, () -> null), threads);
              loop.execute(() -> loaded.accept(first));
            } catch (IOException | RuntimeException e) {
              LOG.atError().addKeyValue("cause", e).log("the restore failed");
              loop.execute(() -> failed.accept(String.valueOf(e.getMessage())));
            }
          };
      return Thread.ofPlatform().name("restore").daemon().start(work)::interrupt;
    };
  }
}
