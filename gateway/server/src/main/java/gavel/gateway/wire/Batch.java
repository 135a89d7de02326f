package gavel.gateway.wire;

import gavel.gateway.fanout.WriteBuffer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * The frames of one write, and a few earlier writes that are ready to be sent. Encrypting several
 * and then sending them all is quicker than alternating. A lane reuses a single batch, so a sweep
 * makes no buffers.
 */
public final class Batch implements WriteBuffer {
  /** More than TLS makes of its largest record. */
  private static final int RECORD_BYTES = 20 << 10;

  private static final int MOST_WRITES = 64;

  private final List<SendQueue> ready = new ArrayList<>();
  private final int[] ends = new int[MOST_WRITES];

  private ByteBuffer buffer = ByteBuffer.allocateDirect(64 << 10);
  private ByteBuffer sealed = ByteBuffer.allocateDirect(64 << 10);

  /** Given a lone buffer, each engine would store it, which makes work for the collector. */
  private final ByteBuffer[] source = {buffer};

  void clear() {
    buffer.clear();
  }

  @Override
  public void add(byte[] frame) {
    if (buffer.remaining() < frame.length) {
      buffer = grown(buffer, frame.length);
      source[0] = buffer;
    }
    buffer.put(frame);
  }

  @Override
  public int size() {
    return buffer.position();
  }

  /**
   * Ends the write in hand, which its socket gets at the next {@link #flush} at the latest. Returns
   * false if its TLS has ended.
   */
  boolean seal(SendQueue to, @Nullable SSLEngine tls) {
    buffer.flip();
    int start = sealed.position();
    if (tls == null) {
      if (sealed.remaining() < buffer.remaining()) {
        sealed = grown(sealed, buffer.remaining());
      }
      sealed.put(buffer);
    } else if (!encrypt(tls)) {
      sealed.position(start);
      return false;
    }
    ends[ready.size()] = sealed.position();
    ready.add(to);
    if (ready.size() == MOST_WRITES || sealed.position() > RECORD_BYTES) {
      flush();
    }
    return true;
  }

  /** Sends the sealed writes. Call before the lane does anything else with their sockets. */
  @Override
  public void flush() {
    for (int i = 0; i < ready.size(); i++) {
      ready.get(i).send(sealed.limit(ends[i]).position(i == 0 ? 0 : ends[i - 1]));
    }
    ready.clear();
    sealed.clear();
  }

  private boolean encrypt(SSLEngine tls) {
    while (buffer.hasRemaining()) {
      if (sealed.remaining() < RECORD_BYTES) {
        sealed = grown(sealed, RECORD_BYTES);
      }
      try {
        SSLEngineResult result = tls.wrap(source, 0, 1, sealed);
        if (result.getStatus() != SSLEngineResult.Status.OK || result.bytesProduced() == 0) {
          return false;
        }
      } catch (SSLException broken) {
        return false;
      }
    }
    return true;
  }

  private static ByteBuffer grown(ByteBuffer full, int more) {
    return ByteBuffer.allocateDirect(2 * (full.position() + more)).put(full.flip());
  }
}
