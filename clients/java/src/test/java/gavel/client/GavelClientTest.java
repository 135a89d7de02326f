package gavel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** Retries, copies and outcomes that stay unknown. */
class GavelClientTest extends GavelClientFixture {
  GavelClientTest() throws IOException {}

  @Test
  void retriesOneOfABiddersBidsAtATimeAndInTheEndAll() throws Exception {
    otherwise = 503;
    GavelClient client = client(Duration.ofHours(1));
    List<Future<Answer>> answers = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      Bid bid = Bid.of("spring", "1", 100 + i, Bid.Kind.EXACT);
      answers.add(threads.submit(() -> client.bid("token", bid)));
    }
    stopwatch.passSleeps(12);
    for (int retries = 1; retries < 4; retries++) {
      stopwatch.passSleeps(1);
    }
    stopwatch.awaitSleeps(1);
    assertThat(List.of(keysSent(1), keysSent(2), keysSent(5))).containsExactly(12L, 1L, 1L);

    otherwise = 201;
    stopwatch.passSleeps(1);
    for (Future<Answer> answer : answers) {
      assertThat(answer.get().status()).isEqualTo(201);
    }
  }

  @Test
  void onceOneBidHasItsAnswerAllThatWaitGoTogether() throws Exception {
    otherwise = 503;
    GavelClient client = client(Duration.ofHours(1));
    for (int i = 0; i < 4; i++) {
      Bid bid = Bid.of("spring", "1", 100 + i, Bid.Kind.EXACT);
      var unused = threads.submit(() -> client.bid("token", bid));
    }
    stopwatch.passSleeps(4);
    stopwatch.awaitSleeps(1);

    otherwise = WITHHOLD;
    script.add(201);
    stopwatch.passSleeps(1);
    for (int i = 0; i < 3; i++) {
      withheld.take();
    }
    assertThat(keysSent(2)).isEqualTo(4);
  }

  @Test
  void movesOnAfterAnAnswerThatSaysToReconnect() throws Exception {
    script.addAll(List.of(RECONNECT, 201));
    GavelClient client = client(Duration.ofMinutes(1));
    client.bid("token", BID);
    client.bid("token", BID);
    assertThat(received).map(Received::port).hasSize(2).doesNotHaveDuplicates();
  }

  @Test
  void retriesTheSameBidThroughTheOtherGateway() throws Exception {
    Future<Answer> answer = bid(Duration.ofMinutes(1), HANG_UP, 503, 201);
    stopwatch.passSleeps(1);
    stopwatch.passSleeps(1);
    assertThat(answer.get().status()).isEqualTo(201);
    assertThat(received).extracting(Received::key).containsExactly(BID.key(), BID.key(), BID.key());
    assertThat(received).extracting(Received::body).containsOnly(received.get(0).body());
    assertThat(received.get(0).port()).isNotEqualTo(received.get(1).port());
    assertThat(received.get(0).path()).isEqualTo("/v1/sales/spring%20sale/lots/27%2FA/bids");
  }

  @Test
  void sendsACopyThroughTheOtherGatewayWhileTheFirstIsSilent() throws Exception {
    // With no patience there is no retry, so only a copy can get the receipt.
    Future<Answer> answer = bid(Duration.ZERO, SAY_NOTHING, 201);
    while (received.isEmpty()) {
      Thread.sleep(1);
    }
    stopwatch.passPoll();
    assertThat(answer.get().status()).isEqualTo(201);
    assertThat(Duration.ofNanos(stopwatch.nanos())).isEqualTo(GavelClient.COPY_AFTER);
    assertThat(received).extracting(Received::key).containsExactly(BID.key(), BID.key());
    assertThat(received.get(0).port()).isNotEqualTo(received.get(1).port());
  }

  @Test
  void forAWhileAfterAnOverloadABidIsNotCopiedWhileItMayOnlyBeQueueing() throws Exception {
    GavelClient client = client(Duration.ZERO);
    script.add(OVERLOADED);
    assertThat(client.bid("token", BID).status()).isEqualTo(503);
    assertThat(timeUntilCopy(client)).isEqualTo(Waits.BUSY_COPY_AFTER);
    stopwatch.pass(GavelClient.BUSY);
    assertThat(timeUntilCopy(client)).isEqualTo(GavelClient.COPY_AFTER);
  }

  private Duration timeUntilCopy(GavelClient client) throws Exception {
    long began = stopwatch.nanos();
    script.addAll(List.of(WITHHOLD, 201));
    Future<Answer> answer = threads.submit(() -> client.bid("token", BID));
    withheld.take();
    stopwatch.passPoll();
    assertThat(answer.get().status()).isEqualTo(201);
    return Duration.ofNanos(stopwatch.nanos() - began);
  }

  @Test
  void waitsAsLongAsALongPollAsks() throws Exception {
    script.add(WITHHOLD);
    GavelClient client = client(Duration.ZERO);
    Future<Answer> answer =
        threads.submit(() -> client.call("token", "GET", "/v1/events?after=1&wait_s=30", null));
    HttpExchange poll = withheld.take();
    passPollsUntil(Duration.ofSeconds(30));
    poll.sendResponseHeaders(204, -1);
    assertThat(answer.get().status()).isEqualTo(204);
  }

  @Test
  void leavesAGatewayThatStallsInTheMiddleOfAnAnswer() throws Exception {
    script.addAll(List.of(STALL_IN_BODY, 204));
    GavelClient client = client(Duration.ofMinutes(1));
    Future<Answer> answer = threads.submit(() -> client.call("token", "GET", "/v1/me", null));
    stalled.acquire();
    passPollsUntil(Waits.REQUEST);
    stopwatch.passSleeps(1);
    assertThat(answer.get().status()).isEqualTo(204);
    assertThat(received.get(0).port()).isNotEqualTo(received.get(1).port());
  }

  @Test
  void aBidWhoseEveryCopyStallsEndsWithItsOutcomeUnknown() throws Exception {
    otherwise = STALL_IN_BODY;
    Future<Answer> answer = bid(Duration.ZERO);
    passPollsUntil(Waits.REQUEST.plus(GavelClient.COPY_AFTER.multipliedBy(2)));
    assertThatThrownBy(answer::get)
        .cause()
        .isInstanceOf(IOException.class)
        .hasMessageContaining("stalled");
  }

  @Test
  void waitsForALongAnswerWhileItKeepsComingButNotForADribble() throws Exception {
    otherwise = SAY_NOTHING;
    List<Exchange.Ending> endings = new CopyOnWriteArrayList<>();
    var uri = URI.create("http://localhost:" + gateways.get(0).getAddress().getPort());
    HttpClient http = HttpClient.newHttpClient();
    var exchange =
        new Exchange(http, HttpRequest.newBuilder(uri).build(), 0, stopwatch, endings::add);
    for (int bytes : List.of(Exchange.PROGRESS_BYTES, Exchange.PROGRESS_BYTES, 100, 100)) {
      assertThat(endings).isEmpty();
      stopwatch.pass(Duration.ofSeconds(9));
      exchange.take(new byte[bytes]);
      exchange.endIfStalled();
    }
    assertThat(endings.get(0).failure()).hasMessageContaining("stalled");
  }

  private void passPollsUntil(Duration time) throws InterruptedException {
    while (stopwatch.nanos() < time.toNanos()) {
      stopwatch.passPoll();
    }
  }

  @Test
  void everyAttemptAtACallHasOneKeyAndTheNextCallAnother() throws Exception {
    script.addAll(List.of(HANG_UP, 200, 200));
    GavelClient client = client(Duration.ofMinutes(1));
    Future<Answer> answer = threads.submit(() -> client.call("token", "POST", "/pause", null));
    stopwatch.passSleeps(1);
    answer.get();
    client.call("token", "POST", "/pause", null);
    assertThat(received.get(1).key()).isEqualTo(received.get(0).key());
    assertThat(received.get(2).key()).isNotEqualTo(received.get(0).key());
  }

  @Test
  void aCopysRefusalDoesNotCancelTheAttemptThatIsWorking() throws Exception {
    otherwise = 503;
    Future<Answer> answer = bid(Duration.ofMinutes(1), WITHHOLD);
    HttpExchange slow = withheld.take();
    stopwatch.passPoll();
    stopwatch.awaitSleeps(1);
    otherwise = SAY_NOTHING;
    stopwatch.passSleeps(1);
    slow.sendResponseHeaders(201, -1);
    assertThat(answer.get().status()).isEqualTo(201);
  }

  @Test
  void sendsNothingOncePatienceHasRunOut() throws Exception {
    otherwise = 201;
    Future<Answer> answer = bid(Duration.ofSeconds(2), 503);
    stopwatch.awaitSleeps(1);
    stopwatch.pass(Duration.ofSeconds(3));
    assertThat(answer.get().status()).isEqualTo(503);
    assertThat(received).hasSize(1);
  }

  @Test
  void refusesAKeyThatWouldArriveAsAnother() {
    for (String key : List.of("Köhler-1", " a", "a ", "\"a\"", "")) {
      assertThatThrownBy(() -> new Bid("s", "1", key, 1, Bid.Kind.MAX))
          .hasMessageContaining("printable ASCII");
    }
  }

  @Test
  void aLaterRefusalDoesNotHideThatAnAttemptWentUnanswered() throws Exception {
    script.addAll(List.of(HANG_UP, 503));
    GavelClient client = client(Duration.ofMinutes(1));
    Future<Answer> answer = threads.submit(() -> client.call("token", "POST", "/pause", null));
    stopwatch.passSleeps(1);
    stopwatch.awaitSleeps(1);
    stopwatch.pass(Duration.ofMinutes(1));
    assertThatThrownBy(answer::get).cause().isInstanceOf(IOException.class);
  }

  @Test
  void aCopysRefusalDoesNotHideThatTheFirstAttemptWentUnanswered() throws Exception {
    Future<Answer> answer = bid(Duration.ofMinutes(1), WITHHOLD, NO_QUORUM);
    HttpExchange first = withheld.take();
    stopwatch.passPoll();
    stopwatch.awaitSleeps(1);
    first.close();
    stopwatch.pass(Duration.ofMinutes(1));
    assertThatThrownBy(answer::get).cause().isInstanceOf(IOException.class);
  }

  @Test
  void aLaterRefusalDoesNotHideAProxysTimeout() throws Exception {
    script.addAll(List.of(504, NO_QUORUM));
    GavelClient client = client(Duration.ofMinutes(1));
    Future<Answer> answer = threads.submit(() -> client.call("token", "POST", "/pause", null));
    stopwatch.passSleeps(1);
    stopwatch.awaitSleeps(1);
    stopwatch.pass(Duration.ofMinutes(1));
    assertThat(answer.get().status()).isEqualTo(504);
  }

  @Test
  void aTokenThatHasSinceExpiredDoesNotHideAnUnansweredCommand() throws Exception {
    script.addAll(List.of(HANG_UP, 401));
    GavelClient client = client(Duration.ofMinutes(1));
    Future<Answer> answer = threads.submit(() -> client.call("token", "POST", "/pause", null));
    stopwatch.passSleeps(1);
    assertThatThrownBy(answer::get).cause().hasMessageContaining("may have been done");
  }

  @Test
  void norDoesOneThatExpiresBetweenASlowAttemptAndItsCopy() throws Exception {
    script.addAll(List.of(WITHHOLD, 401));
    GavelClient client = client(Duration.ofMinutes(1));
    Future<Answer> answer = threads.submit(() -> client.call("token", "POST", "/pause", null));
    withheld.take();
    stopwatch.passPoll();
    assertThatThrownBy(answer::get).cause().hasMessageContaining("may have been done");
  }

  @Test
  void takesTooManyKeysAsFinal() throws Exception {
    assertThat(bid(Duration.ofMinutes(1), 429).get().status()).isEqualTo(429);
  }

  @Test
  void takesARefusalAsFinal() throws Exception {
    assertThat(bid(Duration.ofMinutes(1), 409).get().status()).isEqualTo(409);
    assertThat(received).hasSize(1);
  }

  @Test
  void handsBackATemporaryAnswerWhenPatienceRunsOut() throws Exception {
    assertThat(bid(Duration.ZERO, 503).get().status()).isEqualTo(503);
  }
}
