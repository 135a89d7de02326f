package gavel.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Keeps a stream connected. While its connection is lost or silent, gateways are tried in turn, and
 * the first connection to open or speak is kept. While its gateway answers but has lost touch with
 * a lot, scouts try the others. Used on the stream's thread.
 */
final class Dialler implements Connection.Events {
  interface Listener {
    @Nullable String token();

    /** A new connection is about to be chosen. */
    void greet(Connection fresh);

    /** This is the connection from now on. It may be the old one, after a silence. */
    void chosen(Connection connection);

    /** The connection is lost or silent. */
    void doubted();

    void received(Connection connection, JsonNode message, Instant at);

    /** Called at every check of a connection that is not in doubt. */
    void check(Connection connection);

    /** A {@code watch} of a lot that the gateway cannot keep current, if there is one. */
    @Nullable Map<String, Object> outOfTouch();

    /** Whether such a lot could soon close on this bidder. */
    boolean isAtRisk();
  }

  private final HttpClient http;
  private final LineUp lineUp;
  private final List<URI> gateways;
  private final ScheduledExecutorService thread;
  private final Listener listener;

  /** The attempts under way while there is no connection, or a silent one. */
  private final List<Connection> opening = new ArrayList<>();

  /** The gateways that have failed in this search, which wait until the rest have. */
  private final Set<Integer> failed = new HashSet<>();

  private int gateway;
  private int failures;
  private @Nullable Connection connection;
  private @Nullable Future<?> nextAttempt;

  /** Asks another gateway for one lot, and becomes the connection only if it gets the state. */
  private @Nullable Connection scout;

  private int scouts;
  private long checksToScout;

  Dialler(HttpClient http, LineUp lineUp, ScheduledExecutorService thread, Listener listener) {
    this.http = http;
    this.lineUp = lineUp;
    this.gateways = lineUp.gateways();
    this.thread = thread;
    this.listener = listener;
    this.gateway = lineUp.first() - 1;
  }

  void start() {
    thread.execute(this::connect);
    long period = Connection.CHECK_EVERY.toMillis();
    thread.scheduleWithFixedDelay(this::checkLiveness, period, period, MILLISECONDS);
  }

  @Nullable Connection connection() {
    return connection;
  }

  /** Notes that a gateway has answered, so that the next search starts promptly. */
  void succeeded() {
    failures = 0;
  }

  /** Notes that a stale lot is current again. The rest may only be queued, on a thin link. */
  void catchingUp() {
    stopScouting();
  }

  void abortAll() {
    if (connection != null) {
      connection.abort();
    }
    opening.forEach(Connection::abort);
    recallScout();
  }

  @Override
  public void opened(Connection fresh) {
    if (opening.contains(fresh)) {
      adopt(fresh);
    }
  }

  @Override
  public void received(Connection from, JsonNode message, Instant at) {
    if (from.equals(connection)) {
      if (nextAttempt != null) {
        settleOn(from);
      }
      listener.received(from, message, at);
    } else if (from.equals(scout) && message.path("type").asString().equals("lot")) {
      scout = null;
      adopt(from);
    }
  }

  @Override
  public void lost(Connection lost) {
    lost.abort();
    if (lost.equals(connection)) {
      connection = null;
      scatter();
      lookElsewhere();
    } else if (opening.remove(lost)) {
      failed.add(lost.through);
      scatter();
      lookElsewhere();
    }
  }

  /** The gateway that was tried last has failed. */
  private void scatter() {
    gateway = lineUp.insteadOf(gateway) - 1;
  }

  /** If enough attempts are under way, the next follows when one of them fails. */
  private void connect() {
    if (opening.size() >= LotStream.mostDials(gateways.size())) {
      return;
    }
    if (failed.size() + opening.size() >= gateways.size()) {
      failed.clear();
    }
    gateway = lineUp.passingOver(failed, gateway + 1);
    var fresh = new Connection(gateway, thread, this);
    opening.add(fresh);
    fresh.open(http, gateways.get(gateway), listener.token());
    connectAfter(LotStream.HEAD_START);
  }

  private void connectAfter(Duration least) {
    cancelNextAttempt();
    Duration wait = least.plus(Backoff.DEFAULT.after(failures + 1, ThreadLocalRandom.current()));
    nextAttempt =
        thread.schedule(
            () -> {
              failures++;
              connect();
            },
            wait.toMillis(),
            MILLISECONDS);
  }

  private void cancelNextAttempt() {
    if (nextAttempt != null) {
      nextAttempt.cancel(false);
      nextAttempt = null;
    }
  }

  private void adopt(Connection fresh) {
    listener.greet(fresh);
    settleOn(fresh);
    fresh.ping();
  }

  /** Keeps this connection, and gives up every other. */
  private void settleOn(Connection chosen) {
    cancelNextAttempt();
    stopScouting();
    if (connection != null && !connection.equals(chosen)) {
      connection.abort();
    }
    opening.remove(chosen);
    opening.forEach(Connection::abort);
    opening.clear();
    failed.clear();
    connection = chosen;
    gateway = chosen.through;
    listener.chosen(chosen);
  }

  private void checkLiveness() {
    if (connection == null || nextAttempt != null) {
      return;
    }
    if (connection.isSilent()) {
      scatter();
      lookElsewhere();
      return;
    }
    listener.check(connection);
    Map<String, Object> watch = listener.outOfTouch();
    checksToScout -= scouts == 0 && listener.isAtRisk() ? 2 : 1;
    if (watch == null) {
      stopScouting();
    } else if (checksToScout <= 0) {
      recallScout();
      // A lone address may be a balancer's, with other gateways behind it.
      int other = (gateway + 1 + scouts++ % Math.max(1, gateways.size() - 1)) % gateways.size();
      scout = new Connection(other, thread, this);
      scout.open(http, gateways.get(other), listener.token());
      scout.send(watch);
      planScout();
    }
  }

  private void planScout() {
    checksToScout =
        Waits.SCOUTING
            .after(scouts + 1, ThreadLocalRandom.current())
            .dividedBy(Connection.CHECK_EVERY);
  }

  private void stopScouting() {
    recallScout();
    scouts = 0;
    planScout();
  }

  private void recallScout() {
    if (scout != null) {
      scout.abort();
      scout = null;
    }
  }

  private void lookElsewhere() {
    connectAfter(Duration.ZERO);
    listener.doubted();
  }
}
