package gavel.client;

import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * One WebSocket to a gateway, and its liveness. It is used, and reports, on its stream's thread.
 */
final class Connection implements WebSocket.Listener {
  interface Events {
    void opened(Connection connection);

    void received(Connection connection, JsonNode message, Instant at);

    void lost(Connection connection);
  }

  static final Duration CHECK_EVERY = Duration.ofMillis(100);
  static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** A pong that is this many checks late is behind states that are as old. */
  private static final long LAG = Duration.ofSeconds(2).dividedBy(CHECK_EVERY);

  private static final long QUIET = LotStream.QUIET.dividedBy(CHECK_EVERY);

  /** The next message that bears the time is overdue after so many checks. */
  private static final long BEAT = Duration.ofMillis(2500).dividedBy(CHECK_EVERY);

  /** Even while those come, the clock needs a round trip this often. */
  private static final long REST = Duration.ofMinutes(1).dividedBy(CHECK_EVERY);

  private record Ping(Instant sent, long check) {}

  /** Its gateway's place in the client's list. */
  final int through;

  private final Executor thread;
  private final Events events;
  private final CompletableFuture<WebSocket> opened = new CompletableFuture<>();
  private final StringBuilder text = new StringBuilder();
  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private final Shorthand shorthand = new Shorthand();
  private final NavigableMap<Long, Ping> pings = new TreeMap<>();

  /** For each watched sale, the ping that followed its first state. */
  private final Map<String, Long> firstPings = new HashMap<>();

  // A WebSocket takes one message at a time, so sends are chained.
  private CompletableFuture<WebSocket> sending = opened;
  private long nextPing;

  /** Whether sales await a ping, which they share at the next check. */
  private boolean owesPing;

  // Counted in checks, so that a pause of this process does not pass for the gateway's.
  private int quietChecks;
  private int checksSincePing;
  private long checksToPing = QUIET;
  private long checks;

  /**
   * How many checks the last pong took, or -1 before the first, which only first states precede.
   */
  private long lastTrip = -1;

  Connection(int through, Executor thread, Events events) {
    this.through = through;
    this.thread = thread;
    this.events = events;
  }

  /** A full gateway finds a place for a handshake that bears a token, whatever strangers do. */
  void open(HttpClient http, URI gateway, @Nullable String token) {
    URI uri = URI.create(gateway.resolve("/v1/stream").toString().replaceFirst("http", "ws"));
    WebSocket.Builder handshake = http.newWebSocketBuilder();
    if (token != null && token.matches("[\\w.-]{1,8192}")) {
      handshake.header("Authorization", "Bearer " + token);
    }
    handshake
        .connectTimeout(TIMEOUT)
        .buildAsync(uri, this)
        .exceptionally(
            failure -> {
              reportLoss();
              return null;
            });
  }

  void send(Map<String, Object> message) {
    for (Map<String, Object> each : shorthand.toSend(message)) {
      String json = Json.MAPPER.writeValueAsString(each);
      sending = sending.thenCompose(socket -> socket.sendText(json, true));
    }
  }

  /** A message has shown that there is no backlog and that the clock is right, as a pong would. */
  void heardOnTime() {
    checksToPing = Math.min(BEAT, REST - checksSincePing);
  }

  void ping() {
    owesPing = false;
    checksSincePing = 0;
    checksToPing = QUIET;
    pings.put(++nextPing, new Ping(Instant.now(), checks));
    send(Map.of("type", "ping", "id", nextPing));
  }

  boolean hasShown(String sale) {
    return firstPings.containsKey(sale);
  }

  /** Call it at a sale's first state. Until then, pongs may bear another shard's time. */
  void pingForSale(String sale) {
    firstPings.put(sale, nextPing + 1);
    if (firstPings.size() == 1) {
      ping();
    } else {
      owesPing = true;
    }
  }

  void forgetSale(String sale) {
    firstPings.remove(sale);
  }

  /** Those whose times the pong to this ping gives. */
  List<String> salesShownBefore(long ping) {
    return firstPings.entrySet().stream()
        .filter(first -> first.getValue() <= ping)
        .map(Map.Entry::getKey)
        .toList();
  }

  boolean awaitsPong() {
    return !pings.isEmpty();
  }

  /** When the ping that a pong answers was sent, if it was. */
  @Nullable Instant takePing(long id) {
    Ping ping = pings.get(id);
    if (ping == null) {
      return null;
    }
    pings.headMap(id, true).clear();
    lastTrip = checks - ping.check();
    return ping.sent();
  }

  /** Whether what arrives has waited long on its way. */
  boolean isLagging() {
    long waited = pings.isEmpty() ? 0 : checks - pings.firstEntry().getValue().check();
    return lastTrip >= 0 && Math.max(lastTrip, waited) >= LAG;
  }

  /** Makes one check, with a ping if one is due. */
  boolean isSilent() {
    checks++;
    checksSincePing++;
    if (--checksToPing <= 0 || owesPing) {
      ping();
    }
    return ++quietChecks >= LotStream.SILENCE.dividedBy(CHECK_EVERY);
  }

  void abort() {
    opened.thenAccept(WebSocket::abort);
  }

  @Override
  public void onOpen(WebSocket socket) {
    opened.complete(socket);
    thread.execute(() -> events.opened(this));
    socket.request(1);
  }

  @Override
  public @Nullable CompletionStage<?> onText(WebSocket socket, CharSequence part, boolean last) {
    text.append(part);
    if (!last) {
      socket.request(1);
      return null;
    }
    String json = text.toString();
    text.setLength(0);
    deliver(socket, () -> shorthand.expand(json));
    return null;
  }

  @Override
  public @Nullable CompletionStage<?> onBinary(WebSocket socket, ByteBuffer part, boolean last) {
    while (part.hasRemaining()) {
      bytes.write(part.get());
    }
    if (!last) {
      socket.request(1);
      return null;
    }
    ByteBuffer numbers = ByteBuffer.wrap(bytes.toByteArray());
    bytes.reset();
    deliver(socket, () -> shorthand.expand(numbers));
    return null;
  }

  private void deliver(WebSocket socket, Supplier<List<JsonNode>> messages) {
    Instant received = Instant.now();
    // The next message is asked for only now, so a slow listener skips versions at the gateway.
    thread.execute(
        () -> {
          socket.request(1);
          quietChecks = 0;
          messages.get().forEach(message -> events.received(this, message, received));
        });
  }

  @Override
  public @Nullable CompletionStage<?> onClose(WebSocket socket, int status, String reason) {
    reportLoss();
    return null;
  }

  @Override
  public void onError(WebSocket socket, Throwable error) {
    reportLoss();
  }

  private void reportLoss() {
    thread.execute(() -> events.lost(this));
  }
}
