package gavel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.admission.ServerHello;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContextBuilder;
import org.junit.jupiter.api.Test;

class ServerHelloTest {
  @Test
  void itIsOwedUntilTheClientsWholeHelloIsAnsweredAndNoLonger() throws Exception {
    var hello = new ServerHello();
    assertThat(hello.isOwed()).as("without TLS").isFalse();
    var keys = GatewayFixture.identity().toKeyManagerFactory();
    var server =
        new EmbeddedChannel(
            hello, SslContextBuilder.forServer(keys).build().newHandler(ByteBufAllocator.DEFAULT));
    var client =
        new EmbeddedChannel(
            SslContextBuilder.forClient().build().newHandler(ByteBufAllocator.DEFAULT));
    ByteBuf greeting = client.readOutbound();

    server.writeInbound(greeting.readRetainedSlice(greeting.readableBytes() - 1));
    assertThat(hello.isOwed()).isTrue();
    server.writeInbound(greeting);
    assertThat(hello.isOwed()).isFalse();
  }
}
