package gavel.gateway.stream;

import java.nio.ByteBuffer;

/** The frames of one write. A lane reuses a single batch, so a sweep allocates nothing. */
final class Batch {
  private ByteBuffer buffer = ByteBuffer.allocateDirect(64 << 10);

  void clear() {
    buffer.clear();
  }

  void add(byte[] frame) {
    if (buffer.remaining() < frame.length) {
      buffer = ByteBuffer.allocateDirect(2 * (size() + frame.length)).put(buffer.flip());
    }
    buffer.put(frame);
  }

  int size() {
    return buffer.position();
  }

  /** Ends the batch. */
  ByteBuffer bytes() {
    return buffer.flip();
  }
}
