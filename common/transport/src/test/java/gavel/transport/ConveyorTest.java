package gavel.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ConveyorTest {
  private final EventLoopGroup loops = Sockets.loops("conveyor-test", 3);

  @AfterEach
  void stop() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @Test
  void aBusyLoopTakesTwoSendersTasksInTheOrderOfTheirArrival() throws InterruptedException {
    var inbox = new Inbox(new NettyLoop(loops.next()));
    var senders = List.of(new NettyLoop(loops.next()), new NettyLoop(loops.next()));
    var conveyors = senders.stream().map(sender -> new Conveyor(sender, inbox)).toList();
    var free = new CompletableFuture<Boolean>();
    inbox.loop.execute(free::join);
    BlockingQueue<Integer> received = new LinkedBlockingQueue<>();
    for (int i = 0; i < 6; i++) {
      int number = i;
      Conveyor conveyor = conveyors.get(i % 2);
      Runnable send =
          () -> {
            conveyor.post(() -> received.add(number));
            conveyor.dispatch();
          };
      senders.get(i % 2).eventLoop().submit(send).sync();
    }
    free.complete(true);
    for (int i = 0; i < 6; i++) {
      assertThat(received.poll(1, TimeUnit.MINUTES)).isEqualTo(i);
    }
  }
}
