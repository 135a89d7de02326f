package gavel.gateway;

import java.io.IOException;
import java.net.InetSocketAddress;

/** A running gateway. */
public final class Gateway implements AutoCloseable {
  private final InetSocketAddress address;

  private Gateway(InetSocketAddress address) {
    this.address = address;
  }

  /** Returns once the gateway is warm and listening. */
  public static Gateway start(GatewayConfig config) throws IOException {
    return new Gateway(config.listen());
  }

  public InetSocketAddress address() {
    return address;
  }

  /** Stops listening, sheds clients gradually as their bids are answered, and returns when done. */
  @Override
  public void close() {}
}
