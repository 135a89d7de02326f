package gavel.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.net.http.HttpClient;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadLocalRandom;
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

  /** After a gateway has had no room for a watch. */
  static final Backoff WATCH_AGAIN = new Backoff(Duration.ofSeconds(2), Duration.ofSeconds(16));

  private record LotId(String sale, String lot) {
    static LotId of(JsonNode message) {
      return new LotId(message.path("sale").asString(""), message.path("lot").asString(""));
    }
  }

  private static final class Watch {
    long version = -1;
    @Nullable LotState shown;
    boolean followsReoffer;

    /** Whether the gateway has yet to confirm the state. */
    boolean stale;

    /** Whether the listener was last told {@code stale}, for that reason or for a backlog. */
    boolean warned;

    /** How often in a row this connection has had no room for it. */
    int refusals;

    final Lead lead;

    Watch(Listener listener) {
      lead = new Lead(listener);
    }
  }

  // Only this thread changes the state below.
  private final ScheduledExecutorService thread;
  private final Listener listener;
  private final ServerClock clock = new ServerClock();
  private final Map<LotId, Watch> watches = new LinkedHashMap<>();

  /** The stale lots that another gateway may be in touch with. */
  private final Set<LotId> unheard = new LinkedHashSet<>();

  private final List<CompletableFuture<Void>> waitingPings = new ArrayList<>();
  private final Dialler dialler;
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

  /** Server time, kept current by pings. */
  public ServerClock clock() {
    return clock;
  }

  /** Replaces the token, now and for every reconnect. Notices that were held back then follow. */
  public void signIn(String newToken) {
    thread.execute(
        () -> {
          if (!newToken.equals(token)) {
            watches.values().forEach(watch -> watch.lead.forgetReceipts());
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
    thread.execute(() -> start(new LotId(sale, lot)));
  }

  /**
   * Watches a lot, and each lot that offers its goods again, as when staff strike a bid. Each has
   * its own id and versions, and is given up by its own {@link #unwatch}.
   */
  public void follow(String sale, String lot) {
    thread.execute(() -> follow(new LotId(sale, lot)));
  }

  private void follow(LotId id) {
    Watch watch = start(id);
    if (!watch.followsReoffer) {
      watch.followsReoffer = true;
      followReoffer(watch);
    }
  }

  private void followReoffer(Watch watch) {
    LotState state = watch.shown;
    if (watch.followsReoffer && state != null && state.reofferedAs() != null) {
      follow(new LotId(state.sale(), state.reofferedAs()));
    }
  }

  private Watch start(LotId id) {
    Watch watch = watches.get(id);
    if (watch == null) {
      watch = new Watch(listener);
      watches.put(id, watch);
      send(watchMessage(id, -1));
    }
    return watch;
  }

  /** Stops following a lot. */
  public void unwatch(String sale, String lot) {
    thread.execute(
        () -> {
          if (forget(new LotId(sale, lot))) {
            send(Map.of("type", "unwatch", "sale", sale, "lot", lot));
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
          JsonNode receipt = answer.json();
          LotId id = LotId.of(receipt);
          Watch watch = watches.get(id);
          if (watch != null
              && biddersToken.equals(token)
              && receipt.path("standing").asString("").equals("leading")) {
            watch.lead.takeLeadingReceipt(receipt.path("version").asLong());
          }
        });
  }

  boolean isClosed() {
    return thread.isShutdown();
  }

  /** Without a connection it is dropped, since the next one is told everything afresh. */
  private void send(Map<String, Object> message) {
    Connection connection = dialler.connection();
    if (connection != null) {
      connection.send(message);
    }
  }

  private void sendToken(Connection connection) {
    watches.values().forEach(watch -> watch.lead.signingIn());
    if (token != null) {
      connection.send(Map.of("type", "auth", "token", token));
      connection.send(Map.of("type", "explicit"));
    }
  }

  private void endStandings() {
    watches.values().forEach(watch -> watch.lead.forgetStanding());
  }

  private static Map<String, Object> watchMessage(LotId id, long since) {
    Map<String, Object> message =
        new HashMap<>(Map.of("type", "watch", "sale", id.sale(), "lot", id.lot()));
    if (since >= 0) {
      message.put("since", since);
    }
    return message;
  }

  private void show(LotState state, boolean lagging) {
    LotId id = new LotId(state.sale(), state.lot());
    Watch watch = watches.get(id);
    if (watch != null
        && (state.version() > watch.version || (watch.stale && state.version() == watch.version))) {
      watch.version = state.version();
      watch.shown = state;
      watch.stale = false;
      watch.warned = false;
      watch.refusals = 0;
      if (unheard.remove(id)) {
        dialler.catchingUp();
      }
      followReoffer(watch);
      listener.lot(state);
      if (lagging) {
        warn(id, watch);
      }
      watch.lead.takeState(state);
    }
  }

  private void markStale(LotId id) {
    Watch watch = watches.get(id);
    if (watch != null && !watch.stale) {
      watch.stale = true;
      unheard.add(id);
      warn(id, watch);
    }
  }

  private void warn(LotId id, Watch watch) {
    if (!watch.warned) {
      watch.warned = true;
      tellSafely(() -> listener.stale(id.sale(), id.lot()));
    }
  }

  /** A backlog is the link's fault, so the connection is kept and no other gateway is asked. */
  private void followBacklog(boolean lagging) {
    watches.forEach(
        (id, watch) -> {
          LotState shown = watch.shown;
          if (shown == null || watch.stale) {
            return;
          }
          if (lagging) {
            warn(id, watch);
          } else if (watch.warned) {
            watch.warned = false;
            tellSafely(() -> listener.lot(shown));
          }
        });
  }

  private static void tellSafely(Runnable call) {
    try {
      call.run();
    } catch (RuntimeException e) {
      // Thrown on, it would end the periodic checks for good.
      Thread.currentThread()
          .getUncaughtExceptionHandler()
          .uncaughtException(Thread.currentThread(), e);
    }
  }

  private boolean forget(LotId id) {
    unheard.remove(id);
    return watches.remove(id) != null;
  }

  private void takeStanding(LotId id, ObjectNode standing) {
    Watch watch = watches.get(id);
    if (watch != null) {
      watch.lead.takeStanding(standing);
    }
  }

  private void takeOutbid(LotId id, JsonNode notice) {
    Watch watch = watches.get(id);
    if (watch == null) {
      listener.notice(notice);
    } else {
      watch.lead.takeOutbid(notice);
    }
  }

  /** Only a watch that can never work is given up. Any other is stale, and is asked for again. */
  private void refused(Connection connection, LotId id, int status) {
    Watch watch = watches.get(id);
    if (watch == null) {
      return;
    }
    if (!Answer.isTemporary(status)) {
      forget(id);
      return;
    }
    markStale(id);
    unheard.remove(id);
    Runnable again =
        () -> {
          if (watch.equals(watches.get(id)) && connection.equals(dialler.connection())) {
            connection.send(watchMessage(id, watch.version));
          }
        };
    Duration wait = WATCH_AGAIN.after(++watch.refusals, ThreadLocalRandom.current());
    thread.schedule(again, wait.toMillis(), MILLISECONDS);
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
    public void greet(Connection fresh) {
      sendToken(fresh);
    }

    @Override
    public void check(Connection connection) {
      if (clock.hasJumped() && !connection.awaitsPong()) {
        connection.ping();
      }
      followBacklog(connection.isLagging());
    }

    @Override
    public @Nullable Map<String, Object> outOfTouch() {
      return unheard.isEmpty() ? null : watchMessage(unheard.iterator().next(), -1);
    }

    @Override
    public boolean isAtRisk() {
      return token != null
          && unheard.stream()
              .map(watches::get)
              .anyMatch(watch -> watch != null && watch.shown != null && isEnding(watch.shown));
    }

    /** A live lot may end at any moment. */
    private boolean isEnding(LotState lot) {
      Instant end = lot.endsAt();
      return lot.status().equals("open")
          && (end == null || end.isBefore(clock.now().plus(Waits.ENDING)));
    }

    @Override
    public void chosen(Connection connection) {
      // A new connection's prompt pongs say nothing of what came behind the old one's backlog.
      watches.values().forEach(watch -> watch.stale |= watch.warned);
      watches.forEach((id, watch) -> connection.send(watchMessage(id, watch.version)));
    }

    @Override
    public void doubted() {
      watches.keySet().forEach(LotStream.this::markStale);
    }

    @Override
    public void received(Connection connection, JsonNode message, Instant at) {
      LotId id = LotId.of(message);
      switch (message.path("type").asString()) {
        case "lot" -> {
          connection.pingAtFirstState();
          show(Json.MAPPER.treeToValue(message, LotState.class), connection.isLagging());
        }
        case "beat" -> {
          Instant sent = Instant.ofEpochMilli(message.path("sent_at").asLong());
          if (Duration.between(sent, clock.now()).abs().compareTo(SKEW) <= 0) {
            connection.heardOnTime();
          }
        }
        case "stale" -> markStale(id);
        case "standing" -> takeStanding(id, (ObjectNode) message);
        case "outbid" -> takeOutbid(id, message);
        case "reconnect" -> dialler.lost(connection);
        case "pong" -> {
          dialler.succeeded();
          Instant sent = connection.takePing(message.path("id").asLong());
          if (sent != null) {
            clock.observe(sent, Instant.parse(message.path("server_time").asString()), at);
            waitingPings.forEach(done -> done.complete(null));
          }
        }
        default -> {
          if (message.path("code").asString("").equals("keys_unavailable")) {
            endStandings();
            thread.schedule(() -> sendToken(connection), SIGN_IN_AGAIN.toMillis(), MILLISECONDS);
          }
          if (message.has("status")) {
            refused(connection, id, message.path("status").asInt());
          }
          if (message.path("status").asInt(0) == 401) {
            endStandings();
            listener.signedOut(message);
          } else {
            listener.notice(message);
          }
        }
      }
    }
  }
}
