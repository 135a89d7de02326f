package gavel.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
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
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

/** A stream that holds version 1 from a scripted gateway, which has then fallen silent. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class LotStreamFixture implements LotStream.Listener {
  private static final String WEBSOCKET_GUID = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";

  final BlockingQueue<String> heard = new LinkedBlockingQueue<>();
  final ServerSocket gateway = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  final HttpClient http = HttpClient.newHttpClient();
  final ManualThread thread = new ManualThread();
  final LotStream stream =
      LotStream.open(
          http,
          new LineUp(List.of(URI.create("http://localhost:" + gateway.getLocalPort())), false),
          null,
          this,
          thread);
  Socket first;
  volatile boolean throwing;

  LotStreamFixture() throws IOException {}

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

  void signIn() throws Exception {
    stream.signIn("token");
    nextToken(first);
  }

  List<String> take(int count) throws InterruptedException {
    List<String> taken = new ArrayList<>();
    while (taken.size() < count) {
      taken.add(heard.take());
    }
    return taken;
  }

  static String json(String withSingleQuotes) {
    return withSingleQuotes.replace('\'', '"');
  }

  static String nextToken(Socket socket) throws IOException {
    return next(socket, "token");
  }

  static String next(Socket socket, String field) throws IOException {
    return nextWith(socket, field).get(field).asString();
  }

  /** Reads the client's short, masked frames as far as one with this field. */
  static JsonNode nextWith(Socket socket, String field) throws IOException {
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
        return message;
      }
    }
  }

  Socket acceptAfter(Duration longestWait) throws Exception {
    thread.advance(longestWait);
    return gateway.accept();
  }

  static Socket upgrade(Socket socket) throws Exception {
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

  static void send(Socket socket, int version) throws IOException {
    send(socket, state("1", version));
  }

  static String state(String lot, int version) {
    return """
        {"type":"lot","sale":"s","lot":"%s","title":"A clock","version":%d,"status":"open",\
        "price":null,"ask":10000,"bids":0,"reserve_met":true,"ends_at":"2030-01-01T00:00:00.000Z"}\
        """
        .formatted(lot, version);
  }

  static void send(Socket socket, String json) throws IOException {
    byte[] text = json.getBytes(UTF_8);
    OutputStream out = socket.getOutputStream();
    out.write(text.length < 126 ? new byte[] {(byte) 0x81} : new byte[] {(byte) 0x81, 126, 0});
    out.write(text.length);
    out.write(text);
  }
}
