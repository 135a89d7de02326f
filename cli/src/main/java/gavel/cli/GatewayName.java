package gavel.cli;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;

/**
 * A gateway's default name. Gateways of one name answer for each other's sickness, so it must
 * differ between cloned machines, and stay the same across restarts.
 */
final class GatewayName {
  private static final Path HOST_NAME = Path.of("/proc/sys/kernel/hostname");

  private GatewayName() {}

  static String onThisMachine(InetSocketAddress listen) throws IOException {
    return of(Files.readString(HOST_NAME).strip(), firstHardwareAddress(), listen);
  }

  static String of(String host, byte[] hardwareAddress, InetSocketAddress listen) {
    int mark = (Arrays.toString(hardwareAddress) + listen.getHostString()).hashCode();
    return "%s:%s-%08x".formatted(host, listen.getPort(), mark);
  }

  private static byte[] firstHardwareAddress() throws IOException {
    var byIndex = Comparator.comparingInt(NetworkInterface::getIndex);
    for (NetworkInterface each : NetworkInterface.networkInterfaces().sorted(byIndex).toList()) {
      byte[] address = each.getHardwareAddress();
      if (address != null) {
        return address;
      }
    }
    return new byte[0];
  }
}
