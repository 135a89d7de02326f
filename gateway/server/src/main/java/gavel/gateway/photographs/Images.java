package gavel.gateway.photographs;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A lot's images. The address of an uploaded one remembers its file, so that a later upload can
 * replace it or go beside it: as {@code listed} if the catalogue named it, or else as {@code name}.
 * It keeps any {@code folder} that the catalogue gave.
 */
public final class Images {
  private static final Pattern UPLOADED =
      Pattern.compile(
          "/photographs/[0-9a-f]{64}/[a-z.]+\\?(?:folder=%1$s&)?(name|listed)=%1$s"
              .formatted("((?:[^%&]++|%\\p{XDigit}{2})++)"));

  private static final Pattern ANY_SIZE = Pattern.compile("/photographs/([0-9a-f]{64})/");

  /** A file, and the id under which the store has it. */
  public record Upload(String name, String id) {
    String address(@Nullable Source replaced) {
      boolean listed = replaced != null && replaced.listed();
      String folder = replaced == null ? "" : replaced.file().folder();
      return "/photographs/%s/%s?%s%s=%s"
          .formatted(
              id,
              Size.LARGE.file(),
              folder.isEmpty() ? "" : "folder=" + URLEncoder.encode(folder, UTF_8) + "&",
              listed ? "listed" : "name",
              URLEncoder.encode(FileName.withoutFolder(name), UTF_8));
    }
  }

  record Source(FileName file, boolean listed) {}

  private Images() {}

  /** Each upload takes the place of its name, or else goes in the order of their numbers. */
  public static List<String> with(List<String> before, List<Upload> uploads) {
    List<String> images = new ArrayList<>(before);
    for (Upload upload : uploads) {
      FileName file = FileName.of(upload.name());
      int place = images.size();
      boolean replaced = false;
      // A lot may list one name in two folders.
      boolean byFolder =
          sources(images).stream()
              .anyMatch(it -> it.file().key().equals(file.key()) && it.file().isBeside(file));
      for (int i = images.size() - 1; i >= 0; i--) {
        Source other = sourceOf(images.get(i));
        if (other != null
            && other.file().key().equals(file.key())
            && (!byFolder || other.file().isBeside(file))) {
          images.set(i, upload.address(other));
          replaced = true;
        } else if (other != null
            && !other.listed()
            && FileName.ORDER.compare(file, other.file()) < 0) {
          place = i;
        }
      }
      if (!replaced) {
        images.add(place, upload.address(null));
      }
    }
    return images;
  }

  /** The id of an uploaded image, even if its address has gained a host or lost its name. */
  public static Optional<String> anyIdOf(String image) {
    return ANY_SIZE.matcher(image).results().map(it -> it.group(1)).findFirst();
  }

  /** The files that a lot has been sent, or that the catalogue names for it. */
  static List<Source> sources(List<String> images) {
    return images.stream().map(Images::sourceOf).filter(Objects::nonNull).toList();
  }

  /** Null for an address elsewhere. */
  private static @Nullable Source sourceOf(String image) {
    Matcher uploaded = UPLOADED.matcher(image);
    if (uploaded.matches()) {
      boolean listed = uploaded.group(2).equals("listed");
      String name = URLDecoder.decode(uploaded.group(3), UTF_8);
      String folder = URLDecoder.decode(Objects.requireNonNullElse(uploaded.group(1), ""), UTF_8);
      return new Source(FileName.of(folder + FileName.withoutFolder(name)), listed);
    }
    return image.contains("://") || image.startsWith("/photographs/")
        ? null
        : new Source(FileName.of(image), true);
  }
}
