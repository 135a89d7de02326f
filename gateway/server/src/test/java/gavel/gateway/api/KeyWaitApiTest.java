package gavel.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import gavel.gateway.admission.Limits;
import gavel.gateway.auth.IdentityProvider;
import gavel.gateway.auth.Role;
import gavel.gateway.auth.Tokens;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** HTTP bids under a provider that is slow to give its keys. */
class KeyWaitApiTest extends ApiFixture {
  private final List<String> answers = new ArrayList<>();
  private ServerSocket silent;
  private Tokens trusting;
  private ECKey key;
  private String token;
  private String path = LOT + "/bids";
  private Supplier<Object> sender = () -> "one address";

  @BeforeEach
  void trustASilentProvider() throws Exception {
    silent = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
    trust("h,i");
    key = new ECKeyGenerator(Curve.P_256).generate();
    token = signedBy("i");
  }

  /** Each is a house and an issuer, and asks the silent server for its keys at once. */
  private void trust(String... providers) {
    String rest = ",a,http://127.0.0.1:" + silent.getLocalPort();
    trusting =
        new Tokens(
            SECRETS,
            Stream.of(providers).map(each -> IdentityProvider.parse(each + rest)).toList(),
            () -> Instant.ofEpochMilli(ledger.wallMillis()));
    gateway = gateway(false, trusting);
  }

  private String signedBy(String issuer) throws JOSEException {
    var claims = new JWTClaimsSet.Builder().issuer(issuer).audience("a").subject("a");
    claims.claim("exp", ledger.wallMillis() / 1000 + 3600).claim("profile", "x".repeat(900));
    var jwt = new SignedJWT(new JWSHeader(JWSAlgorithm.ES256), claims.build());
    jwt.sign(new ECDSASigner(key));
    return jwt.serialize();
  }

  @AfterEach
  void stop() throws IOException {
    silent.close();
  }

  @Test
  void bidsBeyondTheRoomAreRefusedAtOnceAndTheRoomComesBack() {
    sender = Object::new;
    int fitting = Api.KEY_WAIT_BYTES / Route.SMALL_BODY;
    for (int round = 0; round < 2; round++) {
      answers.clear();
      offer(fitting + 100, Route.SMALL_BODY);
      assertThat(answers).hasSizeBetween(100, 120);
      ledger.pass(3_000);
      assertThat(answers).hasSize(fitting + 100).allMatch(it -> it.contains("keys_unavailable"));
    }
  }

  @Test
  void aBrowsersBidFromEachOfAFullGatewaysConnectionsMayWait() {
    offer(Limits.DEFAULT.connections(), 100);
    assertThat(answers).isEmpty();
  }

  /** An open bug. No lot in its sale closes while a watermark names a bid that is not routed. */
  @Test
  @Tag("known-limit")
  void aTokenThatMayBeForgedStillHoldsUpCloses() {
    ledger.wantsWatermarks = true;
    timedSale("");
    ledger.pass(1000);
    assertThat(holdsUpCloses()).isFalse();
    offer(1, 100);
    ledger.pass(2000);

    assertThatThrownBy(() -> assertThat(holdsUpCloses()).isFalse())
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void bidsInManySalesHoldUpNoOther() {
    ledger.wantsWatermarks = true;
    timedSale("");
    for (int sale = 0; sale < 40; sale++) {
      path = "/v1/sales/invented" + sale + "/lots/1/bids";
      offer(1, 100);
    }
    ledger.pass(1000);
    assertThat(answers).isEmpty();
    assertThat(ledger.watermark.hasLocating()).isFalse();
  }

  @Test
  void aLongFileOfBidsIsReadWhileTheClockIsInDoubt() {
    String clerk = trusting.issue("h", "kit", Role.CLERK, Duration.ofHours(1));
    var head =
        new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/v1/sales/s/bids/import");
    head.headers().set("Authorization", "Bearer " + clerk).set("Idempotency-Key", "k");
    trusting.setClockDoubt(() -> Duration.ofHours(2).toMillis());

    assertThatThrownBy(() -> trusting.verify(clerk)).hasMessageContaining("jumped");
    assertThatCode(() -> gateway.requireFit(head, Route.SMALL_BODY + 1)).doesNotThrowAnyException();
  }

  /** The longer jump puts the token itself in doubt. */
  @ParameterizedTest
  @ValueSource(longs = {30_000, 7_200_000})
  void aClerksPipelinedBidKeepsItsSaleOpenThoughTheClockWasInDoubt(long jump) {
    ledger.wantsWatermarks = true;
    timedSale("");
    var bid = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, path);
    String clerk = trusting.issue("h", "kit", Role.CLERK, Duration.ofHours(1));
    bid.headers().set("Authorization", "Bearer " + clerk).set("Idempotency-Key", "k");
    trusting.setClockDoubt(() -> jump);
    assertThat(gateway.holdIfBid(bid, List.of(bid))).isNotNull();
    ledger.pass(1500);
    trusting.setClockDoubt(() -> 0);
    ledger.pass(1500);

    assertThat(ledger.watermark.getKeptOpenCount()).isOne();
  }

  /** An open bug. The lane asks for no time back, so the lot closes before any retry. */
  @Test
  @Tag("known-limit")
  void aBidWhoseProviderIsDownIsStillRefusedWithNoTimeBack() {
    ledger.wantsWatermarks = true;
    timedSale("");
    offer(1, 100);
    ledger.pass(3000);

    assertThat(answers).singleElement().asString().contains("keys_unavailable");
    assertThat(ledger.watermark.getLane()).isNotZero();
    assertThatThrownBy(() -> assertThat(ledger.watermark.getSalesList()).isNotEmpty())
        .isInstanceOf(AssertionError.class);
  }

  @ParameterizedTest
  @CsvSource({"h, 0, 1", "h, 1000, 1", "rival, 0, 0", "forged, 0, 0"})
  void aTrueTokenThatTheClockKeptOutEarnsItsOwnSaleTime(String house, int crowd, int moved) {
    ledger.wantsWatermarks = true;
    timedSale("");
    sender = Object::new;
    String timely = path;
    path = "/v1/sales/crowded/lots/1/bids";
    // They share a room with Gavel's own tokens, and not with a provider's.
    token = trusting.issue("h", "crowd", Role.BIDDER, Duration.ofHours(1));
    String bidder = trusting.issue(house, "ada", Role.BIDDER, Duration.ofHours(1));
    String own = trusting.issue("h", "eve", Role.BIDDER, Duration.ofHours(1));
    trusting.setClockDoubt(() -> 7_200_000);
    offer(crowd, Route.SMALL_BODY);
    path = timely;
    token = house.equals("forged") ? signedAs(own, bidder) : bidder;
    answers.clear();
    offer(1, Route.SMALL_BODY);
    assertThat(answers).as("refused at once, for want of room").hasSize(crowd == 0 ? 0 : 1);
    ledger.pass(crowd == 0 ? 3000 : 500);

    assertThat(answers).singleElement().asString().contains("keys_unavailable");
    assertThat(ledger.watermark.getKeptOpenCount()).isEqualTo(moved);
  }

  private static String signedAs(String token, String other) {
    return token.substring(0, token.lastIndexOf('.')) + other.substring(other.lastIndexOf('.'));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void closesAwaitASlowFetchAndEndsMoveOnlyIfItBringsANewKey(boolean isNew) throws Exception {
    ledger.wantsWatermarks = true;
    timedSale("");
    offer(1, 100);
    ledger.pass(4000);
    assertThat(answers).singleElement().asString().contains("keys_unavailable");
    assertThat(holdsUpCloses()).isTrue();
    assertThat(ledger.watermark.getKeptOpenCount()).isZero();

    String keys = new JWKSet(isNew ? List.of(key) : List.of()).toString();
    try (Socket fetch = silent.accept()) {
      String head = "HTTP/1.1 200 OK\r\nContent-Length: " + keys.length() + "\r\n\r\n";
      fetch.getOutputStream().write((head + keys).getBytes(UTF_8));
      KeyFetches.awaitAll();
    }
    ledger.pass(500);
    assertThat(holdsUpCloses()).isFalse();
    assertThat(ledger.watermark.getKeptOpenCount()).isEqualTo(isNew ? 1 : 0);
  }

  @Test
  void forgersLeaveRoomForABidFromAnotherAddress() {
    for (int address = 0; address < 3; address++) {
      Object forger = address;
      sender = () -> forger;
      offer(Api.KEY_WAIT_BYTES / Route.SMALL_BODY, Route.SMALL_BODY);
      offer(100, 100);
    }
    answers.clear();
    sender = Object::new;
    offer(10, 100);
    assertThat(answers).isEmpty();
  }

  @Test
  void forgersWithManyAddressesLeaveRoomForAnotherHousesBids() throws JOSEException {
    trust("h,i", "other,j");
    sender = Object::new;
    offer(Api.KEY_WAIT_BYTES / Route.SMALL_BODY, Route.SMALL_BODY);
    offer(200, 100);
    answers.clear();
    offer(1, 100);
    assertThat(answers).hasSize(1);

    token = signedBy("j");
    offer(1_000, 100);
    assertThat(answers).hasSize(1);
  }

  private void offer(int bids, int bodyBytes) {
    for (int bid = 0; bid < bids; bid++) {
      var body = Unpooled.wrappedBuffer(new byte[bodyBytes]);
      var request = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, path, body);
      request.headers().set("Authorization", "Bearer " + token);
      for (int line = 0; line < 20; line++) {
        request.headers().add("Some-Header", "x".repeat(40));
      }
      gateway.handle(
          request, sender, () -> true, answer -> answers.add(answer.content().toString(UTF_8)));
      request.release();
    }
  }
}
