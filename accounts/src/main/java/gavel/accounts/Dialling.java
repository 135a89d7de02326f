package gavel.accounts;

import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/** What the posters of one thread share. No host, however slow its name is, holds that thread. */
final class Dialling {
  private static final Executor LOOK_UPS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("look-up-", 1).daemon().factory());

  /** Looks up all the addresses of a host. */
  interface Names {
    InetAddress[] addresses(String host) throws UnknownHostException;
  }

  final EventLoop loop;
  final ConnectionRoom room = new ConnectionRoom();

  private final Names names;
  private final Supplier<List<X509Certificate>> authorities;
  private final Map<String, Future<InetAddress[]>> lookingUp = new HashMap<>();
  private @Nullable Future<SslContext> tls;

  /** For https, {@code authorities} are trusted as well as those that the JDK comes with. */
  Dialling(String thread, Names names, Supplier<List<X509Certificate>> authorities) {
    var factory = new DefaultThreadFactory(thread, /* daemon= */ true);
    loop = new MultiThreadIoEventLoopGroup(1, factory, NioIoHandler.newFactory()).next();
    this.names = names;
    this.authorities = authorities;
  }

  /** Call on the loop. Those who ask for a host meanwhile share one look-up. */
  Future<InetAddress[]> lookUp(String host) {
    Future<InetAddress[]> underWay = lookingUp.get(host);
    if (underWay != null) {
      return underWay;
    }
    Promise<InetAddress[]> found = loop.newPromise();
    lookingUp.put(host, found);
    found.addListener(_ -> lookingUp.remove(host));
    LOOK_UPS.execute(
        () -> {
          try {
            found.trySuccess(names.addresses(host));
          } catch (UnknownHostException | RuntimeException e) {
            found.tryFailure(e);
          }
        });
    return found;
  }

  /** Made on the loop, ahead of the first post, since a restarting node has bids to serve first. */
  synchronized Future<SslContext> tls() {
    if (tls == null) {
      tls = loop.submit(() -> trusting(authorities.get()));
    }
    return tls;
  }

  /** Calls that are under way fail. */
  void close() {
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }

  private static SslContext trusting(List<X509Certificate> authorities)
      throws GeneralSecurityException, SSLException {
    var usual = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    usual.init((KeyStore) null);
    var all = new ArrayList<>(authorities);
    all.addAll(List.of(((X509TrustManager) usual.getTrustManagers()[0]).getAcceptedIssuers()));
    return SslContextBuilder.forClient().trustManager(all).build();
  }
}
