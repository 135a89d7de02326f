package gavel.load.worker;

import gavel.client.LotStream;
import gavel.load.wire.Network;
import gavel.load.wire.Say;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Takes a worker's watchers off a silent gateway, at the times when the bundled clients would
 * leave. One watcher pings for all on its gateway, so a quiet spell costs the gateway next to
 * nothing.
 */
final class GatewayLiveness {
  private static final Duration CHECK_EVERY = Duration.ofMillis(100);
  private static final long CHECK_MICROS = CHECK_EVERY.toNanos() / 1000;
  private static final long QUIET_CHECKS = LotStream.QUIET.dividedBy(CHECK_EVERY);
  private static final long SILENT_CHECKS = LotStream.SILENCE.dividedBy(CHECK_EVERY);
  private static final long HEAD_START_MICROS = LotStream.HEAD_START.toNanos() / 1000;

  private final Network network;
  private final List<? extends Device> devices;

  /**
   * For each gateway. Counted in checks, so that the worker's own pause is not taken for silence.
   */
  private final int[] quiet;

  GatewayLiveness(Network network, List<? extends Device> devices) {
    this.network = network;
    this.devices = devices;
    quiet = new int[network.gateways().size()];
  }

  void heard(int gateway) {
    quiet[gateway] = 0;
  }

  long silentMicros(int gateway) {
    return quiet[gateway] >= SILENT_CHECKS ? quiet[gateway] * CHECK_MICROS : 0;
  }

  /** Checks now, and from now on. */
  void check() {
    long now = network.reactor().now();
    Arrays.setAll(quiet, gateway -> quiet[gateway] + 1);
    pingOrLeave(now);
    network.reactor().at(now + CHECK_MICROS, this::check);
  }

  private void pingOrLeave(long now) {
    BitSet pinged = new BitSet();
    for (Device device : devices) {
      int gateway = device.gateway;
      if (quiet[gateway] < QUIET_CHECKS || !device.isListening()) {
        continue;
      }
      if (quiet[gateway] >= SILENT_CHECKS && now - device.listeningSince >= HEAD_START_MICROS) {
        device.drop();
      } else if (!pinged.get(gateway) && device.isOpen()) {
        pinged.set(gateway);
        device.send(Say.PING);
      }
    }
  }
}
