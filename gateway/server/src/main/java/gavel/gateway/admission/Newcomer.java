package gavel.gateway.admission;

import gavel.ports.Deadlines;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The only handler of a connection with TLS, until its lane has time for its handshake. */
public final class Newcomer extends SimpleChannelInboundHandler<ByteBuf> implements Door.Guest {
  /** Linux's number for that state of TCP. */
  private static final int ESTABLISHED = 1;

  /** Twice a browser's hello. Any more of a longer one waits in its socket. */
  private static final int ENOUGH_BYTES = 4 << 10;

  private final InputScheduler scheduler;
  private final Channel channel;
  private final Supplier<Inlet> admit;
  private long cameAt;
  private byte[] hello = {};
  private @Nullable Future<?> silence;

  /** {@code admit} gives the connection its handlers, and returns the first of them. */
  public Newcomer(InputScheduler scheduler, Channel channel, Supplier<Inlet> admit) {
    this.scheduler = scheduler;
    this.channel = channel;
    this.admit = admit;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    // One that says too little is let in last, and then meets the usual time limits.
    silence =
        channel.eventLoop().schedule(() -> queue(false, 0), Deadlines.DOOR, TimeUnit.MILLISECONDS);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    Objects.requireNonNull(silence).cancel(false);
    scheduler.door.forget(this);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
    if (!channel.config().isAutoRead()) {
      // Netty reads a paused socket only once its client has hung up.
      channel.close();
      return;
    }
    int had = hello.length;
    hello = Arrays.copyOf(hello, had + input.readableBytes());
    input.readBytes(hello, had, hello.length - had);
    if (hello.length >= ENOUGH_BYTES || Hellos.isWhole(hello)) {
      Objects.requireNonNull(silence).cancel(false);
      channel.config().setAutoRead(false);
      // The hello may have lain in the listener's queue, or unread by a lane that lags.
      queue(!Hellos.opensAPagesStream(hello), scheduler.socketTimes.apply(channel).quietFor());
    }
  }

  /**
   * Its wait begins only now. A client's own slowness must not look like a jam, which moves ends.
   */
  private void queue(boolean mayBringABid, long unreadMillis) {
    cameAt = scheduler.loop.millis() - unreadMillis;
    scheduler.whenThereIsTimeFor(this, mayBringABid);
  }

  @Override
  public long cameAt() {
    return cameAt;
  }

  @Override
  public void enter() {
    ifOpen(
        () -> {
          if (channel instanceof EpollSocketChannel socket
              && socket.tcpInfo().state() != ESTABLISHED) {
            // It has hung up, and the lane has yet to hear so.
            channel.close();
          } else {
            channel.pipeline().remove(this);
            admit.get().greet(Unpooled.wrappedBuffer(hello), scheduler.loop.millis() - cameAt);
          }
        });
  }

  /** A reset is one packet, and leaves the gateway no closed socket to keep. */
  @Override
  public void turnAway() {
    ifOpen(
        () -> {
          channel.config().setOption(ChannelOption.SO_LINGER, 0);
          channel.close();
        });
  }

  /** A closed channel stays in line until Netty removes its handlers, in a later task. */
  private void ifOpen(Runnable step) {
    try {
      if (channel.isOpen()) {
        step.run();
      }
    } catch (RuntimeException bug) {
      ConnectionErrors.drop(channel, bug);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    ConnectionErrors.drop(channel, cause);
  }
}
