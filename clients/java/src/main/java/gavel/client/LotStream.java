package gavel.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.net.http.HttpClient;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Live lots over a WebSocket that reconnects through the next gateway when it fails. One that falls
 * silent is kept until another opens, since the fault may be in this device's own signal. The
 * listener is called on one thread, and never with an older version than before.
 */
public final class LotStream implements AutoCloseable {
  /** Receives what the stream learns. */
  public interface Listener {
    /** The lot's current state. The same version is repeated only to end a stale spell. */
    void lot(LotState state);

    /** The last state shown may be out of date, until {@link #lot} is called again. */
    default void stale(String sale, String lot) {}

    /**
     * A notice, such as {@code outbid}, {@code won} or {@code bid_dropped}, or an {@code error}.
     */
    default void notice(JsonNode message) {}

    /**
     * The token has expired or been refused, so notices stop until {@link LotStream#signIn} gives
     * another. Unless this is overridden, the error goes to {@link #notice}.
     */
    default void signedOut(JsonNode error) {
      notice(error);
    }
  }

  /** A stream is pinged this often, unless its updates and beats show that it has no backlog. */
  public static final Duration QUIET = Duration.ofSeconds(2);

  /** A stream that has been quiet for this long, in spite of the ping, may be dead. */
  public static final Duration SILENCE = QUIET.plusSeconds(1);

  /** How long a gateway has to open a stream before the next is tried as well. */
  public static final Duration HEAD_START = Duration.ofMillis(600);

  /** How long a gateway has to open a stream at all. */
  public static final Duration DIAL_TIMEOUT = Connection.TIMEOUT;

  /**
   * A message whose time is further than this from the clock's has waited, or the clock is wrong.
   */
  private static final Duration SKEW = Duration.ofMillis(300);

  /** After a gateway says that it lacks the identity provider's keys. */
  private static final Duration SIGN_IN_AGAIN = Duration.ofSeconds(1);

  // Only this thread changes the state below.
  private final ScheduledExecutorService thread;
  private final Listener listener;
  private final ServerClock clock = new ServerClock();
  private final Map<String, ServerClock> saleClocks = new ConcurrentHashMap<>();

  private final List<CompletableFuture<Void>> waitingPings = new ArrayList<>();
  private final Dialler dialler;
  private final WatchedLots lots;
  private volatile @Nullable String token;

  private LotStream(
      HttpClient http,
      LineUp gateways,
      @Nullable String token,
      Listener listener,
      ScheduledExecutorService thread) {
    this.thread = thread;
    this.token = token;
    this.listener = listener;
    this.dialler = new Dialler(http, gateways, thread, new Conversation());
    this.lots = new WatchedLots(listener, dialler, thread);
  }

  static LotStream open(
      HttpClient http,
      LineUp gateways,
      @Nullable String token,
      Listener listener,
      ScheduledExecutorService thread) {
    LotStream stream = new LotStream(http, gateways, token, listener, thread);
    stream.dialler.start();
    return stream;
  }

  /**
   * How many attempts to open a stream may be under way at once. A gateway that is slow to open one
   * may be busy with a crowd, and each dial adds to that. A lone address gets two, since it may be
   * a balancer's.
   */
  public static int mostDials(int gateways) {
    return gateways > 2 ? 3 : 2;
  }

  /** A thread for one stream. It drops events that arrive after the stream's close. */
  static ScheduledExecutorService newThread() {
    return new ScheduledThreadPoolExecutor(
        1,
        task -> {
          var thread = new Thread(task, "gavel-stream");
          thread.setDaemon(true);
          return thread;
        },
        new ThreadPoolExecutor.DiscardPolicy());
  }

  /** Server time, kept current by pings. It is a sale's only while no other is watched. */
  public ServerClock clock() {
    return clock;
  }

  /** The time by which a sale's lots close, kept current while any of them is watched. */
  public ServerClock clock(String sale) {
    return saleClocks.computeIfAbsent(sale, unknown -> new ServerClock());
  }

  /** Replaces the token, now and for every reconnect. Notices that were held back then follow. */
  public void signIn(String newToken) {
    thread.execute(
        () -> {
          if (!newToken.equals(token)) {
            lots.forgetReceipts();
          }
          token = newToken;
          Connection connection = dialler.connection();
          if (connection != null) {
            sendToken(connection);
          }
        });
  }

  /** Follows a lot, now and after every reconnect, unless an error says that there is none. */
  public void watch(String sale, String lot) {
    thread.execute(() -> lots.start(new LotId(sale, lot)));
  }

  /**
   * Watches a lot, and each lot that offers its goods again, as when staff strike a bid. Each has
   * its own id and versions, and is given up by its own {@link #unwatch}.
   */
  public void follow(String sale, String lot) {
    thread.execute(() -> lots.follow(new LotId(sale, lot)));
  }

  /** Stops following a lot. */
  public void unwatch(String sale, String lot) {
    thread.execute(
        () -> {
          lots.stop(new LotId(sale, lot));
          Connection connection = dialler.connection();
          if (connection != null && !lots.watchesSale(sale)) {
            connection.forgetSale(sale);
          }
        });
  }

  /** Makes one more round trip for the clock. Completes when a pong has been taken in. */
  public CompletableFuture<Void> ping() {
    CompletableFuture<Void> done = new CompletableFuture<>();
    thread.execute(
        () -> {
          waitingPings.removeIf(Future::isDone);
          waitingPings.add(done);
          Connection connection = dialler.connection();
          if (connection != null) {
            connection.ping();
          }
        });
    return done.orTimeout(Connection.TIMEOUT.toMillis(), MILLISECONDS);
  }

  /** A gateway that never showed this stream a receipt's lead sends no {@code outbid} for it. */
  void takeReceipt(String biddersToken, Answer answer) {
    if (!biddersToken.equals(token)) {
      return;
    }
    thread.execute(
        () -> {
          if (biddersToken.equals(token)) {
            lots.takeReceipt(answer.json());
          }
        });
  }

  boolean isClosed() {
    return thread.isShutdown();
  }

  private void sendToken(Connection connection) {
    lots.signingIn();
    if (token != null) {
      connection.send(Map.of("type", "auth", "token", token));
    }
  }

  @Override
  public void close() {
    thread.execute(
        () -> {
          dialler.abortAll();
          thread.shutdownNow();
        });
  }

  private final class Conversation implements Dialler.Listener {
    @Override
    public @Nullable String token() {
      return token;
    }

    @Override
    public void greet(Connection fresh) {
      sendToken(fresh);
    }

    @Override
    public void check(Connection connection) {
      if (clock.hasJumped() && !connection.awaitsPong()) {
        connection.ping();
      }
      lots.followBacklog(connection.isLagging());
    }

    @Override
    public @Nullable Map<String, Object> outOfTouch() {
      return lots.outOfTouch();
    }

    @Override
    public boolean isAtRisk() {
      return token != null && lots.mayEndOutOfTouch(clock.now());
    }

    @Override
    public void chosen(Connection connection) {
      lots.watchAllOn(connection);
    }

    @Override
    public void doubted() {
      lots.markAllStale();
    }

    @Override
    public void received(Connection connection, JsonNode message, Instant at) {
      LotId id = LotId.of(message);
      switch (message.path("type").asString()) {
        case "lot" -> {
          if (!connection.hasShown(id.sale()) && lots.watchesSale(id.sale())) {
            connection.pingForSale(id.sale());
          }
          lots.show(Json.MAPPER.treeToValue(message, LotState.class), connection.isLagging());
        }
        case "beat" -> {
          Instant sent = Instant.ofEpochMilli(message.path("sent_at").asLong());
          if (Duration.between(sent, clock.now()).abs().compareTo(SKEW) <= 0) {
            connection.heardOnTime();
          }
        }
        case "stale" -> lots.markStale(id);
        case "standing" -> lots.takeStanding(id, (ObjectNode) message);
        case "outbid" -> lots.takeOutbid(id, message);
        case "passed" -> lots.takePass(id, message);
        case "leading" -> {
          listener.notice(message);
          lots.takeLead(message);
        }
        case "reconnect" -> dialler.lost(connection);
        case "pong" -> {
          dialler.succeeded();
          long ping = message.path("id").asLong();
          Instant sent = connection.takePing(ping);
          if (sent != null) {
            String time = message.path("server_time").asString();
            clock.observe(sent, Instant.parse(time), at);
            for (String sale : connection.salesShownBefore(ping)) {
              String own = message.path("sale_times").path(sale).asString(time);
              clock(sale).observe(sent, Instant.parse(own), at);
            }
            waitingPings.forEach(done -> done.complete(null));
          }
        }
        default -> {
          int status = message.path("status").asInt(0);
          // All else that this client sends names a sale, but for pings.
          boolean isOfToken = token != null && id.sale().isEmpty();
          if (message.path("code").asString("").equals("keys_unavailable")
              || (isOfToken && status == 429)) {
            lots.endStandings();
            thread.schedule(() -> sendToken(connection), SIGN_IN_AGAIN.toMillis(), MILLISECONDS);
          }
          if (message.has("status")) {
            lots.refused(connection, id, status);
          }
          if (status == 401 || (isOfToken && (status == 400 || status == 403))) {
            lots.endStandings();
            listener.signedOut(message);
          } else {
            listener.notice(message);
          }
        }
      }
    }
  }
}
