package gavel.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;

/** Scripted gateways on real sockets, and a client whose time passes only when the test says. */
@Timeout(60)
abstract class GavelClientFixture {
  static final int HANG_UP = 0;
  static final int SAY_NOTHING = 1;
  static final int STALL_IN_BODY = 2;
  static final int WITHHOLD = 3;
  static final int NO_QUORUM = 4;
  static final int OVERLOADED = 5;
  static final int RECONNECT = 6;
  static final long HOUR = 3_600_000;
  static final long SERVER_TIME = 100 * HOUR;
  static final Bid BID = Bid.of("spring sale", "27/A", 12_000, Bid.Kind.MAX);

  record Received(int port, String path, String key, Headers headers, String body) {}

  final Queue<Integer> script = new ConcurrentLinkedQueue<>();
  final List<Received> received = new CopyOnWriteArrayList<>();
  final BlockingQueue<HttpExchange> withheld = new LinkedBlockingQueue<>();
  final Semaphore stalled = new Semaphore(0);
  final List<HttpServer> gateways = List.of(gateway(), gateway());
  final ManualStopwatch stopwatch = new ManualStopwatch();
  final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<GavelClient> clients = new ArrayList<>();

  /** The status once the script has run out. */
  volatile int otherwise = HANG_UP;

  /** Questions about the time, which only a test answers. */
  final BlockingQueue<HttpExchange> questions = new LinkedBlockingQueue<>();

  GavelClientFixture() throws IOException {}

  private HttpServer gateway() throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          int status = requireNonNullElse(script.poll(), otherwise);
          received.add(
              new Received(
                  server.getAddress().getPort(),
                  exchange.getRequestURI().getRawPath(),
                  String.valueOf(exchange.getRequestHeaders().getFirst("Idempotency-Key")),
                  exchange.getRequestHeaders(),
                  new String(exchange.getRequestBody().readAllBytes(), UTF_8)));
          if (status == SAY_NOTHING) {
            return;
          }
          if (status == WITHHOLD) {
            withheld.add(exchange);
            return;
          }
          if (status == STALL_IN_BODY) {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write('{');
            exchange.getResponseBody().flush();
            stalled.release();
            return;
          }
          if (status == 429) {
            exchange.sendResponseHeaders(status, 0);
            exchange.getResponseBody().write("{\"code\":\"too_many_keys\"}".getBytes(UTF_8));
          } else if (status == NO_QUORUM) {
            exchange.sendResponseHeaders(503, 0);
            exchange.getResponseBody().write("{\"code\":\"no_quorum\"}".getBytes(UTF_8));
          } else if (status == OVERLOADED) {
            exchange.sendResponseHeaders(503, 0);
            exchange.getResponseBody().write("{\"code\":\"overloaded\"}".getBytes(UTF_8));
          } else if (status == RECONNECT) {
            exchange.getResponseHeaders().set("Reconnect", "true");
            exchange.sendResponseHeaders(201, -1);
          } else if (status != HANG_UP) {
            exchange.sendResponseHeaders(status, -1);
          }
          exchange.close();
        });
    server.createContext("/v1/gateways", question -> questions.add(question));
    server.start();
    return server;
  }

  @AfterEach
  void stop() {
    threads.shutdownNow();
    clients.forEach(GavelClient::close);
    gateways.forEach(server -> server.stop(0));
  }

  Future<Answer> bid(Duration patience, Integer... answers) {
    script.addAll(List.of(answers));
    GavelClient client = client(patience);
    return threads.submit(() -> client.bid("token", BID));
  }

  GavelClient client(Duration patience) {
    return client(patience, gateways);
  }

  GavelClient client(Duration patience, List<HttpServer> servers) {
    List<URI> uris =
        servers.stream()
            .map(server -> URI.create("http://localhost:" + server.getAddress().getPort()))
            .toList();
    clients.add(new GavelClient(uris, patience, HttpClient.newBuilder(), stopwatch));
    return clients.get(clients.size() - 1);
  }

  long keysSent(int times) {
    return received.stream().collect(groupingBy(Received::key, counting())).values().stream()
        .filter(count -> count >= times)
        .count();
  }
}
