package gavel.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import gavel.client.LotStream.Listener;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The lots that one stream watches, and what its listener has been told of each. It is used only on
 * the stream's thread.
 */
final class WatchedLots {
  /** After a gateway has had no room for a watch. */
  static final Backoff WATCH_AGAIN = new Backoff(Duration.ofSeconds(2), Duration.ofSeconds(16));

  /** A version's bits above these count the cluster's recoveries. */
  private static final int EPOCH_SHIFT = 32;

  private static final class Watch {
    long version = -1;
    @Nullable LotState shown;

    boolean follows;

    /** The version that led on to its re-offer, so that a repeated state cannot undo an unwatch. */
    long followedAt = -1;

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

  private final Listener listener;
  private final Dialler dialler;
  private final ScheduledExecutorService thread;
  private final Map<LotId, Watch> watches = new LinkedHashMap<>();

  /** The stale lots that another gateway may be in touch with. */
  private final Set<LotId> unheard = new LinkedHashSet<>();

  WatchedLots(Listener listener, Dialler dialler, ScheduledExecutorService thread) {
    this.listener = listener;
    this.dialler = dialler;
    this.thread = thread;
  }

  void start(LotId id) {
    watchOf(id);
  }

  private Watch watchOf(LotId id) {
    Watch watch = watches.get(id);
    if (watch == null) {
      watch = new Watch(listener);
      watches.put(id, watch);
      send(watchMessage(id, -1));
    }
    return watch;
  }

  void follow(LotId id) {
    Watch watch = watchOf(id);
    watch.follows = true;
    watch.followedAt = -1;
    followReoffer(watch);
  }

  private void followReoffer(Watch watch) {
    LotState state = watch.shown;
    // A recovery may have lost the re-offer that was followed, and another may have been made
    // since.
    if (watch.follows
        && state != null
        && state.reofferedAs() != null
        && state.version() >> EPOCH_SHIFT != watch.followedAt >> EPOCH_SHIFT) {
      watch.followedAt = state.version();
      follow(new LotId(state.sale(), state.reofferedAs()));
    }
  }

  void stop(LotId id) {
    if (forget(id)) {
      send(Map.of("type", "unwatch", "sale", id.sale(), "lot", id.lot()));
    }
  }

  void watchAllOn(Connection connection) {
    // A new connection's prompt pongs say nothing of what came behind the old one's backlog.
    watches.values().forEach(watch -> watch.stale |= watch.warned);
    watches.forEach((id, watch) -> connection.send(watchMessage(id, watch.version)));
  }

  /** The message that would watch a lot with which the gateway is out of touch, if there is one. */
  @Nullable Map<String, Object> outOfTouch() {
    return unheard.isEmpty() ? null : watchMessage(unheard.iterator().next(), -1);
  }

  boolean mayEndOutOfTouch(Instant now) {
    return unheard.stream()
        .map(watches::get)
        .anyMatch(watch -> watch != null && watch.shown != null && isEnding(watch.shown, now));
  }

  /** A live lot may end at any moment. */
  private static boolean isEnding(LotState lot, Instant now) {
    Instant end = lot.endsAt();
    return lot.status().equals("open") && (end == null || end.isBefore(now.plus(Waits.ENDING)));
  }

  void markAllStale() {
    watches.keySet().forEach(this::markStale);
  }

  void takeReceipt(JsonNode receipt) {
    if (receipt.path("standing").asString("").equals("leading")) {
      takeLead(receipt);
    }
  }

  /** Takes a receipt or a notice that says "leading". Either may come with no standing. */
  void takeLead(JsonNode message) {
    Watch watch = watches.get(LotId.of(message));
    if (watch != null) {
      watch.lead.takeLead(message.path("version").asLong(-1));
    }
  }

  boolean watchesSale(String sale) {
    return watches.keySet().stream().anyMatch(id -> id.sale().equals(sale));
  }

  void forgetReceipts() {
    watches.values().forEach(watch -> watch.lead.forgetReceipts());
  }

  void signingIn() {
    watches.values().forEach(watch -> watch.lead.signingIn());
  }

  void endStandings() {
    watches.values().forEach(watch -> watch.lead.forgetStanding());
  }

  void show(LotState state, boolean lagging) {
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

  void markStale(LotId id) {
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
  void followBacklog(boolean lagging) {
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

  void takeStanding(LotId id, ObjectNode standing) {
    Watch watch = watches.get(id);
    if (watch != null) {
      watch.lead.takeStanding(standing);
    }
  }

  void takePass(LotId id, JsonNode notice) {
    Watch watch = watches.get(id);
    if (watch != null) {
      watch.lead.takePass(notice.path("version").asLong(0));
    }
    listener.notice(notice);
  }

  void takeOutbid(LotId id, JsonNode notice) {
    Watch watch = watches.get(id);
    if (watch == null) {
      listener.notice(notice);
    } else {
      watch.lead.takeOutbid(notice);
    }
  }

  /** Only a watch that can never work is given up. Any other is stale, and is asked for again. */
  void refused(Connection connection, LotId id, int status) {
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

  private boolean forget(LotId id) {
    unheard.remove(id);
    return watches.remove(id) != null;
  }

  /** Without a connection it is dropped, since the next one is told everything afresh. */
  private void send(Map<String, Object> message) {
    Connection connection = dialler.connection();
    if (connection != null) {
      connection.send(message);
    }
  }

  private static Map<String, Object> watchMessage(LotId id, long since) {
    Map<String, Object> message =
        new HashMap<>(Map.of("type", "watch", "sale", id.sale(), "lot", id.lot()));
    if (since >= 0) {
      message.put("since", since);
    }
    return message;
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
}
