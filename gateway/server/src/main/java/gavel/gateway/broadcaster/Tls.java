package gavel.gateway.broadcaster;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslContext;
import io.netty.internal.tcnative.SSL;
import javax.net.ssl.SSLException;

/**
 * One connection's TLS. BoringSSL makes and opens every record, so the keys never leave it. Netty's
 * engine only sets it up and frees it, which keeps the gateway's certificates and tickets.
 */
final class Tls {
  /** Holds what BoringSSL says while it reads. A longer flight is taken in several parts. */
  private static final int SAID_BYTES = 256;

  /** More than TLS adds to a record, with any tickets or key update that go before it. */
  private static final int OVERHEAD_BYTES = 4 << 10;

  private static final int RECORD_BYTES = 16 << 10;

  private final ReferenceCountedOpenSslEngine engine;
  private final long ssl;
  private final long bio;

  Tls(SslContext context) throws SSLException {
    engine = (ReferenceCountedOpenSslEngine) context.newEngine(ByteBufAllocator.DEFAULT);
    // This lets the context's callbacks find the engine.
    engine.beginHandshake();
    ssl = engine.sslPointer();
    // It replaces the engine's own, so the engine must not wrap or unwrap from now on.
    bio = SSL.bioNewByteBuffer(ssl, SAID_BYTES);
  }

  /**
   * Takes all the input, and adds what it holds to {@code plain} and any answer to {@code sealed}.
   * Returns false if the connection's TLS has ended.
   */
  boolean open(Bytes input, Bytes plain, Bytes sealed) {
    for (int left = input.size(); ; ) {
      plain.reserve(RECORD_BYTES);
      SSL.bioSetByteBuffer(bio, input.end() - left, left, false);
      int opened = SSL.readFromSSL(ssl, plain.end(), plain.room());
      int error = opened > 0 ? SSL.SSL_ERROR_NONE : SSL.getError(ssl, opened);
      left = SSL.bioLengthByteBuffer(bio);
      if (SSL.bioLengthNonApplication(bio) > 0) {
        sealed.reserve(SAID_BYTES);
        SSL.bioSetByteBuffer(bio, sealed.end(), sealed.room(), true);
        sealed.advance(SSL.bioFlushByteBuffer(bio));
      }
      if (opened > 0) {
        plain.advance(opened);
      } else if (error == SSL.SSL_ERROR_WANT_READ) {
        return true;
      } else if (error != SSL.SSL_ERROR_WANT_WRITE) {
        SSL.clearError();
        return false;
      }
    }
  }

  /**
   * Brings what sealing reads into the processor's cache, by two questions that change nothing. In
   * a short loop over many connections the misses overlap, which those of sealing itself cannot.
   */
  void prefetch() {
    SSL.getMaxWrapOverhead(ssl);
    SSL.bioLengthByteBuffer(bio);
  }

  /** Adds a range of {@code plain} to {@code sealed} as records, unless its TLS has ended. */
  boolean seal(Bytes plain, int from, int to, Bytes sealed) {
    for (int left = to - from; left > 0; ) {
      sealed.reserve(RECORD_BYTES + OVERHEAD_BYTES);
      int room = sealed.room();
      SSL.bioSetByteBuffer(bio, sealed.end(), room, true);
      int taken = SSL.writeToSSL(ssl, plain.start() + to - left, Math.min(left, RECORD_BYTES));
      if (taken <= 0) {
        SSL.clearError();
        return false;
      }
      sealed.advance(room - SSL.bioLengthByteBuffer(bio));
      left -= taken;
    }
    return true;
  }

  /** Nothing may be called afterwards. */
  void free() {
    engine.release();
  }
}
