package gavel.gateway.photographs;

import com.google.protobuf.ByteString;
import gavel.ports.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;

/** A store of photographs that a test can empty or break. */
public final class MemoryStore implements ObjectStore {
  public final Map<String, ByteString> objects = new ConcurrentSkipListMap<>();
  public boolean full;
  boolean down;

  /** Reads hang until this is done. */
  CompletableFuture<Boolean> thaw = CompletableFuture.completedFuture(true);

  /** What was left when it was empty. */
  public long scarceRoom = Long.MAX_VALUE;

  @Override
  public long scarceRoom() {
    return scarceRoom - objects.values().stream().mapToLong(ByteString::size).sum();
  }

  @Override
  public boolean create(String name, ByteString content) throws IOException {
    if (full || down) {
      throw new IOException("the disk is full");
    }
    return objects.putIfAbsent(name, content) == null;
  }

  @Override
  public ByteString get(String name) throws IOException {
    thaw.join();
    ByteString content = objects.get(name);
    if (down) {
      throw new IOException("the store is down");
    }
    if (content == null) {
      throw new DamagedException(name);
    }
    return content;
  }

  @Override
  public List<String> list(String prefix, String after, int most) {
    thaw.join();
    return objects.keySet().stream()
        .filter(name -> name.startsWith(prefix) && name.compareTo(after) > 0)
        .limit(most)
        .toList();
  }

  @Override
  public void delete(String name) {
    objects.remove(name);
  }
}
