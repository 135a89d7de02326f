package gavel.gateway.admission;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Guesses from a TLS hello what its connection is for. Chromium offers only HTTP/1.1 when it opens
 * a stream, and HTTP/2 as well for a request. Many programs offer only HTTP/1.1 for both, but
 * unlike browsers they take no compressed certificates, or offer encrypt-then-MAC as OpenSSL does.
 * A wrong guess only changes a place in line.
 */
final class Hellos {
  private static final int PROXY_HEAD_BYTES = 16;
  private static final int RECORD_HEAD_BYTES = 5;
  private static final byte HANDSHAKE = 22;

  /** The message's type and length, the version and the random bytes. */
  private static final int FIXED_BYTES = 4 + 2 + 32;

  private static final int PROTOCOLS = 16;
  private static final int ENCRYPT_THEN_MAC = 22;
  private static final int COMPRESSION = 27;
  private static final byte[] ONLY_HTTP_1 = "\0\t\bhttp/1.1".getBytes(US_ASCII);

  private Hellos() {}

  /** Whether these first bytes of a connection hold all of a TLS record, or begin none. */
  static boolean isWhole(byte[] input) {
    try {
      ByteBuffer record = afterProxyHeader(input);
      return record.get() != HANDSHAKE || skip(record, 2).getChar() <= record.remaining();
    } catch (BufferUnderflowException | IllegalArgumentException _) {
      return false;
    }
  }

  static boolean opensAPagesStream(byte[] input) {
    boolean onlyHttp1 = false;
    boolean compresses = false;
    try {
      ByteBuffer hello = skip(afterProxyHeader(input), RECORD_HEAD_BYTES + FIXED_BYTES);
      // The session's id, the ciphers, the compression methods, and the extensions' length.
      skip(hello, Byte.toUnsignedInt(hello.get()));
      skip(hello, hello.getChar());
      skip(hello, Byte.toUnsignedInt(hello.get()) + 2);
      while (hello.hasRemaining()) {
        int type = hello.getChar();
        int length = hello.getChar();
        int to = skip(hello, length).position();
        if (type == ENCRYPT_THEN_MAC) {
          return false;
        }
        compresses |= type == COMPRESSION;
        onlyHttp1 |=
            type == PROTOCOLS
                && Arrays.equals(input, to - length, to, ONLY_HTTP_1, 0, ONLY_HTTP_1.length);
      }
    } catch (BufferUnderflowException | IllegalArgumentException _) {
      return false;
    }
    return onlyHttp1 && compresses;
  }

  private static ByteBuffer afterProxyHeader(byte[] input) {
    ByteBuffer bytes = ByteBuffer.wrap(input);
    return input[0] == '\r' ? skip(bytes, skip(bytes, PROXY_HEAD_BYTES - 2).getChar()) : bytes;
  }

  private static ByteBuffer skip(ByteBuffer bytes, int count) {
    return bytes.position(bytes.position() + count);
  }
}
