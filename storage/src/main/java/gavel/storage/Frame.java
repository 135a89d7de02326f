package gavel.storage;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One synced batch in a segment file: a checksum, the magic number, the payload's length, the
 * frame's sequence number and the payload, padded to whole sectors so that a torn write cannot
 * reach an earlier frame.
 */
record Frame(long sequence, ByteBuffer payload) {
  static final int SECTOR = 512;
  private static final int HEADER = 20;

  /** Not valid UTF-8, so no user's text can pass for a frame. */
  private static final int MAGIC = 0xFFC0_6176;

  /** The bytes that a frame takes on disk. */
  static int sizeFor(int payloadBytes) {
    return Math.ceilDiv(HEADER + payloadBytes, SECTOR) * SECTOR;
  }

  /** The intact frame that starts at an offset, if there is one. */
  static @Nullable Frame read(ByteBuffer segment, int offset) {
    int room = segment.limit() - offset - HEADER;
    if (room < 0 || segment.getInt(offset + 4) != MAGIC) {
      return null;
    }
    int length = segment.getInt(offset + 8);
    if (length < 0 || length > room || segment.getInt(offset) != crc(segment, offset, length)) {
      return null;
    }
    return new Frame(segment.getLong(offset + 12), segment.slice(offset + HEADER, length));
  }

  int size() {
    return sizeFor(payload.remaining());
  }

  /** Fills a buffer with this frame, ready to be written. */
  void encode(ByteBuffer out) {
    int length = payload.remaining();
    out.clear().putInt(0).putInt(MAGIC).putInt(length).putLong(sequence).put(payload.duplicate());
    out.putInt(0, crc(out, 0, length)).put(new byte[size() - out.position()]).flip();
  }

  private static int crc(ByteBuffer bytes, int offset, int payloadBytes) {
    var crc = new CRC32C();
    crc.update(bytes.slice(offset + 4, HEADER - 4 + payloadBytes));
    return (int) crc.getValue();
  }
}
