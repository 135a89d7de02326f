package gavel.load.wire;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.load.plan.Target;
import gavel.load.trace.Trace;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ConnectionTest implements HttpSocket.Listener {
  /** More than the kernel will hold for a server that does not read. */
  private static final int SIZE = 32 << 20;

  @Override
  public void answered(int status, String body, boolean last) {}

  @Override
  public void lost() {}

  @Test
  void aConnectionBeyondTheLimitWaitsUntilAnotherCloses() throws Exception {
    try (var server = new ServerSocket(0, 3, InetAddress.getLoopbackAddress())) {
      URI uri = URI.create("http://localhost:" + server.getLocalPort());
      var reactor =
          new Reactor(new RunClock(Duration.ZERO), 100, new Target(List.of(uri), "", uri, ""), 1);
      var address = (InetSocketAddress) server.getLocalSocketAddress();
      var first = HttpSocket.open(reactor, address, this);
      var givenUp = HttpSocket.open(reactor, address, this);
      var last = HttpSocket.open(reactor, address, this);
      givenUp.close();
      last.send("x");
      try (var selector = reactor.selector;
          var _ = server.accept()) {
        reactor.runDue();
        assertThat(selector.keys()).hasSize(1);
        assertThat(reactor.takeDials()).isEqualTo(new Trace.Dials(3, 2));

        first.close();
        var read =
            new FutureTask<>(
                () -> {
                  try (var accepted = server.accept()) {
                    return accepted.getInputStream().read();
                  }
                });
        Thread.ofVirtual().start(read);
        reactor.runUntil(read::isDone);
        assertThat(read.get()).isEqualTo('x');
      } finally {
        last.close();
      }
    }
  }

  @Test
  void saysThatARequestIsWrittenOnlyOnceTheKernelHasAllOfIt() throws Exception {
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      URI uri = URI.create("http://localhost:" + server.getLocalPort());
      var reactor =
          new Reactor(new RunClock(Duration.ZERO), 100, new Target(List.of(uri), "", uri, ""));
      var socket =
          HttpSocket.open(reactor, (InetSocketAddress) server.getLocalSocketAddress(), this);
      try (var _ = reactor.selector;
          var accepted = server.accept()) {
        var written = new CompletableFuture<Long>();
        socket.send("x".repeat(SIZE));
        socket.whenWritten(written::complete);
        var first = new FutureTask<>(() -> accepted.getInputStream().read());
        Thread.ofVirtual().start(first);
        reactor.runUntil(first::isDone);
        assertThat(written).isNotDone();

        long reading = reactor.now();
        var rest = new FutureTask<>(() -> accepted.getInputStream().readNBytes(SIZE - 1));
        Thread.ofVirtual().start(rest);
        reactor.runUntil(rest::isDone);
        assertThat(written.getNow(0L)).isGreaterThanOrEqualTo(reading);
      } finally {
        socket.close();
      }
    }
  }
}
