package gavel.client;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A bid and its key. Save it before sending, and after a crash send the same one again.
 *
 * @param made null means now. The bid is refused if the premium or tax has since risen, or the
 *     lot's title has changed. As in the key's request, it is no part of equality.
 * @param edition the sale's, as the bidder saw it. It is exact, and so counts in place of {@code
 *     made}.
 */
public record Bid(
    String sale,
    String lot,
    String key,
    long amount,
    Kind kind,
    @Nullable Moment made,
    @Nullable Long edition) {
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
    made = Objects.requireNonNullElseGet(made, Moment::now);
  }

  /** A bid that names no edition. */
  public Bid(String sale, String lot, String key, long amount, Kind kind, @Nullable Moment made) {
    this(sale, lot, key, amount, kind, made, null);
  }

  /** A bid that is made now, and names no edition. */
  public Bid(String sale, String lot, String key, long amount, Kind kind) {
    this(sale, lot, key, amount, kind, null);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Bid bid && request().equals(bid.request());
  }

  @Override
  public int hashCode() {
    return request().hashCode();
  }

  private List<Object> request() {
    return List.of(sale, lot, key, amount, kind, Optional.ofNullable(edition));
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

  /** A new bid under a random key, on the terms and the lot that the bidder was shown. */
  public static Bid of(Sale shown, String lot, long amount, Kind kind) {
    return new Bid(
        shown.sale(), lot, UUID.randomUUID().toString(), amount, kind, null, shown.edition());
  }

  /** A new bid under a random key, on the terms and the lot as they are now. */
  public static Bid of(String sale, String lot, long amount, Kind kind) {
    return new Bid(sale, lot, UUID.randomUUID().toString(), amount, kind);
  }
}
