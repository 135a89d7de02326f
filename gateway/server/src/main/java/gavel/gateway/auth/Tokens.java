package gavel.gateway.auth;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import gavel.gateway.json.Problem;
import gavel.protocol.directory.HouseIds;
import java.text.ParseException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Issues and verifies bearer tokens. Verifying never waits for the network, so any lane may do it;
 * one instance serves them all.
 */
public final class Tokens {
  private static final String ISSUER = "gavel";
  private static final String NO_SESSION = "no_session";
  private static final String BEARER = "Bearer ";
  private static final int MAX_TOKEN_CHARS = 8192;
  private static final Pattern COMPACT = Pattern.compile("[\\w-]+\\.[\\w-]+\\.[\\w-]+");
  private static final long REMEMBERED_BYTES = 48L << 20;
  private static final int BYTES_AN_ENTRY = 400;
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(5);

  private final OwnKeys keys;
  private final List<ProviderVerifier> providers = new ArrayList<>();
  private final List<ProviderIds> ids = new ArrayList<>();
  private final Revocations revocations = new Revocations();
  private final InstantSource clock;
  private volatile long clockCorrection;
  private volatile LongSupplier clockDoubt = () -> 0;

  /** By house, why none of its providers' tokens is taken just now. */
  private final Map<String, String> doubts = new ConcurrentHashMap<>();

  /** A token's verdict, which lapses once its provider, if it has one, withdraws any key. */
  private record Verified(
      Caller caller, long latestDate, @Nullable ProviderVerifier provider, long withdrawals) {
    Verified(Caller caller, @Nullable ProviderVerifier provider, long withdrawals) {
      this(caller, caller.lineage().latest(), provider, withdrawals);
    }

    boolean holds() {
      return provider == null || provider.withdrawals() == withdrawals;
    }
  }

  // Parsing and checking a token costs more than reading a bid.
  private final Cache<String, Verified> verified =
      Caffeine.newBuilder()
          .maximumWeight(REMEMBERED_BYTES)
          .weigher((String token, Verified _) -> token.length() + BYTES_AN_ENTRY)
          .expireAfterWrite(Duration.ofMinutes(5))
          .executor(Runnable::run)
          .build();

  /** A token that none of its provider's keys fitted, as they were after this fetch. */
  private record Unfitted(ProviderVerifier provider, long fetch, Problem problem) {}

  // Each bid that waits for keys asks about its token again and again.
  private final Cache<String, Unfitted> unfitted =
      Caffeine.newBuilder()
          .maximumWeight(REMEMBERED_BYTES / 4)
          .weigher((String token, Unfitted _) -> token.length() + BYTES_AN_ENTRY)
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
    this.clock = () -> clock.instant().plusMillis(clockCorrection);
    IdentityProvider.requireDistinct(providers);
    for (IdentityProvider each : providers) {
      ids.add(new ProviderIds(each, providers));
      this.providers.add(new ProviderVerifier(each, ids.getLast(), this.clock, fetchTimeout));
    }
    keys = new OwnKeys(secrets);
  }

  /** The token in an Authorization header, if it holds one. */
  public static @Nullable String bearer(@Nullable String authorization) {
    return authorization != null && authorization.regionMatches(true, 0, BEARER, 0, BEARER.length())
        ? authorization.substring(BEARER.length()).strip()
        : null;
  }

  public Revocations revocations() {
    return revocations;
  }

  /** A token for all of a house's sales. */
  public String issue(String house, String name, Role role, Duration life) {
    return issue(house, name, role, null, life);
  }

  /** What is added to this machine's clock wherever a token is dated or checked. */
  public long clockCorrection() {
    return clockCorrection;
  }

  public void setClockCorrection(long millis) {
    clockCorrection = millis;
  }

  /** Sets what says by how many milliseconds the corrected clock may be out just now. */
  public void setClockDoubt(LongSupplier millis) {
    clockDoubt = millis;
  }

  /**
   * Whether this machine's clock has just jumped or begun wrong, so that its correction may be too.
   */
  public boolean isClockInDoubt() {
    return clockDoubt.getAsLong() > 0;
  }

  /**
   * Call before dating a token, or refusing one for its dates.
   *
   * @throws Problem 503 while the clock is in doubt, or no ledger has been heard to check it by
   */
  public void requireClock() {
    revocations.requireRead();
    if (isClockInDoubt()) {
      throw KeyWait.problem(
          "this gateway's clock has just jumped or is wrong, and is being checked");
    }
  }

  /** A token that nobody issued, dated by this machine's clock. */
  public String issue(String house, String name, Role role, @Nullable String sale, Duration life) {
    long now = clock.millis();
    return issue(new Caller(house, name, role, sale, now + life.toMillis(), Lineage.dated(now)));
  }

  /**
   * A token that names this caller.
   *
   * @throws Problem 403 if it has more issuers than a token can hold
   */
  @SuppressWarnings("JavaUtilDate") // Nimbus takes nothing else.
  public String issue(Caller holder) {
    // A session gets a date, so that the next revocation of everyone ends it.
    Lineage lineage =
        holder.lineage().equals(Lineage.UNDATED_BIDDER)
            ? revocations.lineageIn(holder.house())
            : holder.lineage();
    Map<String, Long> issuers = lineage.issuers();
    var claims =
        new JWTClaimsSet.Builder()
            .issuer(ISSUER)
            .subject(holder.name())
            .claim("house", holder.house())
            .claim("role", holder.role().label())
            .claim("sale", holder.sale())
            .claim("as_of", lineage.asOf())
            .claim("issuers", issuers.isEmpty() ? null : issuers)
            .claim("provider", lineage.provider())
            .claim(NO_SESSION, ProviderSessions.mayBeUnnamed(holder) ? true : null)
            .expirationTime(new Date(holder.expiresAt()))
            .build();
    String token = keys.sign(claims.toString());
    if (token.length() > MAX_TOKEN_CHARS) {
      throw Problem.forbidden("this token came through too many issuers to issue another");
    }
    return token;
  }

  /**
   * Whoever the token names.
   *
   * @throws Problem 401 if the token is malformed, forged, expired or revoked
   */
  public Caller verify(String token) {
    try {
      return verifyByClock(token);
    } catch (Problem refused) {
      if (refused.status() == 401) {
        requireClock();
      }
      throw refused;
    }
  }

  private Caller verifyByClock(String token) {
    Verified known = verified.getIfPresent(token);
    if (known == null || !known.holds()) {
      known = check(token);
      requireTrustedProvider(known.caller());
      verified.put(token, known);
    }
    refreshKeys();
    long now = clock.millis();
    if (now + clockDoubt.getAsLong() >= known.caller().expiresAt()) {
      requireClock();
    }
    known.caller().requireCurrent(now);
    revocations.check(known.caller());
    if (known.latestDate() > now) {
      revocations.checkDatesAhead(known.caller(), now);
    }
    return known.caller();
  }

  /** This also ends staff's sessions, and the staff tokens that were issued with them. */
  private void requireTrustedProvider(Caller caller) {
    String name = caller.lineage().provider();
    if (name != null
        && providers.stream()
            .map(ProviderVerifier::settings)
            .noneMatch(
                it -> it.staff() && it.house().equals(caller.house()) && it.name().equals(name))) {
      throw Problem.unauthorized(
          "the role %s comes from an identity provider that may sign in only bidders; an operator can add ,staff=yes to --identity-provider %s,%s"
              .formatted(caller.role().label(), caller.house(), name));
    }
  }

  /** Whether a provider's token, which may be forged, says that it is this caller's. */
  public boolean claimsToBe(String token, Caller caller) {
    try {
      JWTClaimsSet claims = parse(token).getJWTClaimsSet();
      ProviderVerifier provider = providerNamedBy(claims);
      return provider != null
          && provider.house().equals(caller.house())
          && provider.ids().of(String.valueOf(claims.getSubject())).equals(caller.name());
    } catch (ParseException | Problem _) {
      return false;
    }
  }

  /** Starts to fetch any provider's keys that are due. Call it now and then while idle, too. */
  public void refreshKeys() {
    providers.forEach(ProviderVerifier::refresh);
  }

  /** Takes no provider's token for a house until {@link #trust}. Call it before any is verified. */
  void doubt(String house, String why) {
    doubts.put(house, why);
  }

  List<ProviderIds> ids() {
    return ids;
  }

  void trust(String house, HouseIds recorded) {
    ids.forEach(each -> each.avoid(recorded));
    doubts.remove(house);
  }

  private Verified check(String token) {
    if (token.length() > MAX_TOKEN_CHARS) {
      throw Problem.unauthorized("the token is longer than " + MAX_TOKEN_CHARS + " characters");
    }
    Unfitted tried = unfitted.getIfPresent(token);
    if (tried != null && tried.provider().seeksKeysNewerThan(tried.fetch())) {
      throw tried.problem();
    }
    try {
      String own = keys.claimsOf(token);
      if (own != null) {
        return ownVerdict(parseClaims(own));
      }
      SignedJWT jwt = parse(token);
      JWTClaimsSet claims = jwt.getJWTClaimsSet();
      ProviderVerifier provider = providerNamedBy(claims);
      if (provider != null) {
        String doubt = doubts.get(provider.house());
        if (doubt != null) {
          throw KeyWait.problem(doubt);
        }
        long withdrawals = provider.withdrawals();
        String id = verifyWith(provider, token, jwt);
        String role = provider.read(claims).role();
        String sale = provider.read(claims).sale();
        boolean bidder = role.equals(Role.BIDDER.label());
        Lineage lineage =
            bidder && claims.getIssueTime() == null
                ? Lineage.UNDATED_BIDDER
                : byClock(claims).withProvider(bidder ? null : provider.settings().name());
        return new Verified(
            caller(claims, id, provider.house(), role, sale, lineage), provider, withdrawals);
      }
      if (!isSignedHere(jwt)) {
        throw Problem.unauthorized(whyUnknown(claims));
      }
      return ownVerdict(claims);
    } catch (ParseException | JOSEException e) {
      throw Problem.unauthorized("the token is not a signed JWT that this cluster can read");
    }
  }

  private Verified ownVerdict(JWTClaimsSet claims) throws ParseException {
    Caller caller =
        caller(
            claims,
            claims.getSubject(),
            claims.getStringClaim("house"),
            claims.getStringClaim("role"),
            claims.getStringClaim("sale"),
            lineage(claims));
    if (ProviderSessions.mayBeUnnamed(caller)
        && claims.getClaim("as_of") != null
        && claims.getClaim(NO_SESSION) == null
        && providers.stream()
            .anyMatch(it -> it.house().equals(caller.house()) && !it.settings().staff())) {
      throw Problem.unauthorized(
          "an earlier release may have had this role from a provider that signs in only bidders; get a new token");
    }
    return new Verified(caller, null, 0);
  }

  private String whyUnknown(JWTClaimsSet claims) {
    if (ISSUER.equals(claims.getIssuer())) {
      return "this cluster did not sign the token";
    }
    return providers.stream()
        .map(provider -> provider.read(claims))
        .filter(ProviderClaims::hasIssuer)
        .map(
            it ->
                "the token's "
                    + it.provider().audienceClaim()
                    + " lacks the audience that this gateway was given")
        .findFirst()
        .orElse("the token's iss is not exactly that of a provider that this gateway was given");
  }

  private String verifyWith(ProviderVerifier provider, String token, SignedJWT jwt)
      throws JOSEException, ParseException {
    long fetch = provider.lastFetch();
    try {
      return provider.verify(jwt);
    } catch (Problem problem) {
      if (KeyWait.helps(problem)) {
        unfitted.put(token, new Unfitted(provider, fetch, problem));
      }
      throw problem;
    }
  }

  /** The house of a token that is truly signed, if the clock is in doubt. Otherwise null. */
  @Nullable String houseAwaitingClock(String token) {
    if (!isClockInDoubt() || token.length() > MAX_TOKEN_CHARS) {
      return null;
    }
    try {
      SignedJWT jwt = parse(token);
      ProviderVerifier provider = providerNamedBy(jwt.getJWTClaimsSet());
      if (provider != null) {
        return provider.hasSigned(jwt) ? provider.house() : null;
      }
      return isSignedHere(jwt) ? jwt.getJWTClaimsSet().getStringClaim("house") : null;
    } catch (ParseException | JOSEException | Problem _) {
      return null;
    }
  }

  /** The provider whose token this says it is. It may be forged. */
  @Nullable ProviderVerifier providerNamedBy(String token) {
    try {
      return token.length() > MAX_TOKEN_CHARS
          ? null
          : providerNamedBy(parse(token).getJWTClaimsSet());
    } catch (ParseException | Problem _) {
      return null;
    }
  }

  private @Nullable ProviderVerifier providerNamedBy(JWTClaimsSet claims) {
    List<ProviderVerifier> named =
        providers.stream().filter(provider -> provider.isNamedBy(claims)).toList();
    if (named.stream().map(ProviderVerifier::house).distinct().count() > 1) {
      throw Problem.unauthorized("the token's audiences are those of more than one house");
    }
    return named.isEmpty() ? null : named.getFirst();
  }

  /** Nimbus skips what is not Base64, so one signature would have any number of spellings. */
  private static SignedJWT parse(String token) throws ParseException {
    try {
      SignedJWT jwt = SignedJWT.parse(token);
      Base64URL signature = jwt.getSignature();
      if (!COMPACT.matcher(token).matches()
          || !Base64URL.encode(signature.decode()).equals(signature)) {
        throw new ParseException("not three parts in plain Base64url", 0);
      }
      jwt.getJWTClaimsSet();
      return jwt;
    } catch (RuntimeException e) {
      // Nimbus does not report all malformed input as such: a header of "null", for one.
      throw new ParseException(e.toString(), 0);
    }
  }

  private static JWTClaimsSet parseClaims(String json) throws ParseException {
    try {
      return JWTClaimsSet.parse(json);
    } catch (RuntimeException e) {
      throw new ParseException(e.toString(), 0);
    }
  }

  private boolean isSignedHere(SignedJWT jwt) {
    return jwt.getHeader().getAlgorithm().equals(JWSAlgorithm.HS256)
        && keys.hasSigned(jwt.getParsedString());
  }

  private static Lineage lineage(JWTClaimsSet claims) throws ParseException {
    Long asOf = claims.getLongClaim("as_of");
    if (asOf == null) {
      return byClock(claims);
    }
    Map<String, Object> named = claims.getJSONObjectClaim("issuers");
    Map<String, Long> issuers = new HashMap<>();
    if (named != null) {
      named.forEach((name, date) -> issuers.put(name, date instanceof Long millis ? millis : 0L));
    }
    return new Lineage(asOf, Map.copyOf(issuers), claims.getStringClaim("provider"));
  }

  private static Lineage byClock(JWTClaimsSet claims) {
    return claims.getIssueTime() == null
        ? Lineage.UNDATED
        : Lineage.dated(Math.max(0, claims.getIssueTime().toInstant().toEpochMilli()));
  }

  private static Caller caller(
      JWTClaimsSet claims,
      @Nullable String name,
      @Nullable String house,
      @Nullable String role,
      @Nullable String sale,
      Lineage lineage) {
    Role known = role == null ? null : Role.labelled(role);
    if (house == null || known == null || name == null || claims.getExpirationTime() == null) {
      throw Problem.unauthorized("the token needs a subject, a house, a known role and an expiry");
    }
    long expiresAt = claims.getExpirationTime().toInstant().toEpochMilli();
    return new Caller(house, name, known, sale, expiresAt, lineage);
  }
}
