package gavel.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import gavel.protocol.disk.WalBatch;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Writes a {@link Frame} of any size through one small buffer. Each ends where a page does, because
 * a sync writes whole pages, and one that is torn must not hold an acknowledged frame. Most of the
 * padding is a field of the batch, so a reader need not know the size of a page.
 */
final class FrameWriter {
  static final int PAGE = 4096;

  private static final int BUFFER_BYTES = 1 << 20;
  private static final int ENCODER_BYTES = 64 << 10;
  private static final ByteString ZEROS = ByteString.copyFrom(new byte[PAGE]);

  /** The most that the padding field's tag and length take. */
  private static final int PADDING_OVERHEAD = 4;

  private final ByteBuffer buffer = ByteBuffer.allocateDirect(BUFFER_BYTES);

  /** Where a batch's frame ends if it starts at an offset. */
  static long end(long offset, WalBatch batch) {
    return Math.ceilDiv(offset + Frame.HEADER + batch.getSerializedSize(), PAGE) * PAGE;
  }

  /** Returns where the frame ends. It is not synced yet. */
  long write(SegmentFile file, long offset, long sequence, WalBatch batch) throws IOException {
    long end = end(offset, batch);
    int room = Math.toIntExact(end - offset - Frame.HEADER);
    int padding = room - batch.getSerializedSize() - PADDING_OVERHEAD;
    ByteString zeros = ZEROS.substring(0, Math.max(0, padding));
    WalBatch padded = batch.toBuilder().setPadding(zeros).build();
    int length = padded.getSerializedSize();

    buffer.clear().putInt(0).putInt(Frame.MAGIC).putInt(length).putLong(sequence);
    var frame = new Output(file, offset);
    var payload = CodedOutputStream.newInstance(frame, Math.min(room, ENCODER_BYTES));
    padded.writeTo(payload);
    payload.flush();
    frame.finish(room - length);
    return end;
  }

  /** Copies a part of a file as it now reads, and syncs the copy. */
  void copy(SegmentFile source, long from, SegmentFile target, long to, long length)
      throws IOException {
    for (long done = 0; done < length; done += BUFFER_BYTES) {
      source.read(buffer.clear().limit((int) Math.min(BUFFER_BYTES, length - done)), from + done);
      target.write(buffer.flip(), to + done);
    }
    target.sync();
  }

  /** Takes the payload of the frame whose header is in the buffer. */
  private final class Output extends OutputStream {
    private final SegmentFile file;
    private final long start;
    private final CRC32C crc = new CRC32C();
    private long written;

    Output(SegmentFile file, long start) {
      this.file = file;
      this.start = start;
      crc.update(buffer.slice(Integer.BYTES, Frame.HEADER - Integer.BYTES));
    }

    @Override
    public void write(int oneByte) throws IOException {
      write(new byte[] {(byte) oneByte}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int from, int count) throws IOException {
      crc.update(bytes, from, count);
      put(bytes, from, count);
    }

    /** The checksum comes first, so a frame that outgrew the buffer gets it last. */
    void finish(int zeros) throws IOException {
      put(new byte[zeros], 0, zeros);
      int checksum = (int) crc.getValue();
      if (written == 0) {
        buffer.putInt(0, checksum);
        drain();
      } else {
        drain();
        file.write(buffer.putInt(checksum).flip(), start);
      }
    }

    private void put(byte[] bytes, int from, int count) throws IOException {
      int done = 0;
      while (done < count) {
        if (!buffer.hasRemaining()) {
          drain();
        }
        int part = Math.min(count - done, buffer.remaining());
        buffer.put(bytes, from + done, part);
        done += part;
      }
    }

    private void drain() throws IOException {
      file.write(buffer.flip(), start + written);
      written += buffer.limit();
      buffer.clear();
    }
  }
}
