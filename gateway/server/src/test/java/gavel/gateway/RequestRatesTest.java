package gavel.gateway;

import static gavel.gateway.GatewayFixture.TOKENS;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.admission.Client;
import gavel.gateway.admission.RequestRates;
import gavel.gateway.admission.TokenBucket;
import gavel.gateway.auth.Role;
import gavel.gateway.config.Balancer;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Addresses here are only values: nothing is sent. */
class RequestRatesTest {
  private static final long SECOND = 1_000_000_000;
  private static final String PUBLIC = "203.0.113.1";

  private final RequestRates rates = new RequestRates(100);

  @Test
  void aFloodGetsItsBurstAndThenItsRate() {
    TokenBucket flood = of(new DefaultHttpHeaders(), PUBLIC);
    assertThat(admitted(flood, 0)).isEqualTo(201);
    assertThat(admitted(flood, SECOND)).isEqualTo(100);
    RequestRates.chargeAnswer(flood, 40 * (16 << 10), SECOND);
    assertThat(admitted(flood, 2 * SECOND)).isEqualTo(60);
  }

  @Test
  void aTokenIsJudgedByWhomItNamesWhereverItComesFrom() {
    TokenBucket ann = of(signedIn("h", "ann", Role.BIDDER, 1), PUBLIC);
    assertThat(of(signedIn("h", "ann", Role.BIDDER, 2), "203.0.113.2")).isSameAs(ann);
    assertThat(of(signedIn("h", "bob", Role.BIDDER, 1), PUBLIC)).isNotSameAs(ann);
    assertThat(of(signedIn("rival", "ann", Role.BIDDER, 1), PUBLIC)).isNotSameAs(ann);
    assertThat(of(new DefaultHttpHeaders(), PUBLIC)).isNotSameAs(ann);
    assertThat(admitted(of(signedIn("h", "ann", Role.CLERK, 1), PUBLIC), 0)).isEqualTo(1_001);
  }

  @Test
  void aBadTokenCountsAgainstItsAddress() {
    assertThat(of(new DefaultHttpHeaders().add("Authorization", "Bearer made-up"), PUBLIC))
        .isSameAs(of(new DefaultHttpHeaders(), PUBLIC));
  }

  @ParameterizedTest(name = "{0} forwarding for {1} counts as {2}")
  @CsvSource({
    "10.0.0.1,      198.51.100.7,             198.51.100.7",
    "127.0.0.1,     '192.0.2.9, 198.51.100.7', 198.51.100.7",
    "fd00::1,       2001:db8::7,              2001:db8::8",
    "10.0.0.1,      ::ffff:198.51.100.7,      198.51.100.7",
    "10.0.0.1,      198.51.100.7:50123,       198.51.100.7",
    "10.0.0.1,      [2001:db8::7]:50123,      2001:db8::8",
    "100.64.0.1,    198.51.100.7,             198.51.100.7",
    "10.0.0.1,      '192.0.2.9, 10.0.0.2',    10.0.0.2",
    "10.0.0.2,      198.51.100.7,             10.0.0.2",
    "10.0.0.1,      unknown,                  10.0.0.1",
    "10.0.0.1,      '',                       10.0.0.1",
    "203.0.113.1,   198.51.100.7,             203.0.113.1",
  })
  void onlyANamedPeerCanSpeakForAnother(String peer, String forwarded, String client) {
    HttpHeaders headers = new DefaultHttpHeaders().add("X-Forwarded-For", forwarded);
    List<String> named = List.of("10.0.0.1", "127.0.0.1", "fd00::1", "100.64.0.1");
    new RemoteEnd(Balancer.drainingFor(Duration.ZERO).at(named), new InetSocketAddress(peer, 1))
        .vouchFor(headers);
    assertThat(of(headers, peer))
        .isSameAs(of(new DefaultHttpHeaders(), client))
        .isNotSameAs(of(new DefaultHttpHeaders(), "2001:db8:0:1::7"));
  }

  @ParameterizedTest
  @CsvSource({
    "'198.51.100.7,192.0.2.1',            198.51.100.7",
    "'192.0.2.9, 198.51.100.7,192.0.2.1', 198.51.100.7",
    "'192.0.2.1, 198.51.100.7',           198.51.100.7",
    "'192.0.2.9, unknown, 192.0.2.1',     203.0.113.1",
  })
  void theProxiesThatAnOperatorNamesArePassedOver(String forwarded, String client) {
    HttpHeaders headers = new DefaultHttpHeaders().add("X-Forwarded-For", forwarded);
    Balancer named = Balancer.NONE.at(List.of("203.0.113.0/24", "192.0.2.1"));
    new RemoteEnd(named, new InetSocketAddress("203.0.113.1", 1)).vouchFor(headers);
    assertThat(of(headers, "203.0.113.1")).isSameAs(of(new DefaultHttpHeaders(), client));
  }

  @Test
  void byDefaultNotEvenAPrivatePeerIsBelieved() {
    HttpHeaders headers = new DefaultHttpHeaders().add("X-Forwarded-For", "198.51.100.7");
    new RemoteEnd(Balancer.drainingFor(Duration.ZERO), new InetSocketAddress("10.0.0.1", 1))
        .vouchFor(headers);
    assertThat(of(headers, "10.0.0.1")).isSameAs(of(new DefaultHttpHeaders(), "10.0.0.1"));
  }

  @Test
  void aCrowdPushesOutTheQuietButNotAFlood() {
    HttpHeaders none = new DefaultHttpHeaders();
    TokenBucket quiet = of(none, "203.0.113.2");
    TokenBucket flood = of(none, PUBLIC);
    for (int i = 0; i < RequestRates.REMEMBERED_CLIENTS; i++) {
      of(none, "2001:db8:" + Integer.toHexString(i) + "::1");
      assertThat(of(none, PUBLIC)).isSameAs(flood);
    }
    assertThat(of(none, "203.0.113.2")).isNotSameAs(quiet);
  }

  private TokenBucket of(HttpHeaders headers, String peer) {
    return rates.of(Client.of(headers, InetAddress.ofLiteral(peer), TOKENS), 0);
  }

  private static HttpHeaders signedIn(String house, String name, Role role, int hours) {
    String token = TOKENS.issue(house, name, role, Duration.ofHours(hours));
    return new DefaultHttpHeaders().add("Authorization", "Bearer " + token);
  }

  private static int admitted(TokenBucket bucket, long now) {
    int admitted = 0;
    for (int i = 0; i < 5_000; i++) {
      admitted += RequestRates.admit(bucket, now) ? 1 : 0;
    }
    return admitted;
  }
}
