package gavel.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.gateway.auth.Role;
import gavel.ports.Deadlines;
import gavel.protocol.auction.Result;
import gavel.protocol.wire.GatewayHeartbeat;
import gavel.protocol.wire.Watermark;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a gateway tells an owner that is about to close a lot. */
class BidDatesTest extends GatewayFixture {
  private static final Pattern STATUS = Pattern.compile("HTTP/1.1 (\\d+)");

  @Test
  void aGatewayIsNoWayInUntilItListens() throws InterruptedException {
    assertThat(owner.watermarks.take().getLeaving()).isTrue();
    while (owner.watermarks.take().getLeaving()) {
      // It may have answered more heartbeats before it listened.
    }
  }

  @Test
  void pipelinedBidsArePlacedAsTheyAreReadAndAnsweredInOrder() throws Exception {
    watching(stream(), "1");
    owner.hold();
    Socket socket = socket();
    String read = "GET /healthz HTTP/1.1\r\n\r\n";
    socket.getOutputStream().write(((bidBy("a") + read).repeat(4) + LAST).getBytes(UTF_8));
    owner.heldRequests.acquire(4);
    time.passForRequests(Duration.ofMillis(800));
    owner.resume();

    assertThat(statusesOn(socket)).isEqualTo("201 200 " + "409 200 ".repeat(3) + "200");
    assertThat(owner.readTimes).hasSize(4).containsOnly(owner.readTimes.getFirst());
  }

  @Test
  void aChunkedBidBehindARegistrationIsPlacedAsItIsRead() throws Exception {
    watching(stream(), "1");
    owner.hold();
    String registration =
        bidBy("a")
            .replace("POST /v1/sales/s/lots/1/bids", "PUT /v1/sales/s/my/registration")
            .replace("Idempotency-Key: k", "Idempotency-Key: r")
            .replace("{\"amount\":20}", "{\"name\":\"Al\"}");
    String chunked =
        bidBy("a").replace("Content-Length: 13\r\n\r\n", "Transfer-Encoding: chunked\r\n\r\nd\r\n")
            + "\r\n0\r\n\r\n";
    Socket socket = socket();
    socket.getOutputStream().write((bidBy("b") + registration + chunked + LAST).getBytes(UTF_8));
    owner.heldRequests.acquire(3);
    owner.resume();
    assertThat(statusesOn(socket)).isEqualTo("201 200 409 200");
  }

  @Test
  void aBidBehindUnreadAnswersCannotBeKeptBack() throws Exception {
    watching(stream(), "1");
    owner.hold();
    String reads = "GET /v1/openapi.json HTTP/1.1\r\n\r\n".repeat(30);
    socket().getOutputStream().write((reads + bidBy("a")).getBytes(UTF_8));
    owner.heldRequests.acquire();
    owner.resume();
    assertThat(owner.readTimes).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/v1/tokens", "/v1/sales/s/lots/1/bids"})
  void aBidOvertakesAWriteThatHasNoToken(String path) throws Exception {
    assertThat(pipeline("POST " + path + " HTTP/1.1\r\n\r\n" + bidBy("b")))
        .isEqualTo("201 401 409 200");
    assertThat(owner.readTimes).hasSize(2).containsOnly(owner.readTimes.getFirst());
  }

  @Test
  void aBidOvertakesAChangeToAWatchList() throws Exception {
    String watch =
        bidBy("b").replace("POST /v1/sales/s/lots/1/bids", "PUT /v1/sales/s/my/watchlist/1");
    pipeline(watch.replace("\"amount\":20", " ".repeat(11)) + bidBy("b"));
    assertThat(owner.readTimes).hasSize(2).containsOnly(owner.readTimes.getFirst());
  }

  @Test
  void aBidOvertakesAViewersPost() throws Exception {
    String viewer = TOKENS.issue("h", "crm", Role.VIEWER, Duration.ofHours(1));
    pipeline(
        "POST /v1/events HTTP/1.1\r\nAuthorization: Bearer " + viewer + "\r\n\r\n" + bidBy("b"));
    assertThat(owner.readTimes).hasSize(2).containsOnly(owner.readTimes.getFirst());
  }

  @Test
  void aClerksBidThatWaitsItsTurnKeepsItsDateAndSoDoesABidBehindIt() throws Exception {
    giveTheSaleTo("h");
    pipeline(clerksBid() + bidBy("b"));
    assertThat(owner.readTimes).hasSize(3).containsOnly(owner.readTimes.getFirst());
  }

  @ParameterizedTest
  @ValueSource(strings = {"h", "another"})
  void aLongWaitBehindAClerksWriteKeepsOnlyTheirOwnHousesSaleOpen(String house) throws Exception {
    giveTheSaleTo(house);
    watching(stream(), "1");
    owner.hold();
    socket().getOutputStream().write((clerksBid() + bidBy("b")).getBytes(UTF_8));
    owner.heldRequests.acquire();
    owner.watermark();
    Watermark mark = owner.watermark();
    assertThat(mark.hasLocating() || mark.getUnroutedCount() > 0).isEqualTo(house.equals("h"));

    time.passForRequests(Duration.ofMillis(Deadlines.CALL));
    do {
      mark = owner.watermark();
    } while (mark.getSalesCount() == 0);
    assertThat(mark.getKeptOpenCount()).isEqualTo(house.equals("h") ? 1 : 0);
    owner.resume();
  }

  @Test
  void aBidBehindThoseThatAClerksWriteHeldUpIsHeldToo() throws Exception {
    Socket socket = bidBehindOneThatWasHeldUpIn("s");
    assertBidsKeepTheirDates(socket, 4);
  }

  @Test
  void aBidOvertakesOneThatWaitsInAnotherSale() throws Exception {
    bidBehindOneThatWasHeldUpIn("t");
    int placed = owner.readTimes.size();
    owner.resume();
    assertThat(placed).isEqualTo(3);
  }

  /** The last bid is read once the clerk's write has been answered. */
  private Socket bidBehindOneThatWasHeldUpIn(String sale) throws Exception {
    giveTheSaleTo("h");
    watching(stream(), "1");
    owner.hold();
    Socket socket = socket();
    String refused = clerksBid().replace("amount", "amoxnt");
    String heldUp = bidBy("c").replace("sales/s/", "sales/" + sale + "/");
    socket.getOutputStream().write((bidBy("a") + refused + bidBy("b") + heldUp).getBytes(UTF_8));
    owner.heldRequests.acquire();
    owner.answerOldest();
    owner.heldRequests.acquire();
    socket.getOutputStream().write((bidBy("d") + LAST).getBytes(UTF_8));
    owner.watermark();
    owner.watermark();
    return socket;
  }

  @Test
  void aBidOvertakesAViewersBid() throws Exception {
    String viewer = TOKENS.issue("h", "crm", Role.VIEWER, Duration.ofHours(1));
    assertThat(pipeline(bidBy("c").replaceFirst("Bearer .*", "Bearer " + viewer) + bidBy("b")))
        .isEqualTo("201 403 409 200");
    assertThat(owner.readTimes).hasSize(2).containsOnly(owner.readTimes.getFirst());
  }

  @Test
  void aClerksBidKeepsItsDateBehindAnotherHousesClerk() throws Exception {
    String theirs = TOKENS.issue("another", "kit", Role.CLERK, Duration.ofHours(1));
    String write = clerksBid().replaceFirst("Bearer .*", "Bearer " + theirs);
    giveTheSaleTo("h");
    watching(stream(), "1");
    owner.hold();
    Socket socket = socket();
    socket.getOutputStream().write((write + clerksBid() + LAST).getBytes(UTF_8));
    owner.heldRequests.acquire();
    owner.watermark();
    owner.watermark();
    assertBidsKeepTheirDates(socket, 2);
  }

  @Test
  void aBiddersJoinIsAUseOfItsSale() throws Exception {
    BlockingStream stream = watching(stream(), "1");
    String token = TOKENS.issue("h", "a", Role.BIDDER, Duration.ofHours(1));
    stream.send(json("{'type':'join','sale':'s','lots':['1'],'id':1,'token':'" + token + "'}"));
    assertThat(stream.receive()).contains("signed_in");
    assertThat(owner.watermark().getSalesInUseList()).containsExactly("s");
  }

  @Test
  void soIsAWatchThatGoesOn() throws Exception {
    watching(bidder("a"), "1");
    do {
      time.passForRequests(Duration.ofMillis(200));
      Thread.sleep(10);
    } while (owner.watermark().getSalesInUseCount() > 0);

    time.passForStreams(Duration.ofSeconds(5));

    while (!owner.watermark().getSalesInUseList().contains("s")) {
      Thread.sleep(10);
    }
  }

  @Test
  void aBidOvertakesAnotherHousesWrites() throws Exception {
    String theirs = TOKENS.issue("another", "kit", Role.CLERK, Duration.ofHours(1));
    String write = clerksBid().replaceFirst("Bearer .*", "Bearer " + theirs);
    giveTheSaleTo("h");
    watching(stream(), "1");
    owner.hold();
    socket().getOutputStream().write((write + write + bidBy("b")).getBytes(UTF_8));
    owner.heldRequests.acquire();
    owner.watermark();
    owner.watermark();
    assertThat(owner.readTimes).hasSize(2);
    owner.resume();
  }

  private void assertBidsKeepTheirDates(Socket socket, int bids) throws Exception {
    long readBy = owner.watermark().getHeartbeat();
    time.passForRequests(Duration.ofMillis(400));
    owner.answerHeld();
    statusesOn(socket);
    assertThat(owner.readTimes).hasSize(bids).allMatch(date -> date < readBy + Deadlines.SLACK);
  }

  private void giveTheSaleTo(String house) {
    var list = Result.newBuilder();
    list.getSalesBuilder().addSalesBuilder().setHouse(house);
    owner.queryResult = list.build();
  }

  /** Sends requests behind a bid whose answer takes 400 ms, and returns all the statuses. */
  private String pipeline(String requests) throws Exception {
    watching(stream(), "1");
    owner.hold();
    Socket socket = socket();
    socket.getOutputStream().write((bidBy("a") + requests + LAST).getBytes(UTF_8));
    owner.heldRequests.acquire();
    time.passForRequests(Duration.ofMillis(400));
    owner.answerHeld();
    return statusesOn(socket);
  }

  /** An open bug: the bids are placed as they are read, but the read between them at its turn. */
  @Test
  @Tag("known-limit")
  void aPipelinedReceiptIsStillOlderThanTheReadBeforeIt() throws Exception {
    watching(stream(), "1");
    owner.hold();
    String read = "GET /v1/sales/s/lots/1 HTTP/1.1\r\n\r\n";
    String later = bidBy("b").replace(":20}", ":40}") + bidBy("c").replace(":20}", ":60}");
    Socket socket = socket();
    socket.getOutputStream().write((bidBy("a") + read + later + LAST).getBytes(UTF_8));
    owner.heldRequests.acquire(3);
    owner.resume();

    String answers = new String(socket.getInputStream().readAllBytes(), UTF_8);
    List<Integer> versions =
        Pattern.compile("\"version\":(\\d+)")
            .matcher(answers)
            .results()
            .map(it -> Integer.valueOf(it.group(1)))
            .toList();
    assertThat(versions).hasSize(4);
    assertThatThrownBy(() -> assertThat(versions).isSorted()).isInstanceOf(AssertionError.class);
  }

  /** An open bug: it came with the first bid, but is not decoded until that has been answered. */
  @Test
  @Tag("known-limit")
  void aBidBehindADeepBacklogIsStillDatedAtItsTurn() throws Exception {
    String read = "GET /healthz HTTP/1.1\r\nX-Padding: " + "x".repeat(500) + "\r\n\r\n";
    pipeline(read.repeat(60) + bidBy("b"));
    assertThat(owner.readTimes).hasSize(2);
    assertThat(owner.readTimes.getLast()).isGreaterThan(owner.readTimes.getFirst());
  }

  @Test
  void pipelinedBidsThatComeInLaterPacketsArePlacedAsTheyCome() throws Exception {
    watching(stream(), "1");
    owner.hold();
    Socket socket = socket();
    String[] halves = bidBy("b").split("(?<=\r\n\r\n)", -1);
    String read = "GET /healthz HTTP/1.1\r\n\r\n";
    for (String packet : List.of(bidBy("a") + halves[0], halves[1] + read, bidBy("c") + LAST)) {
      socket.getOutputStream().write(packet.getBytes(UTF_8));
      owner.heldRequests.acquire();
    }
    time.passForRequests(Duration.ofMillis(400));
    owner.resume();
    assertThat(statusesOn(socket)).isEqualTo("201 409 200 409 200");
    assertThat(owner.readTimes).hasSize(3).containsOnly(owner.readTimes.getFirst());
  }

  @Test
  void onceAReadHasFailedNoOtherWaitsAheadOfABidsAnswer() throws Exception {
    watching(stream(), "1");
    owner.hold();
    Socket socket = socket();
    String read = "GET /v1/sales/s HTTP/1.1\r\n\r\n";
    String bad = bidBy("b").replace("amount", "amoxnt");
    String check = "GET /healthz HTTP/1.1\r\n\r\n";
    socket.getOutputStream().write((read + bad + check + bidBy("a") + LAST).getBytes(UTF_8));
    owner.heldRequests.acquire(2);
    time.passForRequests(Duration.ofMillis(2500));
    assertThat(statusesOn(socket)).isEqualTo("503 400 503 503 200");
  }

  @Test
  void aBidIsNotPlacedAfterTheLastRequest() throws Exception {
    watching(stream(), "1");
    Socket socket = socket();
    socket.getOutputStream().write((bidBy("a") + LAST + bidBy("b")).getBytes(UTF_8));
    assertThat(statusesOn(socket)).isEqualTo("201 200");
    assertThat(owner.readTimes).hasSize(1);
  }

  @Test
  void aLaneThatIsSendingItsClientsAwayStillPlacesABidThatItReads() throws Exception {
    BlockingStream watcher = watching(stream(), "1");
    owner.hold();
    Socket socket = socket();
    socket.getOutputStream().write(bidBy("a").getBytes(UTF_8));
    owner.heldRequests.acquire();
    Thread stopping = Thread.ofVirtual().start(gateway::close);
    expect(watcher, "close 1012");
    socket.getOutputStream().write(bidBy("b").getBytes(UTF_8));
    owner.heldRequests.acquire();
    owner.resume();
    assertThat(statusesOn(socket)).startsWith("201");
    assertThat(owner.readTimes).hasSize(2);
    watcher.close();
    socket.close();
    stopping.join();
  }

  @Test
  void aLaneThatSendsItsClientsAwayFirstPlacesThePipelinedBidsThatItHasRead() throws Exception {
    BlockingStream watcher = watching(stream(), "1");
    owner.hold();
    Socket socket = socket();
    socket.getOutputStream().write((bidBy("a") + bidBy("b")).getBytes(UTF_8));
    owner.heldRequests.acquire();
    Thread stopping = Thread.ofVirtual().start(gateway::close);
    expect(watcher, "close 1012");
    owner.resume();

    assertThat(statusesOn(socket)).isEqualTo("201 409");
    assertThat(owner.readTimes).hasSize(2);
    watcher.close();
    socket.close();
    stopping.join();
  }

  @Test
  void aLaneWithNoLeaseAnswersEveryBidThatItHasReadAndThenHangsUp() throws Exception {
    owner.state(GatewayHeartbeat.Lease.LOST);
    Socket socket = socket();
    socket.getOutputStream().write((bidBy("a") + bidBy("b")).getBytes(UTF_8));
    assertThat(statusesOn(socket)).isEqualTo("503 503");
  }

  @Test
  void aBidThatIsWaitingWhenTheLeaseIsLostIsToldToReconnect() throws Exception {
    watching(stream(), "1");
    owner.hold();
    Socket socket = socket();
    socket.getOutputStream().write(bidBy("a").getBytes(UTF_8));
    owner.heldRequests.acquire();
    owner.state(GatewayHeartbeat.Lease.LOST);
    assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
        .contains("HTTP/1.1 503", "reconnect: true", "connection: close");
  }

  @Test
  void aBidderWhoOnlyReadsIsToldOfALostLeaseBeforeBidding() throws Exception {
    Socket first = socket();
    first
        .getOutputStream()
        .write(bidBy("a").replace("\r\n\r\n", "\r\nConnection: close\r\n\r\n").getBytes(UTF_8));
    assertThat(new String(first.getInputStream().readAllBytes(), UTF_8))
        .doesNotContain("reconnect: true");
    owner.state(GatewayHeartbeat.Lease.LOST);
    Socket socket = socket();
    String token = TOKENS.issue("h", "a", Role.BIDDER, Duration.ofHours(1));
    socket
        .getOutputStream()
        .write(
            ("GET /v1/sales/s/lots/1 HTTP/1.1\r\nAuthorization: Bearer " + token + "\r\n\r\n")
                .getBytes(UTF_8));
    assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
        .contains("reconnect: true", "connection: close")
        .contains("access-control-expose-headers: retry-after, reconnect")
        .doesNotContain("HTTP/1.1 503");
  }

  @Test
  void aClerksBidForAClientIsDated() throws Exception {
    watching(stream(), "1");
    owner.hold();
    socket().getOutputStream().write(clerksBid().getBytes(UTF_8));
    owner.heldRequests.acquire();
    assertThat(owner.readTimes).hasSize(1);
    owner.resume();
  }

  @Test
  void aFileOfBidsHoldsItsSalesEndsWhileItWaits() throws Exception {
    watching(stream(), "1");
    owner.hold();
    socket()
        .getOutputStream()
        .write(clerksBid().replace("lots/1/bids", "bids/import").getBytes(UTF_8));
    owner.heldRequests.acquire();
    assertThat(owner.watermark())
        .matches(mark -> mark.hasLocating() || mark.getUnroutedCount() > 0);
    owner.resume();
  }

  @Test
  void aClerksBidIsToldToReconnectWhenTheLeaseIsLost() throws Exception {
    watching(stream(), "1");
    owner.hold();
    Socket socket = socket();
    socket.getOutputStream().write(clerksBid().getBytes(UTF_8));
    owner.heldRequests.acquire();
    owner.state(GatewayHeartbeat.Lease.LOST);
    assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
        .contains("HTTP/1.1 503", "reconnect: true", "connection: close");
  }

  private static String clerksBid() {
    String body = "{\"amount\":20,\"bidder\":\"a\",\"source\":\"telephone\"}";
    return "POST /v1/sales/s/lots/1/bids HTTP/1.1\r\nIdempotency-Key: k\r\nAuthorization: Bearer "
        + TOKENS.issue("h", "kit", Role.CLERK, Duration.ofHours(1))
        + "\r\nContent-Length: %d\r\n\r\n%s".formatted(body.length(), body);
  }

  private static String statusesOn(Socket socket) throws IOException {
    String answers = new String(socket.getInputStream().readAllBytes(), UTF_8);
    return STATUS.matcher(answers).results().map(it -> it.group(1)).collect(joining(" "));
  }

  private static String bidBy(String bidder) {
    return "POST /v1/sales/s/lots/1/bids HTTP/1.1\r\nIdempotency-Key: k\r\nAuthorization: Bearer "
        + TOKENS.issue("h", bidder, Role.BIDDER, Duration.ofHours(1))
        + "\r\nContent-Length: 13\r\n\r\n{\"amount\":20}";
  }
}
