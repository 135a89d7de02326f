package gavel.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Connections, and the states of lots. */
class LotStreamTest extends LotStreamFixture {
  LotStreamTest() throws IOException {}

  @Test
  void followsALotToItsReoffer() throws Exception {
    stream.follow("s", "1");
    send(first, state("1", 7).replace("}", ",\"reoffered_as\":\"1-R\"}"));
    assertThat(heard.take()).isEqualTo("version 7");
    String watched;
    do {
      watched = next(first, "lot");
    } while (watched.equals("1"));
    assertThat(watched).isEqualTo("1-R");
    send(first, state("1-R", 2));
    assertThat(heard.take()).isEqualTo("version 2");
  }

  @Test
  void anUnwatchedLotIsNotShownUntilItIsWatchedAgain() throws Exception {
    send(first, 1);
    assertThat(heard.take()).isEqualTo("version 1");
    stream.watch("s", "2");
    stream.unwatch("s", "1");
    assertThat(watchesUpTo(first, "unwatch 1")).endsWith("watch 2", "unwatch 1");
    send(first, 2);
    send(first, state("2", 7));
    assertThat(heard.take()).isEqualTo("version 7");

    stream.watch("s", "1");
    assertThat(watchesUpTo(first, "watch 1")).containsExactly("watch 1");
    send(first, 2);
    assertThat(heard.take()).isEqualTo("version 2");
  }

  @Test
  void anUnwatchedLotIsNotWatchedOnTheNextConnection() throws Exception {
    stream.watch("s", "2");
    stream.unwatch("s", "1");
    try (Socket second = upgrade(acceptAfter(Backoff.DEFAULT.first()))) {
      assertThat(watchesUpTo(second, "watch 2")).containsExactly("watch 2");
    }
  }

  @Test
  void anUnwatchedReofferStaysSoWhenTheOldLotIsShownAgain() throws Exception {
    String reoffered = state("1", 7).replace("}", json(",'reoffered_as':'1-R'}"));
    stream.follow("s", "1");
    send(first, reoffered);
    assertThat(heard.take()).isEqualTo("version 7");
    stream.unwatch("s", "1-R");

    send(first, json("{'type':'stale','sale':'s','lot':'1'}"));
    send(first, reoffered);
    assertThat(take(2)).containsExactly("stale", "version 7");
    stream.watch("s", "2");
    assertThat(watchesUpTo(first, "watch 2")).endsWith("watch 1-R", "unwatch 1-R", "watch 2");
  }

  @Test
  void aReofferThatARecoveryLostIsFollowedWhenItIsMadeAgain() throws Exception {
    String reoffered = json(",'reoffered_as':'1-R'}");
    stream.follow("s", "1");
    send(first, state("1", 7).replace("}", reoffered));
    watchesUpTo(first, "watch 1-R");
    send(first, json("{'type':'error','status':404,'code':'no_such_lot','sale':'s','lot':'1-R'}"));
    send(first, state("1", 7).replace(":7", ":4294967303").replace("}", reoffered));
    assertThat(take(3)).endsWith("version 4294967303");
    stream.watch("s", "2");
    assertThat(watchesUpTo(first, "watch 2")).containsExactly("watch 1-R", "watch 2");
  }

  private static List<String> watchesUpTo(Socket socket, String last) throws IOException {
    List<String> sent = new ArrayList<>();
    while (!sent.contains(last)) {
      JsonNode message = nextWith(socket, "lot");
      sent.add(message.get("type").asString() + " " + message.get("lot").asString());
    }
    return sent;
  }

  @Test
  void movesToWhicheverConnectionOpensFirst() throws Exception {
    try (Socket unused = acceptAfter(Backoff.DEFAULT.first());
        Socket third =
            upgrade(
                acceptAfter(LotStream.HEAD_START.plus(Backoff.DEFAULT.first().multipliedBy(2))))) {
      send(third, 2);
      assertThat(heard.take()).isEqualTo("version 2");
    }
  }

  @Test
  void dialsNoMoreWhileTwoAttemptsWaitUntilOneFails() throws Exception {
    try (Socket second = acceptAfter(Backoff.DEFAULT.first());
        Socket unused = acceptAfter(Duration.ofSeconds(3))) {
      gateway.setSoTimeout(100);
      assertThatThrownBy(gateway::accept).isInstanceOf(SocketTimeoutException.class);
      second
          .getOutputStream()
          .write("HTTP/1.1 503 Busy\r\nContent-Length: 0\r\n\r\n".getBytes(UTF_8));
      try (Socket fourth = upgrade(acceptInTime())) {
        send(fourth, 2);
        assertThat(heard.take()).isEqualTo("version 2");
      }
    }
  }

  private Socket acceptInTime() throws Exception {
    try {
      return acceptAfter(Backoff.DEFAULT.first());
    } catch (SocketTimeoutException e) {
      return acceptInTime();
    }
  }

  @Test
  void keepsASlowConnectionThatSpeaksBeforeAnotherOpens() throws Exception {
    try (Socket unused = acceptAfter(Backoff.DEFAULT.first())) {
      send(first, 2);
      assertThat(heard.take()).isEqualTo("version 2");
    }
  }

  @Test
  void aRenewedTokenIsSentAtOnceAndOnTheNextConnection() throws Exception {
    send(first, "{\"type\":\"error\",\"status\":401,\"code\":\"token_expired\"}");
    assertThat(nextToken(first)).isEqualTo("renewed after token_expired");
    send(first, "{\"type\":\"reconnect\"}");
    first.getInputStream().readAllBytes();
    try (Socket second = upgrade(acceptAfter(Backoff.DEFAULT.first()))) {
      assertThat(nextToken(second)).isEqualTo("renewed after token_expired");
    }
  }

  @Test
  void leavesAGatewayThatHasLostTheLotOnlyForOneThatHasIt() throws Exception {
    // Each state of lot 2 shows that the gateway is alive, and ends no warning about lot 1.
    stream.watch("s", "2");
    for (int version = 1; version <= Waits.SCOUTING.first().toSeconds(); version++) {
      send(first, state("2", version));
      assertThat(heard.take()).isEqualTo("version " + version);
      thread.advance(Duration.ofSeconds(1));
    }
    try (Socket scout = upgrade(gateway.accept())) {
      assertThat(next(scout, "lot")).isEqualTo("1");
      send(first, state("2", 9));
      assertThat(heard.take()).isEqualTo("version 9");
      send(scout, 7);
      assertThat(List.of(next(scout, "lot"), next(scout, "lot"))).containsExactly("1", "2");
      send(scout, 7);
      assertThat(heard.take()).isEqualTo("version 7");
    }
  }

  @Test
  void aBidderWhoseLotMayEndScoutsBeforeItsGapHasRunOut() throws Exception {
    stream.signIn("token");
    send(first, state("1", 1).replace("2030", "2020"));
    assertThat(heard.take()).isEqualTo("version 1");
    send(first, "{\"type\":\"stale\",\"sale\":\"s\",\"lot\":\"1\"}");
    assertThat(heard.take()).startsWith("stale");
    thread.advance(Waits.SCOUTING.first().dividedBy(2));
    try (Socket scout = upgrade(gateway.accept())) {
      assertThat(next(scout, "lot")).isEqualTo("1");
    }
  }

  @Test
  void keepsAGatewayThatIsStillSendingTheLotsThatItOwes() throws Exception {
    List<String> lots = List.of("2", "3", "4", "5", "6", "7");
    lots.forEach(lot -> stream.watch("s", lot));
    for (String lot : lots) {
      send(first, json("{'type':'stale','sale':'s','lot':'%s'}".formatted(lot)));
      assertThat(heard.take()).isEqualTo("stale");
    }
    for (String lot : lots) {
      send(first, state(lot, 1));
      while (!heard.take().equals("version 1")) {}
      thread.advance(Duration.ofSeconds(1));
    }
    gateway.setSoTimeout(500);
    assertThatThrownBy(gateway::accept).isInstanceOf(SocketTimeoutException.class);
  }

  @Test
  void aListenerThatThrowsIsStillToldOfTheNextSilence() throws Exception {
    throwing = true;
    for (int version = 2; version <= 3; version++) {
      send(first, version);
      assertThat(heard.take()).isEqualTo("version " + version);
      thread.advance(LotStream.SILENCE);
      assertThat(heard.remove()).isEqualTo("stale");
    }
  }

  @Test
  void asksForTheTimeAgainOnceTheSaleIsShown() throws Exception {
    stream.watch("s", "2");
    thread.advance(Duration.ZERO);
    var sent = new ArrayList<String>();
    for (int watches = 0;
        watches < 2;
        watches += sent.get(sent.size() - 1).equals("watch") ? 1 : 0) {
      sent.add(next(first, "type"));
    }
    // One at the start, one at the first state, and one for the silence.
    assertThat(sent).filteredOn("ping"::equals).hasSize(3);
  }

  @Test
  void aHandshakeBearsTheToken() throws Exception {
    signIn();
    send(first, json("{'type':'reconnect'}"));
    first.getInputStream().readAllBytes();
    try (Socket second = acceptAfter(Backoff.DEFAULT.first())) {
      var head = new BufferedReader(new InputStreamReader(second.getInputStream(), UTF_8));
      assertThat(head.lines().takeWhile(line -> !line.isEmpty()))
          .contains("Authorization: Bearer token");
    }
  }

  @Test
  void manySalesShareOnePing() throws Exception {
    for (int sale = 0; sale < 50; sale++) {
      stream.watch("t" + sale, "1");
      send(first, state("1", 7).replace(json("'sale':'s'"), json("'sale':'t" + sale + "'")));
    }
    take(50);
    thread.advance(Connection.CHECK_EVERY);
    stream.signIn("token");
    int pings = 0;
    for (String type = ""; !type.equals("auth"); type = next(first, "type")) {
      pings += type.equals("ping") ? 1 : 0;
    }
    assertThat(pings).isEqualTo(4);
  }

  @Test
  void eachSaleHasItsOwnClock() throws Exception {
    stream.watch("t", "1");
    send(first, state("1", 7).replace(json("'sale':'s'"), json("'sale':'t'")));
    assertThat(take(1)).containsExactly("version 7");
    thread.advance(Connection.CHECK_EVERY);
    Instant now = Instant.now();
    String pong = json("{'type':'pong','id':%d,'server_time':'%s','sale_times':{'t':'%s'}}");
    send(first, pong.formatted(4, now, now.plus(Duration.ofDays(1))));
    send(first, 2);
    assertThat(take(1)).containsExactly("version 2");

    assertThat(stream.clock("t").offset().minus(stream.clock("s").offset()))
        .isCloseTo(Duration.ofDays(1), Duration.ofMillis(1));
  }

  @Test
  void statesBehindABacklogAreStaleUntilAPongIsPrompt() throws Exception {
    pong(3);
    send(first, 2);
    assertThat(take(1)).containsExactly("version 2");
    // The next ping is due in 1 s, and is late 2 s after that.
    for (int version = 3; version <= 4; version++) {
      thread.advance(Duration.ofSeconds(1));
      send(first, version);
      assertThat(take(1)).containsExactly("version " + version);
    }
    thread.advance(Duration.ofSeconds(1));
    assertThat(heard.poll()).isEqualTo("stale");

    pong(4);
    send(first, 5);
    assertThat(take(2)).containsExactly("version 5", "stale");
    thread.advance(Duration.ofSeconds(1));
    assertThat(heard).isEmpty();

    pong(5);
    send(first, json("{'type':'won'}"));
    assertThat(take(1)).containsExactly("won");
    thread.advance(Duration.ofSeconds(1));
    assertThat(heard).containsExactly("version 5");
  }

  private void pong(int id) throws IOException {
    send(first, json("{'type':'pong','id':%d,'server_time':'2029-01-01T00:00:00Z'}".formatted(id)));
  }

  @Test
  void showsThatALotsClockHasStopped() throws Exception {
    send(first, state("1", 2).replace("}", json(",'paused_at':'2029-01-01T00:00:00.000Z'}")));
    assertThat(heard.take()).isEqualTo("version 2, paused");
  }

  @Test
  void aWatchWithNoRoomIsStaleAndIsAskedForAgain() throws Exception {
    refuseWatchOfLot2(503, "overloaded");
    assertThat(List.of(heard.take(), heard.take())).containsExactly("stale", "overloaded");
    thread.advance(WatchedLots.WATCH_AGAIN.first());
    assertThat(next(first, "lot")).isEqualTo("2");
  }

  @Test
  void aLotThatWasMissingCanBeWatchedAgain() throws Exception {
    refuseWatchOfLot2(404, "no_such_lot");
    assertThat(heard.take()).isEqualTo("no_such_lot");
    stream.watch("s", "2");
    assertThat(next(first, "lot")).isEqualTo("2");
  }

  private void refuseWatchOfLot2(int status, String code) throws Exception {
    send(first, 2);
    assertThat(heard.take()).isEqualTo("version 2");
    stream.watch("s", "2");
    assertThat(List.of(next(first, "lot"), next(first, "lot"), next(first, "lot")))
        .containsExactly("1", "1", "2");
    send(
        first,
        json(
            "{'type':'error','sale':'s','lot':'2','status':%d,'code':'%s'}"
                .formatted(status, code)));
  }
}
