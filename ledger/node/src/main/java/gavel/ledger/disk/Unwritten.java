package gavel.ledger.disk;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Changes on their way to the database. It keeps only each key's last value, since every entry
 * rewrites a hot lot.
 */
final class Unwritten {
  /** Comparable, so that keys chosen to collide still cost only a logarithm. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Key(byte[] bytes, int hash) implements Comparable<Key> {
    /** {@link Arrays#hashCode} gives about eight keys that count upward the same hash. */
    static Key of(byte[] bytes) {
      var crc = new CRC32C();
      crc.update(bytes, 0, bytes.length);
      return new Key(bytes, (int) crc.getValue());
    }

    @Override
    public int hashCode() {
      return hash;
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

  private final Map<Key, byte[]> rows = new HashMap<>();
  private final SortedMap<byte[], byte[]> sorted = new TreeMap<>(Arrays::compareUnsigned);
  private final BitSet scanned = new BitSet();

  boolean isEmpty() {
    return rows.isEmpty();
  }

  /** Returns how many more bytes it now holds. */
  int put(byte[] key, byte[] value) {
    if (scanned.get(table(key))) {
      sorted.put(key, value);
    }
    byte[] replaced = rows.put(Key.of(key), value);
    return value.length + (replaced == null ? key.length : -replaced.length);
  }

  byte @Nullable [] get(byte[] key) {
    return rows.isEmpty() ? null : rows.get(Key.of(key));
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
      rows.forEach(
          (key, value) -> {
            int table = table(key.bytes());
            if (table >= firstTable && table <= lastTable && !scanned.get(table)) {
              sorted.put(key.bytes(), value);
            }
          });
      scanned.set(firstTable, lastTable + 1);
    }
    return sorted;
  }

  /** A table is the keys that share a first byte. */
  private static int table(byte[] key) {
    return key.length == 0 ? 0 : Byte.toUnsignedInt(key[0]);
  }

  /** In no order. Another thread may read them once nothing more is put. */
  Iterable<Map.Entry<byte[], byte[]>> writes() {
    return () ->
        rows.entrySet().stream()
            .map(row -> Map.entry(row.getKey().bytes(), row.getValue()))
            .iterator();
  }
}
