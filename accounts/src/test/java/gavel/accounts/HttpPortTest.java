package gavel.accounts;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.net.Socket;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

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

  @Test
  @Timeout(120)
  void answersThatNobodyReadsLeaveRoomForSmallOnes() throws Exception {
    Function<HttpPort.Request, FullHttpResponse> ofSize =
        request ->
            new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                HttpResponseStatus.OK,
                Unpooled.wrappedBuffer(new byte[Integer.parseInt(request.target().substring(1))]));
    try (var port = new HttpPort(Samples.ANY_PORT, null, 100, ofSize);
        var other = new Socket()) {
      try (var idle = new Socket()) {
        assertThat(status(port, idle, HttpPort.MAX_UNSENT_BYTES)).isEqualTo("200");
        assertThat(status(port, other, 100_000)).isEqualTo("503");
        assertThat(status(port, 100)).isEqualTo("200");
      }
      while (!status(port, 100_000).equals("200")) {
        Thread.sleep(5);
      }
    }
  }

  private static String status(HttpPort port, int size) throws IOException {
    try (var socket = new Socket()) {
      return status(port, socket, size);
    }
  }

  private static String status(HttpPort port, Socket socket, int size) throws IOException {
    socket.setReceiveBufferSize(4096);
    socket.connect(port.address());
    socket.getOutputStream().write(("GET /" + size + " HTTP/1.1\r\n\r\n").getBytes(UTF_8));
    return new String(socket.getInputStream().readNBytes(12), UTF_8).substring(9);
  }

  private static ByteBuf bytes(String text) {
    return Unpooled.copiedBuffer(text, UTF_8);
  }
}
