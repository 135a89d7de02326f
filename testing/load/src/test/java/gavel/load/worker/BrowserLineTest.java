package gavel.load.worker;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.load.wire.Messages;
import gavel.load.wire.Network;
import gavel.load.wire.TlsServer;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BrowserLineTest {
  private static final byte[] ANSWER =
      "HTTP/1.1 201 Created\r\nContent-Length: 2\r\n\r\n{}".getBytes(US_ASCII);

  @Test
  void aBidIsCopiedButNotItsCopy() throws Exception {
    try (TlsServer server = new TlsServer()) {
      Network network = networkOf(server);
      Sender sender = new Sender.Program(network, "token");
      Sending.Listener unheard = (_, _, _, _, _, _) -> {};
      var line = new BrowserLine(network, 0, sender, unheard);
      var copies = new Copies(network, unheard, _ -> sender, _ -> line);
      Sending bid = RetriesTest.sending(0, 0);
      Sending aside = bid.aside(0);
      for (Sending sending : List.of(bid, aside)) {
        line.send(sending);
        copies.hurry(sending);
      }
      assertThat(List.of(bid.inFlight, aside.inFlight)).containsExactly(1, 0);
    }
  }

  @Test
  void bidsTakeTheConnectionThatIsReadyWhileOthersWaitAtTheDoor() throws Exception {
    try (TlsServer server = new TlsServer()) {
      Network network = networkOf(server);
      List<String> ends = new ArrayList<>();
      var line =
          new BrowserLine(
              network,
              0,
              new Sender.Program(network, "token"),
              (sending, _, _, _, code, _) -> ends.add(sending.bid().id() + " " + code));
      for (int id = 0; id < 3; id++) {
        line.send(RetriesTest.sending(id, 0));
      }
      var served =
          new FutureTask<>(
              () -> {
                Socket only = server.socket.accept();
                for (int answered = 0; answered < 3; answered++) {
                  while (only.getInputStream().read() != '}') {}
                  only.getOutputStream().write(ANSWER);
                }
                return only;
              });
      Thread.ofVirtual().start(served);
      server.reactor.runUntil(() -> ends.size() == 3);
      served.get().close();
      assertThat(ends).containsExactly("0 receipt", "1 receipt", "2 receipt");
    }
  }

  /** It stands for two gateways. */
  private static Network networkOf(TlsServer server) {
    return new Network(
        server.reactor,
        List.of(server.address, server.address),
        new Messages(RetriesTest.WORKLOAD, server.reactor),
        new SplittableRandom(1));
  }
}
