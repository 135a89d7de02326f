package gavel.load.worker;

import gavel.load.wire.Messages;
import gavel.load.wire.Network;
import gavel.load.wire.StreamSocket;
import org.jspecify.annotations.Nullable;

/** A simulated device's stream, which moves to another gateway when its connection is lost. */
abstract class Device implements StreamSocket.Listener {
  final Network network;
  int gateway;
  long listeningSince;
  private final int receiveBuffer;
  private @Nullable StreamSocket socket;
  private boolean reading = true;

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

  public final int gateway() {
    return gateway;
  }

  public final void connect() {
    listeningSince = network.reactor().now();
    socket = dial(gateway, this);
  }

  final StreamSocket dial(int gateway, StreamSocket.Listener listener) {
    return StreamSocket.open(
        network.reactor(), network.gateways().get(gateway), receiveBuffer, listener);
  }

  /** Takes an open connection in place of one that was lost. */
  final void adopt(StreamSocket open, int through) {
    socket = open;
    gateway = through;
    listeningSince = network.reactor().now();
    reading = true;
    onOpen();
  }

  final boolean isOpen() {
    return socket != null && socket.isOpen();
  }

  /** Whether it would notice if its gateway spoke. */
  final boolean isListening() {
    return socket != null && reading;
  }

  final void send(String json) {
    if (socket != null) {
      socket.send(json);
    }
  }

  final void send(Sending sending, String json) {
    if (socket != null) {
      socket.send(json);
      socket.whenWritten(sending::written);
    }
  }

  public final void setReading(boolean reading) {
    if (socket != null) {
      this.reading = reading;
      listeningSince = network.reactor().now();
      socket.setReading(reading);
    }
  }

  /** Drops the connection, as a lost signal would. */
  public final void drop() {
    if (socket != null) {
      socket.fail();
    }
  }

  @Override
  public final void opened() {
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
      Redial.start(this);
    }
  }
}
