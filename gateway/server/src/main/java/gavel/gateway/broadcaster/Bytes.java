package gavel.gateway.broadcaster;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/** A growing buffer outside the heap, which native code reads and fills by address. */
final class Bytes {
  private ByteBuffer buffer = ByteBuffer.allocateDirect(64 << 10);
  private long address = MemorySegment.ofBuffer(buffer).address();
  private int size;

  int size() {
    return size;
  }

  int room() {
    return buffer.capacity() - size;
  }

  /** This and {@link #end} hold until the next {@link #reserve} or {@link #add}. */
  long start() {
    return address;
  }

  long end() {
    return address + size;
  }

  void reserve(int bytes) {
    if (room() < bytes) {
      buffer = ByteBuffer.allocateDirect(2 * (size + bytes)).put(0, buffer, 0, size);
      address = MemorySegment.ofBuffer(buffer).address();
    }
  }

  /** Counts bytes that have been written at {@link #end}. */
  void advance(int bytes) {
    size += bytes;
  }

  void add(byte[] bytes) {
    add(bytes, bytes.length);
  }

  void add(byte[] bytes, int count) {
    reserve(count);
    buffer.put(size, bytes, 0, count);
    size += count;
  }

  /** A new array with {@code prefix}, and then this range. */
  byte[] copyAfter(byte[] prefix, int from, int to) {
    byte[] both = new byte[prefix.length + to - from];
    System.arraycopy(prefix, 0, both, 0, prefix.length);
    buffer.get(from, both, prefix.length, to - from);
    return both;
  }

  void add(Bytes other, int from, int to) {
    reserve(to - from);
    buffer.put(size, other.buffer, from, to - from);
    size += to - from;
  }

  byte[] copy() {
    return copyAfter(new byte[0], 0, size);
  }

  void clear() {
    size = 0;
  }
}
