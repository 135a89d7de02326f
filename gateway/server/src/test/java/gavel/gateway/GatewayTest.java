package gavel.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import gavel.gateway.auth.IdentityProvider;
import gavel.protocol.directory.Answer;
import gavel.protocol.wire.Watermark;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The server around the routes and the stream: starting, framing HTTP, metrics and keys. */
class GatewayTest extends GatewayFixture {

  @Test
  void pipelinedRequestsAreAnsweredInOrderThoughTheFirstIsSlowest() throws IOException {
    String answers =
        exchange(
            "GET /v1/sales/s/lots/1 HTTP/1.1\r\n\r\nGET /v1/nothing HTTP/1.1\r\n\r\n"
                + "GET /v1/stream HTTP/1.1\r\n\r\n"
                + LAST);
    assertThat(statuses(answers)).containsExactly("200", "404", "400");
    assertThat(answers).contains("only a WebSocket handshake");
  }

  @Test
  void whatIsNotHttpGetsAProblem() throws IOException {
    assertThat(exchange("hello\r\n\r\n")).contains(" 400 ").contains("\"code\":\"invalid\"");
  }

  @Test
  void metricsCountStreamsAndBids() throws IOException {
    BlockingStream stream = bidder("a");
    stream.send(bid("1", 20));
    expect(stream, "receipt 1 v2");
    assertThat(exchange(LAST.replace("healthz", "metrics")))
        .contains("gavel_gateway_streams 1.0")
        .contains("gavel_gateway_stream_bid_seconds_count{status=\"201\"} 1");
  }

  @Test
  void aTokenThatCannotYetBeCheckedDelaysAStreamsBidsAndLosesNoNotice() throws Exception {
    var silent = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
    opened.add(silent);
    var provider = IdentityProvider.parse("h,i,a,http://127.0.0.1:" + silent.getLocalPort());
    restart(config(ANY_PORT, null, provider));
    var claims = new JWTClaimsSet.Builder().issuer("i").audience("a").subject("a");
    var renewed = new SignedJWT(new JWSHeader(JWSAlgorithm.ES256), claims.build());
    renewed.sign(new ECDSASigner(new ECKeyGenerator(Curve.P_256).generate()));

    BlockingStream stream = bidder("a");
    stream.send(bid("1", 20));
    expect(stream, "receipt 1 v2");
    stream.send(auth(renewed.serialize()), bid("1", 30));
    expect(stream, "keys_unavailable");
    expectNothing(stream);
    time.passForRequests(Duration.ofSeconds(3));
    expect(stream, "keys_unavailable 1");
    owner.change(ScriptedOwner.lot("1", 3).setLeader("b"));
    expect(stream, "outbid 1 v3");
  }

  @Test
  void bidsWaitForTheKeysThatCanCheckTheirToken() throws Exception {
    var keys = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
    opened.add(keys);
    var provider = IdentityProvider.parse("h,i,a,http://127.0.0.1:" + keys.getLocalPort());
    restart(config(ANY_PORT, null, provider));
    var key = new ECKeyGenerator(Curve.P_256).generate();
    var claims = new JWTClaimsSet.Builder().issuer("i").audience("a").subject("a");
    claims.claim("exp", time.now().getEpochSecond() + 3600);
    var token = new SignedJWT(new JWSHeader(JWSAlgorithm.ES256), claims.build());
    token.sign(new ECDSASigner(key));

    Socket http = socket();
    String request = httpBid("a").replaceFirst("Bearer .*", "Bearer " + token.serialize());
    http.getOutputStream().write((request + LAST).getBytes(UTF_8));
    BlockingStream stream = stream();
    stream.send(auth(token.serialize()), bid("2", 30));
    expect(stream, "keys_unavailable");
    expectNothing(stream);
    try (Socket fetch = keys.accept()) {
      String answer = "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n" + new JWKSet(key);
      fetch.getOutputStream().write(answer.getBytes(UTF_8));
      fetch.shutdownOutput();
      expect(stream, "receipt 2 v2");
    }
    assertThat(statuses(new String(http.getInputStream().readAllBytes(), UTF_8)))
        .containsExactly("201", "200");
  }

  @Test
  void aPipelinedBidIsDatedWhenItWasRead() throws Exception {
    watching(stream(), "1");
    owner.hold();
    Socket socket = socket();
    socket.getOutputStream().write((httpBid("a") + httpBid("b") + LAST).getBytes(UTF_8));
    owner.heldRequests.acquire();
    time.passForRequests(Duration.ofMillis(400));
    owner.resume();

    assertThat(statuses(new String(socket.getInputStream().readAllBytes(), UTF_8))).hasSize(3);
    assertThat(owner.readTimes).hasSize(2);
    assertThat(owner.readTimes.getLast()).isEqualTo(owner.readTimes.getFirst());
  }

  @Test
  void aGatewayWhoseProvidersIdsHaveChangedDoesNotStart() throws Exception {
    var silent = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
    opened.add(silent);
    long running = owner.watermark().getLane();
    owner.idsAnswer = Answer.newBuilder().setIdsConflict("the ids differ").build();
    var provider = IdentityProvider.parse("h,i,a,http://127.0.0.1:" + silent.getLocalPort());
    assertThatThrownBy(() -> Gateway.start(config(ANY_PORT, null, provider)))
        .isInstanceOf(IOException.class)
        .hasMessage("the ids differ");
    assertThat(owner.watermarks)
        .filteredOn(watermark -> watermark.getLane() != running)
        .isNotEmpty()
        .allMatch(Watermark::getStarting);
  }

  @Test
  void aBusyPortIsNamed() {
    assertThatThrownBy(() -> Gateway.start(config(gateway.address(), null)))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("cannot listen on")
        .hasMessageContaining(":" + gateway.address().getPort());
  }
}
