package gavel.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class GavelClientTest {
  private static final int HANG_UP = 0;
  private static final Bid BID = Bid.of("spring sale", "27/A", 12_000, Bid.Kind.MAX);

  private record Received(int port, String path, String key, String body) {}

  private final Queue<Integer> script = new ConcurrentLinkedQueue<>();
  private final List<Received> received = new CopyOnWriteArrayList<>();
  private final List<HttpServer> gateways = List.of(gateway(), gateway());

  GavelClientTest() throws IOException {}

  private HttpServer gateway() throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          received.add(
              new Received(
                  server.getAddress().getPort(),
                  exchange.getRequestURI().getRawPath(),
                  String.valueOf(exchange.getRequestHeaders().getFirst("Idempotency-Key")),
                  new String(exchange.getRequestBody().readAllBytes(), UTF_8)));
          int status = script.remove();
          if (status != HANG_UP) {
            exchange.sendResponseHeaders(status, -1);
          }
          exchange.close();
        });
    server.start();
    return server;
  }

  @AfterEach
  void stop() {
    gateways.forEach(server -> server.stop(0));
  }

  private Answer bid(Duration patience, Integer... answers) throws Exception {
    script.addAll(List.of(answers));
    List<URI> uris =
        gateways.stream()
            .map(server -> URI.create("http://localhost:" + server.getAddress().getPort()))
            .toList();
    try (GavelClient client = new GavelClient(uris, patience)) {
      return client.bid("token", BID);
    }
  }

  @Test
  void retriesTheSameBidThroughTheOtherGateway() throws Exception {
    assertThat(bid(Duration.ofMinutes(1), HANG_UP, 503, 201).status()).isEqualTo(201);
    assertThat(received).extracting(Received::key).containsExactly(BID.key(), BID.key(), BID.key());
    assertThat(received).extracting(Received::body).containsOnly(received.getFirst().body());
    assertThat(received.get(0).port()).isNotEqualTo(received.get(1).port());
    assertThat(received.getFirst().path()).isEqualTo("/v1/sales/spring%20sale/lots/27%2FA/bids");
  }

  @Test
  void takesARefusalAsFinal() throws Exception {
    assertThat(bid(Duration.ofMinutes(1), 409).status()).isEqualTo(409);
    assertThat(received).hasSize(1);
  }

  @Test
  void handsBackATemporaryAnswerWhenPatienceRunsOut() throws Exception {
    assertThat(bid(Duration.ZERO, 503).status()).isEqualTo(503);
  }
}
