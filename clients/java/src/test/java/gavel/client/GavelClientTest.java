package gavel.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Scripted gateways on real sockets, and a client whose time passes only when the test says. */
@Timeout(60)
class GavelClientTest {
  private static final int HANG_UP = 0;
  private static final int SAY_NOTHING = 1;
  private static final int STALL_IN_BODY = 2;
  private static final int WITHHOLD = 3;
  private static final int NO_QUORUM = 4;
  private static final int OVERLOADED = 5;
  private static final int RECONNECT = 6;
  private static final long HOUR = 3_600_000;
  private static final long SERVER_TIME = 100 * HOUR;
  private static final Bid BID = Bid.of("spring sale", "27/A", 12_000, Bid.Kind.MAX);

  private record Received(int port, String path, String key, Headers headers, String body) {}

  private final Queue<Integer> script = new ConcurrentLinkedQueue<>();
  private final List<Received> received = new CopyOnWriteArrayList<>();
  private final BlockingQueue<HttpExchange> withheld = new LinkedBlockingQueue<>();
  private final Semaphore stalled = new Semaphore(0);
  private final List<HttpServer> gateways = List.of(gateway(), gateway());
  private final ManualStopwatch stopwatch = new ManualStopwatch();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<GavelClient> clients = new ArrayList<>();

  /** The status once the script has run out. */
  private volatile int otherwise = HANG_UP;

  /** Questions about the time, which only a test answers. */
  private final BlockingQueue<HttpExchange> questions = new LinkedBlockingQueue<>();

  GavelClientTest() throws IOException {}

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

  private Future<Answer> bid(Duration patience, Integer... answers) {
    script.addAll(List.of(answers));
    GavelClient client = client(patience);
    return threads.submit(() -> client.bid("token", BID));
  }

  private GavelClient client(Duration patience) {
    return client(patience, gateways);
  }

  private GavelClient client(Duration patience, List<HttpServer> servers) {
    List<URI> uris =
        servers.stream()
            .map(server -> URI.create("http://localhost:" + server.getAddress().getPort()))
            .toList();
    clients.add(new GavelClient(uris, patience, HttpClient.newBuilder(), stopwatch));
    return clients.get(clients.size() - 1);
  }

  @Test
  void retriesOneOfABiddersBidsAtATimeAndInTheEndAll() throws Exception {
    otherwise = 503;
    GavelClient client = client(Duration.ofHours(1));
    List<Future<Answer>> answers = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      Bid bid = Bid.of("spring", "1", 100 + i, Bid.Kind.EXACT);
      answers.add(threads.submit(() -> client.bid("token", bid)));
    }
    stopwatch.passSleeps(12);
    for (int retries = 1; retries < 4; retries++) {
      stopwatch.passSleeps(1);
    }
    stopwatch.awaitSleeps(1);
    assertThat(List.of(keysSent(1), keysSent(2), keysSent(5))).containsExactly(12L, 1L, 1L);

    otherwise = 201;
    stopwatch.passSleeps(1);
    for (Future<Answer> answer : answers) {
      assertThat(answer.get().status()).isEqualTo(201);
    }
  }

  @Test
  void movesOnAfterAnAnswerThatSaysToReconnect() throws Exception {
    script.addAll(List.of(RECONNECT, 201));
    GavelClient client = client(Duration.ofMinutes(1));
    client.bid("token", BID);
    client.bid("token", BID);
    assertThat(received).map(Received::port).hasSize(2).doesNotHaveDuplicates();
  }

  @Test
  void everyAttemptAtASavedBidNamesTheEditionThatWasShown() throws Exception {
    var shown = new Sale("s", "Spring", "GBP", List.of(), 0, List.of(), 7);
    var bid = Bid.of(shown, "1", 100, Bid.Kind.MAX);
    String saved = Json.MAPPER.writeValueAsString(bid);
    script.addAll(List.of(503, 201));
    GavelClient client = client(Duration.ofMinutes(1));
    var answer = threads.submit(() -> client.bid("token", Json.MAPPER.readValue(saved, Bid.class)));
    stopwatch.passSleeps(1);
    assertThat(answer.get().status()).isEqualTo(201);
    assertThat(received).map(it -> it.headers().getFirst("Edition")).containsExactly("7", "7");
  }

  @Test
  void aBidThatAnOlderClientSavedKeepsItsAgeAndNamesNoEdition() throws Exception {
    String saved =
        "{'sale':'s','lot':'1','key':'k','amount':5,'kind':'MAX','made':{'wall':%d,'steady':0,'process':%d}}"
            .formatted(anHourAgo().wall(), anHourAgo().process() + 1);
    Bid bid = Json.MAPPER.readValue(saved.replace('\'', '"'), Bid.class);
    script.add(201);
    client(Duration.ofMinutes(1)).bid("token", bid);
    Headers sent = received.get(0).headers();
    assertThat(sent.containsKey("Edition")).isFalse();
    assertThat(sent.getFirst("Made-Ago")).asLong().isBetween(HOUR, 2 * HOUR);
  }

  @Test
  void everyAttemptSaysHowOldASavedBidIsAndNoneWaitsForTheTime() throws Exception {
    var bid = new Bid("s", "1", "k", 100, Bid.Kind.MAX, anHourAgo());
    String saved = Json.MAPPER.writeValueAsString(bid);
    script.addAll(List.of(503, 201));
    GavelClient client = client(Duration.ofMinutes(1));
    var answer = threads.submit(() -> client.bid("token", Json.MAPPER.readValue(saved, Bid.class)));
    stopwatch.passSleeps(1);
    assertThat(answer.get().status()).isEqualTo(201);
    assertThat(received)
        .extracting(Received::headers)
        .hasSize(2)
        .noneMatch(it -> it.containsKey("Made-At"))
        .allSatisfy(
            it -> assertThat(Long.valueOf(it.getFirst("Made-Ago"))).isBetween(HOUR, 2 * HOUR));
  }

  @Test
  void aFirstBidAndItsRetrySayWhenItWasMadeInServerTime() throws Exception {
    GavelClient client = client(Duration.ofMinutes(1), gateways.subList(0, 1));
    HttpExchange question = questions.take();
    // Any slower machine only makes this answer slower.
    Thread.sleep(BidDates.QUICK.multipliedBy(2).toMillis());
    Moment told = Moment.now();
    question.sendResponseHeaders(200, 0);
    String time = "{\"server_time\":\"" + Instant.ofEpochMilli(SERVER_TIME) + "\"}";
    question.getResponseBody().write(time.getBytes(UTF_8));
    question.close();
    // The client asks again, so it has heard.
    questions.take();

    var bid = Bid.of("s", "1", 100, Bid.Kind.MAX);
    long made = SERVER_TIME + Objects.requireNonNull(bid.made()).millisSince(told);
    script.addAll(List.of(503, 201));
    var answer = threads.submit(() -> client.bid("token", bid));
    stopwatch.passSleeps(1);
    assertThat(answer.get().status()).isEqualTo(201);
    String date = received.get(0).headers().getFirst("Made-At");
    assertThat(Long.valueOf(date)).isBetween(SERVER_TIME, made);
    assertThat(received).map(it -> it.headers().getFirst("Made-At")).containsExactly(date, date);
  }

  private static Moment anHourAgo() {
    Moment now = Moment.now();
    return new Moment(now.wall() - HOUR, now.steady() - HOUR, now.process());
  }

  @Test
  void aBidThatWasSavedWithNoDateIsTheSameBid() {
    String saved = "{'sale':'s','lot':'1','key':'k','amount':5,'kind':'MAX'}".replace('\'', '"');
    assertThat(Json.MAPPER.readValue(saved, Bid.class))
        .isEqualTo(new Bid("s", "1", "k", 5, Bid.Kind.MAX, anHourAgo()));
  }

  private long keysSent(int times) {
    return received.stream().collect(groupingBy(Received::key, counting())).values().stream()
        .filter(count -> count >= times)
        .count();
  }

  @Test
  void retriesTheSameBidThroughTheOtherGateway() throws Exception {
    Future<Answer> answer = bid(Duration.ofMinutes(1), HANG_UP, 503, 201);
    stopwatch.passSleeps(1);
    stopwatch.passSleeps(1);
    assertThat(answer.get().status()).isEqualTo(201);
    assertThat(received).extracting(Received::key).containsExactly(BID.key(), BID.key(), BID.key());
    assertThat(received).extracting(Received::body).containsOnly(received.get(0).body());
    assertThat(received.get(0).port()).isNotEqualTo(received.get(1).port());
    assertThat(received.get(0).path()).isEqualTo("/v1/sales/spring%20sale/lots/27%2FA/bids");
  }

  @Test
  void sendsACopyThroughTheOtherGatewayWhileTheFirstIsSilent() throws Exception {
    // With no patience there is no retry, so only a copy can get the receipt.
    Future<Answer> answer = bid(Duration.ZERO, SAY_NOTHING, 201);
    while (received.isEmpty()) {
      Thread.sleep(1);
    }
    stopwatch.passPoll();
    assertThat(answer.get().status()).isEqualTo(201);
    assertThat(Duration.ofNanos(stopwatch.nanos())).isEqualTo(GavelClient.COPY_AFTER);
    assertThat(received).extracting(Received::key).containsExactly(BID.key(), BID.key());
    assertThat(received.get(0).port()).isNotEqualTo(received.get(1).port());
  }

  @Test
  void forAWhileAfterAnOverloadABidIsNotCopiedWhileItMayOnlyBeQueueing() throws Exception {
    GavelClient client = client(Duration.ZERO);
    script.add(OVERLOADED);
    assertThat(client.bid("token", BID).status()).isEqualTo(503);
    assertThat(timeUntilCopy(client)).isEqualTo(Waits.BUSY_COPY_AFTER);
    stopwatch.pass(GavelClient.BUSY);
    assertThat(timeUntilCopy(client)).isEqualTo(GavelClient.COPY_AFTER);
  }

  private Duration timeUntilCopy(GavelClient client) throws Exception {
    long began = stopwatch.nanos();
    script.addAll(List.of(WITHHOLD, 201));
    Future<Answer> answer = threads.submit(() -> client.bid("token", BID));
    withheld.take();
    stopwatch.passPoll();
    assertThat(answer.get().status()).isEqualTo(201);
    return Duration.ofNanos(stopwatch.nanos() - began);
  }

  @Test
  void leavesAGatewayThatStallsInTheMiddleOfAnAnswer() throws Exception {
    script.addAll(List.of(STALL_IN_BODY, 204));
    GavelClient client = client(Duration.ofMinutes(1));
    Future<Answer> answer = threads.submit(() -> client.call("token", "GET", "/v1/me", null));
    stalled.acquire();
    passPollsUntil(Waits.REQUEST);
    stopwatch.passSleeps(1);
    assertThat(answer.get().status()).isEqualTo(204);
    assertThat(received.get(0).port()).isNotEqualTo(received.get(1).port());
  }

  @Test
  void aBidWhoseEveryCopyStallsEndsWithItsOutcomeUnknown() throws Exception {
    otherwise = STALL_IN_BODY;
    Future<Answer> answer = bid(Duration.ZERO);
    passPollsUntil(Waits.REQUEST.plus(GavelClient.COPY_AFTER.multipliedBy(2)));
    assertThatThrownBy(answer::get)
        .cause()
        .isInstanceOf(IOException.class)
        .hasMessageContaining("stalled");
  }

  @Test
  void waitsForALongAnswerWhileItKeepsComingButNotForADribble() throws Exception {
    otherwise = SAY_NOTHING;
    List<Exchange.Ending> endings = new CopyOnWriteArrayList<>();
    var uri = URI.create("http://localhost:" + gateways.get(0).getAddress().getPort());
    HttpClient http = HttpClient.newHttpClient();
    var exchange =
        new Exchange(http, HttpRequest.newBuilder(uri).build(), 0, stopwatch, endings::add);
    for (int bytes : List.of(Exchange.PROGRESS_BYTES, Exchange.PROGRESS_BYTES, 100, 100)) {
      assertThat(endings).isEmpty();
      stopwatch.pass(Duration.ofSeconds(9));
      exchange.take(new byte[bytes]);
      exchange.endIfStalled();
    }
    assertThat(endings.get(0).failure()).hasMessageContaining("stalled");
  }

  private void passPollsUntil(Duration time) throws InterruptedException {
    while (stopwatch.nanos() < time.toNanos()) {
      stopwatch.passPoll();
    }
  }

  @Test
  void everyAttemptAtACallHasOneKeyAndTheNextCallAnother() throws Exception {
    script.addAll(List.of(HANG_UP, 200, 200));
    GavelClient client = client(Duration.ofMinutes(1));
    Future<Answer> answer = threads.submit(() -> client.call("token", "POST", "/pause", null));
    stopwatch.passSleeps(1);
    answer.get();
    client.call("token", "POST", "/pause", null);
    assertThat(received.get(1).key()).isEqualTo(received.get(0).key());
    assertThat(received.get(2).key()).isNotEqualTo(received.get(0).key());
  }

  @Test
  void aCopysRefusalDoesNotCancelTheAttemptThatIsWorking() throws Exception {
    otherwise = 503;
    Future<Answer> answer = bid(Duration.ofMinutes(1), WITHHOLD);
    HttpExchange slow = withheld.take();
    stopwatch.passPoll();
    stopwatch.awaitSleeps(1);
    otherwise = SAY_NOTHING;
    stopwatch.passSleeps(1);
    slow.sendResponseHeaders(201, -1);
    assertThat(answer.get().status()).isEqualTo(201);
  }

  @Test
  void sendsNothingOncePatienceHasRunOut() throws Exception {
    otherwise = 201;
    Future<Answer> answer = bid(Duration.ofSeconds(2), 503);
    stopwatch.awaitSleeps(1);
    stopwatch.pass(Duration.ofSeconds(3));
    assertThat(answer.get().status()).isEqualTo(503);
    assertThat(received).hasSize(1);
  }

  @Test
  void refusesAKeyThatWouldArriveAsAnother() {
    for (String key : List.of("Köhler-1", " a", "a ", "\"a\"", "")) {
      assertThatThrownBy(() -> new Bid("s", "1", key, 1, Bid.Kind.MAX))
          .hasMessageContaining("printable ASCII");
    }
  }

  @Test
  void aLaterRefusalDoesNotHideThatAnAttemptWentUnanswered() throws Exception {
    script.addAll(List.of(HANG_UP, 503));
    GavelClient client = client(Duration.ofMinutes(1));
    Future<Answer> answer = threads.submit(() -> client.call("token", "POST", "/pause", null));
    stopwatch.passSleeps(1);
    stopwatch.awaitSleeps(1);
    stopwatch.pass(Duration.ofMinutes(1));
    assertThatThrownBy(answer::get).cause().isInstanceOf(IOException.class);
  }

  @Test
  void aCopysRefusalDoesNotHideThatTheFirstAttemptWentUnanswered() throws Exception {
    Future<Answer> answer = bid(Duration.ofMinutes(1), WITHHOLD, NO_QUORUM);
    HttpExchange first = withheld.take();
    stopwatch.passPoll();
    stopwatch.awaitSleeps(1);
    first.close();
    stopwatch.pass(Duration.ofMinutes(1));
    assertThatThrownBy(answer::get).cause().isInstanceOf(IOException.class);
  }

  @Test
  void aLaterRefusalDoesNotHideAProxysTimeout() throws Exception {
    script.addAll(List.of(504, NO_QUORUM));
    GavelClient client = client(Duration.ofMinutes(1));
    Future<Answer> answer = threads.submit(() -> client.call("token", "POST", "/pause", null));
    stopwatch.passSleeps(1);
    stopwatch.awaitSleeps(1);
    stopwatch.pass(Duration.ofMinutes(1));
    assertThat(answer.get().status()).isEqualTo(504);
  }

  @Test
  void aTokenThatHasSinceExpiredDoesNotHideAnUnansweredCommand() throws Exception {
    script.addAll(List.of(HANG_UP, 401));
    GavelClient client = client(Duration.ofMinutes(1));
    Future<Answer> answer = threads.submit(() -> client.call("token", "POST", "/pause", null));
    stopwatch.passSleeps(1);
    assertThatThrownBy(answer::get).cause().hasMessageContaining("may have been done");
  }

  @Test
  void takesTooManyKeysAsFinal() throws Exception {
    assertThat(bid(Duration.ofMinutes(1), 429).get().status()).isEqualTo(429);
  }

  @Test
  void takesARefusalAsFinal() throws Exception {
    assertThat(bid(Duration.ofMinutes(1), 409).get().status()).isEqualTo(409);
    assertThat(received).hasSize(1);
  }

  @Test
  void handsBackATemporaryAnswerWhenPatienceRunsOut() throws Exception {
    assertThat(bid(Duration.ZERO, 503).get().status()).isEqualTo(503);
  }
}
