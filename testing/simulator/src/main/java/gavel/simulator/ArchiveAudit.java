package gavel.simulator;

import gavel.auction.AuctionMachine;
import gavel.ledger.archive.ClusterLineage;
import gavel.ledger.archive.Holdings;
import gavel.ledger.archive.ShardLoader;
import gavel.ledger.disk.Workspace;
import gavel.ledger.replication.ShardState;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.Settlement;
import gavel.protocol.directory.ReplicaStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Looks at what a restore would find in the archive at this moment. */
final class ArchiveAudit {
  final Set<String> otherFolders = new TreeSet<>();
  private final SimStore store;
  private final Map<Integer, ShardState> shards = new TreeMap<>();

  private ArchiveAudit(SimStore store) throws IOException {
    this.store = store;
    Workspace workspace = new MemoryDatabase().workspace(1);
    Holdings holdings;
    try {
      holdings = new Holdings(store, workspace, new ClusterLineage(store).latest(""), 0);
    } catch (ClusterLineage.Refusal _) {
      return;
    }
    for (var source : holdings.sources().entrySet()) {
      int shard = source.getKey();
      var loader = new ShardLoader(store, workspace);
      ShardState state = loader.load(shard, source.getValue());
      var packs = loader.loadPacks(shard, source.getValue(), state, store.edition);
      if (!packs.lostSales().isEmpty()) {
        throw new IOException("the store lacks the past sales " + packs.lostSales());
      }
      otherFolders.addAll(packs.otherFolders());
      shards.put(shard, state);
    }
  }

  static ArchiveAudit of(SimStore store) {
    try {
      return new ArchiveAudit(store);
    } catch (IOException e) {
      Check.ARCHIVED.require(false, () -> "the archive cannot be restored: " + e.getMessage());
      throw new UncheckedIOException(e);
    }
  }

  /** Every booked lot must be closed there, or a restore would sell it again. */
  void requireCloses(List<Settlement> bookings) {
    for (Settlement booking : shards.isEmpty() ? List.<Settlement>of() : bookings) {
      int adjustments =
          booking.getAdjusts().isEmpty()
              ? 0
              : Integer.parseInt(booking.getId().substring(booking.getId().lastIndexOf('_') + 1));
      boolean closed =
          shards.values().stream()
              .map(
                  state ->
                      state.machine() instanceof AuctionMachine it
                          ? it.view(booking.getSale(), booking.getLot())
                          : null)
              .filter(Objects::nonNull)
              .map(view -> Messages.parse(LotView.parser(), view))
              .anyMatch(
                  view ->
                      Messages.isClosed(view.getStatus()) && view.getAdjustments() >= adjustments);
      Check.ARCHIVED.require(closed, () -> "booked, and not archived: " + booking);
    }
  }

  /** Replaying the archive must give the bytes that a replica has at the same entry. */
  int requireEqualTo(List<Machine> machines) {
    int compared = 0;
    for (Machine machine : machines) {
      for (ReplicaStatus replica : Cluster.replicasOn(machine)) {
        ShardState archived = shards.get(replica.getShard());
        if (archived != null
            && archived.index() == replica.getApplied()
            && !replica.getLacksPacks()) {
          Check.ARCHIVED.require(
              Cluster.withColdPacks(Cluster.contents(archived.snapshotWithPacks()), store)
                  .equals(
                      Cluster.withColdPacks(Cluster.contents(machine, replica.getShard()), store)),
              () -> "shard " + replica.getShard() + " differs on " + machine.name);
          compared++;
        }
      }
    }
    return compared;
  }
}
