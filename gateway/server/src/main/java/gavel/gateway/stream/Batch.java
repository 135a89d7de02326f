package gavel.gateway.stream;

import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;

/** The frames of one write. A lane reuses a single batch, so a sweep makes no buffers. */
final class Batch {
  /** More than TLS makes of its largest record. */
  private static final int RECORD_BYTES = 20 << 10;

  private ByteBuffer buffer = ByteBuffer.allocateDirect(64 << 10);
  private ByteBuffer encrypted = ByteBuffer.allocateDirect(64 << 10);

  /** Given a lone buffer, each engine would store it, which makes work for the collector. */
  private final ByteBuffer[] source = {buffer};

  void clear() {
    buffer.clear();
  }

  void add(byte[] frame) {
    if (buffer.remaining() < frame.length) {
      buffer = grown(buffer, frame.length);
      source[0] = buffer;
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

  /** Ends the batch, as the next records of a TLS connection. */
  ByteBuffer encrypt(SSLEngine tls) throws SSLException {
    encrypted.clear();
    buffer.flip();
    while (buffer.hasRemaining()) {
      if (encrypted.remaining() < RECORD_BYTES) {
        encrypted = grown(encrypted, RECORD_BYTES);
      }
      SSLEngineResult result = tls.wrap(source, 0, 1, encrypted);
      if (result.getStatus() != SSLEngineResult.Status.OK || result.bytesProduced() == 0) {
        throw new SSLException("cannot write: " + result);
      }
    }
    return encrypted.flip();
  }

  private static ByteBuffer grown(ByteBuffer full, int more) {
    return ByteBuffer.allocateDirect(2 * (full.position() + more)).put(full.flip());
  }
}
