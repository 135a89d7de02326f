package gavel.directory;

import gavel.ports.Region;
import gavel.protocol.wire.Node;
import java.util.List;

/**
 * A ledger node's place in the cluster.
 *
 * @param address the host:port at which other nodes reach it
 * @param zone nodes that may fail together share a zone; may be empty
 * @param cell the group of nodes with which it shares shards; may be empty
 * @param seeds nodes to ask until it has a copy of the directory; their names may be empty
 * @param founders a new cluster's first nodes, the same on each of them; empty on a node that joins
 * @param replicas copies of each shard, once there are that many nodes; only a founder's counts
 * @param shardsPerNode shards for each node to own; only a founder's counts
 * @param replaceAfterMillis how long a node may be silent before its replicas are rebuilt elsewhere
 */
public record Settings(
    String name,
    String address,
    String zone,
    Region region,
    String cell,
    List<Node> seeds,
    List<Node> founders,
    int replicas,
    int shardsPerNode,
    long replaceAfterMillis) {
  public static final int DEFAULT_REPLICAS = 3;
  public static final int DEFAULT_SHARDS_PER_NODE = 4;
  public static final long DEFAULT_REPLACE_AFTER_MILLIS = 60_000;

  public Settings {
    if (replicas < 1 || shardsPerNode < 1 || replaceAfterMillis < 1) {
      throw new IllegalArgumentException(
          "replicas, shards per node and the delay before replacing a node must be positive");
    }
    seeds = List.copyOf(seeds);
    founders = List.copyOf(founders);
  }
}
