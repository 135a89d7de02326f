package gavel.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.gateway.admission.Limits;
import gavel.gateway.admission.Places;
import gavel.gateway.auth.IdentityProvider;
import gavel.gateway.auth.Role;
import gavel.gateway.auth.Tokens;
import gavel.gateway.config.Balancer;
import gavel.gateway.config.GatewayConfig;
import io.netty.handler.ssl.SslContext;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A gateway on real sockets, in front of a scripted owner of lots 1 and 2 in sale s. */
@Timeout(120)
abstract class GatewayFixture {
  static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  static final String SECRET = "a secret of more than thirty-two bytes";
  static final Tokens TOKENS = new Tokens(List.of(SECRET));

  /** A request after which the gateway closes the connection. */
  static final String LAST = "GET /healthz HTTP/1.1\r\nConnection: close\r\n\r\n";

  final ScriptedOwner owner = new ScriptedOwner();
  final List<AutoCloseable> opened = new ArrayList<>();
  Balancer balancer = Balancer.NONE;
  String ownerAddress;
  ScriptedTiming time;
  Gateway gateway;

  @BeforeEach
  void start() throws IOException {
    ownerAddress = owner.listen(SECRET);
    owner.set(ScriptedOwner.lot("1", 1));
    owner.set(ScriptedOwner.lot("2", 1));
    launch(config(1, Limits.DEFAULT.withBidRate(25_000), null));
  }

  @AfterEach
  void stop() throws Exception {
    for (AutoCloseable client : opened) {
      client.close();
    }
    gateway.close();
    owner.close();
  }

  void restart(int lanes, Limits limits) throws IOException {
    restart(config(lanes, limits, null));
  }

  void restart(GatewayConfig config) throws IOException {
    gateway.close();
    launch(config);
  }

  /** A gateway on a free loopback port. */
  GatewayConfig config(int lanes, Limits limits, @Nullable Supplier<SslContext> tls) {
    List<String> secrets = List.of(SECRET);
    return new GatewayConfig(
        "g",
        "",
        "",
        "",
        ANY_PORT,
        List.of(ownerAddress),
        secrets,
        "",
        secrets,
        List.of(),
        List.of(),
        lanes,
        tls,
        true,
        false,
        List.of(),
        limits,
        balancer,
        null);
  }

  GatewayConfig config(
      InetSocketAddress listen, @Nullable Supplier<SslContext> tls, IdentityProvider... providers) {
    List<String> secrets = List.of(SECRET);
    return new GatewayConfig(
        "g",
        "",
        "",
        "",
        listen,
        List.of(ownerAddress),
        secrets,
        "",
        secrets,
        List.of(providers),
        List.of(),
        1,
        tls,
        true,
        false,
        List.of(),
        Limits.DEFAULT,
        balancer,
        null);
  }

  private void launch(GatewayConfig config) throws IOException {
    time = new ScriptedTiming();
    gateway = Gateway.start(config, time);
  }

  /** Where the test's clients connect. */
  InetSocketAddress address() {
    return gateway.address();
  }

  /** A connected socket whose small buffer soon fills if it is not read. */
  Socket socket() throws IOException {
    var socket = new Socket();
    opened.add(socket);
    socket.setReceiveBufferSize(16 << 10);
    socket.connect(address());
    return socket;
  }

  /** Everything that the gateway says before it closes the connection. */
  String exchange(String request) throws IOException {
    try (Socket socket = socket()) {
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  static List<String> statuses(String answers) {
    return Pattern.compile("HTTP/1.1 (\\d{3})")
        .matcher(answers)
        .results()
        .map(m -> m.group(1))
        .toList();
  }

  static String httpBid(String bidder) {
    String token = TOKENS.issue("h", bidder, Role.BIDDER, Duration.ofHours(1));
    return "POST /v1/sales/s/lots/1/bids HTTP/1.1\r\nIdempotency-Key: k\r\n"
        + ("Authorization: Bearer " + token + "\r\n")
        + "Content-Length: 13\r\n\r\n{\"amount\":20}";
  }

  BlockingStream stream() throws IOException {
    return new BlockingStream(socket());
  }

  static X509Bundle identity() throws Exception {
    return new CertificateBuilder()
        .subject("CN=localhost")
        .setIsCertificateAuthority(true)
        .buildSelfSigned();
  }

  BlockingStream secureStream(X509Bundle trusted) throws Exception {
    return new BlockingStream(secureSocket(trusted));
  }

  SSLSocket secureSocket(X509Bundle trusted) throws Exception {
    SSLContext client = SSLContext.getInstance("TLS");
    client.init(null, new TrustManager[] {trusted.toTrustManager()}, null);
    return (SSLSocket) client.getSocketFactory().createSocket(socket(), "localhost", 0, true);
  }

  BlockingStream bidder(String name) throws IOException {
    return bidder("h", name);
  }

  BlockingStream bidder(String house, String name) throws IOException {
    BlockingStream stream = stream();
    stream.send(auth(TOKENS.issue(house, name, Role.BIDDER, Duration.ofHours(1))));
    return stream;
  }

  /** Checks that a token in the handshake, which ends with {@code rest}, gets no further stream. */
  void expectTheLimitOnStreams(String rest) throws IOException {
    String token = TOKENS.issue("h", "ann", Role.BIDDER, Duration.ofHours(1));
    String withToken = "Authorization: Bearer " + token + "\r\n" + rest;
    for (int i = 0; i < Places.MOST_A_BIDDER; i++) {
      var stream = new BlockingStream(socket(), "", withToken);
      stream.send(auth(token));
      expectNothing(stream);
    }
    assertThatThrownBy(() -> new BlockingStream(socket(), "", withToken))
        .hasMessageContaining(" 429 ");
    expectNothing(bidder("bob"));
  }

  /** Has the stream watch a lot, and takes its first snapshot. */
  static BlockingStream watching(BlockingStream stream, String lot) throws IOException {
    stream.send(watch(lot));
    assertThat(next(stream)).startsWith("lot ");
    return stream;
  }

  static String json(String withSingleQuotes) {
    return withSingleQuotes.replace('\'', '"');
  }

  static String auth(String token) {
    return json("{'type':'auth','token':'" + token + "'}");
  }

  static String watch(String lot) {
    return json("{'type':'watch','sale':'s'" + (lot.isEmpty() ? "}" : ",'lot':'" + lot + "'}"));
  }

  static String bid(String lot, long amount) {
    return json(
        "{'type':'bid','sale':'s','lot':'"
            + lot
            + "','key':'k"
            + amount
            + "','amount':"
            + amount
            + "}");
  }

  /** Sends from another thread, since the gateway may wait for the answers to be read. */
  static void sendInBackground(BlockingStream stream, List<String> messages) {
    Thread.ofVirtual()
        .start(
            () -> {
              try {
                stream.send(messages.toArray(String[]::new));
              } catch (IOException closed) {
                // The reader's assertions fail if this mattered.
              }
            });
  }

  static JsonNode read(BlockingStream stream) throws IOException {
    return JsonMapper.shared().readTree(stream.receive());
  }

  /** The next message in short, such as "lot 1 v5", "too_low 1 v5", "pong" or "close 1009". */
  static String next(BlockingStream stream) throws IOException {
    String text = stream.receive();
    if (text.startsWith("close")) {
      return text;
    }
    if (text.startsWith("binary")) {
      String[] words = text.split(" ", -1);
      return words.length == 2 ? "beat" : "update v" + words[3];
    }
    JsonNode message = JsonMapper.shared().readTree(text);
    return message.path(message.has("code") ? "code" : "type").asString()
        + (message.hasNonNull("lot") ? " " + message.get("lot").asString() : "")
        + (message.has("version") ? " v" + message.get("version") : "");
  }

  static void expect(BlockingStream stream, String... messages) throws IOException {
    for (String message : messages) {
      assertThat(next(stream)).isEqualTo(message);
    }
  }

  /** A pong's write carries whatever else is due, so two in a row show that nothing was. */
  static void expectNothing(BlockingStream stream) throws IOException {
    for (int i = 0; i < 2; i++) {
      stream.send(json("{'type':'ping','id':1}"));
      expect(stream, "pong");
    }
  }
}
