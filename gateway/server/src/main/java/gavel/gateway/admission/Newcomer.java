package gavel.gateway.admission;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;

/** The only handler of a connection with TLS, until its lane has time for it. */
public final class Newcomer extends SimpleChannelInboundHandler<Object> {
  /** Linux's number for that state of TCP. */
  private static final int ESTABLISHED = 1;

  private final InputScheduler scheduler;
  private final Runnable admit;

  public Newcomer(InputScheduler scheduler, Runnable admit) {
    this.scheduler = scheduler;
    this.admit = admit;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    scheduler.whenThereIsTimeFor(context.channel(), () -> enter(context));
  }

  private void enter(ChannelHandlerContext context) {
    if (context.channel() instanceof EpollSocketChannel socket
        && socket.tcpInfo().state() != ESTABLISHED) {
      // It gave up before it was accepted, and the lane has yet to hear so.
      context.close();
      return;
    }
    try {
      context.pipeline().remove(this);
      admit.run();
    } catch (RuntimeException bug) {
      ConnectionErrors.drop(context.channel(), bug);
    }
  }

  /** Netty reads a paused socket only once its client has hung up. */
  @Override
  protected void channelRead0(ChannelHandlerContext context, Object hello) {
    context.close();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    ConnectionErrors.drop(context.channel(), cause);
  }
}
