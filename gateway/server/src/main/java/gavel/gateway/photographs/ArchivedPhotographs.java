package gavel.gateway.photographs;

import com.google.protobuf.ByteString;
import gavel.gateway.json.Problem;
import gavel.ports.ObjectStore;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A store of photographs with a second copy of each in the archive's store, so that either may be
 * lost. They are public, and so are not encrypted there. See journal/keeping-photographs.md.
 */
public final class ArchivedPhotographs implements ObjectStore {
  private static final Logger log = LoggerFactory.getLogger(ArchivedPhotographs.class);
  private static final String FOLDER = "photographs/";

  /** A gateway that has just started may have a crowd to let in first. */
  private static final Duration REST = Duration.ofMinutes(1);

  /** How long a read waits for the store before it asks the archive too. */
  private static final Duration STORES_TURN = Duration.ofMillis(500);

  private final ObjectStore store;
  private final ObjectStore archived;
  private final Duration rest;
  private final AtomicBoolean reconciling = new AtomicBoolean();

  public ArchivedPhotographs(ObjectStore store, ObjectStore archive) {
    this(store, archive, REST);
  }

  ArchivedPhotographs(ObjectStore store, ObjectStore archive, Duration rest) {
    this.rest = rest;
    this.store = store;
    archived = new Folder(archive);
  }

  @Override
  public boolean create(String name, ByteString content) throws IOException {
    archived.create(name, content);
    return store.create(name, content);
  }

  /** A sender who is told no sends it again, which gives it to both. */
  @Override
  public boolean has(String name) throws IOException {
    return store.has(name) && archived.has(name);
  }

  @Override
  public ByteString get(String name) throws IOException {
    return read(name, from -> from.get(name));
  }

  private interface Read<T> {
    T from(ObjectStore store) throws IOException;
  }

  private <T> T read(String name, Read<T> read) throws IOException {
    var fromStore = new FutureTask<>(() -> read.from(store));
    Thread.ofPlatform().name("photograph").daemon().start(fromStore);
    try {
      try {
        return fromStore.get(STORES_TURN.toNanos(), TimeUnit.NANOSECONDS);
      } catch (ExecutionException | TimeoutException failure) {
        T copy = read.from(archived);
        if (failure.getCause() instanceof DamagedException && reconcileSoon()) {
          log.atWarn().addKeyValue("name", name).log("the store lacks an archived photograph");
        }
        return copy;
      }
    } catch (IOException inArchive) {
      return lastWord(fromStore, inArchive);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  /** Only the two together can say that there is no such photograph. */
  private static <T> T lastWord(Future<T> fromStore, IOException inArchive) throws IOException {
    try {
      return fromStore.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof DamagedException ? inArchive : new IOException(e.getCause());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  @Override
  public List<String> list(String prefix, String after, int most) throws IOException {
    return read(prefix, from -> from.list(prefix, after, most));
  }

  @Override
  public void delete(String name) throws IOException {
    archived.delete(name);
    store.delete(name);
  }

  @Override
  public long scarceRoom() throws IOException {
    return Math.min(store.scarceRoom(), archived.scarceRoom());
  }

  /** Whether the archive has every size of a photograph, each as a whole file. */
  public static boolean isWholeIn(ObjectStore archive, String id) throws IOException {
    try {
      for (Size size : Size.values()) {
        Jpeg.withoutMetadata(
            new Folder(archive).get(PhotographNames.of(id, size)).toByteArray(), size);
      }
      return true;
    } catch (DamagedException | Problem _) {
      return false;
    }
  }

  /** Gives each of the two what only the other has, and returns how many copies that took. */
  int reconcile() throws IOException {
    List<String> inStore = PhotographNames.in(store);
    List<String> inArchive = PhotographNames.in(archived);
    return copy(inStore, store, new HashSet<>(inArchive), archived)
        + copy(inArchive, archived, new HashSet<>(inStore), store);
  }

  private static int copy(List<String> names, ObjectStore from, Set<String> had, ObjectStore to)
      throws IOException {
    int copied = 0;
    for (String name : names) {
      // Other gateways may be doing the same.
      if (!had.contains(name) && !to.has(name) && to.create(name, from.get(name))) {
        copied++;
      }
    }
    return copied;
  }

  /** Reconciles the two on a thread that tries until it can. Returns false if one is at it. */
  public boolean reconcileSoon() {
    boolean idle = reconciling.compareAndSet(false, true);
    if (idle) {
      Thread.ofPlatform().name("photographs").daemon().start(this::reconcileUntilDone);
    }
    return idle;
  }

  private void reconcileUntilDone() {
    while (true) {
      try {
        Thread.sleep(rest);
        log.atInfo().addKeyValue("copied", reconcile()).log("the archive has every photograph");
        reconciling.set(false);
        return;
      } catch (IOException e) {
        log.atWarn()
            .addKeyValue("cause", e.toString())
            .log("the photographs could not be compared with the archive's");
      } catch (InterruptedException _) {
        return;
      }
    }
  }

  /** The photographs' part of the archive, which outlasts every cluster's. */
  private record Folder(ObjectStore archive) implements ObjectStore {
    @Override
    public boolean create(String name, ByteString content) throws IOException {
      return archive.create(FOLDER + name, content);
    }

    @Override
    public boolean has(String name) throws IOException {
      return archive.has(FOLDER + name);
    }

    @Override
    public ByteString get(String name) throws IOException {
      return archive.get(FOLDER + name);
    }

    @Override
    public List<String> list(String prefix, String after, int most) throws IOException {
      return archive.list(FOLDER + prefix, after.isEmpty() ? "" : FOLDER + after, most).stream()
          .map(name -> name.substring(FOLDER.length()))
          .toList();
    }

    @Override
    public void delete(String name) throws IOException {
      archive.delete(FOLDER + name);
    }

    @Override
    public long scarceRoom() throws IOException {
      return archive.scarceRoom();
    }
  }
}
