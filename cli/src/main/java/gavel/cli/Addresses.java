package gavel.cli;

import java.net.InetSocketAddress;
import java.net.URI;
import picocli.CommandLine.TypeConversionException;

/** Addresses written as host:port. */
final class Addresses {
  static final String LOOPBACK = "127.0.0.1";

  private Addresses() {}

  static InetSocketAddress parse(String text) {
    URI uri = URI.create("tcp://" + text);
    return new InetSocketAddress(uri.getHost(), uri.getPort());
  }

  static InetSocketAddress convert(String text) {
    InetSocketAddress address;
    try {
      address = parse(text);
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException("'" + text + "' is not HOST:PORT");
    }
    if (address.isUnresolved()) {
      throw new TypeConversionException("the host of '" + text + "' is unknown");
    }
    return address;
  }
}
