package gavel.gateway;

import gavel.gateway.api.Api;
import gavel.gateway.json.Problem;
import gavel.gateway.stream.Allowance;
import gavel.gateway.stream.Streams;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** One thread's share of the clients. Used only on that thread. */
final class Lane {
  private final Limits limits;
  private final Semaphore bodyBudget;
  private final Api.Lane api;
  private final Streams streams;
  private final Metrics metrics;
  private final RequestRates rates;
  private final Set<HttpConnection> connections = new HashSet<>();
  private boolean stopping;

  Lane(Limits limits, Semaphore bodyBudget, Api.Lane api, Streams streams, Metrics metrics) {
    this.limits = limits;
    this.bodyBudget = bodyBudget;
    this.api = api;
    this.streams = streams;
    this.metrics = metrics;
    rates = new RequestRates(limits.requestsPerSecond(), api.tokens());
    api.router().onStandDown(() -> sendAway(0));
  }

  Api.Lane api() {
    return api;
  }

  Limits limits() {
    return limits;
  }

  /** A permit for each byte of the large HTTP bodies that the whole gateway may hold at once. */
  Semaphore bodyBudget() {
    return bodyBudget;
  }

  /** May throw a {@link Problem} in place of replying. A stream's handshake gets no reply. */
  void handle(SocketChannel channel, FullHttpRequest request, Consumer<FullHttpResponse> reply) {
    switch (new QueryStringDecoder(request.uri()).rawPath()) {
      case Streams.PATH -> {
        if (api.router().isLeaving()) {
          throw new Problem(503, "overloaded", "this gateway takes no new streams; use another");
        }
        streams.upgrade(channel, request);
      }
      case "/metrics" -> reply.accept(metrics.scrape(request));
      // A balancer's checks must not fail for what its clients do.
      case "/healthz", "/readyz" -> api.handle(request, metrics.timed(reply));
      default -> handleWithinRate(channel, request, metrics.timed(reply));
    }
  }

  private void handleWithinRate(
      SocketChannel channel, FullHttpRequest request, Consumer<FullHttpResponse> reply) {
    long now = api.loop().nanos();
    Allowance allowance = rates.of(request.headers(), channel.remoteAddress().getAddress(), now);
    if (!RequestRates.admit(allowance, now)) {
      reply.accept(Api.response(rates.refusal()));
      return;
    }
    api.handle(
        request,
        response -> {
          RequestRates.chargeAnswer(allowance, response.content().readableBytes(), now);
          reply.accept(response);
        });
  }

  void opened(HttpConnection connection) {
    connections.add(connection);
    if (stopping) {
      connection.finish();
    }
  }

  void closed(HttpConnection connection) {
    connections.remove(connection);
  }

  void shed(long overNanos) {
    stopping = true;
    api.router().leaving();
    sendAway(overNanos);
  }

  /** Whether it must close new connections unread, so that their clients try another lane. */
  boolean isStandingDown() {
    return !stopping && api.router().isLeaving();
  }

  private void sendAway(long overNanos) {
    List.copyOf(connections).forEach(HttpConnection::finish);
    streams.shed(overNanos);
  }
}
