package gavel.ports;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * A queue in which groups take turns, and so do the callers within each group. One caller's items
 * keep their order. So a crowd in one sale, or one busy caller, delays only itself.
 *
 * @param <G> what names a group
 * @param <T> what waits
 */
public final class FairQueue<G, T> {
  private final SequencedMap<G, SequencedMap<String, Deque<T>>> groups = new LinkedHashMap<>();
  private int callers;
  private int size;

  public boolean isEmpty() {
    return groups.isEmpty();
  }

  public int size() {
    return size;
  }

  /** How many callers have something waiting, in all groups. */
  public int callers() {
    return callers;
  }

  /** How many items this caller has waiting. */
  public int count(G group, String caller) {
    var members = groups.get(group);
    Deque<T> items = members == null ? null : members.get(caller);
    return items == null ? 0 : items.size();
  }

  public void add(G group, String caller, T item) {
    Deque<T> items =
        groups
            .computeIfAbsent(group, _ -> new LinkedHashMap<>())
            .computeIfAbsent(caller, _ -> new ArrayDeque<>(2));
    callers += items.isEmpty() ? 1 : 0;
    items.add(item);
    size++;
  }

  /** Takes the next item of a queue that is not empty. Its caller and group go to the back. */
  public T next() {
    var group = groups.firstEntry();
    var caller = group.getValue().firstEntry();
    groups.putLast(group.getKey(), group.getValue());
    group.getValue().putLast(caller.getKey(), caller.getValue());
    T item = caller.getValue().element();
    remove(group.getKey(), caller.getKey(), item);
    return item;
  }

  /** Takes an item out of turn, if it is waiting. That is quick for a caller's oldest. */
  public void remove(G group, String caller, T item) {
    var members = groups.get(group);
    if (members == null) {
      return;
    }
    Deque<T> items = members.get(caller);
    if (items == null || !items.remove(item)) {
      return;
    }
    size--;
    if (items.isEmpty()) {
      callers--;
      members.remove(caller);
      if (members.isEmpty()) {
        groups.remove(group);
      }
    }
  }
}
