package gavel.cli;

import gavel.gateway.Gateway;
import gavel.gateway.GatewayConfig;
import gavel.gateway.Limits;
import gavel.gateway.auth.IdentityProvider;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "gateway",
    description = "Runs one gateway in the foreground.",
    footer = NodeOptions.FOOTER)
final class GatewayCommand implements Callable<Integer> {
  @Option(names = "--name", description = "Its name in logs and metrics.")
  String name = "gateway";

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      defaultValue = Addresses.LOOPBACK + ":8080",
      description = "Where clients connect.")
  InetSocketAddress listen;

  @Option(
      names = "--ledger",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Some ledger nodes. The rest are learnt from them.")
  List<String> ledgers;

  @Mixin NodeOptions node;

  @Option(names = "--lanes", paramLabel = "N", description = "Threads that serve clients.")
  int lanes = Runtime.getRuntime().availableProcessors();

  @Option(names = "--max-connections", paramLabel = "N", description = "Open client sockets.")
  int connections = Limits.DEFAULT.connections();

  @ArgGroup(exclusive = false)
  @Nullable Tls tls;

  @Option(
      names = "--identity-provider",
      paramLabel = "HOUSE,ISSUER,AUDIENCE,JWKS_URL",
      description = "Also accept a house's tokens from its own identity provider. Repeatable.")
  List<String> providers = new ArrayList<>();

  @Option(names = "--demo", description = "Let anyone sign in to the demo sales.")
  boolean demo;

  @Option(
      names = "--peer",
      split = ",",
      paramLabel = "URL",
      description = "All gateways, for the demo's links.")
  List<String> peers = new ArrayList<>();

  @Option(names = "--no-warm-up", description = "Listen at once, without rehearsing a storm.")
  boolean noWarmUp;

  static final class Tls {
    @Option(
        names = "--tls-cert",
        required = true,
        paramLabel = "FILE",
        description = "Serve HTTPS with this PEM certificate chain.")
    Path certificate;

    @Option(
        names = "--tls-key",
        required = true,
        paramLabel = "FILE",
        description = "Its PEM key, in PKCS#8.")
    Path key;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Secrets secrets = node.secrets();
    var config =
        new GatewayConfig(
            name,
            listen,
            ledgers,
            secrets.cluster(),
            secrets.token(),
            providers.stream().map(IdentityProvider::parse).toList(),
            lanes,
            tls == null ? null : new GatewayConfig.Tls(tls.certificate, tls.key),
            demo,
            peers,
            Limits.DEFAULT.withConnections(connections),
            !noWarmUp);
    Ports.requireFree(listen);
    if (tls == null && !listen.getAddress().isLoopbackAddress()) {
      LoggerFactory.getLogger("Node")
          .warn(
              "tokens cross the network in the clear; give --tls-cert, or put a TLS proxy in front");
    }
    return NodeOptions.serve(name, Gateway.start(config));
  }
}
