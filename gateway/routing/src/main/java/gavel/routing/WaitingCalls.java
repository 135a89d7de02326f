package gavel.routing;

import gavel.ports.FairQueue;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;

/**
 * Commands that wait for an owner's credit. {@link Share}s take turns, then the sales in each, then
 * their callers. One caller's commands in a sale keep their order, whatever their shares.
 */
final class WaitingCalls {
  /** Once so many wait, each share may have an equal part of this, and each caller always one. */
  static final int ROOM = 8192;

  private record Caller(String sale, String name) {}

  private final SequencedMap<Share, FairQueue<String, Call>> lines = new LinkedHashMap<>();

  /** Where each caller who has something waiting has it. */
  private final Map<Caller, Share> places = new HashMap<>();

  private int size;

  boolean isEmpty() {
    return size == 0;
  }

  boolean hasRoomFor(Call call) {
    FairQueue<String, Call> line = size < ROOM ? null : lines.get(shareOf(call));
    return line == null
        || (long) line.count(call.sale, call.caller) * line.callers() * lines.size() < ROOM;
  }

  void add(Call call) {
    call.share = places.computeIfAbsent(new Caller(call.sale, call.caller), _ -> call.share);
    lines.computeIfAbsent(call.share, _ -> new FairQueue<>()).add(call.sale, call.caller, call);
    size++;
  }

  /** Only if it is not empty. */
  Call next() {
    var line = lines.firstEntry();
    lines.putLast(line.getKey(), line.getValue());
    Call call = line.getValue().next();
    left(call, line.getValue());
    return call;
  }

  /** Only for one that waits. */
  void remove(Call call) {
    FairQueue<String, Call> line = Objects.requireNonNull(lines.get(call.share));
    line.remove(call.sale, call.caller, call);
    left(call, line);
  }

  private void left(Call call, FairQueue<String, Call> line) {
    size--;
    if (line.count(call.sale, call.caller) == 0) {
      places.remove(new Caller(call.sale, call.caller));
    }
    if (line.isEmpty()) {
      lines.remove(call.share);
    }
  }

  private Share shareOf(Call call) {
    return places.getOrDefault(new Caller(call.sale, call.caller), call.share);
  }
}
