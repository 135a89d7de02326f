package gavel.gateway.auth;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.util.Base64URL;
import gavel.gateway.json.Problem;
import java.text.ParseException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * An identity provider's token may last only minutes, and a page cannot ask it for another. So the
 * page exchanges it for one of Gavel's. See journal/provider-sessions.md.
 */
public final class ProviderSessions {
  static final Duration BIDDERS_LIFE = Duration.ofDays(7);
  private static final Duration STAFFS_LIFE = Duration.ofHours(12);

  /** Staff's life, after a provider's token of a day. */
  private static final Duration LONGEST_USUAL_LIFE = STAFFS_LIFE.plusDays(1);

  private ProviderSessions() {}

  /**
   * Whether staff's token has the form of a session of 0.6.0, which named no provider. Its date is
   * the provider's, and so a whole second. See journal/bugs/old-sessions-escaped-staff-yes.md.
   */
  static boolean mayBeUnnamed(Caller holder) {
    Lineage lineage = holder.lineage();
    long life = holder.expiresAt() - lineage.asOf();
    return holder.role().isStaff()
        && lineage.equals(Lineage.dated(lineage.asOf()))
        && lineage.asOf() % 1000 == 0
        && life >= STAFFS_LIFE.toMillis()
        && life <= LONGEST_USUAL_LIFE.toMillis();
  }

  /** Whether a token that has been verified is a provider's. Only Gavel's own use HMAC. */
  public static boolean isProviders(String token) {
    try {
      var header = JWSHeader.parse(new Base64URL(token.substring(0, token.indexOf('.'))));
      return !JWSAlgorithm.Family.HMAC_SHA.contains(header.getAlgorithm());
    } catch (ParseException e) {
      throw new IllegalArgumentException("the token has not been verified", e);
    }
  }

  /**
   * The holder of the new token. It keeps the old one's date, so a revocation ends both or neither.
   *
   * @param caller whom the token names
   * @param sale the only one that the session is for, or null for all of the house's
   */
  public static Caller begin(String token, Caller caller, @Nullable String sale, long now) {
    // Otherwise a session could renew itself for ever.
    if (!isProviders(token)) {
      throw Problem.forbidden("only an identity provider's token can begin a session");
    }
    String within = sale == null ? caller.sale() : sale;
    caller.require(caller.role(), within);
    boolean bidder = caller.role() == Role.BIDDER;
    long end = Math.max(caller.expiresAt(), now + (bidder ? BIDDERS_LIFE : STAFFS_LIFE).toMillis());
    return new Caller(caller.house(), caller.name(), caller.role(), within, end, caller.lineage());
  }
}
