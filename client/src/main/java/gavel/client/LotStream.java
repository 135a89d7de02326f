package gavel.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Live lots over a WebSocket that reconnects through the next gateway when it fails or falls
 * silent. The listener is called on one thread, and never with an older version than before.
 */
public final class LotStream implements AutoCloseable {
  /** Receives what the stream learns. */
  public interface Listener {
    /** The lot's current state. The same version is repeated only to end a stale spell. */
    void lot(LotState state);

    /** The last state shown may be out of date, until {@link #lot} is called again. */
    default void stale(String sale, String lot) {}

    /** An {@code outbid} or {@code won} notice, or an {@code error}. */
    default void notice(JsonNode message) {}
  }

  private static final Duration PING_EVERY = Duration.ofSeconds(2);
  private static final Duration SILENCE = Duration.ofSeconds(5);

  private record LotId(String sale, String lot) {}

  private static final class Watch {
    long version = -1;
    boolean stale;
  }

  // All state below belongs to this thread. Events that arrive after close() are dropped.
  private final ScheduledExecutorService thread =
      new ScheduledThreadPoolExecutor(
          1,
          Thread.ofPlatform().name("gavel-stream").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());
  private final HttpClient http;
  private final List<URI> gateways;
  private final @Nullable String token;
  private final Listener listener;
  private final ServerClock clock = new ServerClock();
  private final Map<LotId, Watch> watches = new LinkedHashMap<>();
  private int gateway;
  private int failures;
  private @Nullable Connection connection;

  private LotStream(
      HttpClient http, List<URI> gateways, @Nullable String token, Listener listener) {
    this.http = http;
    this.gateways = gateways;
    this.token = token;
    this.listener = listener;
    this.gateway = ThreadLocalRandom.current().nextInt(gateways.size());
  }

  static LotStream open(
      HttpClient http, List<URI> gateways, @Nullable String token, Listener listener) {
    LotStream stream = new LotStream(http, gateways, token, listener);
    stream.thread.execute(stream::connect);
    long period = PING_EVERY.toMillis();
    stream.thread.scheduleWithFixedDelay(stream::checkPulse, period, period, MILLISECONDS);
    return stream;
  }

  /** Server time, kept current by pings. */
  public ServerClock clock() {
    return clock;
  }

  /** Follows a lot, now and after every reconnect. */
  public void watch(String sale, String lot) {
    thread.execute(
        () -> {
          LotId id = new LotId(sale, lot);
          if (watches.putIfAbsent(id, new Watch()) == null && connection != null) {
            connection.watch(id, -1);
          }
        });
  }

  /** Stops following a lot. */
  public void unwatch(String sale, String lot) {
    thread.execute(
        () -> {
          if (watches.remove(new LotId(sale, lot)) != null && connection != null) {
            connection.send(Map.of("type", "unwatch", "sale", sale, "lot", lot));
          }
        });
  }

  /** Makes one more round trip for the clock. Completes when a pong has been taken in. */
  public CompletableFuture<Void> ping() {
    CompletableFuture<Void> done = new CompletableFuture<>();
    thread.execute(
        () -> {
          if (connection == null) {
            done.completeExceptionally(new IllegalStateException("the stream is not connected"));
          } else {
            connection.ping(done);
          }
        });
    return done.orTimeout(SILENCE.toMillis(), MILLISECONDS);
  }

  private void connect() {
    gateway = (gateway + 1) % gateways.size();
    URI uri =
        URI.create(
            gateways.get(gateway).resolve("/v1/stream").toString().replaceFirst("http", "ws"));
    Connection fresh = new Connection();
    connection = fresh;
    http.newWebSocketBuilder()
        .connectTimeout(SILENCE)
        .buildAsync(uri, fresh)
        .whenComplete(
            (socket, failure) -> {
              if (failure == null) {
                fresh.opened.complete(socket);
              } else {
                thread.execute(fresh::lose);
              }
            });
    if (token != null) {
      fresh.send(Map.of("type", "auth", "token", token));
    }
    watches.forEach((id, watch) -> fresh.watch(id, watch.version));
    fresh.ping(new CompletableFuture<>());
  }

  private void checkPulse() {
    if (connection == null) {
      return;
    }
    if (System.nanoTime() - connection.heardAt > SILENCE.toNanos()) {
      connection.lose();
    } else {
      connection.ping(new CompletableFuture<>());
    }
  }

  private void show(LotState state) {
    Watch watch = watches.get(new LotId(state.sale(), state.lot()));
    if (watch != null
        && (state.version() > watch.version || (watch.stale && state.version() == watch.version))) {
      watch.version = state.version();
      watch.stale = false;
      listener.lot(state);
    }
  }

  private void markStale(LotId id) {
    Watch watch = watches.get(id);
    if (watch != null && !watch.stale) {
      watch.stale = true;
      listener.stale(id.sale(), id.lot());
    }
  }

  @Override
  public void close() {
    thread.execute(
        () -> {
          if (connection != null) {
            connection.opened.thenAccept(WebSocket::abort);
          }
          thread.shutdownNow();
        });
  }

  private final class Connection implements WebSocket.Listener {
    private record Ping(Instant sent, CompletableFuture<Void> done) {}

    private final CompletableFuture<WebSocket> opened = new CompletableFuture<>();
    private final StringBuilder text = new StringBuilder();
    private final Map<Long, Ping> pings = new HashMap<>();
    // A WebSocket takes one message at a time, so sends are chained.
    private CompletableFuture<WebSocket> sending = opened;
    private long nextPing;
    private long heardAt = System.nanoTime();

    void send(Map<String, Object> message) {
      String json = Json.MAPPER.writeValueAsString(message);
      sending = sending.thenCompose(socket -> socket.sendText(json, true));
    }

    void watch(LotId id, long since) {
      Map<String, Object> message =
          new HashMap<>(Map.of("type", "watch", "sale", id.sale(), "lot", id.lot()));
      if (since >= 0) {
        message.put("since", since);
      }
      send(message);
    }

    void ping(CompletableFuture<Void> done) {
      pings.put(++nextPing, new Ping(Instant.now(), done));
      send(Map.of("type", "ping", "id", nextPing));
    }

    void lose() {
      if (!equals(connection)) {
        return;
      }
      connection = null;
      opened.thenAccept(WebSocket::abort);
      Duration wait = Backoff.DEFAULT.after(++failures, ThreadLocalRandom.current());
      thread.schedule(LotStream.this::connect, wait.toMillis(), MILLISECONDS);
      watches.keySet().forEach(LotStream.this::markStale);
    }

    private void receive(String json, Instant received) {
      if (!equals(connection)) {
        return;
      }
      heardAt = System.nanoTime();
      JsonNode message = Json.MAPPER.readTree(json);
      switch (message.path("type").asString()) {
        case "lot" -> show(Json.MAPPER.treeToValue(message, LotState.class));
        case "stale" ->
            markStale(new LotId(message.path("sale").asString(), message.path("lot").asString()));
        case "reconnect" -> lose();
        case "pong" -> {
          failures = 0;
          Ping ping = pings.remove(message.path("id").asLong());
          if (ping != null) {
            clock.observe(
                ping.sent(), Instant.parse(message.path("server_time").asString()), received);
            ping.done().complete(null);
          }
        }
        default -> listener.notice(message);
      }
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
      Instant received = Instant.now();
      // The next message is asked for only now, so a slow listener skips versions at the gateway.
      thread.execute(
          () -> {
            socket.request(1);
            receive(json, received);
          });
      return null;
    }

    @Override
    public @Nullable CompletionStage<?> onClose(WebSocket socket, int status, String reason) {
      thread.execute(this::lose);
      return null;
    }

    @Override
    public void onError(WebSocket socket, Throwable error) {
      thread.execute(this::lose);
    }
  }
}
