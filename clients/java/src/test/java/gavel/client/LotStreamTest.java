package gavel.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.BufferedReader;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.http.HttpClient;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

/** A stream that holds version 1 from a scripted gateway, which has then fallen silent. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LotStreamTest implements LotStream.Listener {
  private static final String WEBSOCKET_GUID = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";

  private final BlockingQueue<String> heard = new LinkedBlockingQueue<>();
  private final ServerSocket gateway = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final HttpClient http = HttpClient.newHttpClient();
  private final ManualThread thread = new ManualThread();
  private final LotStream stream =
      LotStream.open(
          http,
          new LineUp(List.of(URI.create("http://localhost:" + gateway.getLocalPort())), false),
          null,
          this,
          thread);
  private Socket first;
  private volatile boolean throwing;

  LotStreamTest() throws IOException {}

  @Override
  public void lot(LotState state) {
    heard.add("version " + state.version() + (state.pausedAt() == null ? "" : ", paused"));
  }

  @Override
  public void stale(String sale, String lot) {
    heard.add("stale");
    if (throwing) {
      throw new IllegalStateException("a listener's own bug");
    }
  }

  @Override
  public void signedOut(JsonNode error) {
    stream.signIn("renewed after " + error.get("code").asString());
  }

  @Override
  public void notice(JsonNode message) {
    String reason = message.has("reason") ? " " + message.get("reason").asString() : "";
    heard.add(message.path(message.has("code") ? "code" : "type").asString() + reason);
  }

  @BeforeEach
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void fallSilent() throws Exception {
    stream.watch("s", "1");
    first = upgrade(gateway.accept());
    send(first, 1);
    assertThat(heard.take()).isEqualTo("version 1");
    thread.advance(LotStream.SILENCE.minusMillis(1));
    assertThat(heard).isEmpty();
    thread.advance(Duration.ofMillis(1));
    assertThat(heard.remove()).isEqualTo("stale");
  }

  @AfterEach
  void stop() throws IOException {
    stream.close();
    first.close();
    gateway.close();
  }

  @Test
  void followsALotToItsReoffer() throws Exception {
    stream.follow("s", "1");
    send(first, state("1", 7).replace("}", ",\"reoffered_as\":\"1-R\"}"));
    assertThat(heard.take()).isEqualTo("version 7");
    String watched;
    do {
      watched = next(first, "lot");
    } while (watched.equals("1"));
    assertThat(watched).isEqualTo("1-R");
    send(first, state("1-R", 2));
    assertThat(heard.take()).isEqualTo("version 2");
  }

  @Test
  void movesToWhicheverConnectionOpensFirst() throws Exception {
    try (Socket unused = acceptAfter(Backoff.DEFAULT.first());
        Socket third =
            upgrade(
                acceptAfter(LotStream.HEAD_START.plus(Backoff.DEFAULT.first().multipliedBy(2))))) {
      send(third, 2);
      assertThat(heard.take()).isEqualTo("version 2");
    }
  }

  @Test
  void dialsNoMoreWhileTwoAttemptsWaitUntilOneFails() throws Exception {
    try (Socket second = acceptAfter(Backoff.DEFAULT.first());
        Socket unused = acceptAfter(Duration.ofSeconds(3))) {
      gateway.setSoTimeout(100);
      assertThatThrownBy(gateway::accept).isInstanceOf(SocketTimeoutException.class);
      second
          .getOutputStream()
          .write("HTTP/1.1 503 Busy\r\nContent-Length: 0\r\n\r\n".getBytes(UTF_8));
      try (Socket fourth = upgrade(acceptInTime())) {
        send(fourth, 2);
        assertThat(heard.take()).isEqualTo("version 2");
      }
    }
  }

  private Socket acceptInTime() throws Exception {
    try {
      return acceptAfter(Backoff.DEFAULT.first());
    } catch (SocketTimeoutException e) {
      return acceptInTime();
    }
  }

  @Test
  void keepsASlowConnectionThatSpeaksBeforeAnotherOpens() throws Exception {
    try (Socket unused = acceptAfter(Backoff.DEFAULT.first())) {
      send(first, 2);
      assertThat(heard.take()).isEqualTo("version 2");
    }
  }

  @Test
  void aRenewedTokenIsSentAtOnceAndOnTheNextConnection() throws Exception {
    send(first, "{\"type\":\"error\",\"status\":401,\"code\":\"token_expired\"}");
    assertThat(nextToken(first)).isEqualTo("renewed after token_expired");
    send(first, "{\"type\":\"reconnect\"}");
    first.getInputStream().readAllBytes();
    try (Socket second = upgrade(acceptAfter(Backoff.DEFAULT.first()))) {
      assertThat(nextToken(second)).isEqualTo("renewed after token_expired");
    }
  }

  @Test
  void showsAnUpdateAndTakesSilenceAfterASignInForAStanding() throws Exception {
    send(first, json("{'type':'standing','sale':'s','lot':'1','bidder':'a','leads':true}"));
    send(first, json("{'type':'reconnect'}"));
    first.getInputStream().readAllBytes();
    assertThat(heard).isEmpty();
    try (Socket second = upgrade(acceptAfter(Backoff.DEFAULT.first()))) {
      assertThat(next(second, "type")).isEqualTo("join");
      send(second, json("{'type':'signed_in','bidder':'a'}"));
      send(second, state("1", 2).replace("}", ",\"ref\":7}"));
      second
          .getOutputStream()
          .write(new byte[] {(byte) 0x82, 8, 1, 7, (byte) 0x81, 1, 3, 9, 10, 0});
      assertThat(List.of(heard.take(), heard.take(), heard.take()))
          .containsExactly("outbid", "version 2", "version 129");
    }
  }

  @Test
  void goesOnWithAGatewayThatCannotJoin() throws Exception {
    try (Socket second = upgrade(acceptAfter(Backoff.DEFAULT.first()))) {
      assertThat(next(second, "type")).isEqualTo("join");
      send(second, json("{'type':'error','status':400,'code':'invalid','sale':'s'}"));
      send(second, 2);
      assertThat(heard.take()).isEqualTo("version 2");
    }
  }

  @Test
  void reportsALeadThatWasLostBetweenConnections() throws Exception {
    String standing = "{'type':'standing','sale':'s','lot':'1','bidder':'a','leads':%b}";
    send(first, json(standing.formatted(true)));
    send(first, json("{'type':'reconnect'}"));
    first.getInputStream().readAllBytes();
    try (Socket second = upgrade(acceptAfter(Backoff.DEFAULT.first()))) {
      send(second, json(standing.formatted(false)));
      send(second, 2);
      assertThat(List.of(heard.take(), heard.take())).containsExactly("outbid", "version 2");
    }
  }

  @Test
  void saysThatReopeningTookAPaddleBackBetweenConnections() throws Exception {
    send(first, standing(2, true));
    send(first, state("1", 2).replace("open", "hammered"));
    assertThat(heard.take()).isEqualTo("version 2");
    send(first, json("{'type':'reconnect'}"));
    first.getInputStream().readAllBytes();
    try (Socket second = upgrade(acceptAfter(Backoff.DEFAULT.first()))) {
      send(second, standing(3, false).replace("}", json(",'reason':'reopened'}")));
      send(second, 3);
      assertThat(take(3)).containsExactly("stale", "outbid reopened", "version 3");
    }
  }

  @Test
  void reportsOnceALeadThatOnlyAReceiptShowed() throws Exception {
    signIn();
    send(first, standing(1, false));
    lead("token", 2);
    send(first, 3);
    send(first, 4);
    assertThat(take(3)).containsExactly("version 3", "outbid", "version 4");

    // The state may overtake the receipt, which may be a repeat.
    send(first, 6);
    assertThat(take(1)).containsExactly("version 6");
    lead("token", 5);
    lead("token", 5);
    send(first, 7);
    send(first, 8);
    assertThat(take(3)).containsExactly("outbid", "version 7", "version 8");
  }

  @Test
  void aReceiptAddsNothingToALeadThatTheGatewayShowed() throws Exception {
    signIn();
    send(first, standing(2, true));
    lead("token", 2);
    send(first, standing(3, false));
    send(first, 3);
    send(first, json("{'type':'outbid','sale':'s','lot':'1','version':3}"));
    send(first, 4);
    assertThat(take(3)).containsExactly("version 3", "outbid", "version 4");
    lead("token", 2);
    send(first, 5);
    assertThat(take(1)).containsExactly("version 5");
  }

  @Test
  void guessesNoLossFromAnothersReceiptOrFromAStandingThatHasEnded() throws Exception {
    signIn();
    send(first, standing(1, false));
    lead("another's token", 2);
    send(first, 3);
    assertThat(take(1)).containsExactly("version 3");
    lead("token", 4);
    send(first, json("{'type':'error','status':503,'code':'keys_unavailable'}"));
    send(first, 5);
    send(first, 6);
    assertThat(take(3)).containsExactly("keys_unavailable", "version 5", "version 6");
  }

  private void signIn() throws Exception {
    stream.signIn("token");
    nextToken(first);
  }

  private static String standing(int version, boolean leads) {
    return json(
        "{'type':'standing','sale':'s','lot':'1','version':%d,'bidder':'a','leads':%b}"
            .formatted(version, leads));
  }

  /** Bids through another gateway, whose receipt says "leading" at this version. */
  private void lead(String token, int version) throws Exception {
    String receipt =
        json("{'sale':'s','lot':'1','standing':'leading','version':%d}".formatted(version));
    var other = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    other.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(201, 0);
          exchange.getResponseBody().write(receipt.getBytes(UTF_8));
          exchange.close();
        });
    other.start();
    var uri = URI.create("http://localhost:" + other.getAddress().getPort());
    try (var client = new GavelClient(List.of(uri), Duration.ofMinutes(1))) {
      client.sharingReceipts(stream);
      client.bid(token, Bid.of("s", "1", 100, Bid.Kind.MAX));
    } finally {
      other.stop(0);
    }
  }

  private List<String> take(int count) throws InterruptedException {
    List<String> taken = new ArrayList<>();
    while (taken.size() < count) {
      taken.add(heard.take());
    }
    return taken;
  }

  @Test
  void reportsOnceALeadThatWasLostWhileSignedOut() throws Exception {
    String standing =
        "{'type':'standing','sale':'s','lot':'1','version':%d,'bidder':'a','leads':%b}";
    for (int version = 2; version <= 3; version++) {
      send(first, json(standing.formatted(version - 1, true)));
      send(first, json("{'type':'error','status':401,'code':'token_expired'}"));
      nextToken(first);
      send(first, json(standing.formatted(version, false)));
      if (version == 3) {
        // The gateway has held its own back, since no token was refused meanwhile.
        send(first, json("{'type':'outbid','sale':'s','lot':'1','version':3}"));
      }
      send(first, version);
      assertThat(heard.take()).isEqualTo("outbid");
      assertThat(heard.take()).isEqualTo("version " + version);
    }
  }

  @Test
  void leavesAGatewayThatHasLostTheLotOnlyForOneThatHasIt() throws Exception {
    // Each state of lot 2 shows that the gateway is alive, and ends no warning about lot 1.
    stream.watch("s", "2");
    for (int version = 1; version <= Waits.SCOUTING.first().toSeconds(); version++) {
      send(first, state("2", version));
      assertThat(heard.take()).isEqualTo("version " + version);
      thread.advance(Duration.ofSeconds(1));
    }
    try (Socket scout = upgrade(gateway.accept())) {
      assertThat(next(scout, "lot")).isEqualTo("1");
      send(first, state("2", 9));
      assertThat(heard.take()).isEqualTo("version 9");
      send(scout, 7);
      assertThat(List.of(next(scout, "lot"), next(scout, "lot"))).containsExactly("1", "2");
      send(scout, 7);
      assertThat(heard.take()).isEqualTo("version 7");
    }
  }

  @Test
  void aBidderWhoseLotMayEndScoutsBeforeItsGapHasRunOut() throws Exception {
    stream.signIn("token");
    send(first, state("1", 1).replace("2030", "2020"));
    assertThat(heard.take()).isEqualTo("version 1");
    send(first, "{\"type\":\"stale\",\"sale\":\"s\",\"lot\":\"1\"}");
    assertThat(heard.take()).startsWith("stale");
    thread.advance(Waits.SCOUTING.first().dividedBy(2));
    try (Socket scout = upgrade(gateway.accept())) {
      assertThat(next(scout, "lot")).isEqualTo("1");
    }
  }

  @Test
  void keepsAGatewayThatIsStillSendingTheLotsThatItOwes() throws Exception {
    List<String> lots = List.of("2", "3", "4", "5", "6", "7");
    lots.forEach(lot -> stream.watch("s", lot));
    for (String lot : lots) {
      send(first, json("{'type':'stale','sale':'s','lot':'%s'}".formatted(lot)));
      assertThat(heard.take()).isEqualTo("stale");
    }
    for (String lot : lots) {
      send(first, state(lot, 1));
      while (!heard.take().equals("version 1")) {}
      thread.advance(Duration.ofSeconds(1));
    }
    gateway.setSoTimeout(500);
    assertThatThrownBy(gateway::accept).isInstanceOf(SocketTimeoutException.class);
  }

  @Test
  void aListenerThatThrowsIsStillToldOfTheNextSilence() throws Exception {
    throwing = true;
    for (int version = 2; version <= 3; version++) {
      send(first, version);
      assertThat(heard.take()).isEqualTo("version " + version);
      thread.advance(LotStream.SILENCE);
      assertThat(heard.remove()).isEqualTo("stale");
    }
  }

  @Test
  void asksForTheTimeAgainOnceTheSaleIsShown() throws Exception {
    stream.watch("s", "2");
    thread.advance(Duration.ZERO);
    var sent = new ArrayList<String>();
    for (int watches = 0;
        watches < 2;
        watches += sent.get(sent.size() - 1).equals("watch") ? 1 : 0) {
      sent.add(next(first, "type"));
    }
    // One at the start, one at the first state, and one for the silence.
    assertThat(sent).filteredOn("ping"::equals).hasSize(3);
  }

  @Test
  void statesBehindABacklogAreStaleUntilAPongIsPrompt() throws Exception {
    pong(3);
    send(first, 2);
    assertThat(take(1)).containsExactly("version 2");
    // The next ping is due in 1 s, and is late 2 s after that.
    for (int version = 3; version <= 4; version++) {
      thread.advance(Duration.ofSeconds(1));
      send(first, version);
      assertThat(take(1)).containsExactly("version " + version);
    }
    thread.advance(Duration.ofSeconds(1));
    assertThat(heard.poll()).isEqualTo("stale");

    pong(4);
    send(first, 5);
    assertThat(take(2)).containsExactly("version 5", "stale");
    thread.advance(Duration.ofSeconds(1));
    assertThat(heard).isEmpty();

    pong(5);
    send(first, json("{'type':'won'}"));
    assertThat(take(1)).containsExactly("won");
    thread.advance(Duration.ofSeconds(1));
    assertThat(heard).containsExactly("version 5");
  }

  private void pong(int id) throws IOException {
    send(first, json("{'type':'pong','id':%d,'server_time':'2029-01-01T00:00:00Z'}".formatted(id)));
  }

  @Test
  void showsThatALotsClockHasStopped() throws Exception {
    send(first, state("1", 2).replace("}", json(",'paused_at':'2029-01-01T00:00:00.000Z'}")));
    assertThat(heard.take()).isEqualTo("version 2, paused");
  }

  @Test
  void aWatchWithNoRoomIsStaleAndIsAskedForAgain() throws Exception {
    refuseWatchOfLot2(503, "overloaded");
    assertThat(List.of(heard.take(), heard.take())).containsExactly("stale", "overloaded");
    thread.advance(LotStream.WATCH_AGAIN.first());
    assertThat(next(first, "lot")).isEqualTo("2");
  }

  @Test
  void aLotThatWasMissingCanBeWatchedAgain() throws Exception {
    refuseWatchOfLot2(404, "no_such_lot");
    assertThat(heard.take()).isEqualTo("no_such_lot");
    stream.watch("s", "2");
    assertThat(next(first, "lot")).isEqualTo("2");
  }

  private void refuseWatchOfLot2(int status, String code) throws Exception {
    send(first, 2);
    assertThat(heard.take()).isEqualTo("version 2");
    stream.watch("s", "2");
    assertThat(List.of(next(first, "lot"), next(first, "lot"), next(first, "lot")))
        .containsExactly("1", "1", "2");
    send(
        first,
        json(
            "{'type':'error','sale':'s','lot':'2','status':%d,'code':'%s'}"
                .formatted(status, code)));
  }

  private static String json(String withSingleQuotes) {
    return withSingleQuotes.replace('\'', '"');
  }

  private static String nextToken(Socket socket) throws IOException {
    return next(socket, "token");
  }

  /** Reads the client's short, masked frames as far as one with this field, and gives its value. */
  private static String next(Socket socket, String field) throws IOException {
    var in = new DataInputStream(socket.getInputStream());
    while (true) {
      int length = in.readShort() & 0x7F;
      byte[] mask = in.readNBytes(4);
      byte[] text = in.readNBytes(length);
      for (int i = 0; i < length; i++) {
        text[i] ^= mask[i % 4];
      }
      JsonNode message = Json.MAPPER.readTree(text);
      if (message.has(field)) {
        return message.get(field).asString();
      }
    }
  }

  private Socket acceptAfter(Duration longestWait) throws Exception {
    thread.advance(longestWait);
    return gateway.accept();
  }

  private static Socket upgrade(Socket socket) throws Exception {
    String key =
        new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8))
            .lines()
            .filter(line -> line.startsWith("Sec-WebSocket-Key"))
            .findFirst()
            .orElseThrow()
            .replaceFirst(".*: ", "");
    byte[] proof =
        MessageDigest.getInstance("SHA-1").digest((key + WEBSOCKET_GUID).getBytes(UTF_8));
    String head =
        "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
            + "Sec-WebSocket-Accept: %s\r\n\r\n"
                .formatted(Base64.getEncoder().encodeToString(proof));
    socket.getOutputStream().write(head.getBytes(UTF_8));
    return socket;
  }

  private static void send(Socket socket, int version) throws IOException {
    send(socket, state("1", version));
  }

  private static String state(String lot, int version) {
    return """
        {"type":"lot","sale":"s","lot":"%s","title":"A clock","version":%d,"status":"open",\
        "price":null,"ask":10000,"bids":0,"reserve_met":true,"ends_at":"2030-01-01T00:00:00.000Z"}\
        """
        .formatted(lot, version);
  }

  private static void send(Socket socket, String json) throws IOException {
    byte[] text = json.getBytes(UTF_8);
    OutputStream out = socket.getOutputStream();
    out.write(text.length < 126 ? new byte[] {(byte) 0x81} : new byte[] {(byte) 0x81, 126, 0});
    out.write(text.length);
    out.write(text);
  }
}
