package gavel.gateway.config;

import gavel.ports.Deadlines;
import io.netty.handler.ipfilter.IpFilterRuleType;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The balancer in front of a gateway.
 *
 * @param joining until it sends clients to a gateway that has become ready
 * @param draining until it sends no more to one that is stopping
 * @param networks where it is, so that its word on who a client is can be taken
 * @param checks where it asks for {@code /readyz}, if not on the clients' port
 * @param probes where a supervisor such as a kubelet does, whose checks say nothing of the balancer
 */
public record Balancer(
    Duration joining,
    Duration draining,
    List<IpSubnetFilterRule> networks,
    @Nullable InetSocketAddress checks,
    @Nullable InetSocketAddress probes) {
  public static final int DRAIN_SECONDS = (int) (Deadlines.DRAIN / 1000);

  /** Clients connect directly. */
  public static final Balancer NONE =
      new Balancer(Duration.ZERO, Duration.ZERO, List.of(), null, null);

  /** One whose word on its clients is not taken until it is given its addresses. */
  public static Balancer drainingFor(Duration draining) {
    return new Balancer(Duration.ofSeconds(60), draining, List.of(), null, null);
  }

  /** Each is an address, with or without the length of a prefix. */
  public Balancer at(List<String> addresses) {
    return new Balancer(
        joining, draining, addresses.stream().map(Balancer::network).toList(), checks, probes);
  }

  public Balancer checking(@Nullable InetSocketAddress address) {
    return new Balancer(joining, draining, networks, address, probes);
  }

  public Balancer probing(@Nullable InetSocketAddress address) {
    return new Balancer(joining, draining, networks, checks, address);
  }

  private static IpSubnetFilterRule network(String text) {
    String[] parts = text.split("/", 2);
    try {
      InetAddress address = InetAddress.ofLiteral(parts[0]);
      int bits = parts.length > 1 ? Integer.parseInt(parts[1]) : 8 * address.getAddress().length;
      return new IpSubnetFilterRule(address, bits, IpFilterRuleType.ACCEPT);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(text + " is not an IP address, or one with /BITS", e);
    }
  }

  public boolean isAt(InetSocketAddress peer) {
    return networks.stream().anyMatch(network -> network.matches(peer));
  }
}
