package gavel.auction;

import gavel.ports.MemoryStore;
import gavel.ports.Store;
import org.jspecify.annotations.Nullable;

/** A store that counts the records read and written. */
public final class CountingStore implements Store {
  private final Store store = new MemoryStore();
  public int reads;
  public int writes;
  public int scans;
  public Runnable onRead = () -> {};

  public void reset() {
    reads = 0;
    writes = 0;
    scans = 0;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    read();
    return store.get(key);
  }

  @Override
  public void put(byte[] key, byte[] value) {
    writes++;
    store.put(key, value);
  }

  @Override
  public void delete(byte[] key) {
    writes++;
    store.delete(key);
  }

  @Override
  public void scan(byte[] from, byte[] to, Visitor visitor) {
    scans++;
    store.scan(
        from,
        to,
        (key, value) -> {
          read();
          return visitor.visit(key, value);
        });
  }

  private void read() {
    reads++;
    onRead.run();
  }
}
