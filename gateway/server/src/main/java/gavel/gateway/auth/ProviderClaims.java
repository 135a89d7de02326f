package gavel.gateway.auth;

import com.nimbusds.jwt.JWTClaimsSet;
import gavel.gateway.json.Problem;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A token's claims, read under the names that one provider uses. */
record ProviderClaims(IdentityProvider provider, JWTClaimsSet claims) {
  boolean hasIssuer() {
    return provider.issuer().equals(claims.getIssuer());
  }

  boolean hasAudience() {
    Object audience = claims.getClaim(provider.audienceClaim());
    return audience instanceof List<?> several
        ? several.contains(provider.audience())
        : provider.audience().equals(audience);
  }

  /** A plain "role" claim was not written with auctions in mind. Of a list, the highest counts. */
  String role() {
    return switch (claims.getClaim(provider.claimPrefix() + "gavel_role")) {
      case null -> Role.BIDDER.label();
      case String one -> one;
      case List<?> several ->
          Stream.of(Role.values())
              .filter(role -> role.isStaff() && several.contains(role.label()))
              .max(Comparator.naturalOrder())
              .orElse(Role.BIDDER)
              .label();
      default -> throw Problem.unauthorized("the token's gavel_role must be text or a list");
    };
  }

  @Nullable String sale() {
    return switch (claims.getClaim(provider.claimPrefix() + "gavel_sale")) {
      case null -> null;
      case String id -> id;
      default -> throw Problem.unauthorized("the token's gavel_sale must be text");
    };
  }
}
