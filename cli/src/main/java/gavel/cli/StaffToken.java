package gavel.cli;

import gavel.gateway.auth.Role;
import gavel.gateway.auth.Tokens;
import gavel.gateway.json.Problem;
import java.time.Duration;

/** The token in {@code cluster.json}. */
final class StaffToken {
  private static final Duration LIFE = Duration.ofDays(365);

  private StaffToken() {}

  /** The same token for as long as it works, then a new one. */
  static String keepOrRenew(String token, Secrets secrets) {
    var tokens = new Tokens(secrets.token());
    try {
      tokens.verify(token);
      return token;
    } catch (Problem missingOrExpired) {
      return issue(secrets);
    }
  }

  /** Only a running cluster knows whether the token has been revoked, or its secret dropped. */
  static String keepUnlessRevoked(ClusterFile cluster, Secrets secrets) {
    var api = new ApiClient(cluster.gateways().getFirst(), cluster.staffToken());
    return api.get("/v1/house").status() == 401 ? issue(secrets) : cluster.staffToken();
  }

  private static String issue(Secrets secrets) {
    return new Tokens(secrets.token()).issue(Demo.HOUSE, "staff", Role.ADMIN, LIFE);
  }
}
