package gavel.load.fault;

import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Drops packets on a local cluster's own loopback ports, in an nftables table of its own. This
 * needs Linux and root.
 *
 * <p>A one-way cut drops only packets that carry data. Dropping the acknowledgements too would
 * stall the other way as well.
 */
final class Firewall {
  /** Which way a node's traffic is lost. */
  enum Direction {
    IN,
    OUT,
    BOTH
  }

  private static final String DATA = "tcp flags & psh != 0";

  private String table = "";

  /** Makes an empty table, named after one of the cluster's ports. */
  synchronized void open(int port) throws IOException, InterruptedException {
    String name = "ip gavel_" + port;
    nft(
        """
        add table %1$s
        delete table %1$s
        add table %1$s
        add set %1$s dialled { type inet_service; flags dynamic; }
        add chain %1$s out { type filter hook output priority 0; }
        """
            .formatted(name));
    table = name;
  }

  /** Loses all that a server says. */
  synchronized void muteServer(int port) throws IOException, InterruptedException {
    nft(rule("tcp sport %d %s drop".formatted(port, DATA)));
  }

  /**
   * Cuts a node off. Connections that others made to it are known by its port, and those that it
   * made to its peers by its group id, which no other process has.
   */
  synchronized void cut(int port, int group, List<Integer> peerPorts, Direction direction)
      throws IOException, InterruptedException {
    String peers =
        peerPorts.stream().map(String::valueOf).collect(Collectors.joining(", ", "{ ", " }"));
    String dialling = "tcp dport %s meta skgid %d".formatted(peers, group);
    String drop = (direction == Direction.BOTH ? "" : " " + DATA) + " drop";
    String rules = rule(dialling + " add @dialled { tcp sport }");
    if (direction != Direction.IN) {
      rules += rule("tcp sport " + port + drop) + rule(dialling + drop);
    }
    if (direction != Direction.OUT) {
      rules += rule("tcp dport " + port + drop);
      rules += rule("tcp sport " + peers + " tcp dport @dialled" + drop);
    }
    nft(rules);
  }

  /** Lets everything through again. */
  synchronized void close() throws IOException, InterruptedException {
    if (!table.isEmpty()) {
      nft("delete table " + table);
      table = "";
    }
  }

  private String rule(String match) {
    return "add rule " + table + " out oifname lo " + match + "\n";
  }

  private static void nft(String commands) throws IOException, InterruptedException {
    try {
      Shell.run("nft", commands);
    } catch (IOException e) {
      throw new IOException("this fault needs root and nftables, but nft failed", e);
    }
  }
}
