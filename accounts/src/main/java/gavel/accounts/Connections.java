package gavel.accounts;

import java.net.InetAddress;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a port's connections within a limit. Anyone may connect, so those that have brought no
 * signed request give way: the oldest, of the address that has most of them.
 *
 * <p>Behind a proxy that may be a ledger's, which looks like any other until its request has come.
 * So new connections wait in the kernel's queue until it has had time for that.
 */
final class Connections<C> {
  private final int limit;
  private final long graceNanos;
  private final LongSupplier nanos;
  private final Set<C> open = new HashSet<>();

  /** With the time at which each was opened. */
  private final Map<InetAddress, SequencedMap<C, Long>> strangers = new LinkedHashMap<>();

  private final Set<InetAddress> ledgers = new HashSet<>();

  Connections(int limit, long graceNanos, LongSupplier nanos) {
    this.limit = limit;
    this.graceNanos = graceNanos;
    this.nanos = nanos;
  }

  /** Returns one to close, if there are now too many. It may be the new one. */
  synchronized @Nullable C opened(C connection, InetAddress from) {
    open.add(connection);
    strangers.computeIfAbsent(from, _ -> new LinkedHashMap<>()).put(connection, nanos.getAsLong());
    if (open.size() <= limit) {
      return null;
    }
    var crowd = crowd().orElseThrow();
    C oldest = crowd.getValue().firstEntry().getKey();
    closed(oldest, crowd.getKey());
    return oldest;
  }

  /** Whether the next connection should wait, since it would close one that may be a ledger's. */
  synchronized boolean isTooSoon() {
    return open.size() >= limit
        && crowd()
            .filter(crowd -> ledgers.isEmpty() || ledgers.contains(crowd.getKey()))
            .map(crowd -> crowd.getValue().firstEntry().getValue())
            .filter(openedAt -> nanos.getAsLong() - openedAt < graceNanos)
            .isPresent();
  }

  private Optional<Map.Entry<InetAddress, SequencedMap<C, Long>>> crowd() {
    return strangers.entrySet().stream().max(Comparator.comparingInt(it -> it.getValue().size()));
  }

  /** It has brought a signed request, so it is a ledger's. */
  synchronized void trusted(C connection, InetAddress from) {
    ledgers.add(from);
    dropStranger(connection, from);
  }

  synchronized void closed(C connection, InetAddress from) {
    dropStranger(connection, from);
    open.remove(connection);
  }

  private void dropStranger(C connection, InetAddress from) {
    strangers.computeIfPresent(
        from, (_, others) -> others.remove(connection) != null && others.isEmpty() ? null : others);
  }
}
