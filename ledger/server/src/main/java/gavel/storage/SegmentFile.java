package gavel.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** A file of the log, open for writing. Tests extend it to stand for a disk that fails. */
class SegmentFile implements Closeable {
  interface Opener {
    SegmentFile open(Path path) throws IOException;
  }

  private final FileChannel channel;

  SegmentFile(Path path) throws IOException {
    channel = FileChannel.open(path, CREATE, READ, WRITE);
  }

  /** Fills the buffer, unless the file ends first. */
  void read(ByteBuffer bytes, long offset) throws IOException {
    for (int count = 0; count >= 0 && bytes.hasRemaining(); offset += count) {
      count = channel.read(bytes, offset);
    }
  }

  void write(ByteBuffer bytes, long offset) throws IOException {
    while (bytes.hasRemaining()) {
      offset += channel.write(bytes, offset);
    }
  }

  void truncate(long size) throws IOException {
    channel.truncate(size);
  }

  void sync() throws IOException {
    channel.force(false);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
