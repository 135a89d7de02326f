package gavel.ports;

import java.util.HashMap;
import java.util.Map;

/**
 * A budget that no one holder can use up, since each may hold only a multiple of what it leaves
 * free. Any thread may use it.
 */
public final class SharedBytes {
  private final Map<Object, Long> held = new HashMap<>();
  private final int multiple;
  private long free;

  /** A holder may have four times what it leaves free. */
  public SharedBytes(long bytes) {
    this(bytes, 4);
  }

  public SharedBytes(long bytes, int multiple) {
    free = bytes;
    this.multiple = multiple;
  }

  /** Returns false if the holder has had its share. */
  public synchronized boolean take(Object holder, long bytes) {
    boolean fits = hasRoom(holder, bytes);
    if (fits) {
      charge(holder, bytes);
    }
    return fits;
  }

  public synchronized boolean hasRoom(Object holder, long bytes) {
    return held.getOrDefault(holder, 0L) + bytes <= multiple * (free - bytes);
  }

  /** Counts what is held already, whatever the room. */
  public synchronized void charge(Object holder, long bytes) {
    held.merge(holder, bytes, Long::sum);
    free -= bytes;
  }

  public synchronized void giveBack(Object holder, long bytes) {
    held.computeIfPresent(holder, (_, had) -> had == bytes ? null : had - bytes);
    free += bytes;
  }

  public synchronized long used() {
    return held.values().stream().mapToLong(Long::longValue).sum();
  }
}
