package gavel.ledger.archive;

import com.google.protobuf.ByteString;
import gavel.ports.Background;
import gavel.ports.ObjectStore;
import java.io.IOException;
import java.util.List;

/**
 * Repeats a failed read or delete at once. A job starts afresh when any of its calls fails, so one
 * of many reads would hardly ever finish on a store that loses some replies.
 */
record RepeatedReads(ObjectStore store) implements ObjectStore {
  private static final int ATTEMPTS = 3;

  private static <T> T repeat(Background.Job<T> read) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        return read.run();
      } catch (IOException e) {
        if (e instanceof DamagedException || attempt == ATTEMPTS) {
          throw e;
        }
      }
    }
  }

  @Override
  public void prepare() throws IOException {
    store.prepare();
  }

  @Override
  public boolean create(String name, ByteString content) throws IOException {
    return store.create(name, content);
  }

  @Override
  public ByteString get(String name) throws IOException {
    return repeat(() -> store.get(name));
  }

  @Override
  public List<ByteString> get(List<String> names) throws IOException {
    return repeat(() -> store.get(names));
  }

  @Override
  public List<String> list(String prefix, String after, int most) throws IOException {
    return repeat(() -> store.list(prefix, after, most));
  }

  @Override
  public boolean has(String name) throws IOException {
    return repeat(() -> store.has(name));
  }

  @Override
  public void deleteUnfinished(String prefix, long beforeMillis) throws IOException {
    store.deleteUnfinished(prefix, beforeMillis);
  }

  @Override
  public void delete(String name) throws IOException {
    repeat(
        () -> {
          store.delete(name);
          return name;
        });
  }
}
