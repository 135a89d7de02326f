package gavel.gateway;

import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.util.List;
import javax.net.ssl.SSLException;

/** Settings that make a crowd's TLS handshakes cheaper. See journal/admitting-a-crowd.md. */
public final class Handshakes {
  private Handshakes() {}

  public static SslContext build(SslContextBuilder server) throws SSLException {
    return server
        // Clients show no certificate, and reading the JDK's authorities would slow the start.
        .trustManager(List.of())
        // Netty would compress the same certificates afresh for every client.
        .option(
            OpenSslContextOption.CERTIFICATE_COMPRESSION_ALGORITHMS,
            OpenSslCertificateCompressionConfig.newBuilder().build())
        // The lane would run the tasks itself.
        .option(OpenSslContextOption.USE_TASKS, false)
        .build();
  }
}
