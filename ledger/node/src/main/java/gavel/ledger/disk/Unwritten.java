package gavel.ledger.disk;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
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
  private final Map<Key, byte[]> hashed;
  private final SortedMap<byte[], byte[]> sorted = new TreeMap<>(Arrays::compareUnsigned);
  private final BitSet scanned = new BitSet();
  private int writesHashed;
  private int writesSorted;

  /** {@code expected} spares the index from growing step by step in a storm. */
  Unwritten(int expected) {
    hashed = HashMap.newHashMap(expected);
  }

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

  SortedMap<byte[], byte[]> between(byte[] from, byte[] to) {
    return sorted(table(from), table(to)).subMap(from, to);
  }

  SortedMap<byte[], byte[]> all() {
    return sorted(0, 255);
  }

  /** Sorts only the tables that have been scanned, since most are only written or looked up. */
  private SortedMap<byte[], byte[]> sorted(int firstTable, int lastTable) {
    if (scanned.nextClearBit(firstTable) <= lastTable) {
      scanned.set(firstTable, lastTable + 1);
      writesSorted = 0;
    }
    while (writesSorted < writes.size()) {
      var write = writes.get(writesSorted++);
      if (scanned.get(table(write.getKey()))) {
        sorted.put(write.getKey(), write.getValue());
      }
    }
    return sorted;
  }

  /** A table is the keys that share a first byte. */
  private static int table(byte[] key) {
    return key.length == 0 ? 0 : Byte.toUnsignedInt(key[0]);
  }

  /** Oldest first. Another thread may read them once nothing more is put. */
  List<Map.Entry<byte[], byte[]>> writes() {
    return writes;
  }
}
