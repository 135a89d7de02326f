package gavel.gateway.auth;

import gavel.gateway.json.Problem;
import gavel.protocol.PlatformIds;
import gavel.protocol.auction.Actor;
import org.jspecify.annotations.Nullable;

/**
 * Whoever a verified token names.
 *
 * @param name a bidder's id, or the name that a member of staff has in the history
 * @param sale the only sale that the token is good for, or null for all of the house's
 * @param expiresAt Unix milliseconds
 */
public record Caller(
    String house, String name, Role role, @Nullable String sale, long expiresAt, Lineage lineage) {
  /** Refuses with 403 unless this caller holds the role for that sale. */
  public void require(Role needed, @Nullable String inSale) {
    if (!role.includes(needed)) {
      throw Problem.forbidden(
          "this needs the role " + needed.label() + ", and the token's is " + role.label());
    }
    if (!covers(inSale)) {
      throw Problem.forbidden("this token is only for the sale " + sale);
    }
  }

  /** Whether the token is good for a sale, or with null, for the house as a whole. */
  public boolean covers(@Nullable String inSale) {
    return sale == null || sale.equals(inSale);
  }

  /** This caller, as the ledger is told of them. */
  public Actor.Builder actor() {
    return Actor.newBuilder()
        .setHouse(house)
        .setSubject(name)
        .setPlatform(role == Role.PLATFORM ? PlatformIds.platformOfKey(name) : "")
        .setRole(
            switch (role) {
              case BIDDER -> Actor.Role.BIDDER;
              case PLATFORM -> Actor.Role.ANONYMOUS;
              case VIEWER -> Actor.Role.VIEWER;
              case CLERK -> Actor.Role.CLERK;
              case ADMIN -> Actor.Role.ADMIN;
            });
  }

  /** Refuses with 401 once the token has expired. */
  public void requireCurrent(long nowMillis) {
    if (nowMillis >= expiresAt) {
      throw expired();
    }
  }

  public static Problem expired() {
    return new Problem(401, "token_expired", "the token has expired; sign in again");
  }
}
