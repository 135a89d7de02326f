package gavel.photos;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.awt.Color;
import java.awt.color.ColorSpace;
import java.awt.color.ICC_ColorSpace;
import java.awt.color.ICC_Profile;
import java.awt.image.BufferedImage;
import java.awt.image.DataBuffer;
import java.awt.image.DataBufferByte;
import java.awt.image.Raster;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.DeflaterOutputStream;
import javax.imageio.IIOImage;
import javax.imageio.ImageIO;
import javax.imageio.ImageTypeSpecifier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ResizerTest {
  private static final String PLACE = "51.5074N 0.1278W";

  private final Resizer resizer = new Resizer(List.of(200, 100, 40));
  @TempDir Path folder;

  /** Blue, with a red top left quarter. */
  private static byte[] picture(String format, int width, int height) throws IOException {
    var image = new BufferedImage(width, height, BufferedImage.TYPE_INT_RGB);
    var canvas = image.createGraphics();
    canvas.setColor(Color.BLUE);
    canvas.fillRect(0, 0, width, height);
    canvas.setColor(Color.RED);
    canvas.fillRect(0, 0, width / 2, height / 2);
    return encode(image, format);
  }

  private static byte[] encode(BufferedImage image, String format) throws IOException {
    var out = new ByteArrayOutputStream();
    assertThat(ImageIO.write(image, format, out)).isTrue();
    return out.toByteArray();
  }

  private static byte[] withSegment(byte[] jpeg, int marker, byte[] content) {
    return ByteBuffer.allocate(jpeg.length + 4 + content.length)
        .put(jpeg, 0, 2)
        .putChar((char) marker)
        .putChar((char) (content.length + 2))
        .put(content)
        .put(jpeg, 2, jpeg.length - 2)
        .array();
  }

  private static byte[] exif(int orientation) {
    String tiff = "MM\0*\0\0\0\10\0\1\1\22\0\3\0\0\0\1\0" + (char) orientation + "\0\0\0\0\0\0";
    return ("Exif\0\0" + tiff + PLACE).getBytes(ISO_8859_1);
  }

  private List<byte[]> copies(byte[] file) throws IOException {
    return resizer.copies(Files.write(folder.resolve("Lot é.JPG"), file));
  }

  private static BufferedImage decode(byte[] jpeg) throws IOException {
    return ImageIO.read(new ByteArrayInputStream(jpeg));
  }

  private static void assertRed(BufferedImage image, int x, int y) {
    var colour = new Color(image.getRGB(x, y));
    assertThat(colour.getRed()).isGreaterThan(200);
    assertThat(Math.max(colour.getGreen(), colour.getBlue())).isLessThan(70);
  }

  @ParameterizedTest
  @ValueSource(strings = {"jpg", "png", "tiff", "gif", "bmp"})
  void eachKindOfFileGivesThreeSizesWhateverItsName(String format) throws IOException {
    List<byte[]> copies = copies(picture(format, 1600, 800));
    for (int i = 0; i < 3; i++) {
      BufferedImage copy = decode(copies.get(i));
      int side = List.of(200, 100, 40).get(i);
      assertThat(List.of(copy.getWidth(), copy.getHeight())).containsExactly(side, side / 2);
      assertRed(copy, 2, 2);
    }
  }

  @Test
  void aSmallPictureIsNotEnlarged() throws IOException {
    assertThat(decode(copies(picture("png", 60, 30)).getFirst()).getWidth()).isEqualTo(60);
  }

  @ParameterizedTest
  @CsvSource({
    "1,200,5,5", "2,200,195,5", "3,200,195,95", "4,200,5,95",
    "5,100,5,5", "6,100,95,5", "7,100,95,195", "8,100,5,195"
  })
  void aCamerasTurnIsAppliedAndItsPlaceDropped(int orientation, int width, int x, int y)
      throws IOException {
    List<byte[]> copies = copies(withSegment(picture("jpg", 400, 200), 0xFFE1, exif(orientation)));
    assertThat(decode(copies.getFirst()).getWidth()).isEqualTo(width);
    assertRed(decode(copies.getFirst()), x, y);
    assertThat(copies)
        .allSatisfy(copy -> assertThat(new String(copy, ISO_8859_1)).doesNotContain(PLACE, "Exif"));
  }

  @Test
  void aPrintersCmykKeepsItsColours() throws IOException {
    assertRed(decode(copies(cmyk(0, 255, 255)).getFirst()), 9, 9);
  }

  /** No press can print a screen's cyan, which has as much green as blue. */
  @Test
  void cmykWithNoProfileIsNoMoreVividThanInk() throws IOException {
    Color cyan = colourOf(cmyk(255, 0, 0));
    assertThat(cyan.getGreen()).isBetween(160, 190);
    assertThat(cyan.getBlue()).isBetween(225, 250);
    Color grey = colourOf(cmyk(128, 128, 128));
    assertThat(grey.getRed() - grey.getBlue()).isBetween(-6, 6);
  }

  @Test
  void aWideBmpThatIsCutShortIsRefused() throws IOException {
    byte[] whole = picture("bmp", 1600, 800);
    assertThatThrownBy(() -> copies(Arrays.copyOf(whole, whole.length / 2)))
        .hasMessageContaining("cut short");
  }

  /** Blue, 1,200 by 800 pixels, in 82 bytes. */
  @Test
  void aLosslessWebpOfFlatColourIsSound() throws IOException {
    byte[] file =
        Base64.getDecoder()
            .decode(
                "UklGRkoAAABXRUJQVlA4TD4AAAAvr8THAAcQ0f/+BwQkSf/3B0b0P+M///nPf/7zn//85z//+c9//vOf//znP//5z3/+85///Oc///nPf/6/DQ==");
    assertThat(colourOf(file).getBlue()).isGreaterThan(240);
  }

  /** Adobe's programs store each ink inverted, and say so in a marker. */
  private static byte[] cmyk(int cyan, int magenta, int yellow) throws IOException {
    var inks = Raster.createInterleavedRaster(DataBuffer.TYPE_BYTE, 400, 200, 4, null);
    for (int i = 0; i < 400 * 200; i++) {
      inks.setPixel(i % 400, i / 400, new int[] {255 - cyan, 255 - magenta, 255 - yellow, 255});
    }
    var writer = ImageIO.getImageWritersByFormatName("jpg").next();
    var file = new ByteArrayOutputStream();
    try (var out = ImageIO.createImageOutputStream(file)) {
      writer.setOutput(out);
      writer.write(new IIOImage(inks, null, null));
    }
    byte[] adobe = "Adobe\0d\0\0\0\0\0".getBytes(ISO_8859_1);
    return withSegment(file.toByteArray(), 0xFFEE, adobe);
  }

  @Test
  void transparencyBecomesWhiteAndGreyStaysAsLight() throws IOException {
    byte[] clear = encode(new BufferedImage(400, 200, BufferedImage.TYPE_INT_ARGB), "png");
    assertThat(decode(copies(clear).getFirst()).getRGB(9, 9)).isEqualTo(Color.WHITE.getRGB());
    var grey = new BufferedImage(400, 200, BufferedImage.TYPE_BYTE_GRAY);
    Arrays.fill(((DataBufferByte) grey.getRaster().getDataBuffer()).getData(), (byte) 100);
    assertThat(new Color(decode(copies(encode(grey, "jpg")).getFirst()).getRGB(9, 9)).getRed())
        .isBetween(96, 104);
  }

  @Test
  void greyWithTransparencyStaysAsLight() throws IOException {
    var type = ImageTypeSpecifier.createGrayscale(8, DataBuffer.TYPE_BYTE, false, false);
    BufferedImage grey = type.createBufferedImage(400, 200);
    fill(grey, 100, 255);
    assertThat(colourOf(encode(grey, "png")).getRed()).isBetween(96, 104);
  }

  /** In linear light, 128 and 13 are sRGB's 188 and 64. */
  @ParameterizedTest
  @ValueSource(strings = {"jpg", "png", "tiff"})
  void aColourProfileIsApplied(String format) throws IOException {
    byte[] profile = ICC_Profile.getInstance(ColorSpace.CS_LINEAR_RGB).getData();
    ColorSpace space =
        format.equals("tiff")
            ? new ICC_ColorSpace(ICC_Profile.getInstance(profile))
            : ColorSpace.getInstance(ColorSpace.CS_sRGB);
    BufferedImage image =
        ImageTypeSpecifier.createInterleaved(
                space, new int[] {0, 1, 2}, DataBuffer.TYPE_BYTE, false, false)
            .createBufferedImage(400, 200);
    fill(image, 128, 13, 13);
    byte[] file = encode(image, format);
    if (format.equals("jpg")) {
      byte[] name = "ICC_PROFILE\0\1\1".getBytes(ISO_8859_1);
      var segment = ByteBuffer.allocate(name.length + profile.length).put(name).put(profile);
      file = withSegment(file, 0xFFE2, segment.array());
    } else if (format.equals("png")) {
      file = withProfileChunk(file, profile);
    }
    Color colour = colourOf(file);
    assertThat(colour.getRed()).isBetween(183, 193);
    assertThat(colour.getBlue()).isBetween(56, 72);
  }

  @Test
  void aBrokenProfileIsIgnored() throws IOException {
    byte[] png = withProfileChunk(picture("png", 400, 200), new byte[300]);
    assertRed(decode(copies(png).getFirst()), 9, 9);
  }

  private Color colourOf(byte[] file) throws IOException {
    return new Color(decode(copies(file).getFirst()).getRGB(9, 9));
  }

  private static void fill(BufferedImage image, int... samples) {
    for (int i = 0; i < image.getWidth() * image.getHeight(); i++) {
      image.getRaster().setPixel(i % image.getWidth(), i / image.getWidth(), samples);
    }
  }

  private static byte[] withProfileChunk(byte[] png, byte[] profile) throws IOException {
    var chunk = new ByteArrayOutputStream();
    chunk.write("iCCPname\0\0".getBytes(ISO_8859_1));
    try (var deflated = new DeflaterOutputStream(chunk)) {
      deflated.write(profile);
    }
    var crc = new CRC32();
    crc.update(chunk.toByteArray());
    int header = 33;
    return ByteBuffer.allocate(png.length + 8 + chunk.size())
        .put(png, 0, header)
        .putInt(chunk.size() - 4)
        .put(chunk.toByteArray())
        .putInt((int) crc.getValue())
        .put(png, header, png.length - header)
        .array();
  }

  @ParameterizedTest
  @ValueSource(strings = {"jpg", "png", "tiff"})
  void aFileThatIsCutShortIsRefused(String format) throws IOException {
    byte[] whole = picture(format, 1600, 800);
    assertThatThrownBy(() -> copies(Arrays.copyOf(whole, whole.length * 2 / 3)))
        .isInstanceOf(BadPhotograph.class)
        .hasMessageContaining("is damaged")
        .hasMessageNotContaining("null");
  }

  @Test
  void aHugePictureIsRefusedByItsHeader() throws IOException {
    byte[] png = picture("png", 8, 8);
    ByteBuffer.wrap(png).putInt(16, 50_000).putInt(20, 50_000);
    assertThatThrownBy(() -> copies(png)).hasMessageContaining("has 2,500 megapixels");
  }

  @Test
  void whatIsNoPictureIsRefused() {
    for (String text : List.of("", "Lot,Title\n1,Vase\n")) {
      assertThatThrownBy(() -> copies(text.getBytes(ISO_8859_1)))
          .hasMessageContaining("export it as JPEG");
    }
  }
}
