package gavel.gateway.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import gavel.transport.Derivation;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The bearer token that reads metrics and nothing else. It comes from the cluster secret, which
 * ledgers hold too. No house's token will do, since metrics count every house's trade.
 */
public final class MetricsToken {
  private final List<String> accepted;

  public MetricsToken(List<String> clusterSecrets) {
    accepted =
        clusterSecrets.stream()
            .map(secret -> HexFormat.of().formatHex(Derivation.of(secret, "gavel metrics", 32)))
            .toList();
  }

  public String current() {
    return accepted.getFirst();
  }

  /** Whether an Authorization header holds the token of any of the secrets. */
  public boolean isIn(@Nullable String authorization) {
    String sent = Tokens.bearer(authorization);
    return sent != null
        && accepted.stream()
            .anyMatch(token -> MessageDigest.isEqual(token.getBytes(UTF_8), sent.getBytes(UTF_8)));
  }
}
