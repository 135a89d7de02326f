package gavel.load.wire;

import gavel.load.plan.Target;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolConfig.Protocol;
import io.netty.handler.ssl.ApplicationProtocolConfig.SelectedListenerFailureBehavior;
import io.netty.handler.ssl.ApplicationProtocolConfig.SelectorFailureBehavior;
import io.netty.handler.ssl.OpenSslSessionContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Begins the TLS of a reactor's connections. As in a browser, a stream resumes a session only if
 * its own device had that from the same server. Each such pair has a number, its {@code route}.
 */
public final class Handshakes {
  /** As a route: one that has no session, and leaves none. */
  static final int ONCE = -1;

  /**
   * What Chromium offers for a stream, by which a gateway knows one. For a request it offers HTTP/2
   * too, which a balancer might choose, so requests here offer nothing. They are ranked the same.
   */
  private static final ApplicationProtocolConfig HTTP_1 =
      new ApplicationProtocolConfig(
          Protocol.ALPN,
          SelectorFailureBehavior.NO_ADVERTISE,
          SelectedListenerFailureBehavior.ACCEPT,
          "http/1.1");

  private static final int MOST_SESSIONS = 100_000;
  private static final int SESSION_SECONDS = 3_600;

  private record Contexts(SslContext request, SslContext stream, SslContext resuming) {}

  private final @Nullable Contexts contexts;
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(Tls.BUFFER_SIZE);
  private final Map<Integer, Tls> hellos = new HashMap<>();

  Handshakes(Target target) throws IOException {
    contexts =
        target.secure()
            ? new Contexts(
                build(target.tls(), false),
                build(target.tls().applicationProtocolConfig(HTTP_1), false),
                build(target.tls().applicationProtocolConfig(HTTP_1), true))
            : null;
  }

  private static SslContext build(SslContextBuilder builder, boolean resumes) throws IOException {
    SslContext tls =
        builder.sessionCacheSize(MOST_SESSIONS).sessionTimeout(SESSION_SECONDS).build();
    if (tls.sessionContext() instanceof OpenSslSessionContext sessions) {
      sessions.setSessionCacheEnabled(resumes);
    }
    return tls;
  }

  /** TLS for a new connection, if the servers use it. */
  @Nullable Tls begin(InetSocketAddress peer, boolean isStream, int route) {
    Tls prepared = hellos.remove(route);
    if (prepared != null || contexts == null) {
      return prepared;
    }
    SslContext streams = route == ONCE ? contexts.stream : contexts.resuming;
    SslContext context = isStream ? streams : contexts.request;
    // The port serves only to tell sessions apart.
    return new Tls(
        context.newEngine(ByteBufAllocator.DEFAULT, peer.getHostString(), route), buffer);
  }

  /**
   * Makes the keys now for a route's next stream. Real devices make theirs side by side, and one
   * thread that made a crowd's in the same second would read nothing meanwhile.
   */
  public void prepare(InetSocketAddress peer, int route) {
    Tls hello = begin(peer, true, route);
    try {
      if (hello != null) {
        hello.seal(Connection.EMPTY);
        hellos.put(route, hello);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
