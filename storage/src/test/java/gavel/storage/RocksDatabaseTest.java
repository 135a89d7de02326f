package gavel.storage;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ledger.disk.Database;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Env;
import org.rocksdb.Priority;

class RocksDatabaseTest {
  /** RocksDB slows its writes at 20 uncompacted files, and stops them at 36. */
  private static final int FLUSHES = 25;

  @TempDir Path folder;

  @Test
  void aFlushDoesNotWaitForACompactionThatNeverRuns() throws Exception {
    RocksDatabase.loadLibrary();
    var changes = List.of(new Database.Changes(1, List.of(Map.entry(new byte[1], new byte[1]))));
    var durable = new Semaphore(0);
    try (var database = new RocksDatabase(folder, Runnable::run, Throwable::printStackTrace)) {
      int compactors = Env.getDefault().getBackgroundThreads(Priority.LOW);
      Env.getDefault().setBackgroundThreads(0, Priority.LOW);
      try {
        for (int flush = 1; flush <= FLUSHES; flush++) {
          database.write(changes, true, durable::release);
          assertThat(durable.tryAcquire(1, TimeUnit.MINUTES)).as("flush %d", flush).isTrue();
        }
        assertThat(folder.toFile().list((_, name) -> name.endsWith(".sst"))).hasSize(FLUSHES);
      } finally {
        Env.getDefault().setBackgroundThreads(compactors, Priority.LOW);
      }
    }
  }
}
