package gavel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.standardwebhooks.Webhook;
import com.standardwebhooks.exceptions.EmptyWebhookSecretException;
import com.standardwebhooks.exceptions.WebhookVerificationException;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/** A house's own receiver on loopback. It keeps each well-signed body, or hangs. */
final class HouseSystem implements AutoCloseable {
  volatile String secret = "";
  volatile boolean hangs;

  volatile int refusal = 400;
  final AtomicInteger refused = new AtomicInteger();

  /** It answers {@link #refusal} to bodies that have this. */
  volatile String refuses = "\0";

  final AtomicInteger hung = new AtomicInteger();

  private final Queue<String> bodies = new ConcurrentLinkedQueue<>();
  private final Queue<HttpExchange> unanswered = new ConcurrentLinkedQueue<>();
  private final HttpServer server;

  HouseSystem() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1000);
    server.createContext("/", this::take);
    server.start();
  }

  String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort() + "/in";
  }

  /** In the order in which each first came. */
  List<String> bodies() {
    return bodies.stream().distinct().toList();
  }

  void loseBooks() {
    bodies.clear();
  }

  /** Hangs up on the calls that it holds, and takes later ones. */
  void mend() {
    hangs = false;
    unanswered.forEach(HttpExchange::close);
  }

  private void take(HttpExchange call) throws IOException {
    if (hangs) {
      unanswered.add(call);
      hung.incrementAndGet();
      return;
    }
    String body = new String(call.getRequestBody().readAllBytes(), UTF_8);
    try {
      new Webhook(secret).verify(body, call.getRequestHeaders());
      boolean takes = !body.contains(refuses);
      if (takes) {
        bodies.add(body);
      } else {
        refused.incrementAndGet();
      }
      call.sendResponseHeaders(takes ? 204 : refusal, -1);
    } catch (WebhookVerificationException | EmptyWebhookSecretException e) {
      call.sendResponseHeaders(401, -1);
    }
    call.close();
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
