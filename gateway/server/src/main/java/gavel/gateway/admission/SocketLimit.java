package gavel.gateway.admission;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Leaves newcomers in the listener's queue while so many sockets are open. A process that ran out
 * of files could not link to a ledger.
 */
public final class SocketLimit extends ChannelInboundHandlerAdapter {
  private final int most;
  private final AtomicInteger open = new AtomicInteger();

  public SocketLimit(int most) {
    this.most = most;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object connection) {
    Channel listener = context.channel();
    open.incrementAndGet();
    steer(listener);
    context.fireChannelRead(connection);
    ((Channel) connection).closeFuture().addListener(_ -> closed(listener));
  }

  private void closed(Channel listener) {
    if (open.getAndDecrement() == most) {
      listener.eventLoop().execute(() -> steer(listener));
    }
  }

  private void steer(Channel listener) {
    listener.config().setAutoRead(open.get() < most);
  }
}
