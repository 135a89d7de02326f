package gavel.cli;

import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.net.URI;
import picocli.CommandLine.TypeConversionException;

/** Addresses written as host:port. */
final class Addresses {
  static final String LOOPBACK = "127.0.0.1";

  private Addresses() {}

  /** Checks the form alone, since another node's name may not resolve yet. */
  static InetSocketAddress check(String text) {
    try {
      URI uri = URI.create("tcp://" + text);
      return InetSocketAddress.createUnresolved(uri.getHost(), uri.getPort());
    } catch (IllegalArgumentException e) {
      throw new CommandFailure("'" + text + "' is not HOST:PORT", e);
    }
  }

  static InetSocketAddress parse(String text) {
    InetSocketAddress written = check(text);
    var address = new InetSocketAddress(written.getHostString(), written.getPort());
    if (address.isUnresolved()) {
      throw new CommandFailure("the host of '" + text + "' is unknown");
    }
    return address;
  }

  static InetSocketAddress convert(String text) {
    try {
      return parse(text);
    } catch (CommandFailure e) {
      throw new TypeConversionException(e.getMessage());
    }
  }

  static String format(InetSocketAddress address) {
    return NetUtil.toSocketAddressString(address.getHostString(), address.getPort());
  }
}
