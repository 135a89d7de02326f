package gavel.gateway.auth;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_NULL;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where a token or a sign-in link stands among revocations. It ends once its holder or any of its
 * issuers is revoked at a later date than is given here.
 *
 * @param asOf the holder's date in Unix milliseconds, or 0 to count as older than any revocation
 * @param issuers the staff through whom it came, at any remove, with their own tokens' dates
 * @param provider the identity provider on whose word a staff role rests, if any. Links are for
 *     bidders, so they hold none
 */
public record Lineage(
    long asOf, Map<String, Long> issuers, @JsonInclude(NON_NULL) @Nullable String provider) {
  public static final Lineage UNDATED = dated(0);

  /**
   * A bidder's token from a provider that sends no {@code iat}. A revocation of everyone spares it,
   * or that provider could never sign a bidder in again.
   */
  static final Lineage UNDATED_BIDDER = dated(-1);

  /** For a token that no member of staff issued. */
  static Lineage dated(long asOf) {
    return new Lineage(asOf, Map.of(), null);
  }

  /** The latest of its dates. */
  long latest() {
    long latest = asOf;
    for (long date : issuers.values()) {
      latest = Math.max(latest, date);
    }
    return latest;
  }

  /** That of a token which this one's holder issues. A name that recurs keeps its oldest date. */
  Lineage through(String holder, long asOf) {
    var all = new HashMap<>(issuers);
    all.merge(holder, this.asOf, Math::min);
    return new Lineage(asOf, all, provider);
  }

  Lineage withProvider(@Nullable String name) {
    return new Lineage(asOf, issuers, name);
  }
}
