package gavel.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a crowd that reads the catalogue costs the owner, and what a cache may keep of it. */
class CommonReadsApiTest extends ApiFixture {
  private static final String LOTS = SALE + "/lots";

  private final List<String> answers = new ArrayList<>();

  @BeforeEach
  void openASale() {
    timedSale("");
  }

  @ParameterizedTest
  @ValueSource(strings = {SALE, LOTS, LOT + "/entry"})
  void aCrowdSharesAFewQueries(String uri) {
    String alone = get(uri, NOBODY).is(200).text();
    int before = ledger.queries;
    for (int n = 0; n < 1000; n++) {
      String token = bidder("b" + n);
      ledger.schedule(n * 200_000L, () -> ask(uri, token));
    }
    ledger.runUntil(() -> answers.size() == 1000);
    assertThat(answers).containsOnly(alone);
    assertThat(ledger.queries - before).isLessThan(20);
  }

  @Test
  void nobodySharesAQueryThatWasSentBeforeTheyAsked() {
    int before = ledger.queries;
    ask(LOTS, NOBODY);
    ask(LOTS, NOBODY);
    ledger.runUntil(() -> answers.size() == 2);
    assertThat(ledger.queries - before).isEqualTo(2);
  }

  @Test
  void inAnOutageNobodyWaitsForTwoQueries() {
    ledger.mute = true;
    long start = ledger.millis();
    ask(LOTS, NOBODY);
    ask(LOTS, NOBODY);
    ledger.runUntil(() -> answers.size() == 2);
    assertThat(answers).allMatch(text -> text.contains("no_quorum"));
    assertThat(ledger.millis() - start).isLessThan(3000);
  }

  @Test
  void whatStaffAreShownIsNeitherSharedNorCached() {
    put(
            LOT,
            admin,
            "{'title':'Vase','opening':10000,'reserve':77700,'ends_at':'" + IN_A_MINUTE + "'}")
        .is(200);
    for (String token : List.of(NOBODY, admin, NOBODY, bidder("ann"), admin)) {
      ask(LOTS, token);
    }
    ledger.runUntil(() -> answers.size() == 5);
    assertThat(answers).filteredOn(text -> text.contains("77700")).hasSize(2);
    assertThat(get(LOTS, admin).headers().get("cache-control")).isEqualTo("no-store");
  }

  @Test
  void aCacheMustAskButIsSentNothingWhileThePageIsUnchanged() {
    Reply first = get(LOTS, NOBODY);
    assertThat(first.headers().get("cache-control")).isEqualTo("no-cache");
    String tag = first.headers().get("etag");
    assertThat(send("GET", LOTS, NOBODY, "", "If-None-Match", tag).status()).isEqualTo(304);
    bid("ann", "k", "{'amount':10000}").is(201);
    send("GET", LOTS, NOBODY, "", "If-None-Match", tag).is(200, "lots/0/price=10000");
  }

  private void ask(String uri, String token) {
    var request = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, uri);
    if (!token.isEmpty()) {
      request.headers().set("Authorization", "Bearer " + token);
    }
    gateway.handle(
        request,
        () -> countedAgainst,
        () -> true,
        response -> answers.add(response.content().toString(UTF_8)));
  }
}
