package gavel.gateway.wire;

import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Reads the short, whole text frames at the front of a client's input (RFC 6455, section 5.2),
 * ahead of Netty's decoder, which gets all that is not taken. Used on one lane.
 */
final class TextFrames {
  static final byte WHOLE_TEXT = (byte) 0x81;
  static final int TWO_BYTE_LENGTH = 126;
  static final int LONGEST_TEXT = 1024;
  static final int WINDOW_BYTES = 4 << 10;

  private static final int MASK_BYTES = 4;
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  /** The frame in hand, unmasked. */
  final byte[] text = new byte[LONGEST_TEXT];

  int length;

  /** Unmasking may read a little past a frame's end. */
  private final byte[] frames = new byte[WINDOW_BYTES + Long.BYTES];

  private int end;
  private int taken;
  private int inHandEnd;

  /** Whether the input is only the start of a masked text frame that is short enough for this. */
  static boolean isCutShort(ByteBuf input) {
    int at = input.readerIndex();
    int bytes = input.readableBytes();
    if (bytes == 0 || input.getByte(at) != WHOLE_TEXT) {
      return false;
    }
    int code = bytes < 2 ? 0 : input.getUnsignedByte(at + 1) - 0x80;
    if (code != TWO_BYTE_LENGTH) {
      return code >= 0 && code < TWO_BYTE_LENGTH && bytes < 2 + MASK_BYTES + code;
    }
    int length = bytes < 4 ? 0 : input.getUnsignedShort(at + 2);
    return length <= LONGEST_TEXT && bytes < 4 + MASK_BYTES + length;
  }

  /** Whether the input is exactly one masked frame, of any kind. */
  static boolean isOneFrame(ByteBuf input) {
    int at = input.readerIndex();
    int bytes = input.readableBytes() - 2 - MASK_BYTES;
    if (bytes < 0) {
      return false;
    }
    int code = input.getByte(at + 1) & 0x7F;
    return bytes == (code < TWO_BYTE_LENGTH ? code : 2 + input.getUnsignedShort(at + 2));
  }

  /** Looks at the front of the input, and leaves it there. */
  void load(ByteBuf input) {
    end = Math.min(WINDOW_BYTES, input.readableBytes());
    input.getBytes(input.readerIndex(), frames, 0, end);
    taken = 0;
  }

  /** Unmasks the first frame that has not been taken, if it is such a frame. */
  boolean next() {
    int at = taken;
    if (end - at < 4 || frames[at] != WHOLE_TEXT || frames[at + 1] >= 0) {
      return false;
    }
    int code = frames[at + 1] & 0x7F;
    length = code < TWO_BYTE_LENGTH ? code : (frames[at + 2] & 0xFF) << 8 | (frames[at + 3] & 0xFF);
    int mask = at + (code < TWO_BYTE_LENGTH ? 2 : 4);
    int from = mask + MASK_BYTES;
    boolean shortest = code < TWO_BYTE_LENGTH || (code == TWO_BYTE_LENGTH && length >= code);
    if (!shortest || length > LONGEST_TEXT || from + length > end) {
      return false;
    }
    long key = Integer.toUnsignedLong((int) INTS.get(frames, mask));
    key |= key << Integer.SIZE;
    for (int i = 0; i < length; i += Long.BYTES) {
      LONGS.set(text, i, (long) LONGS.get(frames, from + i) ^ key);
    }
    inHandEnd = from + length;
    return true;
  }

  void take() {
    taken = inHandEnd;
  }

  /** Removes what was taken from the input, and returns whether there was any. */
  boolean removeTaken(ByteBuf input) {
    input.skipBytes(taken);
    return taken > 0;
  }
}
