package gavel.photos;

import java.awt.color.ColorSpace;
import java.awt.color.ICC_ColorSpace;
import java.awt.color.ICC_Profile;
import java.awt.image.BufferedImage;
import java.awt.image.ColorConvertOp;
import java.awt.image.ColorModel;
import java.awt.image.ComponentColorModel;
import java.awt.image.WritableRaster;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.zip.InflaterInputStream;
import javax.imageio.ImageReadParam;
import javax.imageio.ImageReader;
import javax.imageio.ImageTypeSpecifier;
import javax.imageio.metadata.IIOMetadataNode;
import org.jspecify.annotations.Nullable;

/**
 * A picture's samples, which are scaled as if they were sRGB, and the space that they are really
 * in. Converting only the scaled copy saves most of the work.
 *
 * @param fromBareInks whether they were decoded from CMYK with no profile
 */
record Colours(BufferedImage samples, ColorSpace space, boolean fromBareInks) {
  private static final ColorSpace SRGB = ColorSpace.getInstance(ColorSpace.CS_sRGB);
  private static final String PNG_METADATA = "javax_imageio_png_1.0";
  private static final int MAX_PROFILE_BYTES = 8 << 20;

  private Colours(BufferedImage samples, ColorSpace space) {
    this(samples, space, false);
  }

  /** Java's PNG decoder ignores a profile, and leaves it in the metadata. */
  static boolean needsMetadata(ImageReader reader) throws IOException {
    return reader.getFormatName().equalsIgnoreCase("png");
  }

  static Colours read(ImageReader reader, ImageReadParam how) throws IOException {
    for (var types = reader.getImageTypes(0); types.hasNext(); ) {
      ImageTypeSpecifier type = types.next();
      if (isOtherRgb(type.getColorModel())) {
        how.setDestinationType(type);
        break;
      }
    }
    BufferedImage image = reader.read(0, how);
    ColorModel model = image.getColorModel();
    ColorSpace space = model.getColorSpace();
    if (isOtherRgb(model)) {
      return new Colours(asSrgb(model, image.getRaster()), space);
    }
    if (space.getType() == ColorSpace.TYPE_CMYK && space instanceof ICC_ColorSpace) {
      var rgb =
          new BufferedImage(image.getWidth(), image.getHeight(), BufferedImage.TYPE_3BYTE_BGR);
      return new Colours(new ColorConvertOp(null).filter(image, rgb), SRGB);
    }
    if (space.getType() == ColorSpace.TYPE_GRAY && model.hasAlpha()) {
      // Java would take these greys for linear ones, and lighten them.
      int[] bands = {0, 0, 0, 1};
      WritableRaster rgba =
          image
              .getRaster()
              .createWritableChild(0, 0, image.getWidth(), image.getHeight(), 0, 0, bands);
      return new Colours(asSrgb(model, rgba), SRGB);
    }
    ColorSpace named = spaceOfPng(reader);
    return new Colours(image, named == null ? SRGB : named, hasBareInks(reader));
  }

  private static boolean hasBareInks(ImageReader reader) throws IOException {
    ImageTypeSpecifier raw = reader.getRawImageType(0);
    ColorSpace space = raw == null ? SRGB : raw.getColorModel().getColorSpace();
    return space.getType() == ColorSpace.TYPE_CMYK && !(space instanceof ICC_ColorSpace);
  }

  /** Converts an opaque copy of the samples, in place. */
  BufferedImage toSrgb(BufferedImage copy) {
    if (fromBareInks) {
      Inks.correct(copy.getRaster());
    } else if (!space.isCS_sRGB()) {
      new ColorConvertOp(space, SRGB, null).filter(copy.getRaster(), copy.getRaster());
    }
    return copy;
  }

  private static boolean isOtherRgb(ColorModel model) {
    ColorSpace space = model.getColorSpace();
    return model instanceof ComponentColorModel
        && space.getType() == ColorSpace.TYPE_RGB
        && !space.isCS_sRGB();
  }

  private static BufferedImage asSrgb(ColorModel model, WritableRaster raster) {
    boolean premultiplied = model.isAlphaPremultiplied();
    var relabelled =
        new ComponentColorModel(
            SRGB,
            model.hasAlpha(),
            premultiplied,
            model.getTransparency(),
            model.getTransferType());
    return new BufferedImage(relabelled, raster, premultiplied, null);
  }

  /** As in a browser, a broken profile is ignored. */
  private static @Nullable ColorSpace spaceOfPng(ImageReader reader) throws IOException {
    if (!needsMetadata(reader)) {
      return null;
    }
    var chunks = (IIOMetadataNode) reader.getImageMetadata(0).getAsTree(PNG_METADATA);
    if (!(chunks.getElementsByTagName("iCCP").item(0) instanceof IIOMetadataNode chunk)) {
      return null;
    }
    try (var in =
        new InflaterInputStream(new ByteArrayInputStream((byte[]) chunk.getUserObject()))) {
      var space = new ICC_ColorSpace(ICC_Profile.getInstance(in.readNBytes(MAX_PROFILE_BYTES)));
      return space.getType() == ColorSpace.TYPE_RGB ? space : null;
    } catch (IOException | IllegalArgumentException _) {
      return null;
    }
  }
}
