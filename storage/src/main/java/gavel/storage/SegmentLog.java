package gavel.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import gavel.files.Folders;
import gavel.ledger.disk.DamagedDiskException;
import gavel.ledger.disk.Wal;
import gavel.protocol.disk.WalBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The write-ahead log as segment files, each named by its first frame's sequence number. Trimmed
 * segments are overwritten, not deleted, because syncing blocks that a file already has needs no
 * journal commit from the file system. Frames left from a file's earlier use have lower numbers.
 */
public final class SegmentLog implements Wal, AutoCloseable {
  private static final String SEGMENT = ".segment";
  private static final String SPARE = ".spare";
  private static final int SEGMENT_FILES = 3;
  private static final int BUFFER_BYTES = 1 << 20;

  private final Path folder;
  private final long segmentBytes;
  private final Executor loop;
  private final Worker worker;
  private final Deque<Path> segments = new ArrayDeque<>();
  private final Deque<Path> spares = new ArrayDeque<>();
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
  private @Nullable FileChannel active;
  private long nextSequence = 1;

  /** Opens the log in a folder, preallocating files of {@code segmentBytes} if it is new. */
  public SegmentLog(Path folder, long segmentBytes, Executor loop, Consumer<Throwable> onFailure) {
    this.folder = folder;
    this.segmentBytes = segmentBytes;
    this.loop = loop;
    this.worker = new Worker("log-sync", onFailure);
  }

  @Override
  public void replay(Consumer<WalBatch> reader) {
    try {
      Folders.create(folder);
      try (var files = Files.list(folder)) {
        for (Path file : files.sorted().toList()) {
          if (file.toString().endsWith(SEGMENT)) {
            segments.add(file);
          } else if (file.toString().endsWith(SPARE)) {
            spares.add(file);
          }
        }
      }
      int end = 0;
      for (Path segment : segments) {
        end = replay(segment, reader);
      }
      if (!segments.isEmpty()) {
        // Even a segment whose first frame was torn is resumed: any batch may start a segment
        // that has an older one before it, and a log's very first batch has a checkpoint.
        active = FileChannel.open(segments.getLast(), WRITE).position(end);
        active.force(false);
      }
      while (segments.size() + spares.size() < SEGMENT_FILES) {
        spares.add(preallocate());
      }
      Folders.sync(folder);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the offset at which the segment's frames end. */
  private int replay(Path segment, Consumer<WalBatch> reader) throws IOException {
    long first = Long.parseLong(segment.getFileName().toString().replace(SEGMENT, ""));
    if (!segment.equals(segments.getFirst()) && first != nextSequence) {
      throw new DamagedDiskException("the log lacks batch " + nextSequence + " before " + segment);
    }
    nextSequence = first;
    var bytes = ByteBuffer.wrap(Files.readAllBytes(segment));
    int end = 0;
    Frame frame;
    while ((frame = Frame.read(bytes, end)) != null && frame.sequence() == nextSequence) {
      reader.accept(WalBatch.parseFrom(frame.payload().duplicate()));
      nextSequence++;
      end += frame.size();
    }
    for (int offset = end; offset < bytes.limit(); offset += Frame.SECTOR) {
      frame = Frame.read(bytes, offset);
      if (frame != null && frame.sequence() >= nextSequence) {
        throw new DamagedDiskException("bad checksum at byte " + end + " of " + segment);
      }
    }
    return end;
  }

  @Override
  public void append(WalBatch batch, Runnable synced) {
    worker.submit(
        () -> {
          if (batch.hasCheckpoint() && (active == null || active.position() > 0)) {
            startSegment();
          }
          var frame = new Frame(nextSequence++, ByteBuffer.wrap(batch.toByteArray()));
          var out = frame.size() <= BUFFER_BYTES ? buffer : ByteBuffer.allocate(frame.size());
          frame.encode(out);
          write(requireNonNull(active), out);
          active.force(false);
          loop.execute(synced);
        });
  }

  @Override
  public void keepNewest(int count) {
    worker.submit(
        () -> {
          while (segments.size() > count) {
            Path oldest = segments.removeFirst();
            if (spares.size() < SEGMENT_FILES) {
              spares.add(Files.move(oldest, folder.resolve(oldest.getFileName() + SPARE)));
            } else {
              Files.delete(oldest);
            }
          }
        });
  }

  private void startSegment() throws IOException {
    Path segment = folder.resolve("%019d%s".formatted(nextSequence, SEGMENT));
    if (!spares.isEmpty()) {
      Files.move(spares.removeFirst(), segment);
    }
    if (active != null) {
      active.close();
    }
    active = FileChannel.open(segment, CREATE, WRITE);
    segments.add(segment);
    Folders.sync(folder);
  }

  private Path preallocate() throws IOException {
    Path spare = Files.createTempFile(folder, "new", SPARE);
    try (var file = FileChannel.open(spare, WRITE)) {
      // Page-sized writes keep the page cache's folios small, and a sync writes whole folios.
      var zeros = ByteBuffer.allocateDirect(4096);
      while (file.position() < segmentBytes) {
        write(file, zeros.clear());
      }
      file.force(true);
    }
    return spare;
  }

  private static void write(FileChannel file, ByteBuffer bytes) throws IOException {
    while (bytes.hasRemaining()) {
      file.write(bytes);
    }
  }

  @Override
  public void close() throws IOException {
    worker.close();
    if (active != null) {
      active.close();
    }
  }
}
