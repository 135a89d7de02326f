package gavel.accounts;

import static gavel.accounts.Samples.ANY_PORT;
import static gavel.accounts.Samples.OTHER_SECRET;
import static gavel.accounts.Samples.SECRET;
import static gavel.accounts.Samples.deliver;
import static gavel.accounts.Samples.patientSink;
import static gavel.accounts.Samples.sold;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.standardwebhooks.Webhook;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import gavel.ports.SettlementSink.Outcome;
import gavel.ports.SettlementSink.Position;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The sink against accounts systems other than the bundled one. */
@Timeout(60)
class WebhookSinkTest {
  private final HttpServer server = HttpServer.create(ANY_PORT, 0);

  WebhookSinkTest() throws IOException {}

  @AfterEach
  void stop() {
    server.stop(0);
  }

  private URI serve(HttpHandler handler) {
    server.createContext("/", handler);
    server.start();
    return Samples.url(server.getAddress(), "/hook");
  }

  @Test
  void stampsTheSignatureWithTheShardsTimeAndNotThisMachines() throws Exception {
    var headers = new CompletableFuture<Headers>();
    URI url =
        serve(
            exchange -> {
              headers.complete(exchange.getRequestHeaders());
              exchange.sendResponseHeaders(204, -1);
            });
    try (var sink = patientSink(url, SECRET)) {
      sink.deliver(1, 1, 1_234_567_890, sold(1).build().toByteString(), _ -> {});
      assertThat(headers.get().get("webhook-timestamp")).containsExactly("1234567");
    }
  }

  @Test
  void sendsFixedBytesThatAnyStandardVerifierAcceptsWithEitherSecret() throws Exception {
    record Seen(Headers headers, String body) {}
    var request = new CompletableFuture<Seen>();
    URI url =
        serve(
            exchange -> {
              String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
              request.complete(new Seen(exchange.getRequestHeaders(), body));
              exchange.sendResponseHeaders(204, -1);
            });
    try (var sink = patientSink(url, SECRET, OTHER_SECRET)) {
      assertThat(deliver(sink, 3, 9, sold(1).setBuyer("Zoë \"Z\"")).get())
          .isEqualTo(Outcome.BOOKED);
    }

    Seen seen = request.get();
    assertThat(seen.body())
        .isEqualTo(
            """
            {"id":"st_1","adjusts":null,"sequence":1,"house":"north","sale":"spring","lot":"1",\
            "outcome":"sold","currency":"GBP","buyer":"Zoë \\"Z\\"","paddle":7,"hammer":10000,\
            "premium":2400,"tax":480,"total":12880,"at":"2030-03-17T17:46:40.000Z"}\
            """);
    assertThat(seen.headers().get("Idempotency-Key")).containsExactly("st_1");
    assertThat(seen.headers().get("Gavel-Fence")).containsExactly("shard=3, token=9");
    var standard =
        Map.of(
            "webhook-id", List.of("st_1"),
            "webhook-timestamp", seen.headers().getOrDefault("webhook-timestamp", List.of()),
            "webhook-signature", seen.headers().getOrDefault("webhook-signature", List.of()));
    new Webhook(SECRET).verify(seen.body(), standard);
    new Webhook(OTHER_SECRET).verify(seen.body(), standard);
  }

  @ParameterizedTest
  @CsvSource({
    "200,BOOKED",
    "201,BOOKED",
    "302,FAILED",
    "401,FAILED",
    "409,FAILED",
    "412,FENCED",
    "422,CONFLICT",
    "500,FAILED"
  })
  void onlySuccessMeansBooked(int status, Outcome expected) throws Exception {
    URI url = serve(exchange -> exchange.sendResponseHeaders(status, -1));
    try (var sink = patientSink(url, SECRET)) {
      assertThat(deliver(sink, 1, 1, sold(1)).get()).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 422})
  void anotherReceiversAnswerToACheckNeitherClearsNorRaisesAnAlarm(int status) throws Exception {
    URI url = serve(exchange -> exchange.sendResponseHeaders(status, -1));
    try (var sink = patientSink(url, SECRET)) {
      assertThat(check(sink)).isEqualTo(Outcome.FAILED);
    }
  }

  @Test
  void aReceiverThatHasBookedWithoutGivingAPositionIsNotChecked() throws Exception {
    var methods = new CopyOnWriteArrayList<String>();
    URI url =
        serve(
            exchange -> {
              methods.add(exchange.getRequestMethod());
              exchange.sendResponseHeaders(204, -1);
            });
    try (var sink = patientSink(url, SECRET)) {
      assertThat(deliver(sink, 1, 1, sold(1)).get()).isEqualTo(Outcome.BOOKED);
      assertThat(check(sink)).isEqualTo(Outcome.FAILED);
    }
    assertThat(methods).containsExactly("POST");
  }

  private static Outcome check(WebhookSink sink) throws Exception {
    var outcome = new CompletableFuture<Outcome>();
    sink.check(1, 1, 0, List.of(new Position(1, 1)), outcome::complete);
    return outcome.get();
  }

  @Test
  void givesUpOnAReceiverThatNeverAnswers() throws Exception {
    assertTimesOut(serve(_ -> {}));
  }

  @Test
  void givesUpOnAnAnswerThatNeverEnds() throws Exception {
    assertTimesOut(
        serve(
            exchange -> {
              exchange.sendResponseHeaders(500, 0);
              exchange.getResponseBody().flush();
            }));
  }

  @Test
  void callsWhoseRepliesAreLostMakeRoomLongBeforeTheirTimeout() throws Exception {
    var arrived = new Semaphore(0);
    URI url =
        serve(
            exchange -> {
              if ("st_0".equals(exchange.getRequestHeaders().getFirst("webhook-id"))) {
                exchange.sendResponseHeaders(204, -1);
              }
              arrived.release();
            });
    try (var sink = patientSink(url, SECRET)) {
      List<CompletableFuture<Outcome>> unanswered = new ArrayList<>();
      for (int number = 1; number <= OpenCalls.SPARED + 1; number++) {
        unanswered.add(deliver(sink, 1, 1, sold(number)));
        arrived.acquire();
      }
      assertThat(deliver(sink, 1, 1, sold(0)).get()).isEqualTo(Outcome.BOOKED);
      assertThat(unanswered.removeLast().get()).isEqualTo(Outcome.FAILED);
      assertThat(unanswered).noneMatch(CompletableFuture::isDone);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 1000000", "100000, 1"})
  void aLongAnswerCountsByItsStatus(int headerBytes, int bodyBytes) throws Exception {
    URI url =
        serve(
            exchange -> {
              exchange.getResponseHeaders().set("X-Long", "x".repeat(headerBytes));
              exchange.sendResponseHeaders(200, bodyBytes);
              exchange.getResponseBody().write(new byte[bodyBytes]);
              exchange.close();
            });
    try (var sink = patientSink(url, SECRET)) {
      assertThat(deliver(sink, 1, 1, sold(1)).get()).isEqualTo(Outcome.BOOKED);
      assertThat(deliver(sink, 1, 1, sold(2)).get()).isEqualTo(Outcome.BOOKED);
    }
  }

  @Test
  void closesAConnectionThatStaysIdle() throws Exception {
    try (var listener = new ServerSocket(0, 5, ANY_PORT.getAddress());
        var sink = patientSink(URI.create("http://127.0.0.1:" + listener.getLocalPort()), SECRET)) {
      var outcome = deliver(sink, 1, 1, sold(1));
      try (Socket kept = listener.accept()) {
        assertThat(kept.getInputStream().read()).isEqualTo('P');
        kept.getOutputStream().write("HTTP/1.1 204 No Content\r\n\r\n".getBytes(UTF_8));
        assertThat(outcome.get()).isEqualTo(Outcome.BOOKED);
        kept.setSoTimeout(50_000);
        assertThat(kept.getInputStream().readAllBytes()).endsWith('}');
      }
    }
  }

  @Test
  void aBacklogOfManyShardsWaitsForAConnection() throws Exception {
    try (var listener = new ServerSocket(0, 1024, ANY_PORT.getAddress());
        var sink = patientSink(URI.create("http://127.0.0.1:" + listener.getLocalPort()), SECRET)) {
      List<Socket> busy = new ArrayList<>();
      for (int number = 1; number <= Poster.MAX_CONNECTIONS; number++) {
        var _ = deliver(sink, number, 1, sold(number));
        busy.add(listener.accept());
      }
      var last = deliver(sink, 1, 1, sold(0));

      Socket first = busy.getFirst();
      for (int request = 0; request < 2; request++) {
        for (int next; (next = first.getInputStream().read()) != '}'; ) {
          assertThat(next).as("the connection is used again").isNotNegative();
        }
        first.getOutputStream().write("HTTP/1.1 204 No Content\r\n\r\n".getBytes(UTF_8));
      }
      assertThat(last.get()).isEqualTo(Outcome.BOOKED);
      for (Socket socket : busy) {
        socket.close();
      }
    }
  }

  @Test
  void goesOnToTheHostsNextAddress() throws Exception {
    URI url = serve(exchange -> exchange.sendResponseHeaders(204, -1));
    InetAddress[] addresses = {InetAddress.ofLiteral("127.0.0.2"), ANY_PORT.getAddress()};
    var dialling = new Dialling("test", _ -> addresses, List::of);
    EventLoop loop = dialling.loop;
    try {
      var poster = new Poster("", url, dialling, Duration.ofMinutes(1));
      Callable<Future<HttpResponse>> post = () -> poster.post(poster.request(new byte[0]));
      assertThat(loop.submit(post).get().await().isSuccess()).isFalse();
      assertThat(loop.submit(post).get().get().status().code()).isEqualTo(204);
    } finally {
      loop.shutdownGracefully();
    }
  }

  private static void assertTimesOut(URI url) throws Exception {
    try (var sink =
        new WebhookSink(url, List.of(SECRET), List::of, () -> "", "l:1", Duration.ofMillis(300))) {
      assertThat(deliver(sink, 1, 1, sold(1)).get()).isEqualTo(Outcome.FAILED);
    }
  }

  @Test
  void neverTakesAStrayAnswerForTheNextSettlements() throws Exception {
    String ok = "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n";
    try (var listener = new ServerSocket(0, 5, ANY_PORT.getAddress());
        var sink = patientSink(URI.create("http://127.0.0.1:" + listener.getLocalPort()), SECRET)) {
      var first = deliver(sink, 1, 1, sold(1));
      var second = first.thenCompose(_ -> deliver(sink, 1, 1, sold(2)));
      try (Socket stuttering = listener.accept()) {
        assertThat(stuttering.getInputStream().read()).isEqualTo('P');
        stuttering.getOutputStream().write((ok + ok).getBytes(UTF_8));
        listener.accept().close();
      }
      assertThat(List.of(first.get(), second.get()))
          .containsExactly(Outcome.BOOKED, Outcome.FAILED);
    }
  }

  @Test
  void failsWhenTheConnectionDrops() throws Exception {
    try (var sink = patientSink(serve(exchange -> exchange.close()), SECRET)) {
      assertThat(deliver(sink, 1, 1, sold(1)).get()).isEqualTo(Outcome.FAILED);
    }
  }

  @Test
  void refusesBadSettingsAtOnce() {
    URI url = Samples.url(server.getAddress(), "/");
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> new WebhookSink(URI.create("books"), List.of(SECRET), List::of, () -> "", "l:1"));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new WebhookSink(url, List.of("whsec_!"), List::of, () -> "", "l:1"));
  }

  @Test
  void aCallIsGivenAsLongAsStandardWebhooksAdvises() {
    assertThat(WebhookSink.TIMEOUT).isBetween(Duration.ofSeconds(15), Duration.ofSeconds(30));
  }
}
