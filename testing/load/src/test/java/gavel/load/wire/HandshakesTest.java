package gavel.load.wire;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.FutureTask;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HandshakesTest implements StreamSocket.Listener {
  @AutoClose private final TlsServer server = new TlsServer();
  private final Reactor reactor = server.reactor;
  private boolean opened;

  HandshakesTest() throws Exception {}

  @Override
  public void opened() {
    opened = true;
  }

  @Override
  public void message(byte[] data, int from, int to) {}

  @Override
  public void lost() {}

  @Test
  void onlyTheRouteThatHadASessionResumesIt() throws Exception {
    assertThat(List.of(resumes(1), resumes(2), resumes(1))).containsExactly(false, false, true);
    reactor.handshakes().prepare(server.address, 2);
    assertThat(resumes(2)).isTrue();
    assertThat(List.of(resumes(Handshakes.ONCE), resumes(Handshakes.ONCE))).containsOnly(false);
  }

  /** A resumed session keeps the time at which it was first made. */
  private boolean resumes(int route) throws Exception {
    long before = System.currentTimeMillis();
    while (System.currentTimeMillis() == before) {
      Thread.onSpinWait();
    }
    opened = false;
    StreamSocket socket = StreamSocket.open(reactor, server.address, route, "", 0, this);
    var accepted =
        new FutureTask<>(
            () -> {
              SSLSocket peer = (SSLSocket) server.socket.accept();
              peer.getOutputStream().write("HTTP/1.1 101 OK\r\n\r\n".getBytes(US_ASCII));
              return peer;
            });
    Thread.ofVirtual().start(accepted);
    reactor.runUntil(() -> opened);
    try (SSLSocket peer = accepted.get()) {
      SSLSession session = peer.getSession();
      socket.close();
      return session.getCreationTime() <= before;
    }
  }
}
