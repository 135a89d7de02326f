package gavel.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.admission.Limits;
import gavel.protocol.wire.GatewayHeartbeat;
import java.net.Socket;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sending clients away, when a gateway stops or a lane loses its lease. */
class GatewayDrainTest extends GatewayFixture {
  @Test
  void aStoppingGatewayTellsItsOwnersFirst() throws Exception {
    for (int stop = 0; stop < 10; stop++) {
      try (BlockingStream stream = stream()) {
        watching(stream, "1");
      }
      restart(1, Limits.DEFAULT);
      owner.farewells.acquire();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stoppingAnswersTheBidInFlightBeforeSendingItsBidderAway(boolean answeredLate)
      throws Exception {
    BlockingStream bidder = bidder("a");
    BlockingStream watcher = watching(stream(), "2");
    owner.hold();
    bidder.send(bid("1", 20));
    owner.heldRequests.acquire();
    Thread stopping = Thread.ofVirtual().start(gateway::close);
    expect(watcher, "close 1012");
    expect(bidder, "reconnect");
    Duration notice = Duration.ofSeconds(5);
    if (answeredLate) {
      time.passForStreams(notice);
    }
    owner.resume();
    expect(bidder, "receipt 1 v2");
    if (!answeredLate) {
      time.passForStreams(notice);
    }
    expect(bidder, "close 1012");
    watcher.close();
    bidder.close();
    stopping.join();
  }

  @Test
  void theRealGraceOutlastsTheNoticeAndALastAnswer() {
    assertThat(Timing.SYSTEM.shedGrace()).isGreaterThan(Duration.ofSeconds(5 + 3));
  }

  @Test
  void stoppingAnswersOneMoreRequestOnAnIdleConnection() throws Exception {
    byte[] request = "GET /healthz HTTP/1.1\r\n\r\n".getBytes(UTF_8);
    BlockingStream watcher = watching(stream(), "2");
    Thread stopping;
    try (Socket socket = socket()) {
      socket.getOutputStream().write(request);
      assertThat(socket.getInputStream().read()).isEqualTo('H');
      stopping = Thread.ofVirtual().start(gateway::close);
      expect(watcher, "close 1012");
      socket.getOutputStream().write(request);
      String answers = "H" + new String(socket.getInputStream().readAllBytes(), UTF_8);
      assertThat(statuses(answers)).containsExactly("200", "200");
      assertThat(answers).containsOnlyOnce("connection: close");
    }
    watcher.close();
    stopping.join();
  }

  @Test
  void aDrainingStreamAnswersEveryBidThatItReads() throws Exception {
    BlockingStream bidder = bidder("a");
    owner.hold();
    bidder.send(bid("1", 20));
    owner.heldRequests.acquire();
    Thread stopping = Thread.ofVirtual().start(gateway::close);
    expect(bidder, "reconnect");
    time.passForStreams(Duration.ofSeconds(5));
    bidder.send(bid("1", 30));
    owner.heldRequests.acquire();
    owner.resume();

    expect(bidder, "receipt 1 v2", "receipt 1 v3", "close 1012");
    bidder.close();
    stopping.join();
  }

  @Test
  void aLaneThatLosesItsLeaseSendsItsBiddersAwayUntilItRegainsIt() throws Exception {
    BlockingStream watcher = watching(stream(), "1");
    BlockingStream bidder = watching(bidder("a"), "2");
    BlockingStream unwatching = bidder("b");
    String ready = "GET /readyz HTTP/1.1\r\nConnection: close\r\n\r\n";
    owner.state(GatewayHeartbeat.Lease.LOST);
    expect(bidder, "reconnect");
    assertThat(statuses(exchange(ready))).containsExactly("503");

    unwatching.send(bid("1", 20));
    expect(unwatching, "reconnect", "outcome_unknown 1");
    expect(watcher, "lot 1 v2");

    owner.state(GatewayHeartbeat.Lease.HELD);
    assertThat(statuses(exchange(ready))).containsExactly("200");
  }
}
