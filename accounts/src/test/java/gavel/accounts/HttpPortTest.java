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
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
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
    try (var port =
            new HttpPort(
                Samples.ANY_PORT, null, 100, Duration.ZERO, HttpPortTest::ofSize, () -> 0);
        var other = new Socket()) {
      try (var idle = new Socket()) {
        assertThat(status(port, idle, UnsentAnswers.MAX_BYTES)).isEqualTo("200");
        assertThat(status(port, other, 100_000)).isEqualTo("503");
        assertThat(status(port, 100)).isEqualTo("200");
      }
      while (!status(port, 100_000).equals("200")) {
        Thread.sleep(5);
      }
    }
  }

  @Test
  @Timeout(120)
  void anAnswerThatIsLongUnreadGivesWayOnlyWhenItsRoomIsNeeded() throws Exception {
    var now = new AtomicLong();
    int half = UnsentAnswers.MAX_BYTES / 2;
    try (var port =
            new HttpPort(
                Samples.ANY_PORT, null, 100, Duration.ZERO, HttpPortTest::ofSize, now::get);
        var oldest = new Socket();
        var next = new Socket()) {
      assertThat(status(port, oldest, half)).isEqualTo("200");
      assertThat(status(port, next, half)).isEqualTo("200");
      now.set(UnsentAnswers.SLOW_READER_NANOS - 1);
      assertThat(status(port, 100_000)).isEqualTo("503");
      now.incrementAndGet();
      assertThat(status(port, 100_000)).isEqualTo("200");
      assertThat(oldest.getInputStream().readNBytes(half).length).isLessThan(half);
      assertThat(next.getInputStream().readNBytes(half).length).isEqualTo(half);
    }
  }

  @Test
  @Timeout(120)
  void aFloodFromItsOwnAddressCannotCloseAConnectionThatIsStillInItsGrace() throws Exception {
    var now = new AtomicLong();
    Duration grace = Duration.ofSeconds(1);
    List<Socket> flood = new ArrayList<>();
    try (var port = new HttpPort(Samples.ANY_PORT, null, 3, grace, HttpPortTest::ofSize, now::get);
        var ledger = new Socket()) {
      ledger.connect(port.address());
      while (flood.size() < 20) {
        flood.add(new Socket(port.address().getAddress(), port.address().getPort()));
      }
      assertThat(ask(flood.get(1), 0)).isEqualTo("200");
      assertThat(ask(ledger, 0)).isEqualTo("200");

      now.set(grace.toNanos());
      assertThat(ask(flood.get(4), 0)).isEqualTo("200");
      assertThat(ledger.getInputStream().readAllBytes()).as("closed at last").isNotEmpty();
    } finally {
      for (Socket socket : flood) {
        socket.close();
      }
    }
  }

  @Test
  @Timeout(120)
  void pipelinedChecksAreAllAnswered() throws Exception {
    try (var port = new HttpPort(Samples.ANY_PORT, null, 100, HttpPortTest::ofSize);
        var socket = new Socket()) {
      socket.connect(port.address());
      socket
          .getOutputStream()
          .write("GET /0 HTTP/1.1\r\nHost: x\r\n\r\n".repeat(40).getBytes(UTF_8));
      socket.shutdownOutput();
      String answers = new String(socket.getInputStream().readAllBytes(), UTF_8);
      assertThat(answers.lines().filter("HTTP/1.1 200 OK"::equals)).hasSize(40);
    }
  }

  @Test
  @Timeout(120)
  void aPipelineThatWouldHoldTooMuchIsClosed() throws Exception {
    var stalled = new CompletableFuture<FullHttpResponse>();
    try (var port = new HttpPort(Samples.ANY_PORT, null, 100, _ -> stalled.join());
        var socket = new Socket()) {
      socket.connect(port.address());
      String large = "PUT / HTTP/1.1\r\nContent-Length: 16000\r\n\r\n" + "x".repeat(16_000);
      socket.getOutputStream().write((large.repeat(4) + "GET / HTTP/1.1\r\n\r\n").getBytes(UTF_8));
      socket.setSoTimeout(30_000);
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  private static FullHttpResponse ofSize(HttpPort.Request request) {
    return new DefaultFullHttpResponse(
        HttpVersion.HTTP_1_1,
        HttpResponseStatus.OK,
        Unpooled.wrappedBuffer(new byte[Integer.parseInt(request.target().substring(1))]));
  }

  private static String status(HttpPort port, int size) throws IOException {
    try (var socket = new Socket()) {
      return status(port, socket, size);
    }
  }

  private static String status(HttpPort port, Socket socket, int size) throws IOException {
    socket.setReceiveBufferSize(4096);
    socket.connect(port.address());
    return ask(socket, size);
  }

  private static String ask(Socket socket, int size) throws IOException {
    socket.getOutputStream().write(("GET /" + size + " HTTP/1.1\r\n\r\n").getBytes(UTF_8));
    return new String(socket.getInputStream().readNBytes(12), UTF_8).substring(9);
  }

  private static ByteBuf bytes(String text) {
    return Unpooled.copiedBuffer(text, UTF_8);
  }
}
