package gavel.cli;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

final class FreePorts {
  private static final List<ServerSocket> CLAIMS = new ArrayList<>();

  private FreePorts() {}

  /**
   * The first of a cluster's ports, all free, and below those that outgoing connections take. The
   * last one, which only a fiftieth ledger would need, is held to keep other test runs out.
   */
  static synchronized int range() throws IOException {
    for (int first = 10_000; first < 32_000; first += Ports.RANGE) {
      try {
        CLAIMS.add(occupy(first + Ports.RANGE - 1));
      } catch (BindException claimed) {
        continue;
      }
      if (IntStream.range(first, first + Ports.RANGE - 1).allMatch(FreePorts::isFree)) {
        return first;
      }
    }
    throw new BindException("no range of ports is free");
  }

  static ServerSocket occupy(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }

  static boolean isFree(int port) {
    try (ServerSocket _ = occupy(port)) {
      return true;
    } catch (IOException busy) {
      return false;
    }
  }
}
