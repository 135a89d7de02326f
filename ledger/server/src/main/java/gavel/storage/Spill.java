package gavel.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps bytes in mapped files that have no name. Each goes once its bytes have been collected. */
final class Spill implements AutoCloseable {
  private static final long FILE_BYTES = 64L << 20;

  private final Path path;
  private @Nullable FileChannel file;
  private MemorySegment mapped = MemorySegment.NULL;

  Spill(Path path) {
    this.path = path;
  }

  Supplier<ByteString> copy(ByteString bytes) throws IOException {
    if (file == null || file.position() + bytes.size() > mapped.byteSize()) {
      close();
      file = FileChannel.open(path, CREATE, READ, WRITE, DELETE_ON_CLOSE);
      long size = Math.max(FILE_BYTES, bytes.size());
      mapped = file.map(FileChannel.MapMode.READ_WRITE, 0, size, Arena.ofAuto());
    }
    MemorySegment copy = mapped.asSlice(file.position(), bytes.size());
    // A write through the mapping would crash on a full disk.
    bytes.writeTo(Channels.newOutputStream(file));
    return () -> ByteString.copyFrom(copy.asByteBuffer());
  }

  /** The copies stay readable. */
  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
      file = null;
      mapped = MemorySegment.NULL;
    }
  }
}
