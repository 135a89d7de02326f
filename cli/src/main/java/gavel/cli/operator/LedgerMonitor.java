package gavel.cli.operator;

import com.sun.net.httpserver.Authenticator;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpPrincipal;
import com.sun.net.httpserver.HttpsConfigurator;
import gavel.gateway.auth.MetricsToken;
import gavel.protocol.directory.NodeStatus;
import gavel.protocol.directory.ReplicaStatus;
import io.prometheus.metrics.exporter.httpserver.HTTPServer;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** A ledger node's {@code /metrics}, {@code /healthz} and {@code /readyz}. */
public final class LedgerMonitor implements AutoCloseable {
  private static final long PATIENCE_SECONDS = 2;

  static {
    // Anyone may connect, and each connection takes up to 120 KB of the ledger's heap. The JDK's
    // server takes its limits only as system properties.
    System.setProperty("jdk.httpserver.maxConnections", "256");
    System.setProperty("sun.net.httpserver.maxReqHeaderSize", Integer.toString(16 << 10));
    System.setProperty("sun.net.httpserver.maxReqTime", "5");
    System.setProperty("sun.net.httpserver.maxRspTime", "30");
  }

  /** One look at the node. */
  public record Sample(NodeStatus status, boolean ready) {}

  /** Takes a sample on the node's own thread. */
  public interface Source {
    CompletableFuture<Sample> ask();
  }

  private final Source source;
  private final HTTPServer server;

  /** Without a token, anyone may read the metrics. */
  public LedgerMonitor(
      InetSocketAddress address,
      @Nullable SSLContext tls,
      @Nullable MetricsToken token,
      Source source)
      throws IOException {
    this.source = source;
    PrometheusRegistry registry = new PrometheusRegistry();
    registry.register((MultiCollector) () -> metrics(sample().orElseThrow()));
    HTTPServer.Builder builder = HTTPServer.builder();
    if (tls != null) {
      builder.httpsConfigurator(new HttpsConfigurator(tls));
    }
    if (token != null) {
      builder.authenticator(new Guard(token));
    }
    try {
      server =
          builder
              .inetAddress(address.getAddress())
              .port(address.getPort())
              .executorService(Executors.newVirtualThreadPerTaskExecutor())
              .registry(registry)
              .defaultHandler(this::check)
              .buildAndStart();
    } catch (IOException e) {
      throw new IOException("cannot serve metrics on " + address + ": " + e.getMessage(), e);
    }
  }

  /** Lets anyone at the health checks, and only the token's holder at anything else. */
  private static final class Guard extends Authenticator {
    private final MetricsToken token;

    Guard(MetricsToken token) {
      this.token = token;
    }

    @Override
    public Result authenticate(HttpExchange exchange) {
      if (List.of("/healthz", "/readyz").contains(exchange.getRequestURI().getPath())
          || token.isIn(exchange.getRequestHeaders().getFirst("Authorization"))) {
        return new Success(new HttpPrincipal("monitor", "gavel"));
      }
      exchange.getResponseHeaders().set("WWW-Authenticate", "Bearer");
      return new Retry(401);
    }
  }

  int port() {
    return server.getPort();
  }

  /** Empty if the node's loop is stuck. */
  private Optional<Sample> sample() {
    return source
        .ask()
        .thenApply(Optional::of)
        .completeOnTimeout(Optional.empty(), PATIENCE_SECONDS, TimeUnit.SECONDS)
        .join();
  }

  private void check(HttpExchange exchange) throws IOException {
    try (exchange) {
      int status =
          switch (exchange.getRequestURI().getPath()) {
            case "/healthz" -> sample().isPresent() ? 200 : 503;
            case "/readyz" -> sample().filter(Sample::ready).isPresent() ? 200 : 503;
            default -> 404;
          };
      exchange.sendResponseHeaders(status, -1);
    }
  }

  private static MetricSnapshots metrics(Sample sample) {
    List<ReplicaStatus> all = sample.status.getReplicasList();
    List<ReplicaStatus> owned = all.stream().filter(ReplicaStatus::getOwner).toList();
    var commands =
        CounterSnapshot.builder().name("gavel_shard_commands").help("Commands applied here");
    for (ReplicaStatus replica : all) {
      commands.dataPoint(
          CounterDataPointSnapshot.builder()
              .labels(shard(replica))
              .value((double) replica.getCommands())
              .build());
    }
    return MetricSnapshots.of(
        commands.build(),
        gauge("ledger_ready", "Whether /readyz succeeds", sample.ready ? 1 : 0),
        gauge("directory_revision", "Of this node's copy", sample.status.getRevision()),
        gauge("owner", "Whether this node owns the shard", all, r -> r.getOwner() ? 1 : 0),
        gauge("proven", "Whether this replica is proven", all, r -> r.getProven() ? 1 : 0),
        gauge("token", "The highest fencing token seen", all, ReplicaStatus::getToken),
        gauge("applied_index", "The last log entry applied", all, ReplicaStatus::getApplied),
        gauge("open_lots", "Lots not yet closed", owned, ReplicaStatus::getOpenLots),
        gauge("unsettled_lots", "Closes not yet booked", owned, ReplicaStatus::getUnsettledLots),
        gauge(
            "lag_entries",
            "Committed entries that the slowest member lacks",
            owned,
            r -> r.getPeersList().stream().mapToLong(ReplicaStatus.Peer::getLag).max().orElse(0)),
        gauge(
            "members_missing",
            "Members that are silent or unproven",
            owned,
            r -> r.getPeersList().stream().filter(p -> !p.getActive() || !p.getProven()).count()));
  }

  private static GaugeSnapshot gauge(String name, String help, long value) {
    return GaugeSnapshot.builder()
        .name("gavel_" + name)
        .help(help)
        .dataPoint(GaugeDataPointSnapshot.builder().value((double) value).build())
        .build();
  }

  private static GaugeSnapshot gauge(
      String name, String help, List<ReplicaStatus> replicas, ToLongFunction<ReplicaStatus> value) {
    var gauge = GaugeSnapshot.builder().name("gavel_shard_" + name).help(help);
    for (ReplicaStatus replica : replicas) {
      gauge.dataPoint(
          GaugeDataPointSnapshot.builder()
              .labels(shard(replica))
              .value((double) value.applyAsLong(replica))
              .build());
    }
    return gauge.build();
  }

  private static Labels shard(ReplicaStatus replica) {
    return Labels.of("shard", Integer.toString(replica.getShard()));
  }

  @Override
  public void close() {
    server.close();
  }
}
