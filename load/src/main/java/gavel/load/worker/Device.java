package gavel.load.worker;

import gavel.client.Backoff;
import gavel.load.wire.Reactor;
import gavel.load.wire.StreamSocket;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** A simulated device's stream, which moves to another gateway when its connection is lost. */
abstract class Device implements StreamSocket.Listener {
  /** What all the devices of a worker share. */
  record Network(
      Reactor reactor,
      List<InetSocketAddress> gateways,
      Messages messages,
      SplittableRandom random) {

    long backoff(int failures) {
      return reactor.now() + Backoff.DEFAULT.after(failures, random).toNanos() / 1000;
    }

    /** Any gateway but the given one, unless it is the only one. */
    int another(int gateway) {
      return (gateway + 1 + random.nextInt(Math.max(1, gateways.size() - 1))) % gateways.size();
    }
  }

  final Network network;
  int gateway;
  private final int receiveBuffer;
  private @Nullable StreamSocket socket;
  private int failures;

  Device(Network network, int gateway, int receiveBuffer) {
    this.network = network;
    this.gateway = gateway;
    this.receiveBuffer = receiveBuffer;
  }

  abstract void onOpen();

  abstract void onMessage(Messages.Message message);

  abstract void onLoss();

  boolean reconnects() {
    return true;
  }

  final void connect() {
    socket =
        StreamSocket.open(network.reactor(), network.gateways().get(gateway), receiveBuffer, this);
  }

  final boolean isOpen() {
    return socket != null && socket.isOpen();
  }

  final void send(String json) {
    if (socket != null) {
      socket.send(json);
    }
  }

  final void setReading(boolean reading) {
    if (socket != null) {
      socket.setReading(reading);
    }
  }

  /** Drops the connection, as a lost signal would. */
  final void drop() {
    if (socket != null) {
      socket.fail();
    }
  }

  @Override
  public final void opened() {
    failures = 0;
    onOpen();
  }

  @Override
  public final void message(byte[] data, int from, int to) {
    onMessage(network.messages().read(data, from, to));
  }

  @Override
  public final void lost() {
    socket = null;
    onLoss();
    if (reconnects()) {
      gateway = network.another(gateway);
      network.reactor().at(network.backoff(++failures), this::connect);
    }
  }
}
