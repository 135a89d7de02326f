package gavel.gateway.auth;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSelector;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import gavel.gateway.json.Problem;
import java.io.IOException;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Date;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies one identity provider's tokens. Nimbus's own key source would wait for the provider on a
 * lane; this one answers from the keys that it has, and fetches newer ones in the background.
 */
final class ProviderVerifier {
  private static final Logger log = LoggerFactory.getLogger(ProviderVerifier.class);

  private static final Duration REFRESH = Duration.ofMinutes(5);

  /** Anyone can send a token with an unknown key, so that must not set the pace of fetching. */
  private static final Duration LEAST_GAP = Duration.ofSeconds(10);

  /** How far the provider's clock may be behind ours. */
  private static final Duration SKEW = Duration.ofSeconds(5);

  private static final int MAX_BYTES = 256 << 10;

  /** The token under test, of which only the time of issue is needed, if it gives one. */
  private record Issued(@Nullable Instant at) implements SecurityContext {}

  private final IdentityProvider provider;
  private final InstantSource clock;
  private final int timeoutMillis;
  private final DefaultJWTProcessor<Issued> processor = new DefaultJWTProcessor<>();

  private @Nullable JWKSet keys;
  private Instant keysAskedAt = Instant.EPOCH;
  private Instant lastAsked = Instant.EPOCH;
  private boolean fetching;

  ProviderVerifier(IdentityProvider provider, InstantSource clock, Duration fetchTimeout) {
    this.provider = provider;
    this.clock = clock;
    timeoutMillis = Math.toIntExact(fetchTimeout.toMillis());
    Set<JWSAlgorithm> asymmetric = new HashSet<>(JWSAlgorithm.Family.RSA);
    asymmetric.addAll(JWSAlgorithm.Family.EC);
    processor.setJWSKeySelector(new JWSVerificationKeySelector<>(asymmetric, this::select));
    processor.setJWSTypeVerifier(
        new DefaultJOSEObjectTypeVerifier<>(
            JOSEObjectType.JWT, new JOSEObjectType("at+jwt"), null));
    processor.setJWTClaimsSetVerifier(
        new DefaultJWTClaimsVerifier<>(
            provider.audience(),
            new JWTClaimsSet.Builder().issuer(provider.issuer()).build(),
            Set.of("sub", "exp")));
    fetchUnlessWithin(Duration.ZERO);
  }

  String house() {
    return provider.house();
  }

  /** Whether a token, not yet verified, says that it is this provider's. */
  boolean isNamedBy(JWTClaimsSet claims) {
    return provider.issuer().equals(claims.getIssuer())
        && claims.getAudience().contains(provider.audience());
  }

  @SuppressWarnings("JavaUtilDate") // Nimbus gives nothing else.
  void verify(SignedJWT jwt) throws JOSEException, ParseException {
    Date issued = jwt.getJWTClaimsSet().getIssueTime();
    try {
      processor.process(jwt, new Issued(issued == null ? null : issued.toInstant()));
    } catch (BadJOSEException e) {
      throw Problem.unauthorized("the token was refused: " + e.getMessage());
    }
  }

  /** An unknown key is refused for good only by keys that were fetched after it was used. */
  private synchronized List<JWK> select(JWKSelector selector, Issued issued) {
    List<JWK> found = keys == null ? List.of() : selector.select(keys);
    fetchUnlessWithin(found.isEmpty() ? LEAST_GAP : REFRESH);
    Instant usedBy = issued.at() == null ? lastAsked : issued.at().plus(SKEW);
    if (found.isEmpty() && (fetching || keys == null || keysAskedAt.isBefore(usedBy))) {
      throw new Problem(503, "keys_unavailable", "the identity provider's keys are not here yet");
    }
    return found;
  }

  private synchronized void fetchUnlessWithin(Duration gap) {
    Instant now = clock.instant();
    if (!fetching && Duration.between(lastAsked, now).abs().compareTo(gap) >= 0) {
      fetching = true;
      lastAsked = now;
      Thread.ofPlatform().name("jwks").daemon().start(this::fetch);
    }
  }

  /** A failure keeps the old keys, so that bidding outlasts the provider's outage. */
  private void fetch() {
    JWKSet fetched = null;
    try {
      fetched = JWKSet.load(provider.keys().toURL(), timeoutMillis, timeoutMillis, MAX_BYTES);
    } catch (IOException | ParseException | RuntimeException e) {
      log.warn("Cannot fetch keys from {}: {}", provider.keys(), e.toString());
    } finally {
      synchronized (this) {
        if (fetched != null) {
          keys = fetched;
          keysAskedAt = lastAsked;
        }
        fetching = false;
      }
    }
  }
}
