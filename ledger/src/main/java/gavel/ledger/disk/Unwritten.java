package gavel.ledger.disk;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Changes on their way to the database. A storm writes much and reads back little, so a write only
 * appends, and each index catches up when a read needs it.
 */
final class Unwritten {
  /** Comparable, so that keys chosen to collide still cost only a logarithm. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Key(byte[] bytes) implements Comparable<Key> {
    @Override
    public int hashCode() {
      return Arrays.hashCode(bytes);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Key key && Arrays.equals(bytes, key.bytes);
    }

    @Override
    public int compareTo(Key other) {
      return Arrays.compareUnsigned(bytes, other.bytes);
    }
  }

  private final List<Map.Entry<byte[], byte[]>> writes = new ArrayList<>();
  private final Map<Key, byte[]> hashed = new HashMap<>();
  private final NavigableMap<byte[], byte[]> sorted = new TreeMap<>(Arrays::compareUnsigned);
  private int writesHashed;
  private int writesSorted;

  void put(byte[] key, byte[] value) {
    writes.add(Map.entry(key, value));
  }

  byte @Nullable [] get(byte[] key) {
    while (writesHashed < writes.size()) {
      var write = writes.get(writesHashed++);
      hashed.put(new Key(write.getKey()), write.getValue());
    }
    return hashed.get(new Key(key));
  }

  NavigableMap<byte[], byte[]> sorted() {
    while (writesSorted < writes.size()) {
      var write = writes.get(writesSorted++);
      sorted.put(write.getKey(), write.getValue());
    }
    return sorted;
  }

  /** Oldest first. Another thread may read them once nothing more is put. */
  List<Map.Entry<byte[], byte[]>> writes() {
    return writes;
  }
}
