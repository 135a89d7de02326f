package gavel.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

final class FreePorts {
  private FreePorts() {}

  /** The first of a cluster's ports, all free, and below those that outgoing connections take. */
  static int range() {
    return ThreadLocalRandom.current()
        .ints(100, 10_000, 20_000)
        .filter(first -> IntStream.range(first, first + Ports.RANGE).allMatch(FreePorts::isFree))
        .findFirst()
        .orElseThrow();
  }

  static ServerSocket occupy(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }

  private static boolean isFree(int port) {
    try (ServerSocket _ = occupy(port)) {
      return true;
    } catch (IOException busy) {
      return false;
    }
  }
}
