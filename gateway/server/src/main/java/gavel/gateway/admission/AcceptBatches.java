package gavel.gateway.admission;

import gavel.ports.Loop;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.util.NetUtil;
import java.util.function.LongSupplier;

/**
 * Decides how many connections a lane accepts in a turn. A few keep a crowd of newcomers from
 * delaying those already served. But a busy lane takes few turns, so it accepts more in each, or a
 * bid on a new connection would wait for seconds before any deadline began.
 */
public final class AcceptBatches extends ChannelInboundHandlerAdapter {
  /** The most connections that can wait to be accepted. Linux has a limit of its own. */
  public static final int BACKLOG = Math.min(16_384, NetUtil.SOMAXCONN);

  private static final int FEWEST_PLAIN = 8;

  /**
   * These go on to wait in their lanes. Left in the kernel, most of a crowd would be dropped, and
   * would try again ever more seldom while the gateway stood idle.
   */
  private static final int WITH_TLS = 256;

  /** A longer interval is more likely to be a lull than a turn. */
  private static final long LONGEST_TURN_NANOS = 500_000_000;

  /** More than a newcomer costs, so that newcomers alone cannot make turns ever longer. */
  private static final long NANOS_EACH = 500_000;

  private final ServerChannelRecvByteBufAllocator batch = new ServerChannelRecvByteBufAllocator();
  private final int fewest;
  private final int most;
  private final LongSupplier nanos;
  private long acceptedAt;
  private long accepted;

  public AcceptBatches(boolean tls, LongSupplier nanos) {
    fewest = tls ? WITH_TLS : FEWEST_PLAIN;
    most = tls ? WITH_TLS : Integer.MAX_VALUE;
    this.nanos = nanos;
    acceptedAt = nanos.getAsLong();
    // Otherwise Netty's epoll transport guesses after each connection that no other is waiting.
    batch.respectMaybeMoreData(false).maxMessagesPerRead(fewest);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    context.channel().config().setRecvByteBufAllocator(batch);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object connection) {
    accepted++;
    context.fireChannelRead(connection);
  }

  /**
   * Runs a task once all who are now waiting have been accepted. Newcomers cannot put that off for
   * ever, since they queue behind. Call on the listener's loop.
   */
  public void whenAccepted(Loop loop, Runnable task) {
    // The first task may run in this very turn, before the listener has been looked at again.
    loop.schedule(0, () -> awaitShortBatch(loop, accepted + BACKLOG, task));
  }

  private void awaitShortBatch(Loop loop, long last, Runnable task) {
    long before = accepted;
    loop.schedule(
        0,
        () -> {
          if (accepted - before < fewest || accepted > last) {
            task.run();
          } else {
            awaitShortBatch(loop, last, task);
          }
        });
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    long now = nanos.getAsLong();
    long turn = Math.min(now - acceptedAt, LONGEST_TURN_NANOS);
    batch.maxMessagesPerRead(Math.clamp(turn / NANOS_EACH, fewest, most));
    acceptedAt = now;
    context.fireChannelReadComplete();
  }
}
