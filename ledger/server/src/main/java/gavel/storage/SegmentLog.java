package gavel.storage;

import static java.nio.channels.FileChannel.MapMode.READ_ONLY;
import static java.nio.file.StandardOpenOption.READ;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import gavel.files.Folders;
import gavel.ledger.disk.DamagedDiskException;
import gavel.ledger.disk.Wal;
import gavel.protocol.disk.WalBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The write-ahead log as segment files, each named by its first frame's sequence number. Trimmed
 * segments are overwritten, not deleted, because syncing blocks that a file already has needs no
 * journal commit from the file system. Frames left from a file's earlier use have lower numbers.
 */
public final class SegmentLog implements Wal, AutoCloseable {
  private static final String SEGMENT = ".segment";
  private static final String SPARE = ".spare";
  private static final String COPY = ".copy";
  private static final int SEGMENT_FILES = 3;

  private final Path folder;
  private final long segmentBytes;
  private final Executor loop;
  private final SegmentFile.Opener files;
  private final Worker worker;
  private final Spill spill;
  private final Deque<Path> segments = new ArrayDeque<>();
  private final Deque<Path> spares = new ArrayDeque<>();
  private final FrameWriter frames = new FrameWriter();
  private volatile LongConsumer syncTimer = _ -> {};
  private @Nullable SegmentFile active;
  private long end;
  private long nextSequence = 1;

  /** Opens the log in a folder, preallocating files of {@code segmentBytes} if it is new. */
  public SegmentLog(Path folder, long segmentBytes, Executor loop, Consumer<Throwable> onFailure) {
    this(folder, segmentBytes, loop, onFailure, SegmentFile::new);
  }

  SegmentLog(
      Path folder,
      long segmentBytes,
      Executor loop,
      Consumer<Throwable> onFailure,
      SegmentFile.Opener files) {
    this.folder = folder;
    this.segmentBytes = segmentBytes;
    this.loop = loop;
    this.files = files;
    this.spill = new Spill(folder.resolve("spill"));
    this.worker = new Worker("log-sync", onFailure);
  }

  @Override
  public Supplier<ByteString> spill(ByteString bytes) {
    try {
      return spill.copy(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void replay(Consumer<WalBatch> reader) {
    try (spill) {
      List<Path> copies = new ArrayList<>();
      try (var names = Files.list(Folders.create(folder))) {
        for (Path file : names.sorted().toList()) {
          if (file.toString().endsWith(SEGMENT)) {
            segments.add(file);
          } else if (file.toString().endsWith(SPARE)) {
            spares.add(file);
            shrinkIfOvergrown(file);
          } else if (file.toString().endsWith(COPY)) {
            copies.add(file);
          }
        }
      }
      for (Path copy : copies) {
        finishRewrite(copy);
      }
      long lastFrame = 0;
      for (Path segment : segments) {
        // Mapped, so that the heap holds one batch at a time however long the file is.
        try (var file = FileChannel.open(segment, READ);
            var mapping = Arena.ofConfined()) {
          lastFrame = replay(segment, file.map(READ_ONLY, 0, file.size(), mapping), reader);
        }
      }
      if (!segments.isEmpty()) {
        // Even a segment whose first frame was torn is resumed: any batch may start a segment
        // that has an older one before it, and a log's very first batch has a checkpoint.
        active = files.open(segments.getLast());
        rewrite(active, lastFrame);
      }
      while (segments.size() + spares.size() < SEGMENT_FILES) {
        spares.add(preallocate());
      }
      Folders.sync(folder);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Writes the last frame again: a failed sync leaves its pages readable and marked clean, so
   * another would skip them. It may have been acknowledged, so a copy covers it while it could be
   * torn.
   */
  private void rewrite(SegmentFile segment, long lastFrame) throws IOException {
    Path copy = folder.resolve(lastFrame + COPY);
    try (SegmentFile file = files.open(copy)) {
      frames.copy(segment, lastFrame, file, 0, end - lastFrame);
    }
    Folders.sync(folder);
    finishRewrite(copy);
  }

  /** A copy is named by its frame's place in the last segment. One that is torn was never used. */
  private void finishRewrite(Path copy) throws IOException {
    long offset = Long.parseLong(copy.getFileName().toString().replace(COPY, ""));
    try (var channel = FileChannel.open(copy, READ);
        var mapping = Arena.ofConfined()) {
      if (!segments.isEmpty()
          && Frame.read(channel.map(READ_ONLY, 0, channel.size(), mapping), 0) != null) {
        try (SegmentFile source = files.open(copy);
            SegmentFile segment = files.open(segments.getLast())) {
          frames.copy(source, 0, segment, offset, channel.size());
        }
      }
    }
    Files.delete(copy);
  }

  /** Finds the {@link #end} of the segment's frames, and returns where the last one starts. */
  private long replay(Path segment, MemorySegment bytes, Consumer<WalBatch> reader)
      throws IOException {
    long first = Long.parseLong(segment.getFileName().toString().replace(SEGMENT, ""));
    if (!segment.equals(segments.getFirst()) && first != nextSequence) {
      throw new DamagedDiskException("the log lacks batch " + nextSequence + " before " + segment);
    }
    nextSequence = first;
    end = 0;
    long lastFrame = 0;
    Frame frame;
    while ((frame = Frame.read(bytes, end)) != null && frame.sequence() == nextSequence) {
      reader.accept(WalBatch.parseFrom(frame.payload().duplicate()));
      nextSequence++;
      lastFrame = end;
      end += frame.size();
    }
    for (long offset = end; offset < bytes.byteSize(); offset += Frame.SECTOR) {
      frame = Frame.read(bytes, offset);
      if (frame != null && frame.sequence() >= nextSequence) {
        throw new DamagedDiskException("bad checksum at byte " + end + " of " + segment);
      }
    }
    return lastFrame;
  }

  @Override
  public void append(WalBatch batch, Runnable synced) {
    worker.submit(
        () -> {
          long began = System.nanoTime();
          if (batch.hasCheckpoint() && (active == null || end > 0)) {
            startSegment();
          }
          end = frames.write(requireNonNull(active), end, nextSequence++, batch);
          active.sync();
          long nanos = System.nanoTime() - began;
          loop.execute(synced);
          syncTimer.accept(nanos);
        });
  }

  /** It hears the nanoseconds that each append took, on the log's own thread. */
  void timeSyncs(LongConsumer timer) {
    syncTimer = timer;
  }

  @Override
  public long footprint(WalBatch batch) {
    return FrameWriter.end(0, batch);
  }

  @Override
  public void keepNewest(int count) {
    worker.submit(
        () -> {
          while (segments.size() > count) {
            Path oldest = segments.removeFirst();
            if (spares.size() < SEGMENT_FILES) {
              spares.add(Files.move(oldest, folder.resolve(oldest.getFileName() + SPARE)));
              shrinkIfOvergrown(spares.getLast());
            } else {
              Files.delete(oldest);
            }
            if (segments.size() > count) {
              // A power cut may bring trimmed segments back, but must leave no gap among them.
              Folders.sync(folder);
            }
          }
        });
  }

  /** Such a file would keep its room for good, and each start would search it to its end. */
  private void shrinkIfOvergrown(Path spare) throws IOException {
    if (Files.size(spare) > 2 * segmentBytes) {
      // Or a power cut could bring it back as a segment, cut short.
      Folders.sync(folder);
      try (SegmentFile file = files.open(spare)) {
        file.truncate(segmentBytes);
      }
    }
  }

  private void startSegment() throws IOException {
    Path segment = folder.resolve("%019d%s".formatted(nextSequence, SEGMENT));
    if (!spares.isEmpty()) {
      Files.move(spares.removeFirst(), segment);
    }
    if (active != null) {
      active.close();
    }
    active = files.open(segment);
    end = 0;
    segments.add(segment);
    Folders.sync(folder);
  }

  private Path preallocate() throws IOException {
    Path spare = Files.createTempFile(folder, "new", SPARE);
    try (SegmentFile file = files.open(spare)) {
      // Page-sized writes keep the page cache's folios small, and a sync writes whole folios.
      var zeros = ByteBuffer.allocateDirect(FrameWriter.PAGE);
      for (long offset = 0; offset < segmentBytes; offset += FrameWriter.PAGE) {
        file.write(zeros.clear(), offset);
      }
      file.sync();
    }
    return spare;
  }

  @Override
  public void close() throws IOException {
    worker.close();
    if (active != null) {
      active.close();
    }
  }
}
