package gavel.gateway.auth;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_NULL;

import com.fasterxml.jackson.annotation.JsonInclude;
import gavel.gateway.json.Problem;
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
    return seals(secrets).sign(unsigned);
  }

  /**
   * Reads what any of the secrets signed.
   *
   * @throws Problem 401 if it is malformed, forged, expired or for another sale
   */
  public static SignInLink verify(String text, String sale, List<String> secrets, long now) {
    var link = JsonMapper.shared().readValue(seals(secrets).open(text), SignInLink.class);
    if (!link.sale.equals(sale)) {
      throw Problem.unauthorized("this sign-in link is for another sale");
    }
    if (now >= link.expiresAt) {
      throw new Problem(401, "token_expired", "this sign-in link has expired");
    }
    return link;
  }

  private static Seals seals(List<String> secrets) {
    return new Seals("link", secrets);
  }
}
