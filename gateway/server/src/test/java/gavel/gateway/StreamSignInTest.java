package gavel.gateway;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import gavel.gateway.auth.IdentityProvider;
import gavel.gateway.auth.Role;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StreamSignInTest extends GatewayFixture {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'type':'auth','token':'TOKEN','id':2}",
        "{'type':'auth','bearer':'TOKEN'}",
        "{'type':'auth','token':'TOKEN',}",
        "{'type':'auth','tok",
        "{type:'join',sale:'s',token:'TOKEN'}",
        "{'type':'join','sale':'s','token':'TOKEN','follow':['']}"
      })
  void aMalformedSignInEndsTheLastOne(String message) throws Exception {
    String next = TOKENS.issue("h", "b", Role.BIDDER, Duration.ofHours(1));
    BlockingStream stream = bidder("a");
    stream.send(json(message).replace("TOKEN", next));
    expect(stream, "invalid");
    stream.send(bid("1", 20));
    expect(stream, "unauthorized 1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'type':'watch','sale':'token','lots':1}",
        "{'type':'bid','sale':'coins-and-tokens','lot':'token','amount':NaN}"
      })
  void anotherMalformedMessageEndsNoSignIn(String message) throws Exception {
    BlockingStream stream = bidder("a");
    stream.send(json(message));
    expect(stream, "invalid");
    stream.send(bid("1", 20));
    expect(stream, "receipt 1 v2");
  }

  @Test
  void anotherBiddersUncheckedTokenEndsTheLastOnesNotices() throws Exception {
    var silent = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
    opened.add(silent);
    var provider = IdentityProvider.parse("h,i,a,http://127.0.0.1:" + silent.getLocalPort());
    restart(config(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null, provider));
    var claims = new JWTClaimsSet.Builder().issuer("i").audience("a").subject("b");
    var token = new SignedJWT(new JWSHeader(JWSAlgorithm.ES256), claims.build());
    token.sign(new ECDSASigner(new ECKeyGenerator(Curve.P_256).generate()));

    BlockingStream stream = bidder("a");
    watching(stream, "1");
    stream.send(bid("1", 20));
    expect(stream, "receipt 1 v2");
    time.passForRequests(Duration.ofMillis(500));
    expect(stream, "lot 1 v2");
    stream.send(auth(token.serialize()));
    expect(stream, "keys_unavailable");
    owner.change(ScriptedOwner.lot("1", 3).setLeader("b"));
    time.passForRequests(Duration.ofMillis(500));
    expect(stream, "lot 1 v3");
    expectNothing(stream);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\r\n", "Content-Length: 1\r\n\r\nx"})
  void aTokenInTheHandshakeGetsABidderNoFurtherStream(String rest) throws Exception {
    expectTheLimitOnStreams(rest);
  }
}
