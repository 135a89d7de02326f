package gavel.load.worker;

import gavel.client.LotStream;
import gavel.load.wire.Network;
import gavel.load.wire.StreamSocket;
import java.util.ArrayList;
import java.util.List;

/**
 * A device's search for a gateway after losing its own. As in the bundled clients, an attempt that
 * is slow to open is joined by one or two more, and the first to open is kept.
 */
final class Redial {
  private static final long HEAD_START_MICROS = LotStream.HEAD_START.toNanos() / 1000;
  private static final long TIMEOUT_MICROS = LotStream.DIAL_TIMEOUT.toNanos() / 1000;

  private final Device device;
  private final Network network;
  private final List<Attempt> opening = new ArrayList<>();
  private final List<Integer> tried = new ArrayList<>();
  private int last;
  private int dialled;

  /** Timers cannot be cancelled, so only the one with this number acts. */
  private int plan;

  private Redial(Device device) {
    this.device = device;
    network = device.network;
    last = device.gateway;
  }

  static void start(Device device) {
    new Redial(device).dialAfter(0);
  }

  private void dialAfter(long micros) {
    int planned = ++plan;
    Runnable dial =
        () -> {
          if (plan == planned) {
            dial();
          }
        };
    network.reactor().at(network.backoff(dialled + 1) + micros, dial);
  }

  private void dial() {
    if (opening.size() >= LotStream.mostDials(network.gateways().size())) {
      return;
    }
    if (tried.size() + 1 >= network.gateways().size()) {
      tried.clear();
    }
    tried.add(last);
    last = network.another(tried);
    dialled++;
    opening.add(new Attempt(last));
    dialAfter(HEAD_START_MICROS);
  }

  private final class Attempt implements StreamSocket.Listener {
    private final int gateway;
    private final StreamSocket socket;

    Attempt(int gateway) {
      this.gateway = gateway;
      socket = device.dial(gateway, this);
      network.reactor().at(network.reactor().now() + TIMEOUT_MICROS, this::timeOut);
    }

    private void timeOut() {
      if (opening.remove(this)) {
        socket.close();
        dialAfter(0);
      }
    }

    @Override
    public void opened() {
      plan++;
      opening.remove(this);
      opening.forEach(other -> other.socket.close());
      opening.clear();
      device.adopt(socket, gateway);
    }

    @Override
    public void message(byte[] data, int from, int to) {
      device.message(data, from, to);
    }

    @Override
    public void lost() {
      if (opening.remove(this)) {
        dialAfter(0);
      } else {
        device.lost();
      }
    }
  }
}
