package gavel.ledger.disk;

import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.NoSuchElementException;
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

  /**
   * The tables that have been scanned, since most are only written or looked up. Each has its own
   * map, so that sorting one disturbs no scan of another.
   */
  private final Map<Integer, SortedMap<byte[], byte[]>> sorted = new HashMap<>();

  boolean isEmpty() {
    return rows.isEmpty();
  }

  /** Returns how many more bytes it now holds. */
  int put(byte[] key, byte[] value) {
    SortedMap<byte[], byte[]> table = sorted.get(table(key));
    if (table != null) {
      table.put(key, value);
    }
    byte[] replaced = rows.put(Key.of(key), value);
    return value.length + (replaced == null ? key.length : -replaced.length);
  }

  byte @Nullable [] get(byte[] key) {
    return rows.isEmpty() ? null : rows.get(Key.of(key));
  }

  /** In order. Nothing may be put until it is done with. */
  Iterator<Map.Entry<byte[], byte[]>> between(byte[] from, byte[] to) {
    return new Iterator<>() {
      private int nextTable = table(from);
      private Iterator<Map.Entry<byte[], byte[]>> rest = Collections.emptyIterator();

      @Override
      public boolean hasNext() {
        while (!rest.hasNext() && nextTable <= table(to)) {
          rest =
              sorted
                  .computeIfAbsent(nextTable++, Unwritten.this::sort)
                  .subMap(from, to)
                  .entrySet()
                  .iterator();
        }
        return rest.hasNext();
      }

      @Override
      public Map.Entry<byte[], byte[]> next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        return rest.next();
      }
    };
  }

  void copyTo(Map<byte[], byte[]> copy) {
    rows.forEach((key, value) -> copy.put(key.bytes(), value));
  }

  private SortedMap<byte[], byte[]> sort(int table) {
    SortedMap<byte[], byte[]> ofTable = new TreeMap<>(Arrays::compareUnsigned);
    rows.forEach(
        (key, value) -> {
          if (table(key.bytes()) == table) {
            ofTable.put(key.bytes(), value);
          }
        });
    return ofTable;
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
