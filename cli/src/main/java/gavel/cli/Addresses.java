package gavel.cli;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

/** Addresses written as host:port. */
public final class Addresses {
  public static final String LOOPBACK = "127.0.0.1";

  /** Compose and Swarm put underscores in names, which a URI does not allow. */
  private static final Pattern FORM = Pattern.compile("([\\w.-]+|\\[[\\w:.%]+]):(\\d{1,5})");

  /** Debian's /etc/hosts gives it for the machine's own name. */
  private static final String OWN_NAME = "127.0.1.1";

  private Addresses() {}

  /** Checks the form alone, since another node's name may not resolve yet. */
  static InetSocketAddress check(String text) {
    Matcher parts = FORM.matcher(text);
    if (!parts.matches() || Integer.parseInt(parts.group(2)) > 65_535) {
      throw new CommandFailure("'" + text + "' is not HOST:PORT");
    }
    return InetSocketAddress.createUnresolved(parts.group(1), Integer.parseInt(parts.group(2)));
  }

  static InetSocketAddress parse(String text) {
    InetSocketAddress written = check(text);
    var address = new InetSocketAddress(written.getHostString(), written.getPort());
    if (address.isUnresolved()) {
      throw new CommandFailure("the host of '" + text + "' is unknown");
    }
    return address;
  }

  /** A name that does not resolve is not. */
  public static boolean isLoopback(String text) {
    InetAddress host = new InetSocketAddress(check(text).getHostString(), 0).getAddress();
    return host != null && host.isLoopbackAddress();
  }

  /** Reads an option that says where to listen. */
  static InetSocketAddress convert(String text) {
    try {
      return reachable(parse(text));
    } catch (CommandFailure e) {
      throw new TypeConversionException(e.getMessage());
    }
  }

  static InetSocketAddress reachable(InetSocketAddress listen) {
    String host = listen.getHostString();
    if (listen.getAddress().getHostAddress().equals(OWN_NAME) && !host.equals(OWN_NAME)) {
      throw new CommandFailure(
          "%s is %s on this machine, where no other can reach it; listen on 0.0.0.0, on a network address, or on localhost"
              .formatted(host, OWN_NAME));
    }
    return listen;
  }

  public static String format(InetSocketAddress address) {
    return NetUtil.toSocketAddressString(address.getHostString(), address.getPort());
  }
}
