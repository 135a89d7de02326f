package gavel.ledger.packs;

import com.google.protobuf.ByteString;
import gavel.ledger.replication.ShardState;
import gavel.ports.PackIds;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the packs that a state refers to with those that are held, a page at a time, and deletes
 * those that it has no use for. Entries may be applied between two pages.
 */
public final class PackAudit {
  private static final int PAGE = 256;

  private final ShardState state;
  private @Nullable ByteString after = ByteString.EMPTY;

  public PackAudit(ShardState state) {
    this.state = state;
  }

  public boolean isOver() {
    return after == null;
  }

  /** The next page's missing packs. */
  public List<ByteString> next() {
    ByteString from = Objects.requireNonNull(after);
    List<ByteString> needed = state.machine().packsAfter(from, PAGE);
    var copies = state.packs().after(from, PAGE);
    List<ByteString> held = List.copyOf(copies.keySet());
    ByteString end =
        Stream.of(needed, held)
            .filter(ids -> ids.size() == PAGE)
            .map(List::getLast)
            .min(PackIds.ORDER)
            .orElse(null);
    after = end;
    onlyIn(held, needed, end).forEach(state.packs()::delete);
    copies.values().removeIf(copy -> !copy.isSafe());
    return onlyIn(needed, copies.keySet(), end);
  }

  private static List<ByteString> onlyIn(
      List<ByteString> these, Collection<ByteString> others, @Nullable ByteString end) {
    Set<ByteString> excluded = Set.copyOf(others);
    return these.stream()
        .filter(
            id -> !excluded.contains(id) && (end == null || PackIds.ORDER.compare(id, end) <= 0))
        .toList();
  }
}
