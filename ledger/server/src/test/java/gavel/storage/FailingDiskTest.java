package gavel.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.protocol.disk.Checkpoint;
import gavel.protocol.disk.WalBatch;
import gavel.storage.Platter.NextSync;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailingDiskTest {
  @TempDir Path folder;
  private final Platter disk = new Platter();
  private final List<Long> acknowledged = new ArrayList<>();
  private final List<Throwable> failures = new ArrayList<>();

  @Test
  void whatARestartReadsAfterAFailedSyncIsOnTheDisk() throws IOException {
    run(NextSync.WORKS, 1, 2);
    run(NextSync.FAILS, 3, 4);
    assertThat(acknowledged).containsExactly(1L, 2L);
    assertThat(failures).hasSize(1);

    assertThat(run(NextSync.WORKS)).containsExactly(1L, 2L, 3L);
    disk.reboot();
    assertThat(run(NextSync.WORKS)).containsExactly(1L, 2L, 3L);
  }

  @Test
  void aTornPageHoldsNoAcknowledgedBatch() throws IOException {
    run(NextSync.WORKS, 1, 2, 3);
    run(NextSync.TEARS, 4);
    disk.reboot();
    assertThat(run(NextSync.WORKS)).containsExactly(1L, 2L, 3L).isEqualTo(acknowledged);
  }

  @Test
  void aPowerCutWithinAStartLosesNoAcknowledgedBatch() throws IOException {
    run(NextSync.WORKS, 1, 2, 3);
    disk.set(NextSync.TEARS);
    assertThatThrownBy(() -> run(NextSync.WORKS)).isInstanceOf(UncheckedIOException.class);
    disk.reboot();
    assertThat(run(NextSync.WORKS)).containsExactly(1L, 2L, 3L);
  }

  /** Starts, appends batches with these marks and stops. Returns the marks that it began with. */
  private List<Long> run(NextSync firstAppend, long... marks) throws IOException {
    List<Long> found = new ArrayList<>();
    try (var log = new SegmentLog(folder, 65_536, Runnable::run, failures::add, disk)) {
      log.replay(batch -> found.add(batch.getMark()));
      disk.set(firstAppend);
      for (long mark : marks) {
        var batch = WalBatch.newBuilder().setMark(mark);
        if (mark == 1) {
          batch.setCheckpoint(Checkpoint.getDefaultInstance());
        }
        log.append(batch.build(), () -> acknowledged.add(mark));
      }
    }
    return found;
  }
}
