package gavel.gateway.auth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import gavel.gateway.json.Problem;
import gavel.protocol.directory.HouseIds;
import gavel.protocol.directory.Revocation;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class TokensTest {
  private static final String OLD = "the old secret, of thirty-two bytes";
  private static final String NEW = "the new secret, of thirty-two bytes";

  private final Semaphore mayAnswer = new Semaphore(0);
  private final AtomicInteger fetches = new AtomicInteger();
  private volatile Instant now = Instant.now();
  private volatile Object published;
  private ECKey key;
  private HttpServer provider;
  private Tokens tokens;

  @BeforeEach
  void startProvider() throws IOException, JOSEException {
    key = newKey("one");
    published = new JWKSet(key);
    provider = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    provider.createContext(
        "/",
        exchange -> {
          fetches.incrementAndGet();
          mayAnswer.acquireUninterruptibly();
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(published.toString().getBytes(UTF_8));
          exchange.close();
        });
    provider.start();
    trust("h,https://id.example,gavel,URL");
  }

  private void trust(String... options) {
    String url = "http://127.0.0.1:" + provider.getAddress().getPort();
    List<IdentityProvider> providers =
        Stream.of(options).map(it -> IdentityProvider.parse(it.replace("URL", url))).toList();
    tokens = new Tokens(List.of(NEW, OLD), providers, () -> now, Duration.ofMinutes(1));
  }

  @AfterEach
  void stopProvider() {
    mayAnswer.release(100);
    provider.stop(0);
  }

  @ParameterizedTest
  @CsvSource({"-600", "600"})
  void aProvidersTokenGoesByTheCorrectedClock(long seconds) throws Exception {
    mayAnswer.release(100);
    tokens.setClockCorrection(seconds * 1000);
    long issued = now.getEpochSecond() + seconds;
    String token = signed(key, claims().claim("nbf", issued).claim("exp", issued + 300));
    while (status(token) == 503) {
      Thread.sleep(20);
    }
    assertThat(status(token)).isEqualTo(200);
  }

  @Test
  void anAnswerThatTricklesForEverDoesNotStopLaterFetches() throws Exception {
    var first = new AtomicBoolean(true);
    provider.createContext(
        "/slow",
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          try (var body = exchange.getResponseBody()) {
            boolean trickles = first.getAndSet(false);
            while (trickles) {
              body.write(' ');
              body.flush();
              LockSupport.parkNanos(20_000_000);
            }
            body.write(published.toString().getBytes(UTF_8));
          }
        });
    mayAnswer.release();
    String url = "http://127.0.0.1:" + provider.getAddress().getPort() + "/slow";
    var slow = IdentityProvider.parse("h,https://id.example,gavel," + url);
    tokens = new Tokens(List.of(NEW), List.of(slow), () -> now, Duration.ofSeconds(1));

    String token = signed(key, claims());
    while (status(token) == 503) {
      Thread.sleep(100);
      now = now.plusSeconds(1);
    }
    assertThat(status(token)).isEqualTo(200);
  }

  private static ECKey newKey(@Nullable String id) throws JOSEException {
    return new ECKeyGenerator(Curve.P_256).keyID(id).generate();
  }

  private JWTClaimsSet.Builder claims() {
    return new JWTClaimsSet.Builder()
        .issuer("https://id.example")
        .audience("gavel")
        .subject("alice")
        .claim("house", "rival")
        .claim("role", "admin")
        .claim("exp", now.plusSeconds(3600).getEpochSecond());
  }

  private static String signed(ECKey key, JWTClaimsSet.Builder claims) throws JOSEException {
    var header = new JWSHeader.Builder(JWSAlgorithm.ES256).keyID(key.getKeyID()).build();
    var jwt = new SignedJWT(header, claims.build());
    jwt.sign(new ECDSASigner(key));
    return jwt.serialize();
  }

  private int status(String token) {
    try {
      tokens.verify(token);
      return 200;
    } catch (Problem problem) {
      return problem.status();
    }
  }

  /** Lets one fetch finish, and returns the verdict that follows it. */
  private int statusAfterFetch(String token) throws InterruptedException {
    mayAnswer.release();
    while (status(token) == 503) {
      Thread.sleep(5);
    }
    return status(token);
  }

  @Test
  void anOlderSecretVerifiesUntilItIsDropped() {
    String old = new Tokens(List.of(OLD)).issue("h", "a", Role.CLERK, Duration.ofHours(1));
    assertThat(tokens.verify(old).role()).isEqualTo(Role.CLERK);
    String fresh = tokens.issue("h", "a", Role.CLERK, Duration.ofHours(1));
    tokens = new Tokens(List.of(NEW));
    assertThat(status(fresh)).isEqualTo(200);
    assertThat(status(old)).isEqualTo(401);
  }

  @Test
  void aRememberedTokenStillExpires() {
    String token = tokens.issue("h", "a", Role.BIDDER, Duration.ofSeconds(10));
    assertThat(status(token)).isEqualTo(200);
    now = now.plusSeconds(10);
    assertThat(status(token)).isEqualTo(401);
  }

  @Test
  void unsignedAlteredAndEndlessTokensAreRefused() throws JOSEException {
    String[] bidder = tokens.issue("h", "a", Role.BIDDER, Duration.ofHours(1)).split("\\.", 3);
    String[] admin = tokens.issue("h", "a", Role.ADMIN, Duration.ofHours(1)).split("\\.", 3);
    var endless =
        new SignedJWT(
            new JWSHeader(JWSAlgorithm.HS256), claims().issuer(null).claim("exp", null).build());
    endless.sign(new MACSigner(NEW));
    assertThat(
            List.of(
                "",
                "a.b.c",
                bidder[0] + ".bnVsbA." + bidder[2],
                "bnVsbA." + bidder[1] + "." + bidder[2],
                bidder[0] + "." + admin[1] + "." + bidder[2],
                new PlainJWT(claims().issuer(null).build()).serialize(),
                endless.serialize()))
        .allSatisfy(token -> assertThat(status(token)).isEqualTo(401));
  }

  @Test
  void aProvidersTokenIsABiddersInItsOwnHouseWhateverItClaims() throws Exception {
    String token = signed(key, claims());
    assertThat(status(token)).as("while the provider has not answered").isEqualTo(503);
    assertThat(statusAfterFetch(token)).isEqualTo(200);
    assertThat(tokens.verify(token))
        .extracting(Caller::house, Caller::name, Caller::role)
        .containsExactly("h", "alice", Role.BIDDER);
    assertThat(status(signed(key, claims().audience("shop")))).isEqualTo(401);
    assertThat(status(signed(key, claims().issuer("https://other.example")))).isEqualTo(401);
    String forged = signed(newKey("one"), claims());
    assertThat(status(forged)).isEqualTo(503);
    now = now.plusSeconds(10);
    assertThat(statusAfterFetch(forged)).isEqualTo(401);
  }

  @Test
  void twoProvidersUsersAreDifferentPeopleAndTheFirstsKeepTheirIds() throws Exception {
    trust("h,a,gavel,URL", "h,b,gavel,URL", "h,a,app,URL", "h,b,app,URL", "north,c,gavel,URL");
    assertThat(List.of(name("a", "gavel", "1001"), name("a", "app", "1001"))).containsOnly("1001");
    assertThat(List.of(name("b", "gavel", "1001"), name("b", "app", "1001")))
        .containsOnly("b|1001");
    assertThat(name("c", "gavel", "b|1001")).as("in another house").isEqualTo("b|1001");
    assertThat(status(signed(key, claims().issuer("a").subject("b|1001")))).isEqualTo(401);
  }

  @Test
  void aProviderMayUseOtherNamesForItsClaims() throws Exception {
    trust("h,a,app,URL,audience-claim=client_id,ids=c-,claim-prefix=custom:,staff=yes");
    var cognito = claims().issuer("a").audience((String) null).claim("client_id", "app");
    cognito
        .claim("gavel_role", "admin")
        .claim("custom:gavel_role", "clerk")
        .claim("custom:gavel_sale", "spring");

    assertThat(holder(cognito))
        .extracting(Caller::name, Caller::role, Caller::sale)
        .containsExactly("c-alice", Role.CLERK, "spring");
    assertThat(status(signed(key, claims().issuer("a").audience("app")))).isEqualTo(401);
  }

  @ParameterizedTest
  @CsvSource({"viewer", "clerk", "admin"})
  void aProviderGivesAStaffRoleOnlyIfItIsTrustedTo(String role) throws Exception {
    var staff = claims().issuer("a").claim("gavel_role", role);
    trust("h,a,gavel,URL");
    assertThat(holder(claims().issuer("a")).role()).isEqualTo(Role.BIDDER);
    assertThat(status(signed(key, staff))).isEqualTo(401);
    assertThatThrownBy(() -> tokens.verify(signed(key, staff))).hasMessageContaining("staff=yes");

    trust("h,a,gavel,URL,staff=no", "h,a,office,URL,staff=yes", "south,a,books,URL,staff=yes");
    assertThat(holder(claims().issuer("a")).role()).isEqualTo(Role.BIDDER);
    assertThat(status(signed(key, staff))).isEqualTo(401);
    assertThat(holder(staff.audience("office")).role().label()).isEqualTo(role);
    assertThatThrownBy(() -> trust("h,a,gavel,URL,staff=true")).hasMessageContaining("yes or no");
  }

  @Test
  void theHighestOfAListOfRolesCounts() throws Exception {
    trust("h,a,gavel,URL,staff=yes");
    var token = claims().issuer("a");
    token.claim("gavel_role", List.of("offline_access", "clerk", "viewer"));
    assertThat(holder(token).role()).isEqualTo(Role.CLERK);
    token.claim("gavel_role", List.of("offline_access"));
    assertThat(holder(token).role()).isEqualTo(Role.BIDDER);
    assertThat(status(signed(key, token.claim("gavel_sale", List.of("spring"))))).isEqualTo(401);
  }

  @Test
  void aRefusalNamesTheClaimThatDidNotMatch() throws Exception {
    trust("h,https://a,gavel,URL");
    assertThatThrownBy(() -> tokens.verify(signed(key, claims().issuer("https://a/"))))
        .hasMessageContaining("token's iss ");
    assertThatThrownBy(
            () -> tokens.verify(signed(key, claims().issuer("https://a").audience("account"))))
        .hasMessageContaining("token's aud ");
  }

  @Test
  void aHouseMayChooseHowEachProvidersIdsBegin() throws Exception {
    trust("h,a,gavel,URL,ids=shop-", "h,b,gavel,URL,ids=", "h,c,gavel,URL,ids=");
    assertThat(name("a", "gavel", "1001")).isEqualTo("shop-1001");
    assertThat(List.of(name("b", "gavel", "1001"), name("c", "gavel", "1001")))
        .containsOnly("1001");
    assertThat(status(signed(key, claims().issuer("b").subject("shop-1001")))).isEqualTo(401);
    assertThat(status(signed(key, claims().issuer("a").subject("1".repeat(124))))).isEqualTo(401);
  }

  @Test
  void aDroppedProvidersIdsFallToNobody() throws Exception {
    trust("h,a,gavel,URL", "north,c,gavel,URL");
    var recorded = HouseIds.newBuilder().setHouse("h");
    recorded.addProvidersBuilder().setIssuer("a");
    recorded.addProvidersBuilder().setIssuer("club").setPrefix("club-");
    tokens.trust("h", recorded.build());
    assertThat(name("a", "gavel", "1001")).isEqualTo("1001");
    assertThat(status(signed(key, claims().issuer("a").subject("club-1001")))).isEqualTo(401);
    assertThat(name("c", "gavel", "club-1001")).as("in another house").isEqualTo("club-1001");
  }

  @Test
  void aGatewayThatHearsNoDirectoryKeepsClearOfEveryPrefixThatCanBeAdded() throws Exception {
    trust("h,a,gavel,URL", "h,b,gavel,URL,ids=http:");
    var directory = new ScriptedDirectory();
    mayAnswer.release(10);
    directory.add("a", "");
    var _ = IdsCheck.start(tokens, directory::ask, directory);
    directory.pass(1_000);
    directory.reachable = false;
    directory.add("club", "https://club|");
    directory.pass(60_000);

    assertThat(statusAfterFetch(signed(key, claims().issuer("a").subject("https://club|1001"))))
        .isEqualTo(401);
    assertThat(statusAfterFetch(signed(key, claims().issuer("b").subject("//club|1001"))))
        .isEqualTo(401);
    for (String plain : List.of("auth0|1001", "https://club/1001")) {
      assertThat(name("a", "gavel", plain)).isEqualTo(plain);
    }
  }

  @Test
  void aProvidersUserCannotBeAnotherPlatformsBidder() throws Exception {
    assertThat(statusAfterFetch(signed(key, claims().subject("platform:fan")))).isEqualTo(200);
    for (String id : List.of("platform:mart:paddle:5017", "platform:mart:buyer:882")) {
      assertThat(statusAfterFetch(signed(key, claims().subject(id)))).isEqualTo(401);
    }
  }

  @Test
  void aProvidersTokenIsRevokedUnlessItWasIssuedLater() throws Exception {
    String before = signed(key, claims().claim("iat", now.getEpochSecond()));
    assertThat(statusAfterFetch(before)).isEqualTo(200);
    var alice = Revocation.newBuilder().setHouse("h").setName("alice");
    tokens.revocations().add(alice.setAt(now.getEpochSecond() * 1000 + 500).build());

    assertThat(status(before)).isEqualTo(401);
    assertThat(status(signed(key, claims()))).as("with no date").isEqualTo(401);
    assertThat(status(signed(key, claims().claim("as_of", Long.MAX_VALUE)))).isEqualTo(401);
    assertThat(status(signed(key, claims().claim("iat", now.getEpochSecond() + 1)))).isEqualTo(200);
  }

  private Caller holder(JWTClaimsSet.Builder claims) throws Exception {
    mayAnswer.release(10);
    String token = signed(key, claims);
    assertThat(statusAfterFetch(token)).isEqualTo(200);
    return tokens.verify(token);
  }

  private String name(String issuer, String audience, String subject) throws Exception {
    return holder(claims().issuer(issuer).audience(audience).subject(subject)).name();
  }

  /** A key may have a new id, the old one's or none, and {@code iat} may be absent or backdated. */
  @ParameterizedTest
  @CsvSource({"two,", "two,0", "two,300", "one,0", ",0"})
  void aNewKeyIsNeverRefusedButDoesNotSetThePace(@Nullable String id, @Nullable Long age)
      throws Exception {
    assertThat(statusAfterFetch(signed(key, claims()))).isEqualTo(200);
    ECKey next = newKey(id);
    published = new JWKSet(next);
    String token =
        signed(next, claims().claim("iat", age == null ? null : now.getEpochSecond() - age));
    assertThat(status(token)).isEqualTo(503);
    assertThat(fetches).hasValue(1);
    now = now.plusSeconds(10);
    assertThat(statusAfterFetch(token)).isEqualTo(200);
  }

  @Test
  void anUnknownKeyIsRefusedForGoodOnlyOnceNewerKeysLackIt() throws Exception {
    assertThat(statusAfterFetch(signed(key, claims()))).isEqualTo(200);
    ECKey next = newKey("two");
    published = new JWKSet(next);
    var fresh = claims().claim("iat", now.getEpochSecond());
    String rotated = signed(next, fresh);
    String forged = signed(newKey("three"), fresh);
    assertThat(List.of(status(rotated), status(forged))).containsOnly(503);
    assertThat(fetches).hasValue(1);
    now = now.plusSeconds(10);
    assertThat(statusAfterFetch(rotated)).isEqualTo(200);
    assertThat(status(forged)).isEqualTo(401);
    assertThat(status(signed(key, claims().subject("bob")))).as("withdrawn").isEqualTo(401);
  }

  @Test
  void aTokenHasOneSpelling() {
    String token = tokens.issue("h", "a", Role.BIDDER, Duration.ofHours(1));
    String lastBitSet =
        token.substring(0, token.length() - 1) + (char) (token.charAt(token.length() - 1) + 1);
    assertThat(status(token)).isEqualTo(200);
    assertThat(List.of(token + "!", token + "=", " " + token, lastBitSet))
        .allSatisfy(respelt -> assertThat(status(respelt)).isEqualTo(401));
  }

  @Test
  void aRememberedTokenLapsesWithItsKeyWhateverTokensAreInUse() throws Exception {
    String leaked = signed(key, claims());
    assertThat(statusAfterFetch(leaked)).isEqualTo(200);
    ECKey next = newKey("two");
    published = new JWKSet(next);
    now = now.plusSeconds(300);
    assertThat(status(tokens.issue("h", "a", Role.BIDDER, Duration.ofHours(1)))).isEqualTo(200);
    mayAnswer.release();
    while (status(leaked) == 200) {
      Thread.sleep(5);
    }
    assertThat(status(leaked)).isEqualTo(401);
    assertThat(fetches).hasValue(2);
  }

  @Test
  void oneTokenIsNeverGoodInTwoHouses() throws Exception {
    assertThatThrownBy(() -> trust("north,a,gavel,URL", "south,a,gavel,URL"))
        .hasMessageContaining("north and south");
    trust("north,a,n,URL", "south,a,s,URL");
    assertThat(name("a", "s", "sam")).isEqualTo("sam");
    assertThat(status(signed(key, claims().issuer("a").audience(List.of("s", "n")))))
        .isEqualTo(401);
  }

  @Test
  void aKeyThatCannotBeReadSpoilsNoOther() throws Exception {
    published = "{\"keys\":[{\"kty\":\"EC\",\"crv\":\"BP-256\"}," + key.toPublicJWK() + "]}";
    assertThat(statusAfterFetch(signed(key, claims()))).isEqualTo(200);
  }

  @Test
  void theLongNameOfATokensTypeIsAsGood() throws Exception {
    var header =
        new JWSHeader.Builder(JWSAlgorithm.ES256).type(new JOSEObjectType("application/at+jwt"));
    var jwt = new SignedJWT(header.keyID("one").build(), claims().build());
    jwt.sign(new ECDSASigner(key));
    assertThat(statusAfterFetch(jwt.serialize())).isEqualTo(200);
  }

  @ParameterizedTest
  @CsvSource({"1001, 200", "108234567890123456781, 401", "null, 401", "'\"\"', 401"})
  void aSubjectIsExactOrRefused(String subject, int expected) throws Exception {
    String json = claims().subject("SUB").build().toString().replace("\"SUB\"", subject);
    var jws = new JWSObject(new JWSHeader(JWSAlgorithm.ES256), new Payload(json));
    jws.sign(new ECDSASigner(key));
    assertThat(statusAfterFetch(jws.serialize())).isEqualTo(expected);
  }

  @Test
  void keysAreNeverFetchedInTheClear() {
    assertThatThrownBy(() -> IdentityProvider.parse("h,i,a,http://id.example/keys"))
        .hasMessageContaining("https");
  }
}
