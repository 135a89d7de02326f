package gavel.ledger.archive;

import gavel.ledger.disk.Keyspace;
import gavel.ledger.replication.Replicas;
import gavel.ledger.services.Services;
import gavel.protocol.cluster.Affiliation;
import gavel.protocol.disk.ShardSave;
import gavel.protocol.disk.WalBatch;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A restore that a running, empty node has been told to take part in. The order is on its disk
 * before it loads anything. So after a restart it loads again, and never joins the restored cluster
 * without its shards.
 */
public final class OrderedRestore {
  /** In the local keyspace, beside the keys of the folder's id. */
  private static final byte[] ORDER = {0, 3};

  /** The name of no plan. */
  private static final String GIVEN_UP = "given up";

  /** Runs a {@link NodeRestore} off the loop, into the node's own database. */
  public interface Loader {
    /** Calls one of the two back on the loop. Returns what gives the work up. */
    Runnable start(String plan, Consumer<WalBatch> loaded, Consumer<String> failed);
  }

  private final @Nullable Loader loader;
  private final Services services;
  private final Keyspace local;
  private final Replicas replicas;
  private Consumer<Affiliation> joined = _ -> {};
  private Runnable giveUp = () -> {};
  private String plan = "";
  private String failure = "";
  private long attempt;
  private boolean saving;

  public OrderedRestore(
      @Nullable Loader loader, Services services, Keyspace local, Replicas replicas) {
    this.loader = loader;
    this.services = services;
    this.local = local;
    this.replicas = replicas;
  }

  /** For a node that is in no cluster. It goes on with an order that a restart interrupted. */
  public void start(Consumer<Affiliation> whenJoined) {
    joined = whenJoined;
    byte[] saved = local.get(ORDER);
    if (saved != null) {
      order(new String(saved, StandardCharsets.UTF_8));
    }
  }

  public boolean hasArchive() {
    return loader != null;
  }

  /** Whether the node must neither found a cluster nor join one. */
  public boolean isOrdered() {
    return !plan.isEmpty();
  }

  /** The plan that it is loading, or "". */
  public String plan() {
    return failure.isEmpty() ? plan : "";
  }

  public String describe() {
    return failure.isEmpty()
        ? "restoring from the archive, with the other nodes of the restore"
        : "the restore failed: %s; run gavel restore again, or start this node on an empty folder"
            .formatted(failure);
  }

  /** Returns why it cannot obey, or "". A failure is told once, and the next order tries again. */
  public String order(String name) {
    if (loader == null) {
      return "it was started without --archive";
    }
    if (name.isEmpty()) {
      return "";
    }
    if (name.equals(plan) && !failure.isEmpty()) {
      plan = GIVEN_UP;
      return failure;
    }
    if (!name.equals(plan) && !saving) {
      giveUp.run();
      plan = name;
      failure = "";
      long mine = ++attempt;
      local.put(ORDER, name.getBytes(StandardCharsets.UTF_8));
      services.keyspaces().makeDurable(() -> ifStill(mine, () -> load(loader, mine)));
    }
    return "";
  }

  private void load(Loader with, long mine) {
    giveUp =
        with.start(
            plan,
            first -> ifStill(mine, () -> save(first)),
            why -> ifStill(mine, () -> failure = why));
  }

  private void ifStill(long mine, Runnable step) {
    if (mine == attempt) {
      step.run();
    }
  }

  /** The shards and the cluster's id reach the log in one batch. */
  private void save(WalBatch first) {
    saving = true;
    List<ShardSave> saves = first.getCheckpoint().getReplicasList();
    saves.forEach(save -> services.walWriter().add(save, () -> {}));
    services.walWriter().addAffiliation(first.getAffiliation(), () -> open(first));
    services.walWriter().sync(() -> saves);
  }

  private void open(WalBatch first) {
    first.getCheckpoint().getReplicasList().forEach(replicas::openRestored);
    joined.accept(first.getAffiliation());
  }
}
