package gavel.gateway;

import gavel.gateway.input.Turnstile;
import gavel.gateway.stream.ConnectionErrors;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;

/** The only handler of a connection with TLS, until its lane has time for it. */
final class Newcomer extends SimpleChannelInboundHandler<Object> {
  private final Turnstile turnstile;
  private final Runnable admit;

  Newcomer(Turnstile turnstile, Runnable admit) {
    this.turnstile = turnstile;
    this.admit = admit;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    turnstile.whenThereIsTimeFor(context.channel(), () -> enter(context));
  }

  private void enter(ChannelHandlerContext context) {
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
