package gavel.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.gateway.auth.Role;
import gavel.gateway.config.Balancer;
import gavel.protocol.wire.GatewayHeartbeat;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a gateway behind a balancer tells owners that bidders can reach it. */
class WayInTest extends GatewayFixture {
  @BeforeEach
  void moveBehindABalancer() throws IOException {
    balancer = Balancer.drainingFor(Duration.ofSeconds(5));
    restart(config(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null));
  }

  @AfterEach
  void endTheDrain() {
    time.drained.complete(null);
  }

  @Test
  void aNewGatewayCountsFromAClientsFirstRequestAndNotFromACheck() throws Exception {
    for (String check : List.of("/healthz", "/readyz", "/metrics")) {
      assertThat(get(check)).isEqualTo("200");
    }
    get("/");
    assertThat(owner.hasAWayIn()).isFalse();

    assertThat(get("/v1/gateways")).isEqualTo("200");

    awaitWayIn(true);
  }

  @Test
  void aRequestThatBypassesTheBalancerDoesNotCount() throws Exception {
    time.drained.complete(null);
    balancer = balancer.at(List.of("192.0.2.1"));
    restart(config(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null));

    assertThat(get("/v1/gateways")).isEqualTo("200");
    assertThat(owner.hasAWayIn()).isFalse();
  }

  @Test
  void oneThatFailedItsReadinessCheckCountsAgainOnlyFromItsNextRequest() throws Exception {
    get("/v1/gateways");
    awaitWayIn(true);
    owner.state(GatewayHeartbeat.Lease.LOST);
    awaitWayIn(false);

    owner.state(GatewayHeartbeat.Lease.HELD);
    assertThat(get("/readyz")).isEqualTo("200");
    assertThat(owner.hasAWayIn()).isFalse();
    do {
      get("/v1/gateways");
    } while (!owner.hasAWayIn());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oneWhoseChecksStopCountsAgainOnlyWhenTheyOrClientsReturn(boolean checksReturn)
      throws Exception {
    InetSocketAddress checks = loseTheBalancer();

    do {
      if (checksReturn) {
        checkAfterASecond(checks);
      } else {
        getAsABidder();
      }
    } while (!owner.hasAWayIn());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void requestsRoundADeadBalancerDoNotCount(boolean isNamed) throws Exception {
    balancer = balancer.at(isNamed ? List.of("127.0.0.1") : List.of());
    loseTheBalancer();
    String clerk = TOKENS.issue("h", "kit", Role.CLERK, Duration.ofHours(1));
    for (int step = 0; step < 70; step++) {
      InetSocketAddress door = gateway.address();
      var direct =
          new Socket(door.getAddress(), door.getPort(), InetAddress.ofLiteral("127.0.0.2"), 0);
      // With no address to go by, only staff are known not to be the balancer's bidders.
      get(direct, "/v1/gateways", isNamed ? "" : "Authorization: Bearer " + clerk + "\r\n");
      passASecond();
      assertThat(owner.hasAWayIn()).isFalse();
    }
  }

  /** A page's first request bears no token, and nor does a stream's handshake. */
  @Test
  void norDoesAStaffPageThatGoesRoundAnUnnamedOne() throws Exception {
    loseTheBalancer();
    for (int step = 0; step < 70; step++) {
      assertThat(get("/v1/gateways")).isEqualTo("200");
      get("/v1/stream");
      passASecond();
      assertThat(owner.hasAWayIn()).isFalse();
    }
  }

  @Test
  void biddersWhoOnlyUseStreamsShowThatItsChecksWereTurnedOff() throws Exception {
    loseTheBalancer();
    do {
      bidder("ann").close();
    } while (!owner.hasAWayIn());
  }

  /** An open bug: nothing tells it from a request that came through the balancer. */
  @Test
  @Tag("known-limit")
  void aRequestThatBypassesAnUnnamedBalancerStillCounts() throws Exception {
    InetSocketAddress door = gateway.address();
    get(
        new Socket(door.getAddress(), door.getPort(), InetAddress.ofLiteral("127.0.0.2"), 0),
        "/v1/gateways");
    awaitWayIn(true);
  }

  @Test
  void aKubeletsProbesDoNotHideADeadBalancer() throws Exception {
    InetSocketAddress probes = probesAddress();
    balancer = balancer.probing(probes);
    loseTheBalancer();

    for (int step = 0; step < 70; step++) {
      checkAfterASecond(probes);
      assertThat(owner.hasAWayIn()).isFalse();
    }
  }

  @Test
  void oneThatStartsBehindADeadBalancerWaitsForItsFirstCheck() throws Exception {
    time.drained.complete(null);
    InetSocketAddress checks = gateway.address();
    InetSocketAddress probes = probesAddress();
    balancer = balancer.checking(checks).probing(probes);
    restart(config(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null));

    for (int step = 0; step < 70; step++) {
      checkAfterASecond(probes);
      assertThat(owner.hasAWayIn()).isFalse();
    }
    do {
      checkAfterASecond(checks);
    } while (!owner.hasAWayIn());
  }

  private InetSocketAddress probesAddress() {
    return new InetSocketAddress(InetAddress.ofLiteral("127.0.0.3"), gateway.address().getPort());
  }

  private void getAsABidder() throws IOException {
    String bidder = TOKENS.issue("h", "ann", Role.BIDDER, Duration.ofHours(1));
    get(socket(), "/v1/gateways", "Authorization: Bearer " + bidder + "\r\n");
  }

  /** Returns the address that it used to check. */
  private InetSocketAddress loseTheBalancer() throws Exception {
    time.drained.complete(null);
    InetSocketAddress checks = gateway.address();
    balancer = balancer.checking(checks);
    restart(config(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null));
    getAsABidder();
    for (int step = 0; step < 12; step++) {
      checkAfterASecond(checks);
    }
    awaitWayIn(true);

    for (int step = 0; step < 10; step++) {
      passASecond();
    }
    awaitWayIn(false);
    return checks;
  }

  private void checkAfterASecond(InetSocketAddress checks) throws Exception {
    passASecond();
    assertThat(get(new Socket(checks.getAddress(), checks.getPort()), "/readyz")).isEqualTo("200");
  }

  private void passASecond() throws InterruptedException {
    time.passForRequests(Duration.ofSeconds(1));
    owner.watermark();
  }

  @Test
  void oneWhoseBiddersAreAllCutOffCountsAgainOnlyWhenAClientReturns() throws Exception {
    loseThreeBidders();

    do {
      getAsABidder();
    } while (!owner.hasAWayIn());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void butNotForStaffsRequestsThatGoRoundTheBalancer(boolean isNamed) throws Exception {
    nameTheThreeBiddersBalancerIf(isNamed);
    String clerk = TOKENS.issue("h", "kit", Role.CLERK, Duration.ofHours(1));
    loseThreeBidders();

    for (int step = 0; step < 8; step++) {
      get("/v1/gateways");
      get(socket(), "/v1/gateways", "Authorization: Bearer " + clerk + "\r\n");
      passASecondAndAReview();
      assertThat(owner.hasAWayIn()).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norDoesTheirStreamHideTheLoss(boolean isNamed) throws Exception {
    nameTheThreeBiddersBalancerIf(isNamed);
    try (var rostrum = new BlockingStream(socket())) {
      rostrum.send(auth(TOKENS.issue("h", "kit", Role.CLERK, Duration.ofHours(1))));
      expectNothing(rostrum);

      loseThreeBidders();
    }
  }

  private void nameTheThreeBiddersBalancerIf(boolean isNamed) throws IOException {
    time.drained.complete(null);
    balancer = balancer.at(isNamed ? List.of("127.0.0.2/31", "127.0.0.4") : List.of());
    restart(config(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null));
  }

  @Test
  void itAlsoCountsOnceItsAllowanceHasPassed() throws Exception {
    loseThreeBidders();

    while (!owner.hasAWayIn()) {
      passASecond();
    }
  }

  @Test
  void biddersWhomItSendsAwayAreNoSignOfADeadBalancer() throws Exception {
    for (BlockingStream bidder : threeBidders()) {
      bidder.send("x".repeat(60_000));
      while (!next(bidder).startsWith("close")) {
        // An error comes first.
      }
      bidder.close();
    }
    for (int step = 0; step < 10; step++) {
      passASecondAndAReview();
      assertThat(owner.hasAWayIn()).isTrue();
    }
  }

  private void loseThreeBidders() throws Exception {
    for (BlockingStream bidder : threeBidders()) {
      bidder.close();
    }
    for (int step = 0; step < 100 && owner.hasAWayIn(); step++) {
      passASecondAndAReview();
    }
    assertThat(owner.hasAWayIn()).isFalse();
  }

  private void passASecondAndAReview() throws InterruptedException {
    passASecond();
    Thread.sleep(150);
  }

  private List<BlockingStream> threeBidders() throws Exception {
    List<BlockingStream> bidders = new ArrayList<>();
    InetSocketAddress door = gateway.address();
    for (String name : List.of("2", "3", "4")) {
      var from = InetAddress.ofLiteral("127.0.0." + name);
      var bidder = new BlockingStream(new Socket(door.getAddress(), door.getPort(), from, 0));
      bidder.send(auth(TOKENS.issue("h", name, Role.BIDDER, Duration.ofHours(1))));
      expectNothing(bidder);
      bidders.add(bidder);
    }
    awaitWayIn(true);
    return bidders;
  }

  /** An open bug: with no checks and no bidders, a failed balancer looks like a quiet sale. */
  @Test
  @Tag("known-limit")
  void oneWhoseBalancerHasStoppedSendingAnythingStillCounts() throws Exception {
    get("/v1/gateways");
    awaitWayIn(true);
    for (int step = 0; step < 240; step++) {
      time.passForRequests(Duration.ofMillis(500));
      owner.state(GatewayHeartbeat.Lease.HELD);
    }

    assertThatThrownBy(() -> assertThat(owner.hasAWayIn()).isFalse())
        .isInstanceOf(AssertionError.class);
  }

  @Test
  @Tag("known-limit")
  void oneThatNobodyVisitsCountsAfterAMinute() throws Exception {
    int seconds = 0;
    for (; !owner.hasAWayIn(); seconds++) {
      Thread.sleep(10);
      time.passForRequests(Duration.ofSeconds(1));
    }

    assertThat(seconds).isGreaterThanOrEqualTo(60);
  }

  @Test
  void aStoppingGatewayFailsItsReadinessCheckAndStillTakesNewBidders() throws Exception {
    get("/v1/gateways");
    awaitWayIn(true);
    Thread stopping = Thread.ofPlatform().start(gateway::close);
    awaitWayIn(false);

    assertThat(get("/readyz")).isEqualTo("503");
    assertThat(get("/healthz")).isEqualTo("200");
    try (BlockingStream bidder = bidder("ann")) {
      bidder.send(bid("1", 10));
      expect(bidder, "receipt 1 v2");
    }
    assertThat(owner.hasAWayIn()).isFalse();

    endTheDrain();
    stopping.join();
  }

  /**
   * An open bug, for which the manual's roll waits a minute. If the next gateway stops once this
   * one is ready, neither is a way in, although both serve, so ends move.
   */
  @Test
  @Tag("known-limit")
  void aRollOfTwoGatewaysLeavesNoWayIn() throws Exception {
    get("/v1/gateways");
    awaitWayIn(true);
    try (var itsOwner = new ScriptedOwner()) {
      ownerAddress = itsOwner.listen(SECRET);
      try (Gateway restarted = Gateway.start(config(ANY_PORT, null), endedDrain())) {
        InetSocketAddress door = restarted.address();
        while (!get(new Socket(door.getAddress(), door.getPort()), "/readyz").equals("200")) {
          Thread.sleep(1);
        }
        Thread stopping = Thread.ofPlatform().start(gateway::close);
        awaitWayIn(false);

        assertThat(get("/v1/gateways")).isEqualTo("200");
        assertThat(owner.hasAWayIn()).isFalse();
        assertThat(itsOwner.hasAWayIn()).isFalse();

        endTheDrain();
        stopping.join();
      }
    }
  }

  private static ScriptedTiming endedDrain() {
    var timing = new ScriptedTiming();
    timing.drained.complete(null);
    return timing;
  }

  private void awaitWayIn(boolean wanted) throws InterruptedException {
    while (owner.hasAWayIn() != wanted) {
      Thread.sleep(1);
    }
  }

  /** The status of the answer, on a new connection. */
  private String get(String path) throws IOException {
    return get(socket(), path);
  }

  private static String get(Socket socket, String path) throws IOException {
    return get(socket, path, "");
  }

  private static String get(Socket socket, String path, String headers) throws IOException {
    try (socket) {
      String request = "GET " + path + " HTTP/1.1\r\n" + headers + "Connection: close\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8).substring(9, 12);
    }
  }
}
