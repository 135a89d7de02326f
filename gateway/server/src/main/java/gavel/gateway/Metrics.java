package gavel.gateway;

import static gavel.gateway.ProcessMetrics.gauge;

import gavel.gateway.api.Api;
import gavel.gateway.api.ProblemResponse;
import gavel.gateway.auth.MetricsToken;
import gavel.gateway.config.GatewayConfig;
import gavel.gateway.json.Problem;
import gavel.gateway.metrics.AnswerTimes;
import gavel.gateway.metrics.FanoutMetrics;
import gavel.gateway.metrics.StreamMetrics;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A gateway's or broadcaster's Prometheus registry. It names no sale, lot or bidder. */
public final class Metrics {
  public final PrometheusRegistry registry = new PrometheusRegistry();
  private final AnswerTimes requestSeconds =
      new AnswerTimes(registry, "http_request_seconds", "an HTTP request");

  public final StreamMetrics stream = new StreamMetrics(registry);
  public final FanoutMetrics fanout = new FanoutMetrics(registry);

  /** Without one, anyone may scrape. */
  private final @Nullable MetricsToken token;

  public Metrics(GatewayConfig config, IntSupplier connections, IntSupplier capacity) {
    token = config.openMetrics() ? null : new MetricsToken(config.clusterSecrets());
    ProcessMetrics.register(registry);
    gauge(
        registry,
        "gateway_connections",
        "Open client sockets, streams included",
        connections::getAsInt);
    gauge(registry, "gateway_max_connections", "Places for clients", config.limits()::connections);
    gauge(
        registry,
        "gateway_capacity",
        "Watchers that the lanes reached in 200 ms of their last storm, or 0 before any",
        capacity::getAsInt);
  }

  Consumer<FullHttpResponse> timed(Consumer<FullHttpResponse> reply) {
    long start = System.nanoTime();
    return response -> {
      answered(response.status().code(), start);
      if (response instanceof ProblemResponse refusal) {
        stream.refused(refusal.problem());
      }
      reply.accept(response);
    };
  }

  void answered(int status, long startNanos) {
    requestSeconds.observe(status, System.nanoTime() - startNanos);
  }

  public FullHttpResponse scrape(HttpRequest request) {
    return scrape(request.headers(), token, registry::scrape);
  }

  /** The answer to a request for any node's metrics. */
  public static FullHttpResponse scrape(
      HttpHeaders headers, @Nullable MetricsToken token, Supplier<MetricSnapshots> metrics) {
    if (token != null && !token.isIn(headers.get(HttpHeaderNames.AUTHORIZATION))) {
      return Api.response(Problem.unauthorized("send the token that 'gavel metrics-token' prints"));
    }
    var format = PrometheusTextFormatWriter.create();
    var text = new ByteArrayOutputStream();
    try {
      format.write(text, metrics.get());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    var response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.OK,
            Unpooled.wrappedBuffer(text.toByteArray()));
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, format.getContentType())
        .setInt(HttpHeaderNames.CONTENT_LENGTH, text.size());
    return response;
  }
}
