package gavel.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.unix.UnixChannel;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class SocketTimesTest {
  @Test
  @EnabledOnOs(OS.LINUX)
  void theKernelSaysWhenAConnectionAndItsDataCame() throws Exception {
    EventLoopGroup loops = Sockets.loops("times", 1);
    var read = new CompletableFuture<Channel>();
    var reader =
        new SimpleChannelInboundHandler<Object>() {
          @Override
          protected void channelRead0(ChannelHandlerContext context, Object data) {
            read.complete(context.channel());
          }
        };
    var server = new ServerBootstrap().group(loops).channelFactory(Sockets.servers(loops));
    try (var client = new Socket()) {
      var bound = server.childHandler(reader).bind(InetAddress.getLoopbackAddress(), 0).sync();
      client.connect(bound.channel().localAddress());
      Thread.sleep(200);
      client.getOutputStream().write(1);
      Channel channel = read.get();
      Thread.sleep(200);

      SocketTimes times = SocketTimes.of(channel);
      assertThat(times.quietFor()).isBetween(100L, times.age() - 100);
      var bare = (io.netty.channel.unix.Socket) ((UnixChannel) channel).fd();
      long quietFor = SocketTimes.quietFor(bare);
      assertThat(quietFor).isBetween(times.quietFor(), SocketTimes.of(channel).quietFor());
    } finally {
      var _ = loops.shutdownGracefully();
    }
  }
}
