package gavel.gateway.auth;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_NULL;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.MACVerifier;
import gavel.gateway.json.Problem;
import java.text.ParseException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * What a bidder's sign-in link carries. Browsers keep the addresses that they visit, so it is not a
 * token: it is exchanged for one, once.
 *
 * @param expiresAt Unix milliseconds, for the link, and for its token unless it was emailed
 * @param epoch that of the sale's shard; a link from before version 0.4.0 has none
 * @param lineage that of the token too; a link from before version 0.5.0 has none
 * @param email where it was sent, if its bidder asked for it. It then signs them in to the house
 */
public record SignInLink(
    String id,
    String house,
    String sale,
    String bidder,
    long expiresAt,
    @Nullable Long epoch,
    @Nullable Lineage lineage,
    @JsonInclude(NON_NULL) @Nullable String email) {
  /** Whom its token will name, if it is used now. */
  public Caller holder(long now) {
    Lineage dated = lineage == null ? Lineage.UNDATED : lineage;
    long sessionEnd = now + ProviderSessions.BIDDERS_LIFE.toMillis();
    return email == null
        ? new Caller(house, bidder, Role.BIDDER, sale, expiresAt, dated)
        : new Caller(house, bidder, Role.BIDDER, null, sessionEnd, dated);
  }

  /** The link before it is signed, when it gives no access. */
  public String unsigned() {
    return JsonMapper.shared().writeValueAsString(this);
  }

  /** Signs with the first of the token secrets. */
  public static String sign(String unsigned, List<String> secrets) {
    var signed = new JWSObject(new JWSHeader(JWSAlgorithm.HS256), new Payload(unsigned));
    try {
      signed.sign(new MACSigner(key(secrets.getFirst())));
    } catch (JOSEException e) {
      throw new IllegalStateException("HMAC is unavailable", e);
    }
    return signed.serialize();
  }

  /**
   * Reads what any of the secrets signed.
   *
   * @throws Problem 401 if it is malformed, forged, expired or for another sale
   */
  public static SignInLink verify(String text, String sale, List<String> secrets, long now) {
    var link = JsonMapper.shared().readValue(payload(text, secrets), SignInLink.class);
    if (!link.sale.equals(sale)) {
      throw Problem.unauthorized("this sign-in link is for another sale");
    }
    if (now >= link.expiresAt) {
      throw new Problem(401, "token_expired", "this sign-in link has expired");
    }
    return link;
  }

  private static String payload(String text, List<String> secrets) {
    try {
      JWSObject signed = JWSObject.parse(text);
      for (String secret : secrets) {
        if (signed.verify(new MACVerifier(key(secret)))) {
          return signed.getPayload().toString();
        }
      }
    } catch (ParseException | JOSEException | RuntimeException _) {
      // Nimbus does not report all malformed input as a ParseException.
    }
    throw Problem.unauthorized("this sign-in link is damaged, or is not this cluster's");
  }

  /** Differs from the tokens' key, so that neither can pass for the other. */
  private static String key(String secret) {
    return "link " + secret;
  }
}
