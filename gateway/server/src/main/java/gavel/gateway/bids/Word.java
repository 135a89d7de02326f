package gavel.gateway.bids;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Up to 16 ASCII characters, to be looked for eight at a time. Most of a bid is such words, and
 * comparing them one by one made a refusal slower.
 */
record Word(int length, long head, long headMask, long tail) {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  static Word of(String text) {
    int length = text.length();
    byte[] bytes = Arrays.copyOf(text.getBytes(US_ASCII), Math.max(length, Long.BYTES));
    return new Word(
        length,
        (long) LONGS.get(bytes, 0),
        -1L >>> (Byte.SIZE * (bytes.length - length)),
        (long) LONGS.get(bytes, bytes.length - Long.BYTES));
  }

  /** Whether it begins here, and ends by that end. Never in an array of under eight bytes. */
  boolean isAt(byte[] bytes, int at, int end) {
    int from = Math.min(at, bytes.length - Long.BYTES);
    return end - at >= length
        && from >= 0
        && (((long) LONGS.get(bytes, from) >>> (Byte.SIZE * (at - from))) & headMask) == head
        && (length <= Long.BYTES || (long) LONGS.get(bytes, at + length - Long.BYTES) == tail);
  }
}
