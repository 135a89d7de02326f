package gavel.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.admission.Limits;
import gavel.gateway.auth.Role;
import gavel.protocol.auction.LotEntry;
import gavel.protocol.auction.Result;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The {@link Limits} on bodies, connections and rates. */
class GatewayLimitsTest extends GatewayFixture {
  @Test
  void aBodyIsLimitedWhetherOrNotItsLengthIsDeclared() throws IOException {
    String post = "POST /v1/sales/s/lots/1/bids HTTP/1.1\r\n";
    assertThat(statuses(exchange(post + "Content-Length: 999999999\r\n\r\n")))
        .containsExactly("413");
    String chunks = ("1000\r\n" + "x".repeat(4096) + "\r\n").repeat(300);
    assertThat(statuses(exchange(post + "Transfer-Encoding: chunked\r\n\r\n" + chunks)))
        .containsExactly("413");
  }

  @Test
  void largeBodiesShareABudgetThatIsGivenBack() throws IOException {
    restart(
        1,
        new Limits(
            9,
            1 << 30,
            30_000,
            1024,
            9,
            9,
            99,
            25_000,
            Duration.ofMinutes(1),
            Duration.ofMinutes(5)));
    String staff =
        "Authorization: Bearer " + TOKENS.issue("h", "a", Role.CLERK, Duration.ofHours(1));
    String post =
        "POST /v1/sales/s/lots HTTP/1.1\r\nConnection: close\r\n%s\r\nContent-Length: %d\r\n\r\n%s";
    assertThat(statuses(exchange(post.formatted(staff, 60_000, " ".repeat(60_000)))))
        .containsExactly("503");
    for (int i = 0; i < 3; i++) {
      assertThat(statuses(exchange(post.formatted(staff, 40_000, " ".repeat(40_000)))))
          .containsExactly("403");
    }
    assertThat(statuses(exchange(post.formatted("A: b", 40_000, " ".repeat(40_000)))))
        .as("the public cannot take the room that staff need")
        .containsExactly("503");
  }

  @Test
  void oneHousesUnfinishedBodiesLeaveRoomForAnothers() throws Exception {
    Duration idle = Duration.ofMinutes(5);
    restart(1, new Limits(99, 1 << 30, 100_000, 1024, 9, 9, 99, 25_000, idle, idle));
    int charged = 10_000;
    for (long n = 1; n <= 8; n++) {
      String whole = listFrom("rival", charged + 1);
      socket().getOutputStream().write(whole.substring(0, whole.length() - 1).getBytes(UTF_8));
      while (gateway.bodyBytesOfStaff() < n * charged) {
        Thread.sleep(5);
      }
    }
    assertThat(statuses(exchange(listFrom("rival", charged)))).containsExactly("503");
    assertThat(statuses(exchange(listFrom("h", charged)))).containsExactly("403");
  }

  private static String listFrom(String house, int chargedBytes) {
    int bytes = HttpConnection.SMALL_BYTES + chargedBytes;
    return "POST /v1/sales/s/lots HTTP/1.1\r\nConnection: close\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(
            TOKENS.issue(house, "a", Role.CLERK, Duration.ofHours(1)), bytes, " ".repeat(bytes));
  }

  @Test
  void aSlowReaderGivesWayWhenThePublicsAnswersFillTheirRoom() throws IOException {
    // More than the kernel's buffers hold, and room for one.
    int size = 21 << 20;
    restart(
        1,
        new Limits(
            9,
            1 << 30,
            3 * size,
            1024,
            9,
            9,
            99,
            25_000,
            Duration.ofMinutes(1),
            Duration.ofMinutes(5)));
    var entry = LotEntry.newBuilder().setView(ScriptedOwner.lot("1", 1).setTitle("x".repeat(size)));
    owner.result = Result.newBuilder().setLot(entry).build();
    Socket slow = socket();
    slow.getOutputStream().write(readEntryAs("slow").getBytes(UTF_8));
    assertThat(slow.getInputStream().read()).isEqualTo('H');
    assertThat(statuses(exchange(readEntryAs("early")))).containsExactly("503");

    time.passForRequests(Duration.ofSeconds(2));
    owner.resume();
    assertThat(statuses(exchange(readEntryAs("later")))).containsExactly("200");
    assertThat(slow.getInputStream().readAllBytes().length).isLessThan(size);
  }

  private static String readEntryAs(String bidder) {
    return "GET /v1/sales/s/lots/1/entry HTTP/1.1\r\nConnection: close\r\nAuthorization: Bearer "
        + TOKENS.issue("h", bidder, Role.BIDDER, Duration.ofHours(1))
        + "\r\n\r\n";
  }

  @Test
  void aConnectionThatNeverFinishesItsRequestIsClosed() throws IOException {
    restart(
        1,
        new Limits(
            9, 1 << 30, 0, 1024, 9, 9, 99, 25_000, Duration.ofMillis(200), Duration.ofMinutes(5)));
    Socket unfinished = socket();
    unfinished.getOutputStream().write("GET /healthz HTT".getBytes(UTF_8));
    // The lane takes connections in order, so the first is being timed once this is answered.
    assertThat(statuses(exchange(LAST))).containsExactly("200");
    time.passForSockets(Duration.ofMillis(200));
    assertThat(unfinished.getInputStream().readAllBytes()).isEmpty();
  }

  @Test
  void aFullGatewaySaysSo() throws IOException {
    restart(1, Limits.DEFAULT.withCapacity(1, 99, 99));
    BlockingStream first = stream();
    for (String request :
        List.of(
            "GET /v1/sales/s/lots/1 HTTP/1.1\r\n\r\n",
            "GET /v1/stream HTTP/1.1\r\n\r\n",
            "GET /healthz HTTP/1.1\r\nContent-Length: 9\r\n\r\n",
            "GET /healthz HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n")) {
      assertThat(exchange(request)).contains(" 503 ").containsIgnoringCase("retry-after");
    }
    expectNothing(first);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/healthz", "/readyz", "/metrics"})
  void aFullGatewayAnswersOneCheckOnEachNewConnection(String path) throws IOException {
    restart(1, Limits.DEFAULT.withCapacity(1, 99, 99));
    watching(stream(), "1");
    assertThat(statuses(exchange(("GET " + path + " HTTP/1.1\r\n\r\n").repeat(2))))
        .containsExactly("200");
  }

  @Test
  void aFullGatewayTakesOneBidOnEachNewConnection() throws IOException {
    restart(1, Limits.DEFAULT.withCapacity(1, 99, 99));
    watching(stream(), "1");
    assertThat(statuses(exchange(httpBid("a").repeat(2)))).containsExactly("201");
  }

  @Test
  void thoseTurnedAwayTakeNobodysPlace() throws Exception {
    restart(1, Limits.DEFAULT.withCapacity(1, 99, 99));
    BlockingStream first = watching(stream(), "1");
    Socket turnedAway = socket();
    turnedAway.getOutputStream().write("GET /v1/me HTTP/1.1\r\n\r\n".getBytes(UTF_8));
    assertThat(new String(turnedAway.getInputStream().readAllBytes(), UTF_8)).contains(" 503 ");
    first.close();
    // The refused socket stays open for as long as the test's clock stands still.
    while (!exchange(LAST.replace("healthz", "v1/me")).contains(" 401 ")) {
      Thread.sleep(5);
    }
  }

  @Test
  void aFloodOfRequestsIsRefusedWhileBiddersAndHealthChecksAreServed() throws IOException {
    restart(1, Limits.DEFAULT.withCapacity(9, 1, 99));
    String answers =
        exchange("GET /v1/sales/s/lots/1 HTTP/1.1\r\n\r\n".repeat(200) + httpBid("a") + LAST);
    assertThat(statuses(answers))
        .hasSize(202)
        .startsWith("200", "200", "200")
        .contains("429")
        .endsWith("201", "200");
    assertThat(answers).contains("\"rate_limited\"").containsIgnoringCase("retry-after: 1");
  }

  @Test
  void aBiddersRateCoversTheirStreamsAndHttpOnEveryLane() throws IOException {
    restart(2, Limits.DEFAULT.withBidRate(1));
    for (BlockingStream stream : List.of(bidder("a"), bidder("a"))) {
      for (int i = 0; i < 3; i++) {
        stream.send(bid("1", 1));
        expect(stream, "too_low 1 v1");
      }
    }
    assertThat(statuses(exchange(httpBid("a") + httpBid("b") + LAST)))
        .containsExactly("429", "201", "200");
  }

  @Test
  void aBiddersRegistrationsAreChargedToTheirBidRate() throws IOException {
    restart(1, Limits.DEFAULT.withBidRate(1));
    String body = "{\"name\":\"" + "n".repeat(1000) + "\"}";
    String register =
        "PUT /v1/sales/s/my/registration HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(
                TOKENS.issue("h", "a", Role.BIDDER, Duration.ofHours(1)), body.length(), body);
    assertThat(statuses(exchange(register.repeat(3) + httpBid("a") + LAST)))
        .endsWith("429", "429", "200");
  }
}
