package gavel.accounts;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The {@code Gavel-Fence} header: the sender's shard and its fencing token. */
record Fence(int shard, long token) {
  static final String HEADER = "Gavel-Fence";

  /** The directory settles nothing, so its number stands for every shard. */
  static final int EVERY_SHARD = 0;

  private static final Pattern FORM = Pattern.compile("shard=(\\d+), ?token=(\\d+)");

  static @Nullable Fence parse(String header) {
    Matcher parts = FORM.matcher(header);
    try {
      return parts.matches()
          ? new Fence(Integer.parseInt(parts.group(1)), Long.parseLong(parts.group(2)))
          : null;
    } catch (NumberFormatException tooLarge) {
      return null;
    }
  }

  String header() {
    return "shard=" + shard + ", token=" + token;
  }
}
