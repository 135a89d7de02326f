package gavel.cli;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;

/** How many lanes a gateway has unless it is told. See journal/weak-gateways.md. */
final class DefaultLanes {
  private DefaultLanes() {}

  static int at(InetSocketAddress listen) throws IOException {
    return of(Runtime.getRuntime().availableProcessors(), isTunnelled(listen));
  }

  /**
   * A spare core takes the network's work. Of two cores that is too much to leave for the kernel,
   * but a process that carries the packets needs it all.
   */
  static int of(int cores, boolean tunnelled) {
    return cores == 2 && !tunnelled ? 2 : Math.max(1, cores - 1);
  }

  /** Whether the address is on a TUN or TAP device. */
  private static boolean isTunnelled(InetSocketAddress listen) throws IOException {
    return NetworkInterface.networkInterfaces()
        .filter(device -> device.inetAddresses().anyMatch(it -> it.equals(listen.getAddress())))
        .anyMatch(device -> Files.exists(Path.of("/sys/class/net", device.getName(), "tun_flags")));
  }
}
