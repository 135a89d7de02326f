package gavel.gateway.auth;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** What a token's holder may do within their house. */
public enum Role {
  /** Bids, registers and reads their own bids and invoice. */
  BIDDER,
  /** Another platform's key: relays its bids, and sends its results. */
  PLATFORM,
  /** Reads everything that staff can read, and changes nothing. */
  VIEWER,
  /** Also runs the rostrum, pauses sales and approves bidders. */
  CLERK,
  /** Also sets up sales and lots, adjusts settlements and issues tokens. */
  ADMIN;

  private final String label = name().toLowerCase(Locale.ROOT);

  /** The role's name in tokens and in JSON. */
  public String label() {
    return label;
  }

  public static @Nullable Role labelled(String label) {
    for (Role role : values()) {
      if (role.label.equals(label)) {
        return role;
      }
    }
    return null;
  }

  /** Staff roles include those below them, but no member of staff bids under a staff token. */
  public boolean includes(Role other) {
    return other.isStaff() ? compareTo(other) >= 0 : this == other;
  }

  public boolean isStaff() {
    return compareTo(VIEWER) >= 0;
  }
}
