package gavel.cli;

import gavel.gateway.CertificateFiles;
import gavel.gateway.SessionTickets;
import gavel.gateway.admission.Capacity;
import gavel.gateway.admission.Limits;
import gavel.gateway.auth.IdentityProvider;
import gavel.gateway.config.Balancer;
import gavel.gateway.config.GatewayConfig;
import gavel.ports.Deadlines;
import gavel.ports.ObjectStore;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of a node that clients connect to: a gateway or a broadcaster. */
final class FrontOptions {
  private static final int MAX_DRAIN_SECONDS = (int) (Deadlines.LONGEST_DRAIN / 1000);

  @Option(
      names = "--name",
      description =
          "A name of its own, for leases, logs and metrics. Default: HOST:PORT and a mark of the machine.")
  @Nullable String givenName;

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

  @Mixin CellOption cell;
  @Mixin RegionOption region;

  @Option(
      names = "--lanes",
      paramLabel = "N",
      description =
          "Threads that serve clients: one fewer than the cores, but two on two unless --listen is on a TUN or TAP device.")
  @Nullable Integer lanes;

  @Option(
      names = "--max-connections",
      paramLabel = "N",
      description = "Open client sockets: as many as the process has files and memory for.")
  int connections = Limits.DEFAULT.connections();

  @ArgGroup(exclusive = false)
  @Nullable Tls tls;

  @Mixin HttpOptions http;

  @Option(
      names = "--identity-provider",
      paramLabel = IdentityProvider.SYNTAX,
      defaultValue = "${env:GAVEL_IDENTITY_PROVIDER}",
      description =
          "Also accept a house's tokens from its own identity provider. Repeatable: "
              + "the ids of a house's later issuers begin with 'ISSUER|', or with ids=PREFIX. Only a provider with staff=yes can sign staff in. The other settings are audience-claim and claim-prefix.")
  List<String> providers = new ArrayList<>();

  @Option(
      names = "--advertise",
      paramLabel = "URL",
      description =
          "Where clients reach it, or its cell's balancer, so that they can be steered here.")
  @Nullable URI advertise;

  @Option(names = "--no-warm-up", description = "Load and compile code only when it is needed.")
  boolean noWarmUp;

  @Option(
      names = "--drain-seconds",
      paramLabel = "N",
      description = "On SIGTERM, fail /readyz and go on serving for this long.")
  int drainSeconds = Balancer.DRAIN_SECONDS;

  @Option(
      names = "--no-balancer",
      description = "Clients connect directly, so let lots close at once, and stop with no drain.")
  boolean noBalancer;

  @Option(
      names = "--balancer",
      split = ",",
      paramLabel = "ADDRESS[/BITS]",
      description = "Whose X-Forwarded-For or PROXY header is believed: by default nobody's.")
  List<String> balancers = new ArrayList<>();

  @Option(
      names = "--checks",
      paramLabel = "HOST:PORT",
      description =
          "Also serve /healthz and /readyz here, for the balancer, in plain HTTP and ahead of any crowd.")
  @Nullable InetSocketAddress checks;

  @Option(
      names = "--probes",
      paramLabel = "HOST:PORT",
      description =
          "And here, for a kubelet, whose probes must not pass for the balancer's checks.")
  @Nullable InetSocketAddress probes;

  static final class Tls {
    @Option(
        names = "--tls-cert",
        required = true,
        paramLabel = "FILE",
        description = "Serve HTTPS with this PEM certificate chain, and any that replaces it.")
    Path certificate;

    @Option(
        names = "--tls-key",
        required = true,
        paramLabel = "FILE",
        description = "Its PEM key, in PKCS#8.")
    Path key;
  }

  /** How many places it is to have. */
  int connections() {
    int most = Capacity.MACHINE.mostPlaces();
    if (connections > most) {
      LoggerFactory.getLogger("Node")
          .atWarn()
          .addKeyValue("max_connections", most)
          .log("the limit on open files allows fewer connections than --max-connections");
      connections = most;
    }
    return connections;
  }

  /** Checks the options and warms up. The other arguments are as in {@link GatewayConfig}. */
  GatewayConfig prepare(
      Limits limits,
      SignInOptions signIn,
      boolean demo,
      List<String> peers,
      @Nullable ObjectStore photographs)
      throws IOException, InterruptedException {
    if (drainSeconds < 0 || drainSeconds > MAX_DRAIN_SECONDS) {
      throw new CommandFailure("--drain-seconds must be from 0 to " + MAX_DRAIN_SECONDS);
    }
    String name = givenName != null ? givenName : GatewayName.onThisMachine(listen);
    if (!noWarmUp) {
      EagerClasses.initialiseInSpareTime();
    }
    Secrets secrets = node.secrets();
    List<IdentityProvider> trusted = providers.stream().map(IdentityProvider::parse).toList();
    var config =
        new GatewayConfig(
            name,
            cell.name(),
            region.name(),
            url(),
            listen,
            ledgers,
            secrets.cluster(),
            secrets.pinnedCluster(),
            secrets.token(),
            trusted,
            signIn.read(trusted, peers),
            lanes != null ? lanes : DefaultLanes.at(listen),
            tls(secrets),
            !http.exposes(listen),
            demo,
            peers,
            limits,
            balancer(),
            photographs);
    return config;
  }

  private String url() {
    if (advertise == null) {
      return "";
    }
    String origin = advertise.getScheme() + "://" + advertise.getRawAuthority();
    if (!origin.matches("https?://[^@]+")
        || advertise.getHost() == null
        || !List.of(origin, origin + "/").contains(advertise.toString())) {
      throw new CommandFailure(
          "--advertise takes a URL with no path, such as https://bid1.example.com");
    }
    return origin;
  }

  private Balancer balancer() {
    Balancer usual =
        noBalancer ? Balancer.NONE : Balancer.drainingFor(Duration.ofSeconds(drainSeconds));
    try {
      return (balancers.isEmpty() ? usual : usual.at(balancers)).checking(checks).probing(probes);
    } catch (IllegalArgumentException e) {
      throw new CommandFailure("--balancer: " + e.getMessage());
    }
  }

  private @Nullable Supplier<SslContext> tls(Secrets secrets) throws IOException {
    Supplier<SslContext> certified = certified(secrets);
    return certified == null
        ? null
        : new SessionTickets(certified, secrets.cluster(), InstantSource.system());
  }

  private @Nullable Supplier<SslContext> certified(Secrets secrets) throws IOException {
    if (tls != null) {
      if (http.plain || !http.names.isEmpty()) {
        throw new CommandFailure("--tls-cert goes with neither --plain-http nor --tls-name");
      }
      return CertificateFiles.watch(tls.certificate, tls.key);
    }
    SslContext issued = http.tls(listen, secrets);
    return issued == null ? null : () -> issued;
  }
}
