package gavel.load.fault;

import static gavel.load.fault.Stage.SECOND;

import gavel.load.fault.Firewall.Direction;
import gavel.load.fault.LocalCluster.Node;
import gavel.load.fault.Stage.Shard;
import java.io.IOException;
import java.util.List;

/** An owner that runs on, but cannot be heard, cannot hear, or both. */
final class NetworkFaults {
  /** Added to a node's port to give it a group id that nothing else uses. */
  private static final int GROUPS = 700_000;

  private NetworkFaults() {}

  /** Restarts each ledger in turn under its own group id, by which the firewall can tell it. */
  static Fault.Script cutOwner(Stage stage, Direction direction)
      throws IOException, InterruptedException {
    LocalCluster cluster = stage.cluster;
    stage.firewall().open(cluster.nodes().getFirst().port());
    for (String name : cluster.names("ledger")) {
      int group = GROUPS + cluster.node(name).port();
      cluster.kill(List.of(name));
      cluster.start(name, "setpriv", "--regid", Integer.toString(group), "--keep-groups");
      cluster.awaitHealthy();
    }
    return _ -> play(stage, direction);
  }

  private static void play(Stage stage, Direction direction)
      throws IOException, InterruptedException {
    List<Integer> ports = stage.cluster.nodes().stream().map(Node::port).toList();
    Shard before = stage.hotShardAtPeak();
    int port = stage.cluster.node(before.owner()).port();
    stage.firewall().cut(port, GROUPS + port, ports, direction);
    Shard during = stage.hotShardAfterTakeover(before, 4 * SECOND);
    stage.firewall().close();
    stage.waitFor(3 * SECOND);
    Shard after = stage.shard(stage.hotSale());
    stage
        .musts()
        .requireAtSpeed(
            after.token() == during.token(), "healing turned " + during + " into " + after);
  }
}
