package gavel.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.ledger.disk.DamagedDiskException;
import gavel.ledger.disk.Database;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Env;
import org.rocksdb.Priority;

class RocksDatabaseTest {
  /** RocksDB slows its writes at 20 uncompacted files, and stops them at 36. */
  private static final int FLUSHES = 25;

  @TempDir Path folder;

  @Test
  void theDisksSpaceIsKnownFromTheStart() throws Exception {
    RocksDatabase.loadLibrary();
    try (var database = new RocksDatabase(folder, Runnable::run, Throwable::printStackTrace)) {
      assertThat(database.space().size()).isPositive();
    }
  }

  @Test
  void aFlushDoesNotWaitForACompactionThatNeverRuns() throws Exception {
    RocksDatabase.loadLibrary();
    var changes = List.of(new Database.Changes(1, List.of(Map.entry(new byte[1], new byte[1]))));
    var durable = new Semaphore(0);
    try (var database = new RocksDatabase(folder, Runnable::run, Throwable::printStackTrace)) {
      try (var _ = holdCompactions()) {
        for (int flush = 1; flush <= FLUSHES; flush++) {
          database.write(changes, true, durable::release);
          assertThat(durable.tryAcquire(1, TimeUnit.MINUTES)).as("flush %d", flush).isTrue();
        }
        assertThat(folder.toFile().list((_, name) -> name.endsWith(".sst"))).hasSize(FLUSHES);
      }
    }
  }

  @Test
  @Tag("known-limit")
  void anErasedNameStaysInAQuietDatabasesFiles() throws Exception {
    RocksDatabase.loadLibrary();
    var durable = new Semaphore(0);
    try (var database = new RocksDatabase(folder, Runnable::run, Throwable::printStackTrace)) {
      for (String name : List.of("Quillfeather", "-")) {
        var pair = Map.entry(new byte[1], name.getBytes(ISO_8859_1));
        database.write(List.of(new Database.Changes(1, List.of(pair))), true, durable::release);
        durable.acquire();
      }
    }
    try (var files = Files.newDirectoryStream(folder, "*.sst")) {
      assertThat(files)
          .anySatisfy(file -> assertThat(file).content(ISO_8859_1).contains("Quillfeather"));
    }
  }

  @Test
  void aReadSeesNoWriteThatComesWhileItRuns() throws Exception {
    RocksDatabase.loadLibrary();
    byte[] key = {1};
    var written = new Semaphore(0);
    var done = new CompletableFuture<Boolean>();
    List<Byte> seen = new ArrayList<>();
    try (var database = new RocksDatabase(folder, Runnable::run, done::completeExceptionally)) {
      IntConsumer put =
          value -> {
            var pair = Map.entry(key, new byte[] {(byte) value});
            database.write(
                List.of(new Database.Changes(1, List.of(pair))), false, written::release);
            written.acquireUninterruptibly();
          };
      put.accept(1);

      database.read(
          1,
          store -> {
            put.accept(2);
            seen.add(Objects.requireNonNull(store.get(key))[0]);
            store.scan(key, new byte[] {2}, (_, value) -> seen.add(value[0]));
          },
          () -> done.complete(true));

      done.get(1, TimeUnit.MINUTES);
      assertThat(seen).containsExactly((byte) 1, (byte) 1);
      assertThat(database.get(1, key)).containsExactly(2);
    }
  }

  /** No write or flush fails here: only the compaction reads the tables. */
  @Test
  void aCompactionThatFailsIsReported() throws Exception {
    RocksDatabase.loadLibrary();
    var failure = new CompletableFuture<Throwable>();
    try (var database = new RocksDatabase(folder, Runnable::run, failure::complete)) {
      failACompaction(database, folder);

      assertThat(failure.get(1, TimeUnit.MINUTES)).isInstanceOf(DamagedDiskException.class);
    }
  }

  static void failACompaction(RocksDatabase database, Path folder) throws Exception {
    // With one key, the files would only be moved.
    var pairs = List.of(Map.entry(new byte[1], new byte[1]), Map.entry(new byte[2], new byte[1]));
    var changes = List.of(new Database.Changes(1, pairs));
    var durable = new Semaphore(0);
    // A compaction that failed before the last flush had returned would fail that flush too.
    try (var _ = holdCompactions()) {
      for (int flush = 1; flush <= RocksDatabase.FILES_FOR_A_COMPACTION; flush++) {
        database.write(changes, true, durable::release);
        assertThat(durable.tryAcquire(1, TimeUnit.MINUTES)).isTrue();
        if (flush == 1) {
          try (var tables = Files.newDirectoryStream(folder, "*.sst");
              var table = FileChannel.open(tables.iterator().next(), StandardOpenOption.WRITE)) {
            table.write(ByteBuffer.wrap(new byte[] {1, 2, 3, 4}), 4);
          }
        }
      }
    }
  }

  private static AutoCloseable holdCompactions() {
    int compactors = Env.getDefault().getBackgroundThreads(Priority.LOW);
    Env.getDefault().setBackgroundThreads(0, Priority.LOW);
    return () -> Env.getDefault().setBackgroundThreads(compactors, Priority.LOW);
  }
}
