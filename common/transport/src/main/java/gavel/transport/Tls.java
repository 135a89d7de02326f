package gavel.transport;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.cert.X509Certificate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * TLS with nothing to configure. A listener makes up a key when it starts, and a dialer accepts any
 * certificate, because the {@link Handshake} that follows ties it to the cluster secret.
 */
final class Tls {
  private static @Nullable SslContext dialer;

  private static @Nullable SslContext listener;

  private Tls() {}

  /** Loads BoringSSL the first time, so call it off the loop. */
  static synchronized SslContext dialer() throws IOException {
    if (dialer == null) {
      dialer =
          build(SslContextBuilder.forClient().trustManager(InsecureTrustManagerFactory.INSTANCE));
    }
    return dialer;
  }

  /** One for the process, so that it can be made before it is needed. */
  static synchronized SslContext listener() throws IOException {
    if (listener == null) {
      listener = newListener();
    }
    return listener;
  }

  private static SslContext newListener() throws IOException {
    try {
      KeyPair keys = Certificates.newKeys();
      X509Certificate own = Certificates.server(keys.getPublic(), List.of("gavel"), keys);
      // It asks for no certificate, but would read all the JDK's authorities if it were given none.
      return build(SslContextBuilder.forServer(keys.getPrivate(), own).trustManager(own));
    } catch (GeneralSecurityException e) {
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
