package gavel.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import gavel.gateway.admission.Limits;
import gavel.gateway.admission.RollCall;
import gavel.gateway.auth.IdentityProvider;
import gavel.gateway.auth.Role;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FullGatewayTest extends GatewayFixture {
  @ParameterizedTest
  @CsvSource({"100, 200", "101, 400"})
  void aConnectionHoldsOnlySoManyHeaders(int lines, String status) throws IOException {
    Socket socket = socket();
    String request = "GET /healthz HTTP/1.1\r\n" + "a:b\r\n".repeat(lines) + "\r\n";
    socket.getOutputStream().write(request.getBytes(UTF_8));
    assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8)).endsWith(status);
  }

  @Test
  void onlySoManyBytesOfBidsWaitForAProvidersKeys() throws Exception {
    var silent = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
    opened.add(silent);
    var provider = IdentityProvider.parse("h,i,a,http://127.0.0.1:" + silent.getLocalPort());
    restart(config(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null, provider));
    var claims = new JWTClaimsSet.Builder().issuer("i").audience("a").subject("a");
    var token = new SignedJWT(new JWSHeader(JWSAlgorithm.ES256), claims.build());
    token.sign(new ECDSASigner(new ECKeyGenerator(Curve.P_256).generate()));
    BlockingStream stream = stream();
    stream.send(auth(token.serialize()));
    expect(stream, "keys_unavailable");
    // The test's clock stands still, so no wait ends.
    sendInBackground(stream, Collections.nCopies(300, bid("1", 20) + " ".repeat(15_000)));
    assertThat(read(stream).path("detail").asString()).contains("too many bids are waiting");
  }

  @Test
  void aCrowdOfStrangersIsAnsweredInFullThoughItQueues() throws IOException {
    List<String> pings = Collections.nCopies(3_000, json("{'type':'ping'}"));
    var crowd = new ArrayList<BlockingStream>();
    while (crowd.size() < 20) {
      crowd.add(stream());
    }
    crowd.forEach(stream -> sendInBackground(stream, pings));
    BlockingStream bidder = bidder("ann");
    bidder.send(bid("1", 20));
    expect(bidder, "receipt 1 v2");
    for (BlockingStream stream : crowd) {
      for (int i = 0; i < pings.size(); i++) {
        assertThat(read(stream).path("type").asString()).isEqualTo("pong");
      }
    }
  }

  @Test
  void aConnectionThatHasLostItsPlaceIsAnsweredOnce() throws IOException {
    restart(1, Limits.DEFAULT.withCapacity(1, 99, 99));
    Socket idle = socket();
    assertThat(statusOn(idle, "HEAD /v1/gateways HTTP/1.1\r\n\r\n")).isNotEqualTo("503");
    assertThat(statusOn(socket(), clerksRequest())).isEqualTo("200");
    idle.getOutputStream().write("GET /healthz HTTP/1.1\r\n\r\n".getBytes(UTF_8));
    assertThat(new String(idle.getInputStream().readAllBytes(), UTF_8))
        .containsPattern("(?is)HTTP/1.1 200 .*connection: close");
  }

  private static String clerksRequest() {
    String token = TOKENS.issue("h", "cleo", Role.CLERK, Duration.ofHours(1));
    return "GET /v1/me HTTP/1.1\r\nAuthorization: Bearer " + token + "\r\n\r\n";
  }

  private static String statusOn(Socket socket, String request) throws IOException {
    socket.getOutputStream().write(request.getBytes(UTF_8));
    return new String(socket.getInputStream().readNBytes(12), UTF_8).substring(9);
  }

  @Test
  void aBidderWhoSharesTheStrangersAddressSignsInAsAGuestAndTakesAPlace() throws IOException {
    restart(1, Limits.DEFAULT.withCapacity(1, 99, 99));
    BlockingStream stranger = watching(stream(), "1");
    BlockingStream bidder = watching(bidder("ann"), "1");
    assertThatThrownBy(() -> read(stranger)).isInstanceOf(IOException.class);
    time.passForStreams(RollCall.LENGTH);
    expectNothing(bidder);
  }

  @Test
  void aBrowsersHandshakeThatBearsATokenGetsInThoughStrangersFillTheGuestsPlacesToo()
      throws IOException {
    restart(1, Limits.DEFAULT.withCapacity(1, 99, 99));
    String status;
    do {
      status = statusOn(socket(), handshake("gavel, bearer.forged"));
    } while (status.equals("101"));
    assertThat(status).isEqualTo("503");

    Socket page = socket();
    String token = TOKENS.issue("h", "ann", Role.BIDDER, Duration.ofHours(1));
    assertThat(statusOn(page, handshake("gavel, bearer." + token))).isEqualTo("101");
    var head = new BufferedReader(new InputStreamReader(page.getInputStream(), UTF_8));
    assertThat(head.lines().takeWhile(line -> !line.isEmpty()))
        .contains("sec-websocket-protocol: gavel");
  }

  @Test
  void thePageItselfIsServedWithoutAPlace() throws IOException {
    restart(1, Limits.DEFAULT.withCapacity(1, 99, 99));
    BlockingStream stranger = watching(stream(), "1");
    assertThat(statusOn(socket(), "GET /%761/sales/s HTTP/1.1\r\n\r\n")).isEqualTo("503");

    Socket browser = socket();
    assertThat(statusOn(browser, "GET /sales/s HTTP/1.1\r\n\r\n")).isEqualTo("200");
    assertThat(new String(browser.getInputStream().readAllBytes(), UTF_8))
        .contains("connection: close", "</html>");
    expectNothing(stranger);
  }

  private static String handshake(String protocols) {
    return """
    GET /v1/stream HTTP/1.1\r
    Upgrade: websocket\r
    Connection: Upgrade\r
    Sec-WebSocket-Version: 13\r
    Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
    Sec-WebSocket-Protocol: %s\r
    \r
    """
        .formatted(protocols);
  }

  @Test
  void aPhoneThatReturnsTakesThePlaceOfOneThatHasVanished() throws IOException {
    restart(1, Limits.DEFAULT.withCapacity(2, 99, 99));
    BlockingStream present = watching(bidder("ann"), "1");
    BlockingStream vanished = watching(bidder("bob"), "1");
    BlockingStream returned = watching(bidder("bob"), "1");
    present.awaitPing();
    vanished.awaitPing();
    expectNothing(present);
    time.passForStreams(RollCall.LENGTH);
    assertThatThrownBy(() -> read(vanished)).isInstanceOf(EOFException.class);
    expectNothing(present);
    expectNothing(returned);
  }

  @Test
  void aGuestIsClosedIfEveryoneAnswersTheRollCall() throws IOException {
    restart(1, Limits.DEFAULT.withCapacity(1, 99, 99));
    BlockingStream present = watching(bidder("ann"), "1");
    BlockingStream guest = watching(bidder("bob"), "1");
    present.awaitPing();
    expectNothing(present);
    time.passForStreams(RollCall.LENGTH);
    assertThatThrownBy(() -> read(guest)).isInstanceOf(EOFException.class);
    expectNothing(present);
  }

  @Test
  void staffTakeAStrangersPlaceAndNotABidders() throws IOException {
    restart(1, Limits.DEFAULT.withCapacity(2, 99, 99));
    BlockingStream stranger = watching(stream(), "1");
    BlockingStream bidder = watching(bidder("ann"), "1");
    assertThat(statusOn(socket(), clerksRequest())).isEqualTo("200");
    assertThatThrownBy(() -> read(stranger)).isInstanceOf(IOException.class);
    expectNothing(bidder);
  }
}
