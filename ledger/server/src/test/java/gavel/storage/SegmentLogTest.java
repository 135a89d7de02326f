package gavel.storage;

import static gavel.storage.FrameWriter.PAGE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import gavel.ledger.disk.DamagedDiskException;
import gavel.protocol.disk.Checkpoint;
import gavel.protocol.disk.ShardSave;
import gavel.protocol.disk.WalBatch;
import gavel.protocol.raft.Entry;
import gavel.protocol.raft.Save;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentLogTest {
  private static final int SEGMENT_BYTES = 16 * PAGE;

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
    flipByte(segments().getLast(), 2 * PAGE + 22);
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
    flipByte(segments().getLast(), PAGE + 22);
    assertThatThrownBy(this::marks)
        .isInstanceOf(DamagedDiskException.class)
        .hasMessageContaining("bad checksum at byte 4096");
  }

  @Test
  void aBadEndOfAnOlderSegmentIsDamage() throws IOException {
    run(log -> append(log, -1, 2, -3));
    flipByte(segments().getFirst(), PAGE + 22);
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
        bytes[random.nextInt(first, 4) * PAGE + random.nextInt(32)] = (byte) random.nextInt();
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

  @Test
  void aBatchOfAnySizeEndsWithItsPageAndReadsBack() throws IOException {
    List<WalBatch> written = new ArrayList<>();
    for (int edge : List.of(64, PAGE - Frame.SECTOR, PAGE - 128, PAGE, 3 << 20)) {
      for (int size = edge - 64; size < edge; size += edge > PAGE ? 32 : 1) {
        written.add(batchOf(size).setMark(written.size() + 1).build());
      }
    }
    run(log -> append(log, -1));
    long[] room = {PAGE};
    run(
        log ->
            written.forEach(
                batch -> {
                  log.append(batch, () -> {});
                  room[0] += log.footprint(batch);
                }));
    assertThat(segments().getLast()).hasSize(room[0]);
    List<WalBatch> read = new ArrayList<>();
    run(batch -> read.add(batch.toBuilder().clearPadding().build()), _ -> {});
    assertThat(read.subList(1, read.size())).isEqualTo(written);
  }

  @Test
  void carriesOnAfterFramesThatFillOnlySectors() throws IOException {
    var segment = ByteBuffer.allocate(SEGMENT_BYTES);
    for (int mark = 1; mark <= 3; mark++) {
      byte[] payload = WalBatch.newBuilder().setMark(mark).build().toByteArray();
      ByteBuffer frame = segment.slice((mark - 1) * 512, 20 + payload.length);
      frame.putInt(0).putInt(0xFFC0_6176).putInt(payload.length).putLong(mark).put(payload);
      var crc = new CRC32C();
      crc.update(frame.position(4));
      frame.putInt(0, (int) crc.getValue());
    }
    Files.write(folder.resolve("0000000000000000001.segment"), segment.array());
    assertThat(run(log -> append(log, 4, 5))).containsExactly(1L, 2L, 3L);
    assertThat(marks()).containsExactly(1L, 2L, 3L, 4L, 5L);

    flipByte(segments().getLast(), PAGE + 22);
    assertThat(marks()).containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  void anOvergrownSegmentIsNotReadIntoMemoryAndShrinksOnceTrimmed() throws IOException {
    run(log -> append(log, -1, 2));
    Path segment = segments().getLast();
    try (var file = new RandomAccessFile(segment.toFile(), "rw")) {
      file.setLength(64 << 20);
    }
    var threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long before = threads.getCurrentThreadAllocatedBytes();
    assertThat(marks()).containsExactly(1L, 2L);
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(32 << 20);

    run(
        log -> {
          append(log, -3);
          log.keepNewest(1);
        });
    assertThat(Path.of(segment + ".spare")).hasSize(SEGMENT_BYTES);
  }

  private static WalBatch.Builder batchOf(int commandBytes) {
    byte[] command = new byte[commandBytes];
    new Random(commandBytes).nextBytes(command);
    var entry = Entry.newBuilder().setCommand(ByteString.copyFrom(command));
    return WalBatch.newBuilder()
        .addSaves(ShardSave.newBuilder().setSave(Save.newBuilder().addEntries(entry)));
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
    run(batch -> marks.add(batch.getMark()), use);
    return marks;
  }

  private void run(Consumer<WalBatch> reader, Consumer<SegmentLog> use) throws IOException {
    List<Throwable> failures = new ArrayList<>();
    try (var log = new SegmentLog(folder, SEGMENT_BYTES, Runnable::run, failures::add)) {
      log.replay(reader);
      use.accept(log);
    }
    assertThat(failures).isEmpty();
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
