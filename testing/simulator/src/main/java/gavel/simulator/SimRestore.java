package gavel.simulator;

import gavel.ledger.archive.ClusterLineage;
import gavel.ledger.disk.Database;
import gavel.ledger.disk.ShardPacks;
import gavel.ledger.disk.Workspace;
import gavel.ledger.restore.NodeRestore;
import gavel.protocol.disk.WalBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A node's part in a restore, in steps between which it can be killed. */
final class SimRestore {
  private interface Step {
    void run() throws IOException;
  }

  private final SimStore store;
  private final SimProcess process;
  private final Database disk;
  private final Consumer<WalBatch> done;
  private final Consumer<String> failed;
  private final MemoryDatabase memory = new MemoryDatabase();
  private final Workspace workspace;
  private final List<NodeRestore.Loaded> loaded = new ArrayList<>();
  private boolean givenUp;

  SimRestore(
      SimStore store,
      SimProcess process,
      Database disk,
      Consumer<WalBatch> done,
      Consumer<String> failed) {
    this.store = store;
    this.process = process;
    this.disk = disk;
    this.done = done;
    this.failed = failed;
    workspace = memory.workspace(process.wallMillis() + 1);
  }

  Runnable start(String plan) {
    later(
        () ->
            load(
                new NodeRestore(store, new ClusterLineage(store).read(plan).plan(), process.name)));
    return () -> givenUp = true;
  }

  private void load(NodeRestore restore) throws IOException {
    if (loaded.size() < restore.shards().size()) {
      loaded.add(restore.load(restore.shards().get(loaded.size()), workspace));
      later(() -> load(restore));
    } else {
      restore.report(loaded);
      later(() -> finish(restore));
    }
  }

  private void finish(NodeRestore restore) throws IOException {
    Optional<WalBatch> first = restore.finish(loaded, workspace);
    if (first.isEmpty()) {
      later(() -> finish(restore));
      return;
    }
    List<Database.Changes> states =
        first.get().getCheckpoint().getReplicasList().stream()
            .flatMap(it -> Stream.of(it.getKeyspace(), ShardPacks.keyspaceOf(it.getShard())))
            .map(id -> new Database.Changes(id, memory.pairs(id).entrySet()))
            .toList();
    disk.write(states, true, () -> later(() -> done.accept(first.get())));
  }

  private void later(Step step) {
    process.schedule(
        50 * World.MILLI,
        () -> {
          try {
            if (!givenUp) {
              step.run();
            }
          } catch (IOException e) {
            failed.accept(String.valueOf(e.getMessage()));
          }
        });
  }
}
