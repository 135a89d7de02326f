package gavel.gateway.photographs;

import gavel.gateway.json.Problem;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Set;

/** Checks a JPEG file by its markers alone, since a gateway decodes no picture. */
final class Jpeg {
  private static final int START = 0xFFD8;
  private static final int END = 0xFFD9;
  private static final int SCAN = 0xFFDA;
  private static final int FIRST_RESTART = 0xD0;
  private static final int LAST_RESTART = 0xD7;

  /** Baseline, extended and progressive, which are those that browsers show. */
  private static final Set<Integer> FRAMES = Set.of(0xFFC0, 0xFFC1, 0xFFC2);

  /** The tables, the restart interval, and JFIF's, ICC's and Adobe's word on colours. */
  private static final Set<Integer> NEEDED = Set.of(0xFFC4, 0xFFDB, 0xFFDD, 0xFFE0, 0xFFE2, 0xFFEE);

  private Jpeg() {}

  /** The picture alone, without EXIF, XMP, comments or a trailer, which may tell where it was. */
  static byte[] withoutMetadata(byte[] file, Size size) {
    try {
      return copy(file, size);
    } catch (IndexOutOfBoundsException _) {
      throw broken();
    }
  }

  private static byte[] copy(byte[] file, Size size) {
    var in = ByteBuffer.wrap(file);
    if (in.getChar(0) != START) {
      throw broken();
    }
    var out = new ByteArrayOutputStream(in.limit());
    out.write(file, 0, 2);
    boolean framed = false;
    boolean scanned = false;
    int at = 2;
    for (int marker = in.getChar(at); marker != END; marker = in.getChar(at)) {
      int end = at + 2 + in.getChar(at + 2);
      if (marker < 0xFFC0 || end < at + 4) {
        throw broken();
      }
      if (FRAMES.contains(marker)) {
        framed = true;
        requireFit(Math.max(in.getChar(at + 5), in.getChar(at + 7)), size);
      } else if (marker == SCAN) {
        scanned = framed;
        end = endOfScan(in, end);
      }
      if (marker == SCAN || FRAMES.contains(marker) || NEEDED.contains(marker)) {
        out.write(file, at, end - at);
      }
      at = end;
    }
    if (!scanned) {
      throw broken();
    }
    out.write(file, at, 2);
    return out.toByteArray();
  }

  private static int endOfScan(ByteBuffer in, int from) {
    for (int at = from; ; at++) {
      if (in.get(at) == (byte) 0xFF) {
        int code = Byte.toUnsignedInt(in.get(at + 1));
        if (code != 0 && code != 0xFF && (code < FIRST_RESTART || code > LAST_RESTART)) {
          return at;
        }
      }
    }
  }

  private static void requireFit(int pixels, Size size) {
    if (pixels > size.pixels()) {
      throw Problem.invalid(
          "%s may be %d pixels a side, and this is %d"
              .formatted(size.file(), size.pixels(), pixels));
    }
  }

  private static Problem broken() {
    return Problem.invalid("the body is not a whole JPEG file");
  }
}
