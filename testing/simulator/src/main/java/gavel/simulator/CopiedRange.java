package gavel.simulator;

import gavel.ledger.disk.Database;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A cursor over a range as it was when the cursor was opened. */
class CopiedRange implements Database.Cursor {
  private final Iterator<Map.Entry<byte[], byte[]>> rest;
  private Map.Entry<byte[], byte[]> pair;

  CopiedRange(NavigableMap<byte[], byte[]> all, byte[] from, byte @Nullable [] to) {
    rest =
        new TreeMap<>(to == null ? all.tailMap(from) : all.subMap(from, to)).entrySet().iterator();
    pair = Map.entry(from, from);
  }

  @Override
  public boolean next() {
    boolean more = rest.hasNext();
    pair = more ? rest.next() : pair;
    return more;
  }

  @Override
  public byte[] key() {
    return pair.getKey();
  }

  @Override
  public byte[] value() {
    return pair.getValue();
  }

  @Override
  public void close() {}
}
