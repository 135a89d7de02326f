package gavel.storage;

import static java.nio.ByteOrder.BIG_ENDIAN;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One synced batch in a segment file: a checksum of the rest, the magic number, the payload's
 * length, the frame's sequence number and the payload, rounded up to whole sectors.
 */
record Frame(long sequence, ByteBuffer payload) {
  static final int SECTOR = 512;
  static final int HEADER = 20;

  /** Not valid UTF-8, so no user's text can pass for a frame. */
  static final int MAGIC = 0xFFC0_6176;

  private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT.withOrder(BIG_ENDIAN);

  /** The intact frame that starts at an offset, if there is one. */
  static @Nullable Frame read(MemorySegment segment, long offset) {
    long room = segment.byteSize() - offset - HEADER;
    if (room < 0 || segment.get(INT, offset + 4) != MAGIC) {
      return null;
    }
    int length = segment.get(INT, offset + 8);
    if (length < 0 || length > Math.min(room, Integer.MAX_VALUE - SECTOR - HEADER)) {
      return null;
    }
    ByteBuffer bytes = segment.asSlice(offset, HEADER + length).asByteBuffer();
    var crc = new CRC32C();
    crc.update(bytes.position(Integer.BYTES));
    return bytes.getInt(0) == (int) crc.getValue()
        ? new Frame(bytes.getLong(12), bytes.slice(HEADER, length))
        : null;
  }

  /** The bytes that it takes on disk. */
  int size() {
    return Math.ceilDiv(HEADER + payload.remaining(), SECTOR) * SECTOR;
  }
}
