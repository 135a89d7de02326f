package gavel.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * The disk beneath real files, which stand for the page cache. As on Linux, a sync writes whole
 * pages, and one that fails leaves them readable and marked clean.
 */
final class Platter implements SegmentFile.Opener {
  private static final int PAGE = 4096;

  private final Map<Path, byte[]> stored = new HashMap<>();
  private final Map<Path, BitSet> dirty = new HashMap<>();
  private NextSync next = NextSync.WORKS;

  enum NextSync {
    WORKS,
    /** It writes nothing. */
    FAILS,
    /** It leaves noise in every page that it was writing. */
    TEARS
  }

  /** The fate of the next sync of a segment. */
  void set(NextSync fate) {
    next = fate;
  }

  @Override
  public SegmentFile open(Path path) throws IOException {
    BitSet pages = dirty.computeIfAbsent(path, _ -> new BitSet());
    var file =
        new SegmentFile(path) {
          @Override
          void write(ByteBuffer bytes, long offset) throws IOException {
            pages.set((int) offset / PAGE, Math.ceilDiv((int) offset + bytes.remaining(), PAGE));
            super.write(bytes, offset);
          }

          @Override
          void sync() throws IOException {
            writeBack(path, pages);
          }
        };
    stored.putIfAbsent(path, Files.readAllBytes(path));
    return file;
  }

  private void writeBack(Path path, BitSet pages) throws IOException {
    byte[] cached = Files.readAllBytes(path);
    byte[] disk = Arrays.copyOf(stored.getOrDefault(path, cached), cached.length);
    NextSync fate = NextSync.WORKS;
    if (path.toString().endsWith(".segment")) {
      fate = next;
      next = NextSync.WORKS;
    }
    for (int page : pages.stream().toArray()) {
      switch (fate) {
        case WORKS -> System.arraycopy(cached, page * PAGE, disk, page * PAGE, PAGE);
        case TEARS -> Arrays.fill(disk, page * PAGE, (page + 1) * PAGE, (byte) 0x55);
        case FAILS -> {}
      }
    }
    pages.clear();
    stored.put(path, disk);
    if (fate != NextSync.WORKS) {
      throw new IOException("Input/output error");
    }
  }

  /** Leaves each file as the disk has it. */
  void reboot() throws IOException {
    for (var file : stored.entrySet()) {
      if (Files.exists(file.getKey())) {
        Files.write(file.getKey(), file.getValue());
      }
    }
  }
}
