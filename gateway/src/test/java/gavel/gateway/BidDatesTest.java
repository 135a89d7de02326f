package gavel.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.gateway.auth.Role;
import java.net.Socket;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** What a gateway tells an owner that is about to close a lot. */
class BidDatesTest extends GatewayFixture {
  @Test
  void aGatewayIsNoWayInUntilItListens() throws InterruptedException {
    assertThat(owner.serving.take()).isFalse();
    while (!owner.serving.take()) {
      // It may have answered more beats before it listened.
    }
  }

  @Test
  void aPipelinedBidKeepsItsDateBehindRequestsThatAFaultSlows() throws Exception {
    watching(stream(), "1");
    owner.hold();
    Socket socket = socket();
    String bids = bidBy("a") + bidBy("b") + bidBy("c") + bidBy("d");
    String last = "GET /healthz HTTP/1.1\r\nConnection: close\r\n\r\n";
    socket.getOutputStream().write((bids + last).getBytes(UTF_8));
    for (int bid = 0; bid < 4; bid++) {
      owner.heldRequests.acquire();
      time.passForRequests(Duration.ofMillis(800));
      owner.beatAt(time.now());
      owner.answerHeld();
    }
    socket.getInputStream().readAllBytes();

    assertThat(owner.readTimes).hasSize(4).containsOnly(owner.readTimes.getFirst());
  }

  /** Expected to fail: waits this short may be the client's own doing, so they are not excused. */
  @Test
  void aPipelinedBidBehindManySlightlySlowRequestsIsStillDatedLate() throws Exception {
    watching(stream(), "1");
    owner.hold();
    Socket socket = socket();
    String last = "GET /healthz HTTP/1.1\r\nConnection: close\r\n\r\n";
    socket.getOutputStream().write((bidBy("a").repeat(13) + last).getBytes(UTF_8));
    for (int bid = 0; bid < 13; bid++) {
      owner.heldRequests.acquire();
      time.passForRequests(Duration.ofMillis(240));
      owner.beatAt(time.now());
      owner.answerHeld();
    }
    socket.getInputStream().readAllBytes();

    assertThatThrownBy(() -> assertThat(owner.readTimes).containsOnly(owner.readTimes.getFirst()))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void aLaneThatSendsItsClientsAwayFirstPlacesThePipelinedBidsThatItHasRead() throws Exception {
    BlockingStream watcher = watching(stream(), "1");
    owner.hold();
    Socket socket = socket();
    socket.getOutputStream().write((bidBy("a") + bidBy("b")).getBytes(UTF_8));
    owner.heldRequests.acquire();
    owner.standDown();
    expect(watcher, "close 1012");
    owner.resume();
    socket.getInputStream().readAllBytes();

    assertThat(owner.readTimes).hasSize(2);
  }

  private static String bidBy(String bidder) {
    return "POST /v1/sales/s/lots/1/bids HTTP/1.1\r\nIdempotency-Key: k\r\nAuthorization: Bearer "
        + TOKENS.issue("h", bidder, Role.BIDDER, Duration.ofHours(1))
        + "\r\nContent-Length: 13\r\n\r\n{\"amount\":20}";
  }
}
