package gavel.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.ledger.disk.DamagedDiskException;
import gavel.protocol.disk.Checkpoint;
import gavel.protocol.disk.WalBatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentLogTest {
  @TempDir Path folder;

  @Test
  void readsBackWhatItSyncedAcrossSegmentsAndRestarts() throws IOException {
    run(log -> append(log, -1, 2, 3, -4, 5));
    assertThat(run(log -> append(log, 6))).containsExactly(1L, 2L, 3L, 4L, 5L);
    assertThat(marks()).containsExactly(1L, 2L, 3L, 4L, 5L, 6L);
  }

  @Test
  void ignoresFramesLeftInAReusedFile() throws IOException {
    run(
        log -> {
          append(log, -1, 2, 3, 4, 5, -6, -7);
          log.keepNewest(2);
          append(log, -8);
        });
    assertThat(segments()).hasSize(3);
    assertThat(marks()).containsExactly(6L, 7L, 8L);
  }

  @Test
  void dropsATornLastBatchAndCarriesOn() throws IOException {
    run(log -> append(log, -1, 2, 3));
    flipByte(segments().getLast(), 2 * Frame.SECTOR + 22);
    assertThat(run(log -> append(log, 4))).containsExactly(1L, 2L);
    assertThat(marks()).containsExactly(1L, 2L, 4L);
  }

  @Test
  void carriesOnInASegmentWhoseFirstBatchWasTorn() throws IOException {
    run(log -> append(log, -1, 2, -3));
    flipByte(segments().getLast(), 22);
    run(log -> append(log, -4, 5));
    assertThat(marks()).containsExactly(1L, 2L, 4L, 5L);
  }

  @Test
  void aBadChecksumBeforeTheEndIsDamage() throws IOException {
    run(log -> append(log, -1, 2, 3));
    flipByte(segments().getLast(), Frame.SECTOR + 22);
    assertThatThrownBy(this::marks)
        .isInstanceOf(DamagedDiskException.class)
        .hasMessageContaining("bad checksum at byte 512");
  }

  @Test
  void aBadEndOfAnOlderSegmentIsDamage() throws IOException {
    run(log -> append(log, -1, 2, -3));
    flipByte(segments().getFirst(), Frame.SECTOR + 22);
    assertThatThrownBy(this::marks).isInstanceOf(DamagedDiskException.class);
  }

  @Test
  void aMissingSegmentIsDamage() throws IOException {
    run(log -> append(log, -1, -2, -3));
    Files.delete(segments().get(1));
    assertThatThrownBy(this::marks).hasMessageContaining("lacks batch 2");
  }

  @Test
  void randomDamageIsReportedOrCostsOnlyTheEndButIsNeverRead() throws IOException {
    run(log -> append(log, -1, 2, 3, 4));
    Path segment = segments().getLast();
    byte[] sound = Files.readAllBytes(segment);
    var random = new Random(1);
    int reported = 0;
    for (int round = 0; round < 300; round++) {
      byte[] bytes = sound.clone();
      int first = random.nextInt(4);
      for (int changes = 1 + random.nextInt(3); changes > 0; changes--) {
        bytes[random.nextInt(first, 4) * Frame.SECTOR + random.nextInt(32)] =
            (byte) random.nextInt();
      }
      Files.write(segment, bytes);
      try {
        List<Long> marks = marks();
        assertThat(marks).hasSizeGreaterThanOrEqualTo(first);
        assertThat(marks).isEqualTo(List.of(1L, 2L, 3L, 4L).subList(0, marks.size()));
      } catch (DamagedDiskException expected) {
        reported++;
      }
    }
    assertThat(reported).isBetween(1, 299);
  }

  /** Appends batches with these marks. A negative one has a checkpoint. */
  private static void append(SegmentLog log, long... marks) {
    for (long mark : marks) {
      var batch = WalBatch.newBuilder().setMark(Math.abs(mark));
      if (mark < 0) {
        batch.setCheckpoint(Checkpoint.getDefaultInstance());
      }
      log.append(batch.build(), () -> {});
    }
  }

  private List<Long> marks() throws IOException {
    return run(_ -> {});
  }

  /** Opens the log, uses it and closes it. Returns the marks that it held at first. */
  private List<Long> run(Consumer<SegmentLog> use) throws IOException {
    List<Long> marks = new ArrayList<>();
    List<Throwable> failures = new ArrayList<>();
    try (var log = new SegmentLog(folder, 8192, Runnable::run, failures::add)) {
      log.replay(batch -> marks.add(batch.getMark()));
      use.accept(log);
    }
    assertThat(failures).isEmpty();
    return marks;
  }

  private List<Path> segments() throws IOException {
    try (var files = Files.list(folder)) {
      return files.filter(file -> file.toString().endsWith(".segment")).sorted().toList();
    }
  }

  private static void flipByte(Path file, int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[offset] ^= 1;
    Files.write(file, bytes);
  }
}
