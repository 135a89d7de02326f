package gavel.gateway.auth;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.HashMap;
import java.util.Map;

/**
 * The heap for bids that wait for an identity provider's keys. Anyone can forge those, so no sender
 * may hold more than four times what is left for the others. Any thread may use it.
 */
public final class KeyWaitRoom {
  private static final int SHARE = 4;
  private static final long DISTRUST_MILLIS = 300_000;
  private static final int REMEMBERED_SENDERS = 100_000;

  private final Map<Object, Long> held = new HashMap<>();
  private final Cache<Object, Long> failedAt =
      Caffeine.newBuilder().maximumSize(REMEMBERED_SENDERS).executor(Runnable::run).build();
  private long free;

  public KeyWaitRoom(long bytes) {
    free = bytes;
  }

  /** Returns false if the sender has had its share. */
  public synchronized boolean take(Object sender, long bytes) {
    if (held.getOrDefault(sender, 0L) + bytes > SHARE * (free - bytes)) {
      return false;
    }
    held.merge(sender, bytes, Long::sum);
    free -= bytes;
    return true;
  }

  /** Notes a bid whose token did not turn out to be good. */
  void failed(Object sender, long now) {
    failedAt.put(sender, now);
  }

  boolean hasLatelyFailed(Object sender, long now) {
    Long at = failedAt.getIfPresent(sender);
    return at != null && now - at < DISTRUST_MILLIS;
  }

  public synchronized void giveBack(Object sender, long bytes) {
    held.computeIfPresent(sender, (_, had) -> had == bytes ? null : had - bytes);
    free += bytes;
  }
}
