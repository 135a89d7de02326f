package gavel.auction.state;

import gavel.ports.Store;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads another store, and keeps every write to itself. */
public final class ScratchStore implements Store {
  private final Store base;

  /** A key that was deleted has no value. */
  private final NavigableMap<byte[], byte @Nullable []> written =
      new TreeMap<>(Arrays::compareUnsigned);

  public ScratchStore(Store base) {
    this.base = base;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return written.containsKey(key) ? written.get(key) : base.get(key);
  }

  @Override
  public void put(byte[] key, byte[] value) {
    written.put(key, value);
  }

  @Override
  public void delete(byte[] key) {
    written.put(key, null);
  }

  @Override
  public void scan(byte[] from, byte[] to, Visitor visitor) {
    Deque<Map.Entry<byte[], byte @Nullable []>> own =
        new ArrayDeque<>(written.subMap(from, to).entrySet());
    boolean[] wanted = {true};
    base.scan(
        from,
        to,
        (key, value) -> {
          wanted[0] =
              visitBefore(key, own, visitor)
                  && (written.containsKey(key) || visitor.visit(key, value));
          return wanted[0];
        });
    if (wanted[0]) {
      visitBefore(to, own, visitor);
    }
  }

  /** Returns whether the visitor wants more. */
  private static boolean visitBefore(
      byte[] end, Deque<Map.Entry<byte[], byte @Nullable []>> own, Visitor visitor) {
    while (!own.isEmpty() && Arrays.compareUnsigned(own.getFirst().getKey(), end) < 0) {
      var row = own.removeFirst();
      if (row.getValue() != null && !visitor.visit(row.getKey(), row.getValue())) {
        return false;
      }
    }
    return true;
  }
}
