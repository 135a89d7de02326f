package gavel.gateway.auth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toUnmodifiableSet;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.BadJWSException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.JSONObjectUtils;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.BadJWTException;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import com.nimbusds.jwt.proc.ExpiredJWTException;
import gavel.gateway.json.Problem;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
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
  private static final Duration LEAST_GAP = Duration.ofSeconds(1);

  private static final Duration RETRY = Duration.ofSeconds(10);

  /** How far the provider's clock may be behind ours. */
  private static final Duration SKEW = Duration.ofSeconds(5);

  private static final Set<JWSAlgorithm> ASYMMETRIC =
      Stream.concat(JWSAlgorithm.Family.RSA.stream(), JWSAlgorithm.Family.EC.stream())
          .collect(toUnmodifiableSet());

  private static final int MAX_BYTES = 256 << 10;

  private static final int REMEMBERED_DOUBTS = 10_000;

  /** What one fetch brought, and the keys before the last withdrawal. Fetches count from 1. */
  private record Keys(JWKSet set, JWKSet former, long withdrawals, long fetch, Instant askedAt)
      implements SecurityContext {}

  private final IdentityProvider provider;
  private final ProviderIds ids;
  private final InstantSource clock;
  private final int timeoutMillis;
  private final DefaultJWTProcessor<Keys> processor = new DefaultJWTProcessor<>();

  /** By the hash of a signature that no key fitted, how many fetches had begun before it came. */
  private final Cache<Integer, Long> doubts =
      Caffeine.newBuilder().maximumSize(REMEMBERED_DOUBTS).executor(Runnable::run).build();

  private volatile Keys keys = new Keys(new JWKSet(), new JWKSet(), 0, 0, Instant.EPOCH);
  private volatile Instant newKeyAt = Instant.EPOCH;
  private Instant lastAsked = Instant.EPOCH;
  private long fetches;
  private boolean fetching;

  ProviderVerifier(
      IdentityProvider provider, ProviderIds ids, InstantSource clock, Duration fetchTimeout) {
    this.provider = provider;
    this.ids = ids;
    this.clock = clock;
    // As long to connect, and as long again to answer.
    timeoutMillis = Math.toIntExact(2 * fetchTimeout.toMillis());
    processor.setJWSKeySelector(
        new JWSVerificationKeySelector<>(
            ASYMMETRIC, (selector, held) -> selector.select(held.set())));
    processor.setJWSTypeVerifier(
        new DefaultJOSEObjectTypeVerifier<>(
            JOSEObjectType.JWT,
            new JOSEObjectType("application/jwt"),
            new JOSEObjectType("at+jwt"),
            new JOSEObjectType("application/at+jwt"),
            null));
    processor.setJWTClaimsSetVerifier(
        new DefaultJWTClaimsVerifier<>(
            new JWTClaimsSet.Builder().issuer(provider.issuer()).build(), Set.of("sub", "exp")) {
          @Override
          protected Date currentTime() {
            return Date.from(clock.instant());
          }
        });
    fetchUnlessWithin(Duration.ZERO);
  }

  String house() {
    return provider.house();
  }

  IdentityProvider settings() {
    return provider;
  }

  ProviderIds ids() {
    return ids;
  }

  /** Whether a token, not yet verified, says that it is this provider's. */
  boolean isNamedBy(JWTClaimsSet claims) {
    return read(claims).hasIssuer() && read(claims).hasAudience();
  }

  ProviderClaims read(JWTClaimsSet claims) {
    return new ProviderClaims(provider, claims);
  }

  /**
   * Takes a token that {@linkplain #isNamedBy names this provider}, and returns its holder's id.
   */
  String verify(SignedJWT jwt) throws JOSEException, ParseException {
    Keys held = keys;
    try {
      processor.process(jwt, held);
      return ids.of(subjectOf(jwt));
    } catch (ExpiredJWTException _) {
      throw Caller.expired();
    } catch (BadJOSEException e) {
      JWSHeader header = jwt.getHeader();
      boolean noKeyFits =
          e instanceof BadJWSException
              || (ASYMMETRIC.contains(header.getAlgorithm())
                  && processor.getJWSKeySelector().selectJWSKeys(header, held).isEmpty());
      if (noKeyFits && mayNeedNewerKeys(jwt, held)) {
        throw KeyWait.problem("the identity provider's keys are not here yet");
      }
      throw Problem.unauthorized("the token was refused: " + e.getMessage());
    }
  }

  /** Whether one of its keys signed a token, whatever its dates are. */
  boolean hasSigned(SignedJWT jwt) throws JOSEException {
    try {
      processor.process(jwt, keys);
      return true;
    } catch (BadJOSEException e) {
      // The claims are read only once the signature is good.
      return e instanceof BadJWTException;
    }
  }

  /** Nimbus would turn a null into "null", and round a long number into another person's. */
  private static String subjectOf(SignedJWT jwt) {
    return switch (jwt.getPayload().toJSONObject().get("sub")) {
      case String text when !text.isEmpty() -> text;
      case Long number -> number.toString();
      case null, default ->
          throw Problem.unauthorized("the token's subject must be text, or a 64-bit whole number");
    };
  }

  /** The number of the fetch that brought the keys. */
  long lastFetch() {
    return keys.fetch();
  }

  /** Asks for newer keys than this fetch brought, or returns false if it has them. */
  boolean seeksKeysNewerThan(long fetch) {
    if (lastFetch() != fetch) {
      return false;
    }
    fetchUnlessWithin(LEAST_GAP);
    return true;
  }

  /**
   * Gives what says whether a new key has come since now, and else asks for one. One that has only
   * just come counts too, since the caller may have tried a token before that.
   */
  BooleanSupplier seekNewKey() {
    Instant last = newKeyAt;
    boolean hasJustCome = Duration.between(last, clock.instant()).abs().compareTo(LEAST_GAP) < 0;
    return () -> {
      if (hasJustCome || !newKeyAt.equals(last)) {
        return true;
      }
      fetchUnlessWithin(LEAST_GAP);
      return false;
    };
  }

  /** The number of the fetch that is under way, or else 0. */
  synchronized long fetchUnderWay() {
    return fetching ? fetches : 0;
  }

  /** The longest that a fetch can take. */
  long timeoutMillis() {
    return timeoutMillis;
  }

  /** How often good tokens may have become bad, because a key was withdrawn. */
  long withdrawals() {
    return keys.withdrawals();
  }

  /** Fetches the keys if those held are old, and again soon if that fails. */
  void refresh() {
    if (Duration.between(keys.askedAt(), clock.instant()).abs().compareTo(REFRESH) >= 0) {
      fetchUnlessWithin(RETRY);
    }
  }

  /**
   * A signature is refused for good only by keys that were fetched after it was made. Its {@code
   * iat} may be absent or backdated, so they must also be from after it first came here, unless its
   * key is one that the provider has withdrawn.
   */
  @SuppressWarnings("JavaUtilDate") // Nimbus gives nothing else.
  private synchronized boolean mayNeedNewerKeys(SignedJWT jwt, Keys held) throws ParseException {
    long fetchesBefore = doubts.get(jwt.getSignature().hashCode(), _ -> fetches);
    fetchUnlessWithin(LEAST_GAP);
    Date issued = jwt.getJWTClaimsSet().getIssueTime();
    String id = jwt.getHeader().getKeyID();
    boolean withdrawn =
        id != null
            && held.former().getKeyByKeyId(id) != null
            && held.set().getKeyByKeyId(id) == null;
    return (issued != null && held.askedAt().isBefore(issued.toInstant().plus(SKEW)))
        || (!withdrawn && held.fetch() <= fetchesBefore);
  }

  private synchronized void fetchUnlessWithin(Duration gap) {
    Instant now = clock.instant();
    if (!fetching && Duration.between(lastAsked, now).abs().compareTo(gap) >= 0) {
      fetching = true;
      fetches++;
      lastAsked = now;
      Thread.ofPlatform().name("jwks").daemon().start(this::fetch);
    }
  }

  /** A failure keeps the old keys, so that bidding outlasts the provider's outage. */
  private void fetch() {
    JWKSet fetched = null;
    try {
      fetched = readableKeys(download());
    } catch (IOException
        | ExecutionException
        | TimeoutException
        | InterruptedException
        | ParseException
        | RuntimeException e) {
      log.warn("Cannot fetch keys from {}: {}", provider.keys(), e.toString());
    } finally {
      synchronized (this) {
        if (fetched != null) {
          if (fetched.getKeys().stream().anyMatch(this::isNew)) {
            newKeyAt = clock.instant();
          }
          keys =
              fetched.getKeys().containsAll(keys.set().getKeys())
                  ? new Keys(fetched, keys.former(), keys.withdrawals(), fetches, lastAsked)
                  : new Keys(fetched, keys.set(), keys.withdrawals() + 1, fetches, lastAsked);
        }
        fetching = false;
      }
    }
  }

  /** A provider's servers may disagree for a while, so a key that comes back is not new. */
  private boolean isNew(JWK key) {
    return !keys.set().getKeys().contains(key) && !keys.former().getKeys().contains(key);
  }

  /** The deadline is for the whole of it, since no other fetch begins while an answer trickles. */
  private String download()
      throws IOException, ExecutionException, TimeoutException, InterruptedException {
    HttpClient http =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .followRedirects(HttpClient.Redirect.NORMAL)
            .build();
    try {
      HttpResponse<String> answer =
          http.sendAsync(
                  HttpRequest.newBuilder(provider.keys()).build(),
                  BodyHandlers.limiting(BodyHandlers.ofString(UTF_8), MAX_BYTES))
              .get(timeoutMillis, TimeUnit.MILLISECONDS);
      if (answer.statusCode() / 100 != 2) {
        throw new IOException("HTTP " + answer.statusCode());
      }
      return answer.body();
    } finally {
      http.shutdownNow();
    }
  }

  /** RFC 7517 has a key that cannot be understood ignored, not the whole set. */
  private JWKSet readableKeys(String json) throws ParseException {
    Map<String, Object>[] listed =
        JSONObjectUtils.getJSONObjectArray(JSONObjectUtils.parse(json), "keys");
    if (listed == null) {
      throw new ParseException("the answer has no \"keys\"", 0);
    }
    List<JWK> readable = new ArrayList<>();
    for (Map<String, Object> key : listed) {
      try {
        readable.add(JWK.parse(key));
      } catch (ParseException | RuntimeException e) {
        log.warn("Ignoring a key from {}: {}", provider.keys(), e.toString());
      }
    }
    return new JWKSet(readable);
  }
}
