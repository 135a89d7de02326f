package gavel.client;

import java.util.UUID;
import java.util.regex.Pattern;

/** A bid and its key. Save it before sending, and after a crash send the same one again. */
public record Bid(String sale, String lot, String key, long amount, Kind kind) {
  /** What reaches a gateway unchanged as a header of the JDK's client. */
  private static final Pattern KEY = Pattern.compile("(?![ \"])[ -~]{1,255}(?<! )");

  /** Refuses a key that would be saved as another. */
  public Bid {
    if (!KEY.matcher(key).matches()) {
      throw new IllegalArgumentException(
          "a key must be 1 to 255 printable ASCII characters, with no space at either end and no"
              + " quote at the start: "
              + key);
    }
  }

  /** Whether the amount is the price offered, or a secret maximum. */
  public enum Kind {
    EXACT,
    MAX;

    /** The name that the API uses. */
    public String label() {
      return this == MAX ? "max" : "exact";
    }
  }

  /** A new bid under a random key. */
  public static Bid of(String sale, String lot, long amount, Kind kind) {
    return new Bid(sale, lot, UUID.randomUUID().toString(), amount, kind);
  }
}
