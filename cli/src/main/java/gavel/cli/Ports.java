package gavel.cli;

import gavel.cli.ClusterFile.Role;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;

/** How a local cluster shares out its 200 ports. A node's port never depends on the others. */
final class Ports {
  static final int RANGE = 200;
  static final int MAX_GATEWAYS = 99;
  static final int MAX_LEDGERS = 50;

  private Ports() {}

  /** The port of a role's nth node, counting from 1. */
  static int of(int first, Role role, int number) {
    return first
        + switch (role) {
          case GATEWAY -> number - 1;
          case BROADCASTER -> MAX_GATEWAYS - number;
          case ACCOUNTS -> MAX_GATEWAYS;
          case LEDGER -> MAX_GATEWAYS + number;
        };
  }

  /** Where the ledger on this port serves metrics and health checks. */
  static int monitoring(int ledgerPort) {
    return ledgerPort + MAX_LEDGERS;
  }

  /** Gives a clear line now, in place of a node that fails after warming up. */
  static void requireFree(InetSocketAddress address) throws InterruptedException {
    // A process that was just killed keeps its ports until its memory has been freed.
    if (!Poll.until(Duration.ofSeconds(2), () -> isFree(address))) {
      throw new CommandFailure(
          "port %d on %s is in use or not available; free it or choose another"
              .formatted(address.getPort(), address.getHostString()));
    }
  }

  private static boolean isFree(InetSocketAddress address) {
    try (var socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(address);
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
