package gavel.accounts;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;

/**
 * Shares one thread's outgoing connections among houses. A house may hold only as many as it leaves
 * free, so those whose receivers hang leave some for the rest. Used on that thread.
 */
final class ConnectionRoom {
  static final int MOST = 4_096;
  static final int MOST_A_HOUSE = 512;

  private final Map<String, Integer> held = new HashMap<>();

  /** By house, the posters that want a connection. Both take turns. */
  private final SequencedMap<String, SequencedSet<Poster>> waiting = new LinkedHashMap<>();

  private int free = MOST;

  /** If there is no room, the poster is started again when it is its turn. */
  boolean take(Poster poster) {
    if (!hasRoom(poster.house)) {
      waiting.computeIfAbsent(poster.house, _ -> new LinkedHashSet<>()).add(poster);
      return false;
    }
    held.merge(poster.house, 1, Integer::sum);
    free--;
    return true;
  }

  void giveBack(String house) {
    held.computeIfPresent(house, (_, count) -> count == 1 ? null : count - 1);
    free++;
    for (String next : List.copyOf(waiting.keySet())) {
      while (waiting.containsKey(next) && hasRoom(next)) {
        Poster poster = waiting.get(next).getFirst();
        waiting.putLast(next, waiting.get(next));
        leave(poster);
        poster.startWaiting();
      }
    }
  }

  /** For a poster that wants no more. */
  void leave(Poster poster) {
    SequencedSet<Poster> line = waiting.get(poster.house);
    if (line != null && line.remove(poster) && line.isEmpty()) {
      waiting.remove(poster.house);
    }
  }

  /** Whether a poster should give up a connection, for one of its house that has fewer. */
  boolean isWantedFrom(Poster poster) {
    SequencedSet<Poster> line = waiting.get(poster.house);
    return line != null && line.getFirst().connections() < Math.max(1, poster.connections() - 1);
  }

  private boolean hasRoom(String house) {
    return held.getOrDefault(house, 0) < Math.min(MOST_A_HOUSE, free);
  }
}
