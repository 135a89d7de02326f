package gavel.gateway.fanout;

import java.nio.ByteBuffer;

/**
 * Frames a server's WebSocket messages (RFC 6455, section 5.2). They are not masked, so the same
 * bytes serve every socket, which Netty's encoder for each channel cannot exploit.
 */
public final class Frames {
  private static final int TEXT = 0x81;
  private static final int BINARY = 0x82;
  private static final int CLOSE = 0x88;
  private static final int PING = 0x89;
  private static final int PONG = 0x8A;

  private Frames() {}

  public static byte[] text(byte[] json) {
    return frame(TEXT, json);
  }

  static byte[] binary(byte[] payload) {
    return frame(BINARY, payload);
  }

  public static byte[] ping() {
    return frame(PING, new byte[0]);
  }

  /** A ping whose pong can be told from that of {@link #ping}, by having a payload. */
  static byte[] probe() {
    return frame(PING, new byte[1]);
  }

  public static byte[] pong(byte[] echo) {
    return frame(PONG, echo);
  }

  public static byte[] close(int status) {
    return frame(CLOSE, ByteBuffer.allocate(2).putShort((short) status).array());
  }

  private static byte[] frame(int kind, byte[] payload) {
    int length = payload.length;
    int header = length < 126 ? 2 : length <= 0xFFFF ? 4 : 10;
    ByteBuffer frame = ByteBuffer.allocate(header + length).put((byte) kind);
    switch (header) {
      case 2 -> frame.put((byte) length);
      case 4 -> frame.put((byte) 126).putShort((short) length);
      default -> frame.put((byte) 127).putLong(length);
    }
    return frame.put(payload).array();
  }
}
