package gavel.gateway.fanout;

import gavel.protocol.wire.Topic;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/** A lane's subscriptions. One outlives its last watch briefly, since bidders tend to return. */
final class Feeds {
  private static final long LINGER_MILLIS = 2_000;
  private static final int MAX_LINGERING = 4_096;

  /** The heap that a watch takes, with its places in its screen and its feed. */
  private static final int WATCH_BYTES = 160;

  private final Fanout lane;
  private final Map<Topic, Feed> byTopic = new HashMap<>();
  private final SequencedSet<Feed> unused = new LinkedHashSet<>();

  private long refs;

  Feeds(Fanout lane) {
    this.lane = lane;
  }

  /** A number by which updates name a new feed. */
  long nextRef() {
    return ++refs;
  }

  Feed acquire(Topic topic) {
    lane.memory.charge(WATCH_BYTES);
    Feed feed = byTopic.get(topic);
    if (feed == null) {
      feed = new Feed(lane, topic);
      byTopic.put(topic, feed);
      lane.metrics.feeds.inc();
      lane.upstream.watch(topic, feed);
    }
    if (feed.watches++ == 0) {
      unused.remove(feed);
    }
    return feed;
  }

  void release(Feed feed) {
    lane.memory.charge(-WATCH_BYTES);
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
    byTopic.remove(feed.topic);
    lane.metrics.feeds.dec();
    lane.upstream.unwatch(feed.topic);
  }
}
