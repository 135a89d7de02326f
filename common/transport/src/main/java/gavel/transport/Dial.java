package gavel.transport;

import gavel.ports.Deadlines;
import gavel.ports.Link;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds a new link its connection, by trying a host's addresses in turn. */
final class Dial {
  /** All that an address gets while others remain, so that a silent one leaves them time. */
  private static final int TURN_MILLIS = Deadlines.CONNECT / 2;

  /** A virtual thread would wait for a carrier behind a starting ledger's calls to its archive. */
  private static final Executor THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("dial-", 0).daemon().factory());

  private interface Blocking {
    void run() throws IOException;
  }

  private final NettyNetwork network;
  private final NettyLoop loop;
  private final NettyLink link;
  private final Predicate<InetAddress> plaintext;
  private final Queue<InetSocketAddress> untried = new ArrayDeque<>();

  Dial(NettyNetwork network, NettyLink link, Predicate<InetAddress> plaintext) {
    this.network = network;
    this.loop = network.loop();
    this.link = link;
    this.plaintext = plaintext;
  }

  void start(String address) {
    offLoop(
        () -> {
          untried.addAll(NettyNetwork.resolve(address));
          tryNext();
        });
  }

  private void tryNext() throws IOException {
    InetSocketAddress target = untried.remove();
    connect(target, plaintext.test(target.getAddress()) ? null : Tls.dialer());
  }

  /** Looking up a name and loading BoringSSL both block. */
  private void offLoop(Blocking step) {
    THREADS.execute(
        () -> {
          try {
            step.run();
          } catch (IOException | IllegalArgumentException e) {
            loop.execute(() -> link.abandon(e.toString()));
          } catch (LinkageError e) {
            loop.fail(e);
          }
        });
  }

  private void connect(InetSocketAddress target, @Nullable SslContext tls) {
    loop.execute(
        () -> {
          if (!network.wants(link)) {
            link.close();
            return;
          }
          new Bootstrap()
              .group(loop.eventLoop())
              .channelFactory(Sockets.clients(loop.eventLoop()))
              .option(ChannelOption.TCP_NODELAY, true)
              .option(
                  ChannelOption.CONNECT_TIMEOUT_MILLIS,
                  untried.isEmpty() ? Deadlines.CONNECT : TURN_MILLIS)
              .handler(NettyNetwork.initializer(channel -> attach(channel, target, tls)))
              .connect(target)
              .addListener(
                  connected -> {
                    if (!connected.isSuccess()) {
                      loop.execute(untried.isEmpty() ? link::close : () -> offLoop(this::tryNext));
                    }
                  });
        });
  }

  private void attach(SocketChannel channel, InetSocketAddress target, @Nullable SslContext tls) {
    if (tls == null && network.self().role() == Link.Role.TOOL) {
      channel.pipeline().addLast(new ForwardedPort(target));
    }
    DelayedLinks.addTo(channel, target.getPort());
    link.attach(channel, tls);
  }

  /**
   * An operator may forward a port on loopback to a node that expects TLS. If that hangs up without
   * a frame, the link hears nothing of it and gets an encrypted connection.
   */
  private final class ForwardedPort extends ChannelInboundHandlerAdapter {
    private static final byte TLS_ALERT = 21;

    private final InetSocketAddress target;

    ForwardedPort(InetSocketAddress target) {
      this.target = target;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ByteBuf bytes = (ByteBuf) message;
      if (bytes.getByte(bytes.readerIndex()) == TLS_ALERT) {
        bytes.release();
        context.close();
      } else {
        context.pipeline().remove(this);
        context.fireChannelRead(bytes);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      context.close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      if (network.wants(link)) {
        offLoop(() -> connect(target, Tls.dialer()));
      }
    }
  }
}
