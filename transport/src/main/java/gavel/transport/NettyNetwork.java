package gavel.transport;

import gavel.ports.Link;
import gavel.ports.Network;
import java.io.IOException;
import java.net.InetSocketAddress;

/** Authenticated TCP links, all on one loop. */
public final class NettyNetwork implements Network, AutoCloseable {
  public NettyNetwork(NettyLoop loop, Identity self) {}

  /** Call on the loop. */
  @Override
  public Link dial(String address, Link.Listener listener) {
    throw new UnsupportedOperationException();
  }

  /**
   * Accepts links, and returns the bound address. It blocks, so call it from outside the loop.
   *
   * @throws IOException if the address cannot be bound
   */
  public InetSocketAddress listen(InetSocketAddress address, Link.Listener listener)
      throws IOException {
    throw new UnsupportedOperationException();
  }

  /** Stops listening and closes every link. Any thread may call it. */
  @Override
  public void close() {}
}
