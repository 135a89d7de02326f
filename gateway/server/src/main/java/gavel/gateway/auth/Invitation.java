package gavel.gateway.auth;

import gavel.gateway.json.Problem;
import java.util.List;
import tools.jackson.databind.json.JsonMapper;

/**
 * What the link that signs a member of staff in carries. Browsers keep the addresses that they
 * visit, so it is not a token: it is exchanged for one, once.
 *
 * @param holder whom that token will name
 */
public record Invitation(String id, long madeAt, Caller holder) {
  public String sign(List<String> secrets) {
    return seals(secrets).sign(JsonMapper.shared().writeValueAsString(this));
  }

  /**
   * Reads what any of the token secrets signed.
   *
   * @throws Problem 401 if it is malformed, forged or expired
   */
  public static Invitation verify(String text, List<String> secrets, long now) {
    var invitation = JsonMapper.shared().readValue(seals(secrets).open(text), Invitation.class);
    if (now >= invitation.holder.expiresAt()) {
      throw new Problem(401, "token_expired", "this invitation has expired");
    }
    return invitation;
  }

  private static Seals seals(List<String> secrets) {
    return new Seals("invitation", secrets);
  }
}
