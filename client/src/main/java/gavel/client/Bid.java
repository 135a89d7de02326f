package gavel.client;

import java.util.UUID;

/** A bid and its key. Save it before sending, and after a crash send the same one again. */
public record Bid(String sale, String lot, String key, long amount, Kind kind) {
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
