package gavel.gateway.auth;

import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A house's own sign-in service. Whatever its tokens claim, they are good only in that house.
 *
 * @param issuer the {@code iss} of its tokens
 * @param audience the audience of those meant for this cluster
 * @param keys where its JWKS is published
 * @param audienceClaim the claim that holds the audience
 * @param claimPrefix what goes before the names of Gavel's own claims
 * @param ids what goes before a token's subject to make an id, or null for the default
 * @param staff whether its tokens may have staff roles
 */
public record IdentityProvider(
    String house,
    String issuer,
    String audience,
    URI keys,
    String audienceClaim,
    String claimPrefix,
    @Nullable String ids,
    boolean staff) {
  public static final String SYNTAX = "HOUSE,ISSUER,AUDIENCE,JWKS_URL[,SETTING=VALUE]...";

  private static final Pattern SETTING =
      Pattern.compile(",(?=(ids|audience-claim|claim-prefix|staff)=)");

  public IdentityProvider {
    requireSecure("keys", keys);
  }

  /** Refuses an address of a provider's that is neither HTTPS nor on this machine. */
  public static void requireSecure(String what, @Nullable URI address) {
    String url = String.valueOf(address);
    boolean local =
        address != null
            && url.startsWith("http://")
            && address.getHost() != null
            && List.of("localhost", "127.0.0.1", "[::1]").contains(address.getHost());
    if (!local && !url.startsWith("https://")) {
      throw new IllegalArgumentException(what + " must be fetched over https, not from " + url);
    }
  }

  /** What tells it from the house's other providers. */
  String name() {
    return issuer + "," + audience;
  }

  /** Refuses a list in which one token would be good in two houses. */
  static void requireDistinct(List<IdentityProvider> all) {
    for (IdentityProvider one : all) {
      for (IdentityProvider other : all) {
        if (one.issuer.equals(other.issuer)
            && one.audience.equals(other.audience)
            && !one.house.equals(other.house)) {
          throw new IllegalArgumentException(
              "the houses %s and %s have the same issuer and audience, so their tokens cannot be told apart: give each an audience of its own"
                  .formatted(one.house, other.house));
        }
      }
    }
  }

  /** Reads {@link #SYNTAX}. */
  public static IdentityProvider parse(String text) {
    String[] pieces = SETTING.split(text, -1);
    String[] parts = pieces[0].split(",", 4);
    if (parts.length < 4 || List.of(parts).contains("")) {
      throw new IllegalArgumentException("expected " + SYNTAX);
    }
    var settings = new HashMap<String, String>();
    for (int i = 1; i < pieces.length; i++) {
      String[] setting = pieces[i].split("=", 2);
      settings.put(setting[0], setting[1]);
    }
    String staff = settings.getOrDefault("staff", "no");
    if (!List.of("yes", "no").contains(staff)) {
      throw new IllegalArgumentException("staff= takes yes or no, not '" + staff + "'");
    }
    return new IdentityProvider(
        parts[0],
        parts[1],
        parts[2],
        URI.create(parts[3]),
        settings.getOrDefault("audience-claim", "aud"),
        settings.getOrDefault("claim-prefix", ""),
        settings.get("ids"),
        staff.equals("yes"));
  }
}
