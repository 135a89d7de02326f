package gavel.cli.operator;

import gavel.accounts.HttpPort;
import gavel.gateway.Metrics;
import gavel.gateway.auth.MetricsToken;
import gavel.protocol.directory.NodeStatus;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A ledger node's {@code /metrics}, {@code /healthz} and {@code /readyz}. */
public final class LedgerMonitor implements AutoCloseable {
  private static final long TIMEOUT_SECONDS = 2;

  /** Anyone may connect, and each connection takes some of the ledger's heap. */
  private static final int MAX_CONNECTIONS = 256;

  /** One look at the node. */
  public record Sample(NodeStatus status, boolean ready) {}

  /** Takes a sample on the node's own thread. */
  public interface Source {
    CompletableFuture<Sample> ask();
  }

  private final Source source;
  private final LedgerMetrics metrics;
  private final @Nullable MetricsToken token;
  private final HttpPort server;

  /** Without a token, anyone may read the metrics. */
  public LedgerMonitor(
      InetSocketAddress address,
      @Nullable SslContext tls,
      @Nullable MetricsToken token,
      LedgerMetrics metrics,
      Source source)
      throws IOException {
    this.source = source;
    this.metrics = metrics;
    this.token = token;
    server = new HttpPort(address, tls, MAX_CONNECTIONS, this::answer);
  }

  /** Empty if the node's loop is stuck. */
  private Optional<Sample> sample() {
    return source
        .ask()
        .thenApply(Optional::of)
        .completeOnTimeout(Optional.empty(), TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .join();
  }

  private FullHttpResponse answer(HttpPort.Request request) {
    return switch (new QueryStringDecoder(request.target()).rawPath()) {
      case "/healthz" -> verdict(sample().isPresent());
      case "/readyz" -> verdict(sample().filter(Sample::ready).isPresent());
      case "/metrics" ->
          sample()
              .map(it -> Metrics.scrape(request.headers(), token, () -> metrics.of(it)))
              .orElseGet(() -> verdict(false));
      default -> new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.NOT_FOUND);
    };
  }

  private static FullHttpResponse verdict(boolean well) {
    return new DefaultFullHttpResponse(
        HttpVersion.HTTP_1_1,
        well ? HttpResponseStatus.OK : HttpResponseStatus.SERVICE_UNAVAILABLE);
  }

  @Override
  public void close() {
    server.close();
  }
}
