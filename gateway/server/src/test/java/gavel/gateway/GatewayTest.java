package gavel.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import gavel.gateway.auth.IdentityProvider;
import gavel.gateway.auth.Role;
import gavel.protocol.auction.LotEntry;
import gavel.protocol.auction.Result;
import gavel.protocol.directory.Answer;
import gavel.protocol.wire.GatewayHeartbeat;
import gavel.protocol.wire.Watermark;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The server around the routes and the stream: starting, framing HTTP, limits and stopping. */
class GatewayTest extends GatewayFixture {
  private static final String LAST = "GET /healthz HTTP/1.1\r\nConnection: close\r\n\r\n";

  @Test
  void pipelinedRequestsAreAnsweredInOrderThoughTheFirstIsSlowest() throws IOException {
    String answers =
        exchange(
            "GET /v1/sales/s/lots/1 HTTP/1.1\r\n\r\nGET /v1/nothing HTTP/1.1\r\n\r\n"
                + "GET /v1/stream HTTP/1.1\r\n\r\n"
                + LAST);
    assertThat(statuses(answers)).containsExactly("200", "404", "400");
    assertThat(answers).contains("only a WebSocket handshake");
  }

  @Test
  void aBodyIsLimitedWhetherOrNotItsLengthIsDeclared() throws IOException {
    String post = "POST /v1/sales/s/lots/1/bids HTTP/1.1\r\n";
    assertThat(statuses(exchange(post + "Content-Length: 999999999\r\n\r\n")))
        .containsExactly("413");
    String chunks = ("1000\r\n" + "x".repeat(4096) + "\r\n").repeat(300);
    assertThat(statuses(exchange(post + "Transfer-Encoding: chunked\r\n\r\n" + chunks)))
        .containsExactly("413");
  }

  @Test
  void largeBodiesShareABudgetThatIsGivenBack() throws IOException {
    restart(
        1,
        new Limits(
            9, 30_000, 1024, 9, 9, 99, 25_000, Duration.ofMinutes(1), Duration.ofMinutes(5)));
    String staff =
        "Authorization: Bearer " + TOKENS.issue("h", "a", Role.CLERK, Duration.ofHours(1));
    String post =
        "POST /v1/sales/s/lots HTTP/1.1\r\nConnection: close\r\n%s\r\nContent-Length: %d\r\n\r\n%s";
    assertThat(statuses(exchange(post.formatted(staff, 60_000, " ".repeat(60_000)))))
        .containsExactly("503");
    for (int i = 0; i < 3; i++) {
      assertThat(statuses(exchange(post.formatted(staff, 40_000, " ".repeat(40_000)))))
          .containsExactly("403");
    }
    assertThat(statuses(exchange(post.formatted("A: b", 40_000, " ".repeat(40_000)))))
        .as("the public cannot take the room that staff need")
        .containsExactly("503");
  }

  @Test
  void aSlowReaderGivesWayWhenThePublicsAnswersFillTheirRoom() throws IOException {
    // More than the kernel's buffers hold, and room for one.
    int size = 21 << 20;
    restart(
        1,
        new Limits(
            9, 3 * size, 1024, 9, 9, 99, 25_000, Duration.ofMinutes(1), Duration.ofMinutes(5)));
    var entry = LotEntry.newBuilder().setView(ScriptedOwner.lot("1", 1).setTitle("x".repeat(size)));
    owner.result = Result.newBuilder().setLot(entry).build();
    Socket slow = socket();
    slow.getOutputStream().write(readEntryAs("slow").getBytes(UTF_8));
    assertThat(slow.getInputStream().read()).isEqualTo('H');
    assertThat(statuses(exchange(readEntryAs("early")))).containsExactly("503");

    time.passForRequests(Duration.ofSeconds(2));
    owner.resume();
    assertThat(statuses(exchange(readEntryAs("later")))).containsExactly("200");
    assertThat(slow.getInputStream().readAllBytes().length).isLessThan(size);
  }

  private static String readEntryAs(String bidder) {
    return "GET /v1/sales/s/lots/1/entry HTTP/1.1\r\nConnection: close\r\nAuthorization: Bearer "
        + TOKENS.issue("h", bidder, Role.BIDDER, Duration.ofHours(1))
        + "\r\n\r\n";
  }

  @Test
  void whatIsNotHttpGetsAProblem() throws IOException {
    assertThat(exchange("hello\r\n\r\n")).contains(" 400 ").contains("\"code\":\"invalid\"");
  }

  @Test
  void aConnectionThatNeverFinishesItsRequestIsClosed() throws IOException {
    restart(
        1, new Limits(9, 0, 1024, 9, 9, 99, 25_000, Duration.ofMillis(200), Duration.ofMinutes(5)));
    Socket unfinished = socket();
    unfinished.getOutputStream().write("GET /healthz HTT".getBytes(UTF_8));
    // The lane takes connections in order, so the first is being timed once this is answered.
    assertThat(statuses(exchange(LAST))).containsExactly("200");
    time.passForSockets(Duration.ofMillis(200));
    assertThat(unfinished.getInputStream().readAllBytes()).isEmpty();
  }

  @Test
  void aFullGatewaySaysSo() throws IOException {
    restart(1, Limits.DEFAULT.withCapacity(1, 99, 99));
    BlockingStream first = stream();
    for (String request :
        List.of(
            "GET /v1/sales/s/lots/1 HTTP/1.1\r\n\r\n",
            "GET /v1/stream HTTP/1.1\r\n\r\n",
            "GET /healthz HTTP/1.1\r\nContent-Length: 9\r\n\r\n",
            "GET /healthz HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n")) {
      assertThat(exchange(request)).contains(" 503 ").containsIgnoringCase("retry-after");
    }
    expectNothing(first);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/healthz", "/readyz", "/metrics"})
  void aFullGatewayAnswersOneCheckOnEachNewConnection(String path) throws IOException {
    restart(1, Limits.DEFAULT.withCapacity(1, 99, 99));
    watching(stream(), "1");
    assertThat(statuses(exchange(("GET " + path + " HTTP/1.1\r\n\r\n").repeat(2))))
        .containsExactly("200");
  }

  @Test
  void thoseTurnedAwayTakeNobodysPlace() throws Exception {
    restart(1, Limits.DEFAULT.withCapacity(1, 99, 99));
    BlockingStream first = watching(stream(), "1");
    Socket turnedAway = socket();
    turnedAway.getOutputStream().write("GET /v1/me HTTP/1.1\r\n\r\n".getBytes(UTF_8));
    assertThat(new String(turnedAway.getInputStream().readAllBytes(), UTF_8)).contains(" 503 ");
    first.close();
    // The refused socket stays open for as long as the test's clock stands still.
    while (!exchange(LAST.replace("healthz", "v1/me")).contains(" 401 ")) {
      Thread.sleep(5);
    }
  }

  @Test
  void aFloodOfRequestsIsRefusedWhileBiddersAndHealthChecksAreServed() throws IOException {
    restart(1, Limits.DEFAULT.withCapacity(9, 1, 99));
    String answers =
        exchange("GET /v1/sales/s/lots/1 HTTP/1.1\r\n\r\n".repeat(200) + httpBid("a") + LAST);
    assertThat(statuses(answers))
        .hasSize(202)
        .startsWith("200", "200", "200")
        .contains("429")
        .endsWith("201", "200");
    assertThat(answers).contains("\"rate_limited\"").containsIgnoringCase("retry-after: 1");
  }

  @Test
  void aBiddersRateCoversTheirStreamsAndHttpOnEveryLane() throws IOException {
    restart(2, Limits.DEFAULT.withBidRate(1));
    for (BlockingStream stream : List.of(bidder("a"), bidder("a"))) {
      for (int i = 0; i < 3; i++) {
        stream.send(bid("1", 1));
        expect(stream, "too_low 1 v1");
      }
    }
    assertThat(statuses(exchange(httpBid("a") + httpBid("b") + LAST)))
        .containsExactly("429", "201", "200");
  }

  @Test
  void aBiddersRegistrationsAreChargedToTheirBidRate() throws IOException {
    restart(1, Limits.DEFAULT.withBidRate(1));
    String body = "{\"name\":\"" + "n".repeat(1000) + "\"}";
    String register =
        "PUT /v1/sales/s/my/registration HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(
                TOKENS.issue("h", "a", Role.BIDDER, Duration.ofHours(1)), body.length(), body);
    assertThat(statuses(exchange(register.repeat(3) + httpBid("a") + LAST)))
        .endsWith("429", "429", "200");
  }

  @Test
  void aStoppingGatewayTellsItsOwnersFirst() throws Exception {
    for (int stop = 0; stop < 10; stop++) {
      try (BlockingStream stream = stream()) {
        watching(stream, "1");
      }
      restart(1, Limits.DEFAULT);
      owner.farewells.acquire();
    }
  }

  private static String httpBid(String bidder) {
    String token = TOKENS.issue("h", bidder, Role.BIDDER, Duration.ofHours(1));
    return "POST /v1/sales/s/lots/1/bids HTTP/1.1\r\nIdempotency-Key: k\r\n"
        + ("Authorization: Bearer " + token + "\r\n")
        + "Content-Length: 13\r\n\r\n{\"amount\":20}";
  }

  @Test
  void metricsCountStreamsAndBids() throws IOException {
    BlockingStream stream = bidder("a");
    stream.send(bid("1", 20));
    expect(stream, "receipt 1 v2");
    assertThat(exchange(LAST.replace("healthz", "metrics")))
        .contains("gavel_gateway_streams 1.0")
        .contains("gavel_gateway_stream_bid_seconds_count{status=\"201\"} 1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stoppingAnswersTheBidInFlightBeforeSendingItsBidderAway(boolean answeredLate)
      throws Exception {
    BlockingStream bidder = bidder("a");
    BlockingStream watcher = watching(stream(), "2");
    owner.hold();
    bidder.send(bid("1", 20));
    owner.heldRequests.acquire();
    Thread stopping = Thread.ofVirtual().start(gateway::close);
    expect(watcher, "close 1012");
    expect(bidder, "reconnect");
    Duration notice = Duration.ofSeconds(5);
    if (answeredLate) {
      time.passForStreams(notice);
    }
    owner.resume();
    expect(bidder, "receipt 1 v2");
    if (!answeredLate) {
      time.passForStreams(notice);
    }
    expect(bidder, "close 1012");
    watcher.close();
    bidder.close();
    stopping.join();
  }

  @Test
  void theRealGraceOutlastsTheNoticeAndALastAnswer() {
    assertThat(Timing.SYSTEM.shedGrace()).isGreaterThan(Duration.ofSeconds(5 + 3));
  }

  @Test
  void stoppingAnswersOneMoreRequestOnAnIdleConnection() throws Exception {
    byte[] request = "GET /healthz HTTP/1.1\r\n\r\n".getBytes(UTF_8);
    BlockingStream watcher = watching(stream(), "2");
    Thread stopping;
    try (Socket socket = socket()) {
      socket.getOutputStream().write(request);
      assertThat(socket.getInputStream().read()).isEqualTo('H');
      stopping = Thread.ofVirtual().start(gateway::close);
      expect(watcher, "close 1012");
      socket.getOutputStream().write(request);
      String answers = "H" + new String(socket.getInputStream().readAllBytes(), UTF_8);
      assertThat(statuses(answers)).containsExactly("200", "200");
      assertThat(answers).containsOnlyOnce("connection: close");
    }
    watcher.close();
    stopping.join();
  }

  @Test
  void aTokenThatCannotYetBeCheckedDelaysAStreamsBidsAndLosesNoNotice() throws Exception {
    var silent = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
    opened.add(silent);
    var provider = IdentityProvider.parse("h,i,a,http://127.0.0.1:" + silent.getLocalPort());
    restart(config(ANY_PORT, null, provider));
    var claims = new JWTClaimsSet.Builder().issuer("i").audience("a").subject("a");
    var renewed = new SignedJWT(new JWSHeader(JWSAlgorithm.ES256), claims.build());
    renewed.sign(new ECDSASigner(new ECKeyGenerator(Curve.P_256).generate()));

    BlockingStream stream = bidder("a");
    stream.send(bid("1", 20));
    expect(stream, "receipt 1 v2");
    stream.send(auth(renewed.serialize()), bid("1", 30));
    expect(stream, "keys_unavailable");
    expectNothing(stream);
    time.passForRequests(Duration.ofSeconds(3));
    expect(stream, "keys_unavailable 1");
    owner.change(ScriptedOwner.lot("1", 3).setLeader("b"));
    expect(stream, "outbid 1 v3");
  }

  @Test
  void bidsWaitForTheKeysThatCanCheckTheirToken() throws Exception {
    var keys = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
    opened.add(keys);
    var provider = IdentityProvider.parse("h,i,a,http://127.0.0.1:" + keys.getLocalPort());
    restart(config(ANY_PORT, null, provider));
    var key = new ECKeyGenerator(Curve.P_256).generate();
    var claims = new JWTClaimsSet.Builder().issuer("i").audience("a").subject("a");
    claims.claim("exp", time.now().getEpochSecond() + 3600);
    var token = new SignedJWT(new JWSHeader(JWSAlgorithm.ES256), claims.build());
    token.sign(new ECDSASigner(key));

    Socket http = socket();
    String request = httpBid("a").replaceFirst("Bearer .*", "Bearer " + token.serialize());
    http.getOutputStream().write((request + LAST).getBytes(UTF_8));
    BlockingStream stream = stream();
    stream.send(auth(token.serialize()), bid("2", 30));
    expect(stream, "keys_unavailable");
    expectNothing(stream);
    try (Socket fetch = keys.accept()) {
      String answer = "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n" + new JWKSet(key);
      fetch.getOutputStream().write(answer.getBytes(UTF_8));
      fetch.shutdownOutput();
      expect(stream, "receipt 2 v2");
    }
    assertThat(statuses(new String(http.getInputStream().readAllBytes(), UTF_8)))
        .containsExactly("201", "200");
  }

  @Test
  void aFullGatewayTakesOneBidOnEachNewConnection() throws IOException {
    restart(1, Limits.DEFAULT.withCapacity(1, 99, 99));
    watching(stream(), "1");
    assertThat(statuses(exchange(httpBid("a").repeat(2)))).containsExactly("201");
  }

  @Test
  void aPipelinedBidIsDatedWhenItWasRead() throws Exception {
    watching(stream(), "1");
    owner.hold();
    Socket socket = socket();
    socket.getOutputStream().write((httpBid("a") + httpBid("b") + LAST).getBytes(UTF_8));
    owner.heldRequests.acquire();
    time.passForRequests(Duration.ofMillis(400));
    owner.resume();

    assertThat(statuses(new String(socket.getInputStream().readAllBytes(), UTF_8))).hasSize(3);
    assertThat(owner.readTimes).hasSize(2);
    assertThat(owner.readTimes.getLast()).isEqualTo(owner.readTimes.getFirst());
  }

  @Test
  void aDrainingStreamAnswersEveryBidThatItReads() throws Exception {
    BlockingStream bidder = bidder("a");
    owner.hold();
    bidder.send(bid("1", 20));
    owner.heldRequests.acquire();
    Thread stopping = Thread.ofVirtual().start(gateway::close);
    expect(bidder, "reconnect");
    time.passForStreams(Duration.ofSeconds(5));
    bidder.send(bid("1", 30));
    owner.heldRequests.acquire();
    owner.resume();

    expect(bidder, "receipt 1 v2", "receipt 1 v3", "close 1012");
    bidder.close();
    stopping.join();
  }

  @Test
  void aLaneThatLosesItsLeaseSendsItsBiddersAwayUntilItRegainsIt() throws Exception {
    BlockingStream watcher = watching(stream(), "1");
    BlockingStream bidder = watching(bidder("a"), "2");
    BlockingStream unwatching = bidder("b");
    String ready = "GET /readyz HTTP/1.1\r\nConnection: close\r\n\r\n";
    owner.state(GatewayHeartbeat.Lease.LOST);
    expect(bidder, "reconnect");
    assertThat(statuses(exchange(ready))).containsExactly("503");

    unwatching.send(bid("1", 20));
    expect(unwatching, "reconnect", "outcome_unknown 1");
    expect(watcher, "lot 1 v2");

    owner.state(GatewayHeartbeat.Lease.HELD);
    assertThat(statuses(exchange(ready))).containsExactly("200");
  }

  @Test
  void aGatewayWhoseProvidersIdsHaveChangedDoesNotStart() throws Exception {
    var silent = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
    opened.add(silent);
    long running = owner.watermark().getLane();
    owner.idsAnswer = Answer.newBuilder().setIdsConflict("the ids differ").build();
    var provider = IdentityProvider.parse("h,i,a,http://127.0.0.1:" + silent.getLocalPort());
    assertThatThrownBy(() -> Gateway.start(config(ANY_PORT, null, provider)))
        .isInstanceOf(IOException.class)
        .hasMessage("the ids differ");
    assertThat(owner.watermarks)
        .filteredOn(watermark -> watermark.getLane() != running)
        .isNotEmpty()
        .allMatch(Watermark::getStarting);
  }

  @Test
  void aBusyPortIsNamed() {
    assertThatThrownBy(() -> Gateway.start(config(gateway.address(), null)))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("cannot listen on")
        .hasMessageContaining(":" + gateway.address().getPort());
  }

  @Test
  void theStreamWorksOverTls(@TempDir Path folder) throws Exception {
    X509Bundle identity = identity();
    var tls =
        new CertificateFiles(
            Files.writeString(folder.resolve("chain.pem"), identity.getCertificatePEM()),
            Files.writeString(folder.resolve("key.pem"), identity.getPrivateKeyPEM()));
    restart(config(ANY_PORT, tls));
    BlockingStream stream = watching(secureStream(identity), "1");
    owner.change(ScriptedOwner.lot("1", 2));
    expect(stream, "lot 1 v2");
  }

  @Test
  void aSlowReaderOverTlsGetsWholeMessagesOfManyRecords() throws Exception {
    X509Bundle identity = identity();
    SslContext tls = SslContextBuilder.forServer(identity.toKeyManagerFactory()).build();
    restart(config(1, Limits.DEFAULT, () -> tls));
    BlockingStream slow = watching(watching(secureStream(identity), "1"), "2");
    BlockingStream quick = watching(secureStream(identity), "2");
    String title = "x".repeat(31_000);
    int last = 200;
    for (int version = 2; version <= last; version++) {
      owner.change(ScriptedOwner.lot("1", version).setTitle(title));
      owner.change(ScriptedOwner.lot("2", version).setTitle(title));
      expect(quick, "lot 2 v" + version);
    }
    int messages = 0;
    for (int current = 0; current < 2; messages++) {
      JsonNode lot = read(slow);
      assertThat(lot.get("title").asString()).isEqualTo(title);
      current += lot.get("version").asInt() == last ? 1 : 0;
    }
    assertThat(messages).isLessThan(last);
  }

  @ParameterizedTest
  @EnumSource(names = {"JDK", "OPENSSL"})
  void noMessageOvertakesTheRepliesToKeyUpdates(SslProvider provider) throws Exception {
    assumeTrue(provider == SslProvider.JDK || OpenSsl.isAvailable());
    X509Bundle identity = identity();
    SslContext tls =
        SslContextBuilder.forServer(identity.toKeyManagerFactory()).sslProvider(provider).build();
    restart(config(1, Limits.DEFAULT, () -> tls));
    SSLSocket socket = secureSocket(identity);
    var stream = new BlockingStream(socket);
    int unread = 150;
    for (int ping = 0; ping < 1500; ping++) {
      for (int update = 0; update < 20; update++) {
        // In TLS 1.3 this updates the key, and asks the gateway to do the same.
        socket.startHandshake();
      }
      stream.send(json("{'type':'ping','id':1}"));
      if (ping >= unread) {
        expect(stream, "pong");
      }
    }
  }

  @Test
  void aRenewedCertificateServesNewClientsAndLeavesOldOnesAlone(@TempDir Path folder)
      throws Exception {
    X509Bundle old = identity();
    X509Bundle renewed = identity();
    Path chain = Files.writeString(folder.resolve("chain.pem"), old.getCertificatePEM());
    Path key = Files.writeString(folder.resolve("key.pem"), old.getPrivateKeyPEM());
    var files = new CertificateFiles(chain, key);
    restart(config(1, Limits.DEFAULT, files));
    BlockingStream before = watching(secureStream(old), "1");

    Files.delete(chain);
    files.renew();
    Files.writeString(chain, renewed.getCertificatePEM().substring(0, 200));
    files.renew();
    Files.writeString(chain, renewed.getCertificatePEM());
    files.renew();
    expectNothing(secureStream(old));
    assertThatThrownBy(() -> new CertificateFiles(chain, key))
        .hasMessageContaining("is the key this certificate's?");
    Files.writeString(key, renewed.getPrivateKeyPEM().replace("PRIVATE", "RSA PRIVATE"));
    assertThatThrownBy(() -> new CertificateFiles(chain, key)).hasMessageContaining("PKCS#8");

    Files.writeString(key, renewed.getPrivateKeyPEM());
    files.renew();
    expectNothing(secureStream(renewed));
    owner.change(ScriptedOwner.lot("1", 2));
    expect(before, "lot 1 v2");
  }

  /** Everything that the gateway says before it closes the connection. */
  private String exchange(String request) throws IOException {
    try (Socket socket = socket()) {
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private static List<String> statuses(String answers) {
    return Pattern.compile("HTTP/1.1 (\\d{3})")
        .matcher(answers)
        .results()
        .map(m -> m.group(1))
        .toList();
  }
}
