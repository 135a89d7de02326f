package gavel.transport;

import gavel.ports.Link;
import gavel.protocol.wire.Message;

/**
 * Dials a ledger's own advertised address, again and again. Peers tell namesakes apart by their
 * addresses, so of two with one address, the one to which it does not lead must find out by itself.
 * The dial ends once the listener has proved the secret, so no link opens.
 */
final class AddressCheck implements Link.Listener {
  private static final long EVERY_NANOS = 3_000_000_000L;

  private final NettyNetwork network;
  private final Runnable onNamesake;

  AddressCheck(NettyNetwork network, Runnable onNamesake) {
    this.network = network;
    this.onNamesake = onNamesake;
  }

  void dial() {
    if (!network.isClosed()) {
      network.dial(network.self().address(), this);
    }
  }

  void answered(Handshake.Peer peer) {
    if (peer.name().equals(network.self().name()) && peer.process() != network.process()) {
      onNamesake.run();
    }
  }

  @Override
  public void opened(Link link) {}

  @Override
  public void received(Link link, Message message) {}

  @Override
  public void closed(Link link) {
    network.loop().schedule(EVERY_NANOS, this::dial);
  }
}
