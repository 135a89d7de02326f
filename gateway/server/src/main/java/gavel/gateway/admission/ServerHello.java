package gavel.gateway.admission;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;

/** Notices when TLS first answers. Until then a client has no key under which to send a bid. */
public final class ServerHello extends ChannelOutboundHandlerAdapter {
  private boolean owed;

  /** False on a connection that has no TLS, and so does not use this handler. */
  public boolean isOwed() {
    return owed;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    owed = true;
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    owed = !((ByteBuf) message).isReadable();
    context.write(message, promise);
    if (!owed) {
      context.pipeline().remove(this);
    }
  }
}
