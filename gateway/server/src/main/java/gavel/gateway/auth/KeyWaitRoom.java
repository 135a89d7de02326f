package gavel.gateway.auth;

import java.util.HashMap;
import java.util.Map;

/**
 * The heap for bids that wait for an identity provider's keys. Anyone can forge those, so no sender
 * may hold more than four times what is left for the others. Any thread may use it.
 */
public final class KeyWaitRoom {
  private static final int SHARE = 4;

  private final Map<Object, Long> held = new HashMap<>();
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

  public synchronized void giveBack(Object sender, long bytes) {
    held.computeIfPresent(sender, (_, had) -> had == bytes ? null : had - bytes);
    free += bytes;
  }
}
