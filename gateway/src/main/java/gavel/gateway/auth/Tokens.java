package gavel.gateway.auth;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.MACVerifier;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import gavel.gateway.json.Problem;
import java.text.ParseException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Issues and verifies bearer tokens. Verifying never waits for the network, so any lane may do it;
 * one instance serves them all.
 */
public final class Tokens {
  private static final String ISSUER = "gavel";
  private static final String BEARER = "Bearer ";
  private static final int MAX_TOKEN_CHARS = 8192;
  private static final int REMEMBERED_TOKENS = 50_000;
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(5);

  private final MACSigner signer;
  private final List<MACVerifier> verifiers = new ArrayList<>();
  private final List<ProviderVerifier> providers;
  private final InstantSource clock;

  // Parsing and checking a token costs more than reading a bid. Entries lapse, so that a key
  // that a provider has withdrawn stops working.
  private final Cache<String, Caller> verified =
      Caffeine.newBuilder()
          .maximumSize(REMEMBERED_TOKENS)
          .expireAfterWrite(Duration.ofMinutes(5))
          .executor(Runnable::run)
          .build();

  /** The first secret signs and any of them verifies. Each has at least 32 bytes. */
  public Tokens(List<String> secrets) {
    this(secrets, List.of(), InstantSource.system());
  }

  public Tokens(List<String> secrets, List<IdentityProvider> providers, InstantSource clock) {
    this(secrets, providers, clock, FETCH_TIMEOUT);
  }

  Tokens(
      List<String> secrets,
      List<IdentityProvider> providers,
      InstantSource clock,
      Duration fetchTimeout) {
    this.clock = clock;
    this.providers =
        providers.stream()
            .map(
                each ->
                    new ProviderVerifier(
                        each, new ProviderIds(each, providers), clock, fetchTimeout))
            .toList();
    try {
      signer = new MACSigner(secrets.getFirst());
      for (String secret : secrets) {
        verifiers.add(new MACVerifier(secret));
      }
    } catch (JOSEException e) {
      throw new IllegalArgumentException("a token secret needs at least 32 bytes", e);
    }
  }

  /** The token in an Authorization header, if it holds one. */
  public static @Nullable String bearer(@Nullable String authorization) {
    return authorization != null && authorization.regionMatches(true, 0, BEARER, 0, BEARER.length())
        ? authorization.substring(BEARER.length()).strip()
        : null;
  }

  /** A token for all of a house's sales. */
  public String issue(String house, String name, Role role, Duration life) {
    return issue(house, name, role, null, life);
  }

  @SuppressWarnings("JavaUtilDate") // Nimbus takes nothing else.
  public String issue(String house, String name, Role role, @Nullable String sale, Duration life) {
    var claims =
        new JWTClaimsSet.Builder()
            .issuer(ISSUER)
            .subject(name)
            .claim("house", house)
            .claim("role", role.label())
            .claim("sale", sale)
            .expirationTime(Date.from(clock.instant().plus(life)))
            .build();
    var jwt = new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), claims);
    try {
      jwt.sign(signer);
    } catch (JOSEException e) {
      throw new IllegalStateException("HMAC is unavailable", e);
    }
    return jwt.serialize();
  }

  /**
   * Whoever the token names.
   *
   * @throws Problem 401 if the token is malformed, forged or expired
   */
  public Caller verify(String token) {
    Caller caller = verified.getIfPresent(token);
    if (caller == null) {
      caller = check(token);
      verified.put(token, caller);
    }
    caller.requireCurrent(clock.millis());
    return caller;
  }

  private Caller check(String token) {
    if (token.length() > MAX_TOKEN_CHARS) {
      throw Problem.unauthorized("the token is longer than " + MAX_TOKEN_CHARS + " characters");
    }
    try {
      SignedJWT jwt = parse(token);
      JWTClaimsSet claims = jwt.getJWTClaimsSet();
      for (ProviderVerifier provider : providers) {
        if (provider.isNamedBy(claims)) {
          String id = provider.verify(jwt);
          // A provider's plain "role" claim was not written with auctions in mind.
          String role = Objects.requireNonNullElse(claims.getStringClaim("gavel_role"), "bidder");
          return caller(claims, id, provider.house(), role, claims.getStringClaim("gavel_sale"));
        }
      }
      if (!isSignedHere(jwt)) {
        throw Problem.unauthorized("neither this cluster nor a known provider signed the token");
      }
      return caller(
          claims,
          claims.getSubject(),
          claims.getStringClaim("house"),
          claims.getStringClaim("role"),
          claims.getStringClaim("sale"));
    } catch (ParseException | JOSEException e) {
      throw Problem.unauthorized("the token is not a signed JWT that this cluster can read");
    }
  }

  private static SignedJWT parse(String token) throws ParseException {
    try {
      SignedJWT jwt = SignedJWT.parse(token);
      jwt.getJWTClaimsSet();
      return jwt;
    } catch (RuntimeException e) {
      // Nimbus does not report all malformed input as such: a header of "null", for one.
      throw new ParseException(e.toString(), 0);
    }
  }

  private boolean isSignedHere(SignedJWT jwt) throws JOSEException {
    if (!jwt.getHeader().getAlgorithm().equals(JWSAlgorithm.HS256)) {
      return false;
    }
    for (MACVerifier verifier : verifiers) {
      if (jwt.verify(verifier)) {
        return true;
      }
    }
    return false;
  }

  private static Caller caller(
      JWTClaimsSet claims,
      @Nullable String name,
      @Nullable String house,
      @Nullable String role,
      @Nullable String sale) {
    Role known = role == null ? null : Role.labelled(role);
    if (house == null || known == null || name == null || claims.getExpirationTime() == null) {
      throw Problem.unauthorized("the token needs a subject, a house, a known role and an expiry");
    }
    long expiresAt = claims.getExpirationTime().toInstant().toEpochMilli();
    return new Caller(house, name, known, sale, expiresAt);
  }
}
