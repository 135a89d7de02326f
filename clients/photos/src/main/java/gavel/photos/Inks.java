package gavel.photos;

import java.awt.image.WritableRaster;

/**
 * Gives CMYK with no profile about the colours that a press would. A decoder takes each ink for the
 * exact opposite of a screen's light, which is far more vivid.
 */
final class Inks {
  /**
   * The usual sRGB of solid inks and overprints on coated paper, by which of red, green and blue
   * (4, 2 and 1) the decoder has left: black, blue, green, cyan, red, magenta, yellow and paper.
   */
  private static final int[][] SOLIDS = {
    {35, 31, 32}, {46, 49, 146}, {0, 166, 81}, {0, 174, 239},
    {237, 28, 36}, {236, 0, 140}, {255, 242, 0}, {255, 255, 255}
  };

  private Inks() {}

  static void correct(WritableRaster rgb) {
    int[] row = new int[3 * rgb.getWidth()];
    for (int y = 0; y < rgb.getHeight(); y++) {
      rgb.getPixels(0, y, rgb.getWidth(), 1, row);
      for (int at = 0; at < row.length; at += 3) {
        correct(row, at);
      }
      rgb.setPixels(0, y, rgb.getWidth(), 1, row);
    }
  }

  /** Mixes black, one overprint, one ink and paper, so that greys stay grey. */
  private static void correct(int[] row, int at) {
    int red = row[at];
    int green = row[at + 1];
    int blue = row[at + 2];
    int most = Math.max(red, Math.max(green, blue));
    int least = Math.min(red, Math.min(green, blue));
    int middle = red + green + blue - most - least;
    int[] overprint = SOLIDS[red == most ? 4 : green == most ? 2 : 1];
    int[] ink = SOLIDS[red == least ? 3 : green == least ? 5 : 6];
    for (int band = 0; band < 3; band++) {
      int mixed =
          (255 - most) * SOLIDS[0][band]
              + (most - middle) * overprint[band]
              + (middle - least) * ink[band]
              + least * SOLIDS[7][band];
      row[at + band] = mixed / 255;
    }
  }
}
