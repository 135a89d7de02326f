package gavel.gateway;

import static gavel.gateway.ScriptedOwner.lot;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.gateway.admission.Limits;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What clients make a gateway hold comes out of one budget, and strangers give way. */
class ClientMemoryTest extends GatewayFixture {
  private static final int BUDGET = 400_000;

  @BeforeEach
  void shrink() throws IOException {
    budget(2, BUDGET);
  }

  private void budget(int lanes, int bytes) throws IOException {
    Duration idle = Duration.ofMinutes(5);
    restart(lanes, new Limits(99, bytes, 1 << 20, 16 << 10, 2_000, 99, 999, 999, idle, idle));
  }

  private static String join(String sale, int from, int to) {
    String lots = IntStream.range(from, to).mapToObj(n -> "'" + n + "'").collect(joining(","));
    return json("{'type':'join','sale':'" + sale + "','lots':[" + lots + "]}");
  }

  private void awaitUsed(LongPredicate wanted) throws InterruptedException {
    while (!wanted.test(gateway.clientBytes())) {
      Thread.sleep(5);
    }
  }

  /** Returns how many of the lots had room. */
  private int joinAll(BlockingStream stream, int from, int to) throws IOException {
    IntStream.range(from, to).forEach(n -> owner.set(lot("" + n, 1)));
    stream.send(join("s", from, to));
    int shown = 0;
    for (int n = from; n < to; n++) {
      String answer = next(stream);
      assertThat(answer).matches("(lot|overloaded) \\d+.*");
      shown += answer.startsWith("lot") ? 1 : 0;
    }
    return shown;
  }

  @Test
  void aStrangersWatchesOnOneLaneLeaveNoneForAnothersButABidderGoesOn() throws Exception {
    BlockingStream first = stream();
    BlockingStream second = stream();
    assertThat(joinAll(first, 100, 220)).isEqualTo(120);
    assertThat(joinAll(second, 300, 420)).isLessThan(30);
    BlockingStream a = watching(bidder("a"), "1");
    a.send(bid("1", 20));
    expect(a, "receipt 1 v2", "lot 1 v2");

    first.close();
    second.close();
    a.close();
    while (gateway.clientBytes() != 0) {
      time.passForStreams(Duration.ofSeconds(1));
    }
  }

  @Test
  void aStrangerWhoseLotsTurnOutLargeIsSentAway() throws Exception {
    IntStream.range(100, 140).forEach(n -> owner.set(lot("" + n, 1).setTitle("x".repeat(4_000))));
    BlockingStream stranger = stream();
    stranger.send(join("s", 100, 140).replace("lots", "follow"));
    awaitUsed(used -> used > BUDGET);
    time.passForStreams(Duration.ofMillis(50));
    expect(stranger, "overloaded", "close 1013");
  }

  @Test
  void strangersWhoAllJoinAtOnceAreSentAwayTogetherAndABidderHasRoom() throws Exception {
    budget(1, BUDGET);
    BlockingStream onlooker = stream();
    joinAll(onlooker, 2, 3);
    IntStream.range(100, 200).forEach(n -> owner.set(lot("" + n, 1).setTitle("x".repeat(4_000))));
    owner.hold();
    for (int from = 100; from < 200; from += 5) {
      BlockingStream stranger = stream();
      stranger.send(join("s", from, from + 5).replace("lots", "follow"));
      owner.heldRequests.acquire(5);
    }
    owner.resume();
    // Its answer follows all of those states.
    assertThat(statuses(exchange(httpBid("a") + LAST))).containsExactly("201", "200");
    assertThat(gateway.clientBytes()).isGreaterThan(3 * BUDGET);

    time.passForStreams(Duration.ofMillis(50));
    watching(bidder("b"), "1");
    expectNothing(onlooker);
  }

  @Test
  void aStrangerWhoLeavesAnswersUnreadIsDroppedWithoutRoom() throws Exception {
    budget(1, 0);
    BlockingStream deaf = stream();
    String join = join("x".repeat(128), 0, 500);
    assertThatThrownBy(
            () -> {
              while (true) {
                deaf.send(join);
                time.passForStreams(Duration.ofSeconds(1));
              }
            })
        .isInstanceOf(IOException.class);
    awaitUsed(used -> used == 0);
  }

  @Test
  void pipelinedHeadsAreChargedAsTheyAreHeld() throws Exception {
    owner.hold();
    String read = "GET /v1/sales/s/lots/1 HTTP/1.1\r\n";
    Socket socket = socket();
    socket.getOutputStream().write((read + "\r\n").getBytes(UTF_8));
    owner.heldRequests.acquire();
    socket
        .getOutputStream()
        .write((read + "a:b\r\n".repeat(99) + "\r\n").repeat(3).getBytes(UTF_8));
    awaitUsed(used -> used > 15_000);
    socket.close();
    owner.resume();
    awaitUsed(used -> used == 0);
  }

  @Test
  void aStrangersUnfinishedHeadIsRefusedWithoutRoomButABidIsNot() throws Exception {
    budget(1, 0);
    assertThat(exchange("GET /healthz HTTP/1.1\r\n" + "a:b\r\n".repeat(90)))
        .contains("HTTP/1.1 503", "overloaded");
    assertThat(statuses(exchange(httpBid("a") + LAST))).containsExactly("201", "200");
    awaitUsed(used -> used == 0);
  }
}
