package gavel.directory;

import gavel.protocol.Epoch;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Change;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.directory.SalePlacement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives a recovered directory the sales that it has lost, from the shards that this node owns. A
 * sale runs as soon as it is placed, before the archive or any copy need have heard of it, so only
 * the shards know which sales there are. See journal/asking-the-shards.md.
 */
final class PlacementAudit {
  private static final int SALES_A_TICK = 500;

  /** One reading of a shard's sales, by an owner that has entered the directory's epoch. */
  private static final class Pass {
    final long epoch;
    String placedThrough = "";
    boolean asking;
    boolean done;

    Pass(long epoch) {
      this.epoch = epoch;
    }
  }

  private final DirectoryRecords copy;
  private final Host host;
  private final DirectoryClient client;
  private final Map<Integer, Pass> passes = new HashMap<>();

  PlacementAudit(DirectoryRecords copy, Host host, DirectoryClient client) {
    this.copy = copy;
    this.host = host;
    this.client = client;
  }

  void tick(List<ReplicaStatus> replicas) {
    if (!copy.mayLackSales() || copy.isPartial()) {
      return;
    }
    long epoch = Epoch.of(copy.revision());
    for (ReplicaStatus replica : replicas) {
      // An owner of an earlier epoch may have been replaced, and lack the newest sales.
      if (replica.getOwner()
          && replica.getShard() != Shards.DIRECTORY
          && Epoch.of(replica.getFencingToken()) >= epoch) {
        advance(
            replica.getShard(),
            passes.compute(
                replica.getShard(),
                (_, it) -> it != null && it.epoch == epoch ? it : new Pass(epoch)));
      }
    }
  }

  /** Adds to a replica's status that the directory has all of its sales, if that is known. */
  ReplicaStatus describe(ReplicaStatus replica) {
    Pass pass = passes.get(replica.getShard());
    return pass != null && pass.done
        ? replica.toBuilder().setSalesPlacedIn(pass.epoch).build()
        : replica;
  }

  private void advance(int shard, Pass pass) {
    List<SalePlacement> sales =
        pass.done || pass.asking ? null : host.sales(shard, pass.placedThrough, SALES_A_TICK);
    if (sales == null) {
      return;
    }
    var lost = Change.Placements.newBuilder();
    sales.stream()
        .filter(sale -> copy.sale(sale.getSale()) == null)
        .forEach(
            it ->
                lost.addSalesBuilder()
                    .setSale(it.getSale())
                    .setHouse(it.getHouse())
                    .setShard(shard));
    if (lost.getSalesCount() > 0) {
      pass.asking = true;
      client.ask(Ask.newBuilder().setPlaceAgain(lost).build(), _ -> pass.asking = false);
    } else if (sales.size() < SALES_A_TICK) {
      pass.done = true;
    } else {
      pass.placedThrough = sales.getLast().getSale();
    }
  }
}
