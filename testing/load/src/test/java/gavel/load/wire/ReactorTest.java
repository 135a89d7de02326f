package gavel.load.wire;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.load.plan.Target;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.channels.SelectionKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReactorTest implements HttpSocket.Listener {
  /** More than the 1,024 that one poll reports. */
  private static final int SOCKETS = 1_500;

  private static final byte[] ANSWER =
      "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n".getBytes(US_ASCII);

  private int answers;

  @Override
  public void answered(int status, String body, boolean last) {
    answers++;
  }

  @Override
  public void lost() {}

  @Test
  void readsEveryWaitingAnswerBeforeATaskThatAwaitsInput() throws Exception {
    List<AutoCloseable> sockets = new ArrayList<>();
    try (var server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      URI uri = URI.create("http://localhost:" + server.getLocalPort());
      var target = new Target(List.of(uri), "", uri, "");
      var reactor = new Reactor(new RunClock(Duration.ZERO), 100, target);
      sockets.add(reactor.selector);
      List<Socket> accepted = new ArrayList<>();
      while (accepted.size() < SOCKETS) {
        var address = (InetSocketAddress) server.getLocalSocketAddress();
        sockets.add(HttpSocket.open(reactor, address, this)::close);
        accepted.add(server.accept());
      }
      sockets.addAll(accepted);
      reactor.runUntil(
          () ->
              reactor.selector.keys().stream()
                  .allMatch(key -> key.interestOps() == SelectionKey.OP_READ));
      for (Socket socket : accepted) {
        socket.getOutputStream().write(ANSWER);
      }
      while (reactor.selector.selectedKeys().size() < SOCKETS) {
        reactor.selector.selectNow();
      }
      reactor.selector.selectedKeys().clear();

      var seen = new CompletableFuture<Integer>();
      reactor.afterInput(() -> seen.complete(answers));
      reactor.runUntil(seen::isDone);
      assertThat(seen.get()).isEqualTo(SOCKETS);
    } finally {
      for (AutoCloseable socket : sockets) {
        socket.close();
      }
    }
  }
}
