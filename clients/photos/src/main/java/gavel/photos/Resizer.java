package gavel.photos;

import com.drew.imaging.ImageMetadataReader;
import com.drew.imaging.ImageProcessingException;
import com.drew.metadata.exif.ExifIFD0Directory;
import java.awt.Color;
import java.awt.Graphics2D;
import java.awt.image.BufferedImage;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.regex.Pattern;
import javax.imageio.IIOImage;
import javax.imageio.ImageIO;
import javax.imageio.ImageReadParam;
import javax.imageio.ImageReader;
import javax.imageio.ImageWriteParam;
import javax.imageio.ImageWriter;
import javax.imageio.stream.MemoryCacheImageOutputStream;
import net.coobird.thumbnailator.Thumbnails;
import net.coobird.thumbnailator.util.exif.ExifFilterUtils;
import net.coobird.thumbnailator.util.exif.Orientation;

/** Makes upright sRGB JPEG copies with no metadata. Threads share one, and its memory. */
public final class Resizer {
  private static final int MAX_MEGAPIXELS = 110;

  /** Four usual photographs. A larger one waits for more of this, or has it all. */
  private static final int PIXELS_AT_ONCE = 52_000_000;

  private static final float QUALITY = 0.85f;

  /** The decoder only warns of these, and fills the rest with grey. */
  private static final Pattern CUT_SHORT = Pattern.compile("(?i)truncated|premature end");

  private final List<Integer> sides;
  private final Semaphore room = new Semaphore(PIXELS_AT_ONCE, true);

  /** Takes the longer side of each copy, largest first. */
  public Resizer(List<Integer> sides) {
    this.sides = List.copyOf(sides);
    ImageIO.setUseCache(false);
  }

  /** One copy for each side. None is larger than the original. */
  public List<byte[]> copies(Path file) throws IOException {
    try (var in = new Original(file)) {
      var readers = ImageIO.getImageReaders(in);
      if (!readers.hasNext()) {
        throw new BadPhotograph("is not a JPEG, PNG, TIFF, WebP, GIF or BMP; export it as JPEG");
      }
      ImageReader reader = readers.next();
      try {
        in.prepareFor(reader.getFormatName());
        reader.setInput(in, true, !Colours.needsMetadata(reader));
        return copies(file, reader);
      } catch (BadPhotograph clear) {
        throw clear;
      } catch (IOException | ImageProcessingException | RuntimeException e) {
        throw damaged(
            e instanceof EOFException ? "it is cut short" : String.valueOf(e.getMessage()));
      } catch (OutOfMemoryError _) {
        // A header can ask a decoder for any amount, and only the heap's limit stops that.
        throw new BadPhotograph("needs too much memory; export it as JPEG");
      } finally {
        reader.dispose();
      }
    }
  }

  private List<byte[]> copies(Path file, ImageReader reader)
      throws IOException, ImageProcessingException {
    long pixels = (long) reader.getWidth(0) * reader.getHeight(0);
    if (pixels > MAX_MEGAPIXELS * 1_000_000L) {
      throw new BadPhotograph(
          "has %,d megapixels; export it with at most %d"
              .formatted(Math.ceilDiv(pixels, 1_000_000), MAX_MEGAPIXELS));
    }
    int share = (int) Math.min(pixels, PIXELS_AT_ONCE);
    room.acquireUninterruptibly(share);
    try {
      BufferedImage image = upright(largest(decode(reader)), file);
      List<byte[]> copies = new ArrayList<>();
      for (int side : sides) {
        image = fit(image, side);
        copies.add(encode(image));
      }
      return copies;
    } finally {
      room.release(share);
    }
  }

  /** Of a very large picture it skips pixels, but keeps half as many again as the largest copy. */
  private Colours decode(ImageReader reader) throws IOException {
    int longer = Math.max(reader.getWidth(0), reader.getHeight(0));
    int step = Math.max(1, longer / (sides.getFirst() * 3 / 2));
    ImageReadParam how = reader.getDefaultReadParam();
    how.setSourceSubsampling(step, step, 0, 0);
    List<String> warnings = new ArrayList<>();
    reader.addIIOReadWarningListener((_, warning) -> warnings.add(warning));
    Colours decoded = Colours.read(reader, how);
    if (warnings.stream().anyMatch(CUT_SHORT.asPredicate())) {
      throw damaged("it is cut short");
    }
    return decoded;
  }

  private BufferedImage largest(Colours decoded) throws IOException {
    return decoded.toSrgb(opaque(fit(decoded.samples(), sides.getFirst())));
  }

  /** Thumbnailator would first copy it into a layout that the encoder reads slowly. */
  private static byte[] encode(BufferedImage image) throws IOException {
    ImageWriter writer = ImageIO.getImageWritersByFormatName("jpg").next();
    ImageWriteParam how = writer.getDefaultWriteParam();
    how.setCompressionMode(ImageWriteParam.MODE_EXPLICIT);
    how.setCompressionQuality(QUALITY);
    var jpeg = new ByteArrayOutputStream();
    try (var out = new MemoryCacheImageOutputStream(jpeg)) {
      writer.setOutput(out);
      writer.write(null, new IIOImage(image, null, null), how);
    } finally {
      writer.dispose();
    }
    return jpeg.toByteArray();
  }

  private static BufferedImage fit(BufferedImage image, int side) throws IOException {
    if (Math.max(image.getWidth(), image.getHeight()) <= side) {
      return image;
    }
    boolean clear = image.getColorModel().hasAlpha();
    return Thumbnails.of(image)
        .size(side, side)
        .imageType(clear ? BufferedImage.TYPE_INT_ARGB : BufferedImage.TYPE_3BYTE_BGR)
        .asBufferedImage();
  }

  /** JPEG has no transparency, and a cut-out belongs on white. */
  private static BufferedImage opaque(BufferedImage image) {
    if (image.getType() == BufferedImage.TYPE_3BYTE_BGR) {
      return image;
    }
    var flat = new BufferedImage(image.getWidth(), image.getHeight(), BufferedImage.TYPE_3BYTE_BGR);
    Graphics2D canvas = flat.createGraphics();
    canvas.drawImage(image, 0, 0, Color.WHITE, null);
    canvas.dispose();
    return flat;
  }

  private static BufferedImage upright(BufferedImage image, Path file)
      throws IOException, ImageProcessingException {
    var exif =
        ImageMetadataReader.readMetadata(file.toFile())
            .getFirstDirectoryOfType(ExifIFD0Directory.class);
    Integer tag = exif == null ? null : exif.getInteger(ExifIFD0Directory.TAG_ORIENTATION);
    Orientation orientation = tag == null ? null : Orientation.typeOf(tag);
    return orientation == null || orientation == Orientation.TOP_LEFT
        ? image
        : opaque(ExifFilterUtils.getFilterForOrientation(orientation).apply(image));
  }

  private static BadPhotograph damaged(String how) {
    return new BadPhotograph("is damaged (" + how + "); export it again");
  }
}
