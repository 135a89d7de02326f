package gavel.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import gavel.gateway.admission.Limits;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.pkitesting.X509Bundle;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;

/** Streams over TLS, and the renewal of a certificate. */
class GatewayTlsTest extends GatewayFixture {
  @Test
  void theStreamWorksOverTls(@TempDir Path folder) throws Exception {
    X509Bundle identity = identity();
    var tls =
        new CertificateFiles(
            Files.writeString(folder.resolve("chain.pem"), identity.getCertificatePEM()),
            Files.writeString(folder.resolve("key.pem"), identity.getPrivateKeyPEM()));
    restart(config(ANY_PORT, tls));
    BlockingStream stream = watching(secureStream(identity), "1");
    owner.change(ScriptedOwner.lot("1", 2));
    expect(stream, "lot 1 v2");
  }

  @Test
  void aSlowReaderOverTlsGetsWholeMessagesOfManyRecords() throws Exception {
    X509Bundle identity = identity();
    SslContext tls = SslContextBuilder.forServer(identity.toKeyManagerFactory()).build();
    restart(config(1, Limits.DEFAULT, () -> tls));
    BlockingStream slow = watching(watching(secureStream(identity), "1"), "2");
    BlockingStream quick = watching(secureStream(identity), "2");
    String title = "x".repeat(31_000);
    int last = 200;
    for (int version = 2; version <= last; version++) {
      owner.change(ScriptedOwner.lot("1", version).setTitle(title));
      owner.change(ScriptedOwner.lot("2", version).setTitle(title));
      expect(quick, "lot 2 v" + version);
    }
    int messages = 0;
    for (int current = 0; current < 2; messages++) {
      JsonNode lot = read(slow);
      assertThat(lot.get("title").asString()).isEqualTo(title);
      current += lot.get("version").asInt() == last ? 1 : 0;
    }
    assertThat(messages).isLessThan(last);
  }

  @ParameterizedTest
  @EnumSource(names = {"JDK", "OPENSSL"})
  void noMessageOvertakesTheRepliesToKeyUpdates(SslProvider provider) throws Exception {
    assumeTrue(provider == SslProvider.JDK || OpenSsl.isAvailable());
    X509Bundle identity = identity();
    SslContext tls =
        SslContextBuilder.forServer(identity.toKeyManagerFactory()).sslProvider(provider).build();
    restart(config(1, Limits.DEFAULT, () -> tls));
    SSLSocket socket = secureSocket(identity);
    var stream = new BlockingStream(socket);
    int unread = 150;
    for (int ping = 0; ping < 1500; ping++) {
      for (int update = 0; update < 20; update++) {
        // In TLS 1.3 this updates the key, and asks the gateway to do the same.
        socket.startHandshake();
      }
      stream.send(json("{'type':'ping','id':1}"));
      if (ping >= unread) {
        expect(stream, "pong");
      }
    }
  }

  @Test
  void aRenewedCertificateServesNewClientsAndLeavesOldOnesAlone(@TempDir Path folder)
      throws Exception {
    X509Bundle old = identity();
    X509Bundle renewed = identity();
    Path chain = Files.writeString(folder.resolve("chain.pem"), old.getCertificatePEM());
    Path key = Files.writeString(folder.resolve("key.pem"), old.getPrivateKeyPEM());
    var files = new CertificateFiles(chain, key);
    restart(config(1, Limits.DEFAULT, files));
    BlockingStream before = watching(secureStream(old), "1");

    Files.delete(chain);
    files.renew();
    Files.writeString(chain, renewed.getCertificatePEM().substring(0, 200));
    files.renew();
    Files.writeString(chain, renewed.getCertificatePEM());
    files.renew();
    expectNothing(secureStream(old));
    assertThatThrownBy(() -> new CertificateFiles(chain, key))
        .hasMessageContaining("is the key this certificate's?");
    Files.writeString(key, renewed.getPrivateKeyPEM().replace("PRIVATE", "RSA PRIVATE"));
    assertThatThrownBy(() -> new CertificateFiles(chain, key)).hasMessageContaining("PKCS#8");

    Files.writeString(key, renewed.getPrivateKeyPEM());
    files.renew();
    expectNothing(secureStream(renewed));
    owner.change(ScriptedOwner.lot("1", 2));
    expect(before, "lot 1 v2");
  }
}
