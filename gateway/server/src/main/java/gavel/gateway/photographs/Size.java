package gavel.gateway.photographs;

import gavel.gateway.json.Problem;
import java.util.Locale;

/** The copies that are kept of each photograph, largest first. */
public enum Size {
  LARGE(2048),
  MEDIUM(1024),
  SMALL(400);

  private final int pixels;

  Size(int pixels) {
    this.pixels = pixels;
  }

  /** The most that its longer side may have. */
  public int pixels() {
    return pixels;
  }

  /** The last segment of its address. */
  public String file() {
    return name().toLowerCase(Locale.ROOT) + ".jpg";
  }

  public static Size of(String file) {
    for (Size size : values()) {
      if (size.file().equals(file)) {
        return size;
      }
    }
    throw Problem.notFound("the sizes are large.jpg, medium.jpg and small.jpg");
  }
}
