package gavel.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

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
import gavel.gateway.admission.Limits;
import gavel.gateway.auth.IdentityProvider;
import gavel.gateway.config.Balancer;
import gavel.gateway.config.GatewayConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A stream stays signed in only for as long as its token would still be accepted. */
class StreamKeyTest extends GatewayFixture {
  private volatile JWKSet published = new JWKSet();

  @Test
  void aWithdrawnKeyStopsWorkingOnAStreamThatSignedInUnderIt() throws Exception {
    ECKey leaked = newKey("leaked");
    published = new JWKSet(leaked);
    trustProvider();
    String token = signed(leaked);
    BlockingStream stream = stream();
    while (!answerTo(stream, auth(token)).equals("pong")) {
      expect(stream, "pong");
    }
    stream.send(bid("1", 20));
    expect(stream, "receipt 1 v2");

    published = new JWKSet(newKey("new"));
    time.passForStreams(Duration.ofMinutes(11));
    // A second stream shows when the gateway has learnt of the withdrawal.
    BlockingStream fresh = stream();
    String answer = answerTo(fresh, auth(signed(leaked)));
    while (!answer.equals("unauthorized")) {
      if (!answer.equals("pong")) {
        expect(fresh, "pong");
      }
      answer = answerTo(fresh, auth(signed(leaked)));
    }
    stream.send(bid("2", 30));
    assertThat(next(stream)).isEqualTo("unauthorized 2");
  }

  private static String answerTo(BlockingStream stream, String message) throws IOException {
    stream.send(message, json("{'type':'ping'}"));
    return next(stream);
  }

  private static ECKey newKey(String id) throws JOSEException {
    return new ECKeyGenerator(Curve.P_256).keyID(id).generate();
  }

  private String signed(ECKey key) throws JOSEException {
    var claims =
        new JWTClaimsSet.Builder()
            .issuer("https://id.example")
            .audience("gavel")
            .subject("a")
            .claim("exp", time.now().plus(Duration.ofDays(365)).getEpochSecond());
    var header = new JWSHeader.Builder(JWSAlgorithm.ES256).keyID(key.getKeyID());
    var jwt = new SignedJWT(header.build(), claims.build());
    jwt.sign(new ECDSASigner(key));
    return jwt.serialize();
  }

  private void trustProvider() throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(published.toString().getBytes(UTF_8));
          exchange.close();
        });
    server.start();
    opened.add(() -> server.stop(0));
    String keys = "http://127.0.0.1:" + server.getAddress().getPort();
    GatewayConfig usual = config(1, Limits.DEFAULT, null);
    restart(
        new GatewayConfig(
            usual.name(),
            "",
            "",
            "",
            usual.listen(),
            usual.ledgers(),
            usual.clusterSecrets(),
            usual.pinnedCluster(),
            usual.tokenSecrets(),
            List.of(IdentityProvider.parse("h,https://id.example,gavel," + keys)),
            List.of(),
            1,
            null,
            true,
            false,
            List.of(),
            usual.limits(),
            Balancer.NONE,
            null));
  }
}
