package gavel.gateway;

import static gavel.gateway.ScriptedOwner.lot;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.gateway.admission.Limits;
import gavel.gateway.auth.Role;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void everyMessageAtItsLimitsLeavesNothingChargedThoughHalfGoUnread(int seed) throws Exception {
    budget(2, 64 << 20);
    IntStream.range(0, 2_100).forEach(n -> owner.set(lot("" + n, 1)));
    var random = new Random(seed);
    for (int n = 0; n < 8; n++) {
      String token = TOKENS.issue("h", "b" + n, Role.BIDDER, Duration.ofHours(1));
      BlockingStream stream = stream();
      if (n == 4) {
        owner.hold();
      }
      String lot = "" + random.nextInt(100);
      int lots = random.nextBoolean() ? 64 : 2_000;
      int from = random.nextInt(100);
      List<String> messages =
          new ArrayList<>(
              List.of(
                  auth(token),
                  bid(lot, 20 + n),
                  join("s", from, from + lots),
                  join("s", from, from + 64).replace("lots", "follow"),
                  watch(lot),
                  watch(lot).replace("watch", "unwatch"),
                  watch("").replace("watch", "watch_sale"),
                  watch("").replace("watch", "unwatch_sale"),
                  json("{'type':'read','id':1,'path':'/v1/sales/s/lots/" + lot + "'}"),
                  json("{'type':'explicit'}"),
                  json("{'type':'ping','id':1}") + " ".repeat(16_000)));
      Collections.shuffle(messages, random);
      messages.add(json("{'type':'ping','id':'last'}"));
      sendInBackground(stream, messages);
      // Half read up to the last answer, and half read only the first.
      String answer;
      do {
        answer = stream.receive();
      } while (n % 2 == 0 && !answer.contains("last"));
    }
    awaitUsed(used -> used > 0);
    for (AutoCloseable client : opened) {
      client.close();
    }
    owner.resume();
    while (gateway.clientBytes() != 0) {
      time.passForStreams(Duration.ofSeconds(1));
    }
  }
}
