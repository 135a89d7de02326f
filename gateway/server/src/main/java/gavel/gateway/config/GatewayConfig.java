package gavel.gateway.config;

import static java.util.stream.Collectors.toUnmodifiableSet;

import gavel.gateway.admission.Limits;
import gavel.gateway.auth.IdentityProvider;
import gavel.gateway.auth.SelfMade;
import gavel.ports.Link;
import gavel.ports.ObjectStore;
import gavel.ports.OwnCluster;
import gavel.transport.Identity;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a gateway or a broadcaster needs to start.
 *
 * @param cell that of the ledger nodes at which it is at home, or "" for all
 * @param region that in which it runs, or ""
 * @param url where steered clients reach it, or "" if none are to be sent
 * @param listen where clients connect; port 0 picks a free one
 * @param ledgers host:port of some ledger nodes, from which the rest are learnt
 * @param clusterSecrets authenticate links to ledgers; the first is current
 * @param pinnedCluster the id of the cluster to serve, or "" for the one that the ledgers are in
 * @param tokenSecrets verify the tokens that gateways issue; the first signs new ones
 * @param providers the houses' own identity providers
 * @param signIns the houses to which anyone may sign in
 * @param lanes threads, each with its own clients and its own links to ledgers
 * @param tls asked for each new connection; null for plain HTTP
 * @param openMetrics whether metrics can be read without their token
 * @param demo whether anyone may sign in to the demo sale
 * @param peers the URLs of all gateways, for the demo page
 * @param photographs the store that all gateways share, if they keep any
 */
public record GatewayConfig(
    String name,
    String cell,
    String region,
    String url,
    InetSocketAddress listen,
    List<String> ledgers,
    List<String> clusterSecrets,
    String pinnedCluster,
    List<String> tokenSecrets,
    List<IdentityProvider> providers,
    List<HouseSignIn> signIns,
    int lanes,
    @Nullable Supplier<SslContext> tls,
    boolean openMetrics,
    boolean demo,
    List<String> peers,
    Limits limits,
    Balancer balancer,
    @Nullable ObjectStore photographs) {

  public GatewayConfig {
    if (lanes < 1) {
      throw new IllegalArgumentException("a gateway needs at least one lane");
    }
  }

  /** The bidders who can sign themselves up. */
  public SelfMade selfMade() {
    return new SelfMade(
        signIns.stream()
            .filter(it -> it.method() instanceof HouseSignIn.ByProvider)
            .map(HouseSignIn::house)
            .collect(toUnmodifiableSet()));
  }

  /** How it introduces itself to ledger nodes. */
  public Identity identity() {
    return new Identity(name, Link.Role.GATEWAY, "", clusterSecrets, new OwnCluster(pinnedCluster));
  }
}
