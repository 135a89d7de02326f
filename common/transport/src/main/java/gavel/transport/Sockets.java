package gavel.transport;

import io.netty.channel.ChannelFactory;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.Ticker;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Event loops and the channels that go with them: epoll on Linux, NIO elsewhere. */
public final class Sockets {
  private Sockets() {}

  /** A group of event loops whose threads are named after {@code name}. */
  public static EventLoopGroup loops(String name, int count) {
    return new MultiThreadIoEventLoopGroup(count, new DefaultThreadFactory(name), io());
  }

  /** Loops whose timers follow a test's clock. A loop sees that it has moved when it next wakes. */
  public static EventLoopGroup loops(String name, int count, MockTicker clock) {
    return new MultiThreadIoEventLoopGroup(count, new DefaultThreadFactory(name), io()) {
      @Override
      protected IoEventLoop newChild(Executor executor, IoHandlerFactory io, Object... unused) {
        return new SingleThreadIoEventLoop(this, executor, io) {
          @Override
          public Ticker ticker() {
            return clock;
          }

          // Even a quiet period of zero ends only once time has passed.
          @Override
          protected boolean confirmShutdown() {
            if (isShuttingDown()) {
              clock.advance(1, TimeUnit.NANOSECONDS);
            }
            return super.confirmShutdown();
          }

          // Netty passes the system's time here, whatever the ticker.
          @Override
          protected long delayNanos(long systemNanos) {
            return super.delayNanos(clock.nanoTime());
          }
        };
      }
    };
  }

  /** For {@code Bootstrap.channelFactory}. */
  public static ChannelFactory<SocketChannel> clients(EventLoopGroup loops) {
    return isEpoll(loops) ? EpollSocketChannel::new : NioSocketChannel::new;
  }

  /** For {@code ServerBootstrap.channelFactory}. */
  public static ChannelFactory<ServerSocketChannel> servers(EventLoopGroup loops) {
    return isEpoll(loops) ? EpollServerSocketChannel::new : NioServerSocketChannel::new;
  }

  private static IoHandlerFactory io() {
    return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  private static boolean isEpoll(EventLoopGroup loops) {
    return ((IoEventLoopGroup) loops).isIoType(EpollIoHandler.class);
  }
}
