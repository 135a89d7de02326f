package gavel.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import gavel.gateway.auth.IdentityProvider;
import gavel.gateway.auth.Role;
import gavel.gateway.auth.Tokens;
import gavel.protocol.directory.Revocation;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Exchanging a provider's five-minute token. */
@Timeout(120)
class SessionApiTest extends ApiFixture {
  private volatile Duration passed = Duration.ZERO;
  private HttpServer provider;
  private ECKey key;
  private Tokens trusting;

  @BeforeEach
  void trustAProvider() throws Exception {
    key = new ECKeyGenerator(Curve.P_256).generate();
    provider = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    provider.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(new JWKSet(key).toString().getBytes(UTF_8));
          exchange.close();
        });
    provider.start();
    trust(",staff=yes");
  }

  private void trust(String settings) {
    String keys = "http://127.0.0.1:" + provider.getAddress().getPort();
    var named = IdentityProvider.parse("h,i,a," + keys + settings);
    trusting =
        new Tokens(
            SECRETS, List.of(named), () -> Instant.ofEpochMilli(ledger.wallMillis()).plus(passed));
    gateway = gateway(false, trusting);
  }

  @AfterEach
  void stop() {
    provider.stop(0);
  }

  /** An open bug: the provider is not asked again, so an account that it closes goes on working. */
  @Test
  @Tag("known-limit")
  void aSessionStillOutlivesAllThatItsProviderVouchedFor() throws Exception {
    String given = provided(new JWTClaimsSet.Builder());
    get("/v1/me", given).is(200);
    String session = begin(given, "{'sale':'s'}");
    passed = Duration.ofDays(6);
    get("/v1/me", given).is(401);
    Reply me = get("/v1/me", session);
    assertThatThrownBy(() -> me.is(401)).isInstanceOf(AssertionError.class);
  }

  @Test
  void aBiddersSessionLastsAWeekInTheHouseOrOneSaleAndCannotRenewItself() throws Exception {
    String given = provided(new JWTClaimsSet.Builder());
    get("/v1/me", given).is(200, "from_provider=true");
    get("/v1/me", begin(given, "{}")).is(200, "role=bidder", "sale=null");
    String session = begin(given, "{'sale':'s'}");
    post("/v1/sessions", session, "{'sale':'s'}").is(403);
    passed = Duration.ofDays(6);
    get("/v1/me", session).is(200, "house=h", "name=ada", "role=bidder", "sale=s");
    post("/v1/sessions", given, "{'sale':'s'}").is(401, "code=token_expired");
    passed = Duration.ofDays(7);
    get("/v1/me", session).is(401, "code=token_expired");
  }

  @Test
  void staffKeepTheirRoleAndSaleForTwelveHours() throws Exception {
    String given =
        provided(new JWTClaimsSet.Builder().claim("gavel_role", "clerk").claim("gavel_sale", "s"));
    post("/v1/sessions", given, "{'sale':'other'}").is(403);
    String session = begin(given, "{}");
    passed = Duration.ofHours(11);
    get("/v1/me", session).is(200, "role=clerk", "sale=s");
    passed = Duration.ofHours(12);
    get("/v1/me", session).is(401, "code=token_expired");
  }

  @Test
  void staffsSessionsAndTheStaffThatTheyMadeEndWithTheTrustInTheirProvider() throws Exception {
    String admin = begin(provided(new JWTClaimsSet.Builder().claim("gavel_role", "admin")), "{}");
    String clerk = issued(admin, "{'staff':'bob','role':'clerk'}");
    String client = issued(admin, "{'bidder':'cleo'}");
    String bidder = begin(provided(new JWTClaimsSet.Builder()), "{'sale':'s'}");
    get("/v1/me", clerk).is(200);

    trust("");
    get("/v1/me", admin).is(401);
    get("/v1/me", clerk).is(401);
    get("/v1/me", client).is(200);
    get("/v1/me", bidder).is(200);
  }

  @Test
  void staffsSessionFromBeforeProvidersWereNamedNeedsTheTrustToo() throws Exception {
    long second = ledger.wallMillis() / 1000 * 1000;
    String session = asOldRelease("admin", second, Duration.ofHours(12));
    get("/v1/me", session).is(200);

    trust("");
    get("/v1/me", session).refuses(401, "unauthorized", "get a new token");
    get("/v1/me", asOldRelease("bidder", second, Duration.ofHours(12))).is(200);
    // These are what `gavel token` gave, and gives.
    get("/v1/me", asOldRelease("admin", second - 1, Duration.ofDays(1))).is(200);
    get("/v1/me", asOldRelease("admin", second, Duration.ofDays(30))).is(200);
    var command = new Tokens(SECRETS, List.of(), () -> Instant.ofEpochMilli(second));
    get("/v1/me", command.issue("h", "ada", Role.ADMIN, Duration.ofDays(1))).is(200);
  }

  /** A token as 0.6.0 wrote it. */
  private static String asOldRelease(String role, long asOf, Duration life) throws Exception {
    var claims = new JWTClaimsSet.Builder().issuer("gavel").subject("ada").claim("house", "h");
    claims.claim("role", role).claim("as_of", asOf).claim("exp", asOf / 1000 + life.toSeconds());
    var jwt = new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), claims.build());
    jwt.sign(new MACSigner(SECRETS.getFirst()));
    return jwt.serialize();
  }

  private String issued(String token, String body) {
    return post("/v1/tokens", token, body).is(200).json().get("token").asString();
  }

  @Test
  void aRevocationEndsIt() throws Exception {
    String session = begin(provided(new JWTClaimsSet.Builder()), "{'sale':'s'}");
    var revocation = Revocation.newBuilder().setHouse("h").setName("ada");
    trusting.revocations().add(revocation.setAt(ledger.wallMillis() + 1).build());
    get("/v1/me", session).is(401, "code=token_revoked");
  }

  @Test
  void revokingEveryoneSparesOnlyABiddersUndatedTokenAndNotItsSession() throws Exception {
    String dated = provided(new JWTClaimsSet.Builder());
    String undated = signed(new JWTClaimsSet.Builder());
    String staff = signed(new JWTClaimsSet.Builder().claim("gavel_role", "admin"));
    String session = begin(undated, "{'sale':'s'}");
    ledger.pass(1);
    post("/v1/revocations", staff, "{'everyone':true}").is(200);

    List.of(dated, staff, session).forEach(it -> get("/v1/me", it).is(401, "code=token_revoked"));
    String next = begin(undated, "{'sale':'s'}");
    get("/v1/me", next).is(200);
    ledger.pass(1);
    post("/v1/revocations", token("h", "ann", Role.ADMIN), "{'bidder':'ada'}").is(200);
    List.of(undated, next).forEach(it -> get("/v1/me", it).is(401, "code=token_revoked"));
  }

  private String begin(String token, String body) {
    return post("/v1/sessions", token, body).is(200).json().get("token").asString();
  }

  private String provided(JWTClaimsSet.Builder claims) throws Exception {
    return signed(claims.claim("iat", ledger.wallMillis() / 1000));
  }

  /** Returns once the gateway has the key. */
  private String signed(JWTClaimsSet.Builder claims) throws Exception {
    long issued = ledger.wallMillis() / 1000;
    long expiry = Math.max(issued, Instant.now().getEpochSecond()) + 300;
    claims.issuer("i").audience("a").subject("ada").claim("exp", expiry);
    var jwt = new SignedJWT(new JWSHeader(JWSAlgorithm.ES256), claims.build());
    jwt.sign(new ECDSASigner(key));
    while (get("/v1/me", jwt.serialize()).status() == 503) {
      Thread.sleep(5);
    }
    return jwt.serialize();
  }
}
