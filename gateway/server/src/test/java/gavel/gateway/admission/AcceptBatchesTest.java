package gavel.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.transport.NettyLoop;
import gavel.transport.Sockets;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.logging.LogLevel;
import io.netty.handler.logging.LoggingHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class AcceptBatchesTest {
  private static final int WAITING = 100;

  @Test
  void shortTurnsAcceptAFew() throws Exception {
    assertThat(batches(1)).hasSize(13).startsWith(8, 8, 8);
  }

  @Test
  void longTurnsAcceptMore() throws Exception {
    assertThat(batches(100)).containsExactly(8, 92);
  }

  @Test
  void aTaskWaitsForAllWhoWereWaiting() throws Exception {
    var accepting = new AcceptBatches(false, () -> 0);
    BlockingQueue<Integer> turns = new LinkedBlockingQueue<>();
    var acceptedByThen = new CompletableFuture<Integer>();
    withACrowd(
        accepting,
        turns,
        listener -> {
          listener
              .eventLoop()
              .execute(
                  () -> {
                    listener.config().setAutoRead(true);
                    accepting.whenAccepted(
                        new NettyLoop(listener.eventLoop()),
                        () -> acceptedByThen.complete(turns.stream().mapToInt(n -> n).sum()));
                  });
          assertThat(acceptedByThen.get()).isEqualTo(WAITING);
        });
  }

  /** How many waiting connections each turn accepts, if turns are this long. */
  private static List<Integer> batches(long turnMillis) throws Exception {
    AtomicLong clock = new AtomicLong();
    BlockingQueue<Integer> turns = new LinkedBlockingQueue<>();
    List<Integer> batches = new ArrayList<>();
    withACrowd(
        new AcceptBatches(false, () -> clock.getAndAdd(turnMillis * 1_000_000)),
        turns,
        listener -> {
          listener.config().setAutoRead(true);
          for (int accepted = 0; accepted < WAITING; accepted += batches.getLast()) {
            batches.add(turns.take());
          }
        });
    return batches;
  }

  private interface Trial {
    void run(Channel listener) throws Exception;
  }

  private static void withACrowd(AcceptBatches accepting, BlockingQueue<Integer> turns, Trial trial)
      throws Exception {
    List<Socket> clients = new ArrayList<>();
    EventLoopGroup loops = Sockets.loops("test", 1);
    try {
      Channel listener =
          new ServerBootstrap()
              .group(loops)
              .channelFactory(Sockets.servers(loops))
              .option(ChannelOption.AUTO_READ, false)
              .handler(accepting)
              .childHandler(new LoggingHandler(LogLevel.TRACE))
              .bind(InetAddress.getLoopbackAddress(), 0)
              .sync()
              .channel();
      listener.pipeline().addFirst(new Counter(turns));
      InetSocketAddress address = (InetSocketAddress) listener.localAddress();
      while (clients.size() < WAITING) {
        clients.add(new Socket(address.getAddress(), address.getPort()));
      }
      trial.run(listener);
    } finally {
      for (Socket client : clients) {
        client.close();
      }
      loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }

  private static final class Counter extends ChannelInboundHandlerAdapter {
    private final BlockingQueue<Integer> turns;
    private int accepted;

    Counter(BlockingQueue<Integer> turns) {
      this.turns = turns;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object connection) {
      accepted++;
      context.fireChannelRead(connection);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      turns.add(accepted);
      accepted = 0;
      context.fireChannelReadComplete();
    }
  }
}
