package gavel.gateway.fanout;

import gavel.protocol.wire.Topic;
import gavel.routing.Share;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** A lane's subscriptions. One outlives its last watch briefly, since bidders tend to return. */
final class Feeds {
  private static final long LINGER_MILLIS = 2_000;
  private static final int MAX_LINGERING = 4_096;

  /**
   * The heap that a watch takes, with its places in its screen and its feed. A plain one may come
   * to.
   */
  static final int WATCH_BYTES = 160;

  private final Fanout lane;
  private final Map<String, Map<String, Feed>> bySale = new HashMap<>();
  private final SequencedSet<Feed> unused = new LinkedHashSet<>();

  private long refs;

  Feeds(Fanout lane) {
    this.lane = lane;
  }

  /** A number by which updates name a new feed. */
  long nextRef() {
    return ++refs;
  }

  @Nullable Feed find(String sale, String lot) {
    Map<String, Feed> lots = bySale.get(sale);
    return lots == null ? null : lots.get(lot);
  }

  List<Feed> all() {
    return bySale.values().stream().flatMap(lots -> lots.values().stream()).toList();
  }

  /** A new feed counts against the share of its first watcher, unless that is a stranger. */
  Feed acquire(Topic topic, @Nullable Share share) {
    Feed feed = find(topic.getSale(), topic.getLot());
    if (feed == null) {
      feed = new Feed(lane, topic, share);
      bySale.computeIfAbsent(topic.getSale(), _ -> new HashMap<>(2)).put(topic.getLot(), feed);
      lane.metrics.feeds.inc();
      lane.upstream.watch(topic, feed);
    }
    return acquire(feed);
  }

  Feed acquire(Feed feed) {
    lane.memory.charge(WATCH_BYTES);
    if (feed.watches++ == 0) {
      unused.remove(feed);
    }
    return feed;
  }

  void release(Feed feed) {
    lane.memory.charge(-WATCH_BYTES);
    feed.trimAudiences();
    if (--feed.watches == 0) {
      feed.unusedSince = lane.loop.millis();
      unused.add(feed);
      if (unused.size() > MAX_LINGERING) {
        dropOldest();
      }
    }
  }

  void dropUnused() {
    long before = lane.loop.millis() - LINGER_MILLIS;
    while (!unused.isEmpty() && unused.getFirst().unusedSince <= before) {
      dropOldest();
    }
  }

  void dropAllUnused() {
    while (!unused.isEmpty()) {
      dropOldest();
    }
  }

  private void dropOldest() {
    Feed feed = unused.removeFirst();
    feed.end();
    bySale.computeIfPresent(
        feed.topic.getSale(),
        (_, lots) -> {
          lots.remove(feed.topic.getLot());
          return lots.isEmpty() ? null : lots;
        });
    lane.metrics.feeds.dec();
    lane.upstream.unwatch(feed.topic);
  }
}
