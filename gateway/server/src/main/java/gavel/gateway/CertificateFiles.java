package gavel.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A PEM certificate chain and its PKCS#8 key, which may be renewed while the gateway runs. */
public final class CertificateFiles implements Supplier<SslContext> {
  private static final Logger log = LoggerFactory.getLogger(CertificateFiles.class);

  /** TLS 1.2 needs two round trips. */
  private static final int HANDSHAKE_ROUNDS = 3;

  private static final Pattern OLDER_KEY = Pattern.compile("BEGIN (RSA|EC) PRIVATE KEY");

  private final Path chain;
  private final Path key;
  private byte[][] seen;
  private volatile SslContext current;

  CertificateFiles(Path chain, Path key) throws IOException {
    this.chain = chain;
    this.key = key;
    seen = read();
    current = build(seen);
  }

  /** Looks at the files once a second, for as long as the process lives. */
  public static CertificateFiles watch(Path chain, Path key) throws IOException {
    var files = new CertificateFiles(chain, key);
    var _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("certificate").daemon().factory())
            .scheduleWithFixedDelay(files::renew, 1, 1, TimeUnit.SECONDS);
    return files;
  }

  @Override
  public SslContext get() {
    return current;
  }

  /** The two files are never replaced in one step, so a pair that does not work is passed over. */
  void renew() {
    byte[][] before = seen;
    seen = new byte[0][];
    try {
      seen = read();
      if (!Arrays.deepEquals(before, seen)) {
        current = build(seen);
        log.atInfo().addKeyValue("file", chain).log("serving a renewed certificate");
      }
    } catch (IOException e) {
      if (!Arrays.deepEquals(before, seen)) {
        log.atWarn().addKeyValue("cause", e).log("keeping the old certificate");
      }
    }
  }

  private byte[][] read() throws IOException {
    return new byte[][] {Files.readAllBytes(chain), Files.readAllBytes(key)};
  }

  private static SslContext build(byte[][] pem) throws IOException {
    if (OLDER_KEY.matcher(new String(pem[1], US_ASCII)).find()) {
      throw new IOException(
          "the TLS key is not in PKCS#8; convert it with 'openssl pkcs8 -topk8 -nocrypt', or give cert-manager 'encoding: PKCS8'");
    }
    try {
      SslContext context =
          Handshakes.build(
              SslContextBuilder.forServer(
                  new ByteArrayInputStream(pem[0]), new ByteArrayInputStream(pem[1])));
      requireHandshake(context);
      return context;
    } catch (IOException | RuntimeException e) {
      throw new IOException("cannot use the TLS certificate and key: " + e.getMessage(), e);
    }
  }

  /** Netty accepts another certificate's key, and then fails every handshake. */
  private static void requireHandshake(SslContext context) throws IOException {
    var server = new EmbeddedChannel();
    var client = new EmbeddedChannel();
    SslHandler handshake =
        SslContextBuilder.forClient()
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .endpointIdentificationAlgorithm(null)
            .build()
            .newHandler(client.alloc());
    server.pipeline().addLast(context.newHandler(server.alloc()));
    client.pipeline().addLast(handshake);
    try {
      for (int round = 0; round < HANDSHAKE_ROUNDS; round++) {
        carry(client, server);
        carry(server, client);
      }
    } catch (RuntimeException e) {
      log.debug("a trial handshake failed", e);
    } finally {
      server.close();
      client.close();
      server.releaseOutbound();
      client.releaseOutbound();
    }
    if (!handshake.handshakeFuture().isSuccess()) {
      throw new IOException("they fail a handshake; is the key this certificate's?");
    }
  }

  private static void carry(EmbeddedChannel from, EmbeddedChannel to) {
    for (Object bytes; (bytes = from.readOutbound()) != null; ) {
      to.writeInbound(bytes);
    }
  }
}
