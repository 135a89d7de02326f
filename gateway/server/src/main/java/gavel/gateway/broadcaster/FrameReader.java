package gavel.gateway.broadcaster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.websocketx.CorruptedWebSocketFrameException;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads a client's WebSocket frames (RFC 6455, section 5). Netty's decoder needs a pipeline. */
final class FrameReader {
  /** Takes whole messages, and control frames. */
  interface Messages {
    void frameRead(int bytes);

    void text(byte[] utf8);

    void ping(byte[] payload);

    void pong(byte[] payload);

    void closeAsked();
  }

  private static final int FINAL = 0x80;
  private static final int RESERVED = 0x70;
  private static final int MASKED = 0x80;
  private static final int MASK_BYTES = 4;
  private static final int MOST_CONTROL_BYTES = 125;

  private static final int CONTINUATION = 0;
  private static final int TEXT = 1;
  private static final int BINARY = 2;
  private static final int CLOSE = 8;
  private static final int PING = 9;
  private static final int PONG = 10;

  private final int mostBytes;
  private @Nullable ByteArrayOutputStream fragments;

  FrameReader(int mostBytes) {
    this.mostBytes = mostBytes;
  }

  int heldBytes() {
    return fragments == null ? 0 : fragments.size();
  }

  /**
   * Takes the frame that begins here, and returns where it ends. If it is incomplete, that is where
   * it began.
   *
   * @throws CorruptedWebSocketFrameException with the status to close with
   */
  int read(byte[] input, int from, Messages to) {
    int left = input.length - from;
    if (left < 2) {
      return from;
    }
    int first = input[from];
    int shortLength = input[from + 1] & ~MASKED & 0xFF;
    require((first & RESERVED) == 0 && (input[from + 1] & MASKED) != 0);
    int header = 2 + (shortLength < 126 ? 0 : shortLength == 126 ? 2 : 8) + MASK_BYTES;
    if (left < header) {
      return from;
    }
    long length =
        switch (shortLength) {
          case 126 -> ByteBuffer.wrap(input).getChar(from + 2);
          case 127 -> ByteBuffer.wrap(input).getLong(from + 2);
          default -> shortLength;
        };
    int kind = first & 0x0F;
    boolean last = (first & FINAL) != 0;
    require(length >= (shortLength == 127 ? 1 << 16 : shortLength));
    require((kind < CLOSE || (last && length <= MOST_CONTROL_BYTES)));
    if (kind < CLOSE && length > mostBytes - heldBytes()) {
      throw corrupt(
          WebSocketCloseStatus.MESSAGE_TOO_BIG, "a message may have " + mostBytes + " bytes");
    }
    if (left < header + length) {
      return from;
    }
    byte[] payload = new byte[(int) length];
    int body = from + header;
    for (int i = 0; i < payload.length; i++) {
      payload[i] = (byte) (input[body + i] ^ input[body - MASK_BYTES + (i & 3)]);
    }
    to.frameRead(payload.length);
    take(kind, last, payload, to);
    return body + payload.length;
  }

  private void take(int kind, boolean last, byte[] payload, Messages to) {
    switch (kind) {
      case TEXT, CONTINUATION -> {
        require((kind == TEXT) == (fragments == null));
        gather(payload, last, to);
      }
      case BINARY ->
          throw corrupt(WebSocketCloseStatus.INVALID_MESSAGE_TYPE, "messages must be text");
      case CLOSE -> to.closeAsked();
      case PING -> to.ping(payload);
      case PONG -> to.pong(payload);
      default -> require(false);
    }
  }

  private void gather(byte[] part, boolean last, Messages to) {
    byte[] message = part;
    if (fragments != null || !last) {
      ByteArrayOutputStream whole = fragments == null ? new ByteArrayOutputStream() : fragments;
      whole.writeBytes(part);
      fragments = last ? null : whole;
      if (!last) {
        return;
      }
      message = whole.toByteArray();
    }
    if (!isAscii(message) && !ByteBufUtil.isText(Unpooled.wrappedBuffer(message), UTF_8)) {
      throw corrupt(WebSocketCloseStatus.INVALID_PAYLOAD_DATA, "a message must be UTF-8");
    }
    to.text(message);
  }

  /** Nearly every message is, and Netty's check costs several calls for each byte. */
  private static boolean isAscii(byte[] message) {
    int all = 0;
    for (byte each : message) {
      all |= each;
    }
    return all >= 0;
  }

  private static void require(boolean isValid) {
    if (!isValid) {
      throw corrupt(WebSocketCloseStatus.PROTOCOL_ERROR, "this is not a valid WebSocket frame");
    }
  }

  private static CorruptedWebSocketFrameException corrupt(WebSocketCloseStatus status, String why) {
    return new CorruptedWebSocketFrameException(status, why);
  }
}
