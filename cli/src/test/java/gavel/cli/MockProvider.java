package gavel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;

/** A house's identity provider, with one key at a time. */
final class MockProvider implements AutoCloseable {
  private static final String ISSUER = "https://id.example";

  final AtomicInteger failedFetches = new AtomicInteger();
  volatile boolean down;

  private final HttpServer server;
  private volatile RSAKey key = newKey();

  MockProvider() throws IOException, JOSEException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/keys",
        exchange -> {
          try (exchange) {
            if (down) {
              failedFetches.incrementAndGet();
            } else {
              exchange.sendResponseHeaders(200, 0);
              exchange.getResponseBody().write(new JWKSet(key).toString().getBytes(UTF_8));
            }
          }
        });
    server.start();
  }

  private static RSAKey newKey() throws JOSEException {
    return new RSAKeyGenerator(2048).keyID(UUID.randomUUID().toString()).generate();
  }

  /** The value of {@code --identity-provider}. */
  String option(String house) {
    return "%s,%s,gavel,http://127.0.0.1:%d/keys,staff=yes"
        .formatted(house, ISSUER, server.getAddress().getPort());
  }

  void rotate() throws JOSEException {
    key = newKey();
  }

  String token(String name, String role) throws JOSEException {
    long now = Instant.now().getEpochSecond();
    var claims =
        new JWTClaimsSet.Builder()
            .issuer(ISSUER)
            .audience("gavel")
            .subject(name)
            .claim("gavel_role", role)
            .claim("iat", now)
            .claim("exp", now + 3600);
    var header = new JWSHeader.Builder(JWSAlgorithm.RS256).keyID(key.getKeyID());
    var jwt = new SignedJWT(header.build(), claims.build());
    jwt.sign(new RSASSASigner(key));
    return jwt.serialize();
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
