package gavel.gateway;

import static gavel.gateway.ScriptedOwner.lot;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.gateway.admission.Limits;
import gavel.gateway.auth.Role;
import gavel.gateway.broadcaster.Broadcaster;
import gavel.gateway.broadcaster.Port;
import gavel.gateway.config.Balancer;
import gavel.gateway.config.GatewayConfig;
import gavel.protocol.directory.Answer;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.X509Bundle;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A broadcaster's own transport, on real sockets. Only its router's clock stands still. */
class BroadcasterTest extends GatewayFixture {
  private static final String UPGRADE =
      "GET /v1/stream HTTP/1.1|Upgrade: websocket|Connection: keep-alive, Upgrade|"
          + "Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==|Sec-WebSocket-Version: 13|";

  private @Nullable Broadcaster broadcaster;

  @AfterEach
  @Override
  void stop() throws Exception {
    for (AutoCloseable client : opened) {
      client.close();
    }
    broadcaster().close();
    super.stop();
  }

  @Override
  InetSocketAddress address() {
    return broadcaster().address();
  }

  @Test
  void aTokenInTheHandshakeGetsABidderNoFurtherStream() throws Exception {
    start(Limits.DEFAULT);
    expectTheLimitOnStreams("\r\n");
  }

  @Test
  void aStreamThatKeepsToOneHouseRefusesAnothersToken() throws Exception {
    start(Limits.DEFAULT);
    var stream = new BlockingStream(socket(), "?one_house");
    for (String house : List.of("rival", "h")) {
      stream.send(auth(TOKENS.issue(house, "ann", Role.BIDDER, Duration.ofHours(1))));
    }
    expect(stream, "forbidden");
  }

  @ParameterizedTest
  @CsvSource({
    "GET /healthz HTTP/1.1||, 200",
    "GET http://x/healthz?a HTTP/1.0||, 200",
    "GET /metrics HTTP/1.1||, 200",
    "GET /v1/sales/s HTTP/1.1||, 421",
    "POST /v1/sales/s/lots/1/bids HTTP/1.1|Content-Length: 9||{}, 421",
    "POST /x HTTP/1.1|Transfer-Encoding: chunked||, 421",
    "GET /v1/stream HTTP/1.1||, 400",
    "GET /v1/stream HTTP/1.1|Sec-WebSocket-Version: 8||, 426",
    "GET /v1/stream HTTP/1.1|Sec-WebSocket-Version: 13||, 400",
    "'" + UPGRADE + "|early', 400",
    "GET /healthz HTTP/1.1|no colon||, 400",
    "GET /healthz HTTP/1.1|Content-Length: x||, 400",
    "nonsense||, 400",
    "|||, 400",
  })
  void aRequestIsAnsweredAndLeavesNothingForTheNextClient(String request, String status)
      throws IOException {
    start(Limits.DEFAULT);
    assertThat(statuses(exchange(request.replace("|", "\r\n")))).containsExactly(status);
    expectNothing(stream());
  }

  @Test
  void moreThanTheKernelHoldsMayDialWhileItStartsAndAreServedOnceItHas() throws IOException {
    GatewayConfig config = config(1, Limits.DEFAULT, null);
    Port port = Port.open(config.listen(), config.limits());
    List<Socket> early = new ArrayList<>();
    for (int i = 0; i < Math.min(NetUtil.SOMAXCONN, 4_096) + 100; i++) {
      var socket = new Socket(port.address().getAddress(), port.address().getPort());
      opened.add(socket);
      socket.getOutputStream().write(head("GET /healthz HTTP/1.1||"));
      early.add(socket);
    }
    start(config, port);
    for (Socket socket : early) {
      assertThat(socket.getInputStream().readNBytes(12)).isEqualTo(head("HTTP/1.1 200"));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStreamWaitsAfterItsHandshakeUntilTokensCanBeTakenOrForAWhile(boolean isListRead)
      throws Exception {
    Answer list = owner.revocations;
    owner.revocations = Answer.getDefaultInstance();
    X509Bundle identity = identity();
    SslContext server = server(identity);
    start(config(1, Limits.DEFAULT, () -> server));
    SSLSocket page = secureSocket(identity);
    page.getOutputStream().write(head(UPGRADE + "|"));
    SSLSocket scraper = secureSocket(identity);
    scraper.getOutputStream().write(head("GET /metrics HTTP/1.1||"));
    assertThat(new String(scraper.getInputStream().readAllBytes(), ISO_8859_1))
        .contains("gavel_gateway_streams 0.0");

    if (isListRead) {
      owner.revocations = list;
    } else {
      time.passForRequests(Duration.ofSeconds(15));
    }
    assertThat(page.getInputStream().readNBytes(12)).isEqualTo(head("HTTP/1.1 101"));
  }

  @Test
  void aHeadMayComeByteByByteButNotGoOnForEver() throws IOException {
    start(Limits.DEFAULT);
    Socket socket = socket();
    socket.setTcpNoDelay(true);
    for (byte each : head(UPGRADE + "Sec-WebSocket-Protocol: gavel, bearer.x||")) {
      socket.getOutputStream().write(each);
    }
    socket.shutdownOutput();
    assertThat(new String(socket.getInputStream().readAllBytes(), ISO_8859_1))
        .startsWith("HTTP/1.1 101")
        .contains("accept: s3pPLMBiTxaQ9kYGzzhZRbK+xOo=", "protocol: gavel\r\n");
    assertThat(exchange("GET / HTTP/1.1\r\na: " + "b".repeat(40_000))).startsWith("HTTP/1.1 400");
    assertThat(exchange("HEAD /healthz HTTP/1.1\r\n\r\n")).contains(" 200 ").endsWith("\r\n\r\n");
  }

  @Test
  void unfinishedHeadsCountAgainstTheBudget() throws Exception {
    start(Limits.DEFAULT);
    Socket socket = socket();
    socket.getOutputStream().write(head("GET / HTTP/1.1|a: " + "b".repeat(15_000)));
    await(() -> broadcaster().clientBytes() > 10_000);
    socket.close();
    await(() -> broadcaster().clientBytes() == 0);
  }

  @Test
  void aBadFrameClosesOnlyItsOwnStream() throws IOException {
    start(Limits.DEFAULT);
    BlockingStream other = watching(stream(), "1");
    Socket socket = socket();
    var unmasked = new BlockingStream(socket);
    socket.getOutputStream().write(HexFormat.of().parseHex("810148"));
    expect(unmasked, "invalid", "close 1002");
    BlockingStream large = stream();
    large.send(" ".repeat(Limits.DEFAULT.messageBytes() + 1));
    expect(large, "too_large", "close 1009");
    owner.change(lot("1", 2));
    expect(other, "lot 1 v2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "TLSv1.2", "TLSv1.3"})
  void aSlowReaderGetsWholeNewestStatesAndHoldsNobodyUp(String tls) throws Exception {
    X509Bundle identity = identity();
    SslContext server = server(identity);
    start(config(2, Limits.DEFAULT, tls.isEmpty() ? null : () -> server));
    BlockingStream slow = watching(watching(open(identity, tls), "1"), "2");
    BlockingStream quick = watching(open(identity, tls), "2");
    String title = "x".repeat(31_000);
    int last = 100;
    for (int version = 2; version <= last; version++) {
      owner.change(lot("1", version).setTitle(title));
      owner.change(lot("2", version).setTitle(title));
      expect(quick, "lot 2 v" + version);
    }
    int messages = 0;
    for (int current = 0; current < 2; messages++) {
      JsonNode lot = read(slow);
      assertThat(lot.get("title").asString()).isEqualTo(title);
      current += lot.get("version").asInt() == last ? 1 : 0;
    }
    assertThat(messages).isLessThan(last);
    slow.close();
    quick.close();
    await(() -> broadcaster().clientBytes() == 0);
  }

  @Test
  void aStreamThatIsUnusedOrNeverReadsIsClosed() throws Exception {
    Limits usual = Limits.DEFAULT;
    start(
        new Limits(
            9,
            1 << 30,
            0,
            usual.messageBytes(),
            9,
            9,
            9,
            9,
            Duration.ZERO,
            Duration.ofMillis(600)));
    expect(stream(), "close 1001");
    stream().send(watch("1"));
    String title = "x".repeat(31_000);
    var version = new AtomicLong(1);
    await(
        () -> {
          owner.change(lot("1", version.incrementAndGet()).setTitle(title));
          return metrics().contains("gavel_gateway_streams 0.0");
        });
  }

  @Test
  void keyUpdatesAreAnsweredInOrderAndGarbageEndsTheConnection() throws Exception {
    X509Bundle identity = identity();
    SslContext server = server(identity);
    start(config(1, Limits.DEFAULT, () -> server));
    SSLSocket socket = secureSocket(identity);
    var stream = new BlockingStream(socket);
    for (int ping = 0; ping < 50; ping++) {
      for (int update = 0; update < 20; update++) {
        socket.startHandshake();
      }
      stream.send(json("{'type':'ping','id':1}"));
      expect(stream, "pong");
    }
    assertThat(exchange("GET /healthz HTTP/1.1\r\n\r\n")).doesNotContain("HTTP");
    expectNothing(stream);
  }

  @Test
  void aRenewedCertificateServesNewClientsAndLeavesOldOnesAlone(@TempDir Path folder)
      throws Exception {
    X509Bundle old = identity();
    X509Bundle renewed = identity();
    Path chain = Files.writeString(folder.resolve("chain.pem"), old.getCertificatePEM());
    Path key = Files.writeString(folder.resolve("key.pem"), old.getPrivateKeyPEM());
    var files = new CertificateFiles(chain, key);
    start(config(1, Limits.DEFAULT, files));
    BlockingStream before = watching(secureStream(old), "1");
    Files.writeString(chain, renewed.getCertificatePEM());
    Files.writeString(key, renewed.getPrivateKeyPEM());
    files.renew();
    expectNothing(secureStream(renewed));
    owner.change(lot("1", 2));
    expect(before, "lot 1 v2");
  }

  @Test
  void whenFullTheAddressThatHoldsMostYieldsAndAProxyHeaderSaysWhoseThatIs() throws Exception {
    X509Bundle identity = identity();
    SslContext server = server(identity);
    balancer = Balancer.NONE.at(List.of("127.0.0.1"));
    start(config(1, Limits.DEFAULT.withCapacity(3, 99, 99), () -> server));
    BlockingStream oldest = watching(proxied(identity, 1), "1");
    BlockingStream second = watching(proxied(identity, 1), "1");
    watching(proxied(identity, 1), "1");

    watching(proxied(identity, 2), "1");
    assertThatThrownBy(oldest::receive).isInstanceOf(IOException.class);
    expectNothing(second);
    assertThatThrownBy(
            () -> {
              for (int guests = 0; guests < 100; guests++) {
                proxied(identity, 1);
              }
            })
        .hasMessageContaining("503");
  }

  @Test
  void aJoinedPageHearsThatItsTokenIsRevokedAndNoMoreNotices() throws Exception {
    start(Limits.DEFAULT);
    String token = TOKENS.issue("h", "ann", Role.BIDDER, Duration.ofHours(1));
    BlockingStream page = stream();
    page.send(json("{'type':'join','sale':'s','lots':['1'],'token':'" + token + "'}"));
    expect(page, "signed_in", "bidding", "lot 1 v1");
    var news = Answer.newBuilder();
    var revocation = news.getFactsBuilder().addFactsBuilder().getRevocationBuilder();
    revocation.setHouse("h").setName("ann").setAt(Long.MAX_VALUE);
    owner.revocations = news.build();
    assertThat(nextNews(page)).isEqualTo("token_revoked");
    owner.change(lot("1", 2).setLeader("ann"));
    assertThat(nextNews(page)).isEqualTo("update v2");
    page.send(json("{'type':'ping','id':1}"));
    assertThat(nextNews(page)).isEqualTo("pong");
  }

  @Test
  void aBidThatWasNotInvitedIsRefusedAndItsSaleIsNotNamed() throws Exception {
    start(Limits.DEFAULT);
    BlockingStream joined = bidder("ann");
    joined.send(json("{'type':'join','sale':'s','lots':['1']}"));
    expect(joined, "signed_in");
    assertThat(read(joined).path("via").asString()).isEqualTo("gateway");
    expect(joined, "lot 1 v1");
    for (BlockingStream stream : List.of(joined, bidder("bob"))) {
      stream.send(bid("1", 20), bid("1", 30).replace("k30", "k\\u0033"));
      assertThat(List.of(nextNews(stream), nextNews(stream))).containsOnly("use_gateway 1");
    }
    assertThat(owner.lastCommand.isEmpty()).isTrue();
    assertThat(owner.watermarks).allMatch(mark -> mark.getSalesInUseCount() == 0);
  }

  @ParameterizedTest
  @CsvSource({
    "BIDDER, /v1/sales/s/lots/1, 200",
    "BIDDER, /v1/gateways, 421",
    "VIEWER, /v1/sales/s/lots/1, 421"
  })
  void onlyAPagesReadsOfASaleAreServed(Role role, String path, int status) throws IOException {
    start(Limits.DEFAULT);
    BlockingStream page = stream();
    page.send(
        auth(TOKENS.issue("h", "ann", role, Duration.ofHours(1))),
        json("{'type':'read','id':1,'path':'" + path + "'}"));
    assertThat(read(page).path("status").asInt()).isEqualTo(status);
  }

  @Test
  void aSilentOwnersLotsAreStaleUntilItAnswersAgain() throws Exception {
    start(Limits.DEFAULT);
    BlockingStream page = stream();
    page.send(json("{'type':'join','sale':'s','lots':['1']}"));
    expect(page, "lot 1 v1");
    owner.goQuiet();
    time.passForRequests(Duration.ofSeconds(2));
    assertThat(nextNews(page)).isEqualTo("stale 1");
    owner.set(lot("1", 2));
    owner.resume();
    assertThat(nextNews(page)).isEqualTo("lot 1 v2");
  }

  @Test
  void stoppingFailsReadinessFirstAndThenSendsClientsAway() throws Exception {
    InetSocketAddress checks = gateway.address();
    gateway.close();
    balancer = Balancer.drainingFor(Duration.ofHours(1)).checking(checks);
    start(Limits.DEFAULT);
    await(() -> readiness(checks).contains(" 200 "));
    BlockingStream early = watching(stream(), "1");
    assertThat(metrics()).contains("gavel_gateway_streams 1.0");

    Thread stopping = Thread.ofPlatform().start(broadcaster()::close);
    await(() -> readiness(checks).contains("is stopping"));
    BlockingStream late = watching(stream(), "1");
    stopping.interrupt();
    for (BlockingStream stream : List.of(early, late)) {
      assertThat(nextNews(stream)).isEqualTo("close 1012");
      stream.close();
    }
    stopping.join();
  }

  private interface Condition {
    boolean holds() throws IOException;
  }

  private static void await(Condition condition) throws Exception {
    for (long start = System.nanoTime(); !condition.holds(); ) {
      assertThat(Duration.ofNanos(System.nanoTime() - start)).isLessThan(Duration.ofSeconds(60));
      Thread.sleep(10);
    }
  }

  /** Passes over what only the passing of real time causes. */
  private static String nextNews(BlockingStream stream) throws IOException {
    String message = next(stream);
    return message.equals("beat") ? nextNews(stream) : message;
  }

  private static String readiness(InetSocketAddress at) throws IOException {
    try (var socket = new Socket(at.getAddress(), at.getPort())) {
      socket.getOutputStream().write(head("GET /readyz HTTP/1.1||"));
      return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
    }
  }

  private String metrics() throws IOException {
    return exchange("GET /metrics HTTP/1.1\r\n\r\n");
  }

  private static byte[] head(String lines) {
    return lines.replace("|", "\r\n").getBytes(ISO_8859_1);
  }

  private static SslContext server(X509Bundle identity) throws Exception {
    return Handshakes.build(SslContextBuilder.forServer(identity.toKeyManagerFactory()));
  }

  private BlockingStream open(X509Bundle identity, String tls) throws Exception {
    if (tls.isEmpty()) {
      return stream();
    }
    SSLSocket socket = secureSocket(identity);
    socket.setEnabledProtocols(new String[] {tls});
    return new BlockingStream(socket);
  }

  /** From 198.51.100.N, with the header in two pieces. */
  private BlockingStream proxied(X509Bundle identity, int n) throws Exception {
    Socket socket = socket();
    socket.setTcpNoDelay(true);
    for (String piece :
        List.of("0d0a0d", "0a000d0a515549540a2111000cc63364%02x7f000001c35001bb".formatted(n))) {
      socket.getOutputStream().write(HexFormat.of().parseHex(piece));
    }
    SSLContext client = SSLContext.getInstance("TLS");
    client.init(null, new TrustManager[] {identity.toTrustManager()}, null);
    return new BlockingStream(client.getSocketFactory().createSocket(socket, "localhost", 0, true));
  }

  private Broadcaster broadcaster() {
    return Objects.requireNonNull(broadcaster);
  }

  private void start(Limits limits) throws IOException {
    start(config(1, limits, null));
  }

  private void start(GatewayConfig config) throws IOException {
    start(config, Port.open(config.listen(), config.limits()));
  }

  private void start(GatewayConfig config, Port port) throws IOException {
    broadcaster = Broadcaster.start(config, port, time::forRequests);
  }
}
