package gavel.ports;

import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A store that lives in memory, for tests and simulation. */
public final class MemoryStore implements Store {
  private final NavigableMap<byte[], byte[]> pairs = new TreeMap<>(Arrays::compareUnsigned);

  @Override
  public byte @Nullable [] get(byte[] key) {
    return pairs.get(key);
  }

  @Override
  public void put(byte[] key, byte[] value) {
    pairs.put(key, value);
  }

  @Override
  public void delete(byte[] key) {
    pairs.remove(key);
  }

  @Override
  public void scan(byte[] from, byte[] to, Visitor visitor) {
    for (var pair : pairs.subMap(from, to).entrySet()) {
      if (!visitor.visit(pair.getKey(), pair.getValue())) {
        return;
      }
    }
  }

  /** An independent store with the same contents. */
  public MemoryStore copy() {
    MemoryStore copy = new MemoryStore();
    copy.pairs.putAll(pairs);
    return copy;
  }
}
