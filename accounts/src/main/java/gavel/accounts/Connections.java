package gavel.accounts;

import java.net.InetAddress;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a port's connections within a limit. Anyone may connect, so those that have brought no
 * signed request give way: the oldest, of the address that has most of them.
 */
final class Connections<C> {
  private final int limit;
  private final Set<C> open = new HashSet<>();
  private final Map<InetAddress, SequencedSet<C>> strangers = new LinkedHashMap<>();

  Connections(int limit) {
    this.limit = limit;
  }

  /** Returns one to close, if there are now too many. It may be the new one. */
  synchronized @Nullable C opened(C connection, InetAddress from) {
    open.add(connection);
    strangers.computeIfAbsent(from, _ -> new LinkedHashSet<>()).add(connection);
    if (open.size() <= limit) {
      return null;
    }
    var crowd =
        strangers.entrySet().stream()
            .max(Comparator.comparingInt(it -> it.getValue().size()))
            .orElseThrow();
    C oldest = crowd.getValue().getFirst();
    closed(oldest, crowd.getKey());
    return oldest;
  }

  /** It has brought a signed request, so it is a ledger's. */
  synchronized void trusted(C connection, InetAddress from) {
    strangers.computeIfPresent(
        from, (_, others) -> others.remove(connection) && others.isEmpty() ? null : others);
  }

  synchronized void closed(C connection, InetAddress from) {
    trusted(connection, from);
    open.remove(connection);
  }
}
