package gavel.photos;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteOrder;
import java.nio.file.Path;
import javax.imageio.stream.FileImageInputStream;

/** A photograph's file, for decoders that make too much or too little of its length. */
final class Original extends FileImageInputStream {
  private boolean hidesLength;

  Original(Path file) throws IOException {
    super(file.toFile());
  }

  void prepareFor(String format) throws IOException {
    // BMP's decoder does not miss the rows that it skips.
    if (format.equalsIgnoreCase("bmp") && statedLength() > length()) {
      throw new EOFException();
    }
    // WebP's takes a well compressed file for an attack, which the limit on pixels guards against.
    hidesLength = format.equalsIgnoreCase("webp");
  }

  private long statedLength() throws IOException {
    seek(2);
    setByteOrder(ByteOrder.LITTLE_ENDIAN);
    long stated = readUnsignedInt();
    seek(0);
    return stated;
  }

  @Override
  public long length() {
    return hidesLength ? -1 : super.length();
  }
}
