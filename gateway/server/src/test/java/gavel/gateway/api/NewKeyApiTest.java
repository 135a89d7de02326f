package gavel.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import gavel.gateway.auth.IdentityProvider;
import gavel.gateway.auth.Tokens;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A true bid under a provider's new key comes from the same address as forged ones. */
class NewKeyApiTest extends ApiFixture {
  private final List<String> answers = new ArrayList<>();

  /** Passes for the fetching of keys alone, so that a slow fetch costs a bid none of its wait. */
  private final AtomicLong fetchingMillis = new AtomicLong();

  private volatile JWKSet published = new JWKSet();
  private volatile CompletableFuture<?> mayAnswer = CompletableFuture.completedFuture(null);
  private HttpServer provider;
  private Tokens trusting = tokens;
  private ECKey newKey;
  private String token;
  private String forged;

  @BeforeEach
  void startProvider() throws Exception {
    provider = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    provider.createContext(
        "/",
        exchange -> {
          mayAnswer.join();
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(published.toString().getBytes(UTF_8));
          exchange.close();
        });
    provider.start();
    newKey = new ECKeyGenerator(Curve.P_256).generate();
    token = signed(newKey);
    forged = signed(new ECKeyGenerator(Curve.P_256).generate());
  }

  @AfterEach
  void stopProvider() {
    mayAnswer.complete(null);
    provider.stop(0);
  }

  @Test
  void closesWaitForItThoughAForgersBidHasJustWaitedInVain() throws Exception {
    openSaleWithProviderOf("h");
    bid(forged);
    ledger.pass(3000);
    KeyFetches.awaitAll();
    ledger.pass(300);
    answers.clear();
    bid(token);
    ledger.pass(1000);
    assertThat(holdsUpCloses()).isTrue();

    publishNewKey();
    assertThat(answers).singleElement().asString().contains("\"price\":10000");
    assertThat(ledger.watermark.getKeptOpenCount()).isZero();
  }

  @Test
  void andThoughTheFetchForThatIsStillUnderWay() throws Exception {
    mayAnswer = new CompletableFuture<>();
    openSaleWithProviderOf("h");
    bid(forged);
    ledger.pass(3000);
    answers.clear();
    bid(token);
    ledger.pass(1000);
    assertThat(holdsUpCloses()).isTrue();

    published = new JWKSet(newKey);
    mayAnswer.complete(null);
    publishNewKey();
    assertThat(answers).singleElement().asString().contains("\"price\":10000");
    assertThat(holdsUpCloses()).isFalse();
  }

  @Test
  void aFetchThatNeverEndsLetsForgersDelayClosesOnlyForItsTimeout() {
    mayAnswer = new CompletableFuture<>();
    openSaleWithProviderOf("h");
    fillTheRoom();
    for (int step = 0; step < 150; step++) {
      ledger.pass(100);
      assertThat(ledger.watermark.getKeptOpenCount()).isZero();
    }
    assertThat(holdsUpCloses()).isFalse();
  }

  @Test
  void endsMoveForItsRetryIfForgersHaveLeftItNoRoom() throws Exception {
    openSaleWithProviderOf("h");
    fillTheRoom();
    ledger.pass(1500);
    answers.clear();
    bid(token);
    assertThat(answers).singleElement().asString().contains("keys_unavailable");
    ledger.pass(1500);
    assertThat(holdsUpCloses()).isTrue();

    publishNewKey();
    assertThat(ledger.watermark.getKeptOpenCount()).isOne();
  }

  @Test
  void forgersAloneMoveNoEnd() throws Exception {
    openSaleWithProviderOf("h");
    fillTheRoom();
    for (int step = 0; step < 30; step++) {
      ledger.pass(100);
      assertThat(ledger.watermark.getKeptOpenCount()).isZero();
    }
    KeyFetches.awaitAll();
    ledger.pass(300);
    assertThat(ledger.watermark.getKeptOpenCount()).isZero();
    assertThat(holdsUpCloses()).isFalse();
  }

  @Test
  void norDoesANewKeyOfAnotherHousesProvider() throws Exception {
    openSaleWithProviderOf("other");
    gateway.turnedAwayUnchecked(request(token, 100));
    publishNewKey();

    assertThat(ledger.watermark.getKeptOpenCount()).isZero();
    assertThat(holdsUpCloses()).isFalse();
  }

  private void openSaleWithProviderOf(String house) {
    String keys = "http://127.0.0.1:" + provider.getAddress().getPort();
    trusting =
        new Tokens(
            SECRETS,
            List.of(IdentityProvider.parse(house + ",i,a," + keys)),
            () -> Instant.ofEpochMilli(ledger.wallMillis() + fetchingMillis.get()));
    gateway = gateway(false, trusting);
    ledger.wantsWatermarks = true;
    timedSale("");
  }

  private void publishNewKey() throws InterruptedException {
    published = new JWKSet(newKey);
    while (catchThrowable(() -> trusting.verify(token)) != null) {
      fetchingMillis.addAndGet(100);
      Thread.sleep(10);
    }
    ledger.pass(500);
  }

  private String signed(ECKey key) throws JOSEException {
    var claims = new JWTClaimsSet.Builder().issuer("i").audience("a").subject("a");
    long now = ledger.wallMillis() / 1000;
    claims.claim("iat", now).claim("exp", now + 36_000);
    var jwt = new SignedJWT(new JWSHeader(JWSAlgorithm.ES256), claims.build());
    jwt.sign(new ECDSASigner(key));
    return jwt.serialize();
  }

  private void fillTheRoom() {
    for (int bytes : new int[] {Route.SMALL_BODY, 100}) {
      for (answers.clear(); answers.isEmpty(); ) {
        offer(request(forged, bytes));
      }
    }
  }

  private void bid(String under) {
    offer(request(under, 100));
  }

  private void offer(FullHttpRequest request) {
    gateway.handle(
        request, () -> "one address", () -> true, it -> answers.add(it.content().toString(UTF_8)));
  }

  private static FullHttpRequest request(String under, int bytes) {
    String bid = "{\"amount\":10000,\"kind\":\"exact\"}";
    var body = Unpooled.wrappedBuffer((bid + " ".repeat(bytes - bid.length())).getBytes(UTF_8));
    var request =
        new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, LOT + "/bids", body);
    request.headers().set("Authorization", "Bearer " + under).set("Idempotency-Key", "k");
    return request;
  }
}
