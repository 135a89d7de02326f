package gavel.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** What each attempt at a bid says of when it was made, and on which edition. */
class SavedBidTest extends GavelClientFixture {
  SavedBidTest() throws IOException {}

  @Test
  void everyAttemptAtASavedBidNamesTheEditionThatWasShown() throws Exception {
    var shown = new Sale("s", "Spring", "GBP", List.of(), 0, List.of(), 7);
    var bid = Bid.of(shown, "1", 100, Bid.Kind.MAX);
    String saved = Json.MAPPER.writeValueAsString(bid);
    script.addAll(List.of(503, 201));
    GavelClient client = client(Duration.ofMinutes(1));
    var answer = threads.submit(() -> client.bid("token", Json.MAPPER.readValue(saved, Bid.class)));
    stopwatch.passSleeps(1);
    assertThat(answer.get().status()).isEqualTo(201);
    assertThat(received).map(it -> it.headers().getFirst("Edition")).containsExactly("7", "7");
  }

  @Test
  void aBidThatAnOlderClientSavedKeepsItsAgeAndNamesNoEdition() throws Exception {
    String saved =
        "{'sale':'s','lot':'1','key':'k','amount':5,'kind':'MAX','made':{'wall':%d,'steady':0,'process':%d}}"
            .formatted(anHourAgo().wall(), anHourAgo().process() + 1);
    Bid bid = Json.MAPPER.readValue(saved.replace('\'', '"'), Bid.class);
    script.add(201);
    client(Duration.ofMinutes(1)).bid("token", bid);
    Headers sent = received.get(0).headers();
    assertThat(sent.containsKey("Edition")).isFalse();
    assertThat(sent.getFirst("Made-Ago")).asLong().isBetween(HOUR, 2 * HOUR);
  }

  @Test
  void everyAttemptSaysHowOldASavedBidIsAndNoneWaitsForTheTime() throws Exception {
    var bid = new Bid("s", "1", "k", 100, Bid.Kind.MAX, anHourAgo());
    String saved = Json.MAPPER.writeValueAsString(bid);
    script.addAll(List.of(503, 201));
    GavelClient client = client(Duration.ofMinutes(1));
    var answer = threads.submit(() -> client.bid("token", Json.MAPPER.readValue(saved, Bid.class)));
    stopwatch.passSleeps(1);
    assertThat(answer.get().status()).isEqualTo(201);
    assertThat(received)
        .extracting(Received::headers)
        .hasSize(2)
        .noneMatch(it -> it.containsKey("Made-At"))
        .allSatisfy(
            it -> assertThat(Long.valueOf(it.getFirst("Made-Ago"))).isBetween(HOUR, 2 * HOUR));
  }

  @Test
  void aFirstBidAndItsRetrySayWhenItWasMadeInServerTime() throws Exception {
    GavelClient client = client(Duration.ofMinutes(1), gateways.subList(0, 1));
    HttpExchange question = questions.take();
    // Any slower machine only makes this answer slower.
    Thread.sleep(BidDates.QUICK.multipliedBy(2).toMillis());
    Moment told = Moment.now();
    question.sendResponseHeaders(200, 0);
    String time = "{\"server_time\":\"" + Instant.ofEpochMilli(SERVER_TIME) + "\"}";
    question.getResponseBody().write(time.getBytes(UTF_8));
    question.close();
    // The client asks again, so it has heard.
    questions.take();

    var bid = Bid.of("s", "1", 100, Bid.Kind.MAX);
    long made = SERVER_TIME + Objects.requireNonNull(bid.made()).millisSince(told);
    script.addAll(List.of(503, 201));
    var answer = threads.submit(() -> client.bid("token", bid));
    stopwatch.passSleeps(1);
    assertThat(answer.get().status()).isEqualTo(201);
    String date = received.get(0).headers().getFirst("Made-At");
    assertThat(Long.valueOf(date)).isBetween(SERVER_TIME, made);
    assertThat(received).map(it -> it.headers().getFirst("Made-At")).containsExactly(date, date);
  }

  @Test
  void aBidIsDatedNoEarlierThanAnyAnswerBeforeIt() throws Exception {
    GavelClient client = client(Duration.ofMinutes(1));
    for (long changedAt : List.of(SERVER_TIME, SERVER_TIME + HOUR)) {
      read(client, "/v1/sales/s", changedAt);
      script.add(201);
      client.bid("token", Bid.of("s", "1", 100, Bid.Kind.MAX));
      assertThat(received.get(received.size() - 1).headers().getFirst("Made-At"))
          .asLong()
          .isBetween(changedAt, changedAt + HOUR / 2);
    }
  }

  @Test
  void anotherSalesSlowerClockDoesNotDateABidBeforeItsOwnSalesAnswer() throws Exception {
    GavelClient client = client(Duration.ofMinutes(1));
    read(client, "/v1/sales/s?x", SERVER_TIME);
    var bid = Bid.of("s", "1", 100, Bid.Kind.MAX);
    read(client, "/v1/sales/s2", SERVER_TIME - HOUR);
    script.add(201);
    client.bid("token", bid);
    assertThat(received.get(2).headers().getFirst("Made-At"))
        .asLong()
        .isBetween(SERVER_TIME, SERVER_TIME + HOUR);
  }

  private void read(GavelClient client, String path, long serverTime) throws Exception {
    script.add(WITHHOLD);
    var answer = threads.submit(() -> client.call("token", "GET", path, null));
    HttpExchange read = withheld.take();
    read.getResponseHeaders().set("Server-Time", Long.toString(serverTime));
    read.sendResponseHeaders(200, -1);
    read.close();
    assertThat(answer.get().status()).isEqualTo(200);
  }

  private static Moment anHourAgo() {
    Moment now = Moment.now();
    return new Moment(now.wall() - HOUR, now.steady() - HOUR, now.process());
  }

  @Test
  void aBidThatWasSavedWithNoDateIsTheSameBid() {
    String saved = "{'sale':'s','lot':'1','key':'k','amount':5,'kind':'MAX'}".replace('\'', '"');
    assertThat(Json.MAPPER.readValue(saved, Bid.class))
        .isEqualTo(new Bid("s", "1", "k", 5, Bid.Kind.MAX, anHourAgo()));
  }
}
