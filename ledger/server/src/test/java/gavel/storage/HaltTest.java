package gavel.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HaltTest {
  @TempDir Path folder;

  @Test
  void aFailureOnTheDatabasesOwnThreadEndsTheProcess() throws Exception {
    Process node =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Node.class.getName(),
                folder.toString())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      assertThat(node.waitFor(1, TimeUnit.MINUTES)).isTrue();
      assertThat(node.exitValue()).isEqualTo(70);
    } finally {
      node.destroyForcibly();
    }
  }

  static final class Node {
    public static void main(String[] args) throws Exception {
      RocksDatabase.loadLibrary();
      Path folder = Path.of(args[0]);
      var database = new RocksDatabase(folder, Runnable::run, LedgerProcess::halt);
      RocksDatabaseTest.failACompaction(database, folder);
      while (true) {
        LockSupport.park();
      }
    }
  }
}
