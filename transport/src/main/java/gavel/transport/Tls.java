package gavel.transport;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.jspecify.annotations.Nullable;

/**
 * TLS with nothing to configure. A listener makes up a key when it starts, and a dialer accepts any
 * certificate, because the {@link Handshake} that follows ties it to the cluster secret.
 */
final class Tls {
  private static @Nullable SslContext dialer;

  private Tls() {}

  /** Loads BoringSSL the first time, so call it off the loop. */
  static synchronized SslContext dialer() throws IOException {
    if (dialer == null) {
      dialer =
          build(SslContextBuilder.forClient().trustManager(InsecureTrustManagerFactory.INSTANCE));
    }
    return dialer;
  }

  @SuppressWarnings("JavaUtilDate") // The certificate builder takes nothing newer.
  static SslContext listener() throws IOException {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(256);
      KeyPair keys = generator.generateKeyPair();
      X500Name name = new X500Name("CN=gavel");
      Date from = Date.from(Instant.EPOCH);
      Date until = Date.from(Instant.parse("9999-12-31T23:59:59Z"));
      var signed =
          new JcaX509v3CertificateBuilder(name, BigInteger.ONE, from, until, name, keys.getPublic())
              .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate()));
      return build(
          SslContextBuilder.forServer(
              keys.getPrivate(), new JcaX509CertificateConverter().getCertificate(signed)));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("Cannot make a TLS certificate", e);
    }
  }

  private static SslContext build(SslContextBuilder builder) throws IOException {
    return builder
        .sslProvider(SslProvider.OPENSSL)
        .protocols("TLSv1.3")
        .endpointIdentificationAlgorithm(null)
        .build();
  }
}
