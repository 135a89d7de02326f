package gavel.accounts;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import org.junit.jupiter.api.Test;

class HttpPortTest {
  @Test
  void anUnfinishedBodyKeepsNoneOfTheReadsThatBroughtIt() {
    var channel = new EmbeddedChannel(HttpPort.codec());
    channel.writeInbound(bytes("POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"));
    for (int chunk = 0; chunk < 100; chunk++) {
      ByteBuf read = bytes("1;x=" + "y".repeat(16_000) + "\r\na\r\n");
      channel.writeInbound(read);
      assertThat(read.refCnt()).isZero();
    }
    channel.writeInbound(bytes("0\r\n\r\n"));
    FullHttpRequest whole = channel.readInbound();
    assertThat(whole.content().toString(UTF_8)).isEqualTo("a".repeat(100));
    whole.release();
  }

  private static ByteBuf bytes(String text) {
    return Unpooled.copiedBuffer(text, UTF_8);
  }
}
