package gavel.gateway.photographs;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import gavel.gateway.photographs.Uses.Use;

/** The sales that were published when last read, so that a photograph seldom needs the ledgers. */
public final class PublishedSales {
  private static final long TRUSTED_MILLIS = 60_000;

  private final Cache<Use, Long> readAt =
      Caffeine.newBuilder().maximumSize(10_000).executor(Runnable::run).build();

  /** Of a crowd that finds the reading old, only the first is told no, and must read it again. */
  public boolean isTrusted(Use use, long now) {
    Long then = readAt.getIfPresent(use);
    return then != null && (now - then < TRUSTED_MILLIS || !readAt.asMap().replace(use, then, now));
  }

  public boolean has(Use use) {
    return readAt.getIfPresent(use) != null;
  }

  public void add(Use use, long now) {
    readAt.put(use, now);
  }

  public void remove(Use use) {
    readAt.invalidate(use);
  }
}
