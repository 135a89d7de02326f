package gavel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.auth.Role;
import gavel.protocol.wire.Reply;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The event feed, and the records of webhooks. */
class FeedApiTest extends ApiFixture {
  private static final String EVENTS = SALE + "/events";
  private static final String HOOK = "/v1/webhooks/crm";
  private static final String URL = "{'url':'https://crm.example/in'}";

  private final String south = token("south", "sam", Role.ADMIN);

  @BeforeEach
  void openSale() {
    timedSale("");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/v1/events", "/v1/webhooks"})
  void aReaderIsToldToWaitForADirectoryThatHasNotBeenUpgraded(String path) {
    ledger.isOld = true;
    get(path, admin).is(503, "code=upgrading");
  }

  @Test
  void aSalesEventsComeInOrderAndSayWhoWasOutbid() {
    bid("ada", "a", "{'amount':10000}").is(201);
    bid("ben", "b", "{'amount':30000,'kind':'max'}").is(201);
    bid("ada", "c", "{'amount':100}").is(409);
    bid("ada", "d", "{'amount':15000}").is(201);

    Reply page = get(EVENTS, admin);
    assertThat(values(page, "type"))
        .containsExactly(
            "sale_created",
            "lot_created",
            "bid_accepted",
            "bid_accepted",
            "bid_refused",
            "bid_accepted");
    page.is(200, "events/0/lot=null", "events/2/previous_leader=null", "events/2/sale=s")
        .is(200, "events/3/previous_leader=ada", "events/3/leader=ben", "events/3/amount=30000")
        .is(200, "events/5/previous_leader=ben", "events/5/leader=ben", "events/5/standing=outbid");
    assertThat(values(page, "id"))
        .doesNotHaveDuplicates()
        .isEqualTo(values(get("/v1/events", admin), "id"));
  }

  @ParameterizedTest
  @ValueSource(strings = {EVENTS, "/v1/events"})
  void pagesOfAnySizeGiveEachEventOnce(String feed) {
    for (int i = 0; i < 70; i++) {
      bid("b" + i, "k", "{'amount':10000}");
    }
    List<String> paged = new ArrayList<>();
    String after = "";
    for (int limit = 1; limit < 20; limit++) {
      Reply page = get(feed + "?limit=" + limit + "&after=" + after, admin);
      assertThat(page.json().get("events").size()).isLessThanOrEqualTo(limit);
      paged.addAll(values(page, "id"));
      after = next(page);
    }
    assertThat(paged).hasSize(72).isEqualTo(values(get(feed, admin), "id"));
  }

  @Test
  void aWaitEndsWithTheNextEventOrWithAnEmptyPage() {
    String now = next(get(EVENTS + "?after=now&wait_s=30", admin).is(200, "events=[]"));
    long began = ledger.millis();
    get(EVENTS + "?wait_s=30&after=" + now, admin).is(200, "events=[]", "next=" + now);
    assertThat(ledger.millis() - began).isBetween(30_000L, 30_500L);

    get(EVENTS + "?wait_s=60&after=" + now, admin).is(200, "events/0/type=closed");
    assertThat(ledger.millis()).isBetween(60_000L, 60_500L);
  }

  @Test
  void aReaderIsNeverToldThatThereIsNothingByAShardThatDidNotAnswer() {
    String now = next(get(EVENTS + "?after=now", admin));
    ledger.mute = true;
    get(EVENTS + "?after=" + now, admin).is(503, "code=no_quorum");
    get("/v1/events", admin).is(503);
  }

  @Test
  void aViewerSeesNoMaximumUntilTheLotIsSold() {
    bid("ben", "max-32000", "{'amount':32000,'kind':'max'}").is(201);
    String viewer = token("h", "vic", Role.VIEWER);
    assertThat(get("/v1/events", viewer).is(200).text()).doesNotContain("32000");
    ledger.pass(200_000);
    get(EVENTS, viewer).is(200, "events/2/amount=32000");
  }

  @Test
  void aFeedIsItsHousesAlone() {
    get(EVENTS, south).is(404, "code=no_such_sale");
    get(EVENTS, bidder("ben")).is(403);
    String empty = next(get("/v1/events", south).is(200, "events=[]"));
    put("/v1/sales/theirs", south, "{'title':'T','currency':'GBP'}").is(201);
    assertThat(values(get("/v1/events?after=" + empty, south), "sale")).containsExactly("theirs");
    assertThat(values(get("/v1/events", admin), "sale")).containsOnly("s");

    get("/v1/events?after=" + empty, admin).refuses(400, "invalid", "this feed");
    get(EVENTS + "?after=" + next(get("/v1/events", admin)), admin).is(400);
    get(EVENTS + "?after=%21", admin).is(400);
    get(EVENTS + "?wait_s=61", admin).is(400);
  }

  @Test
  void aWebhookKeepsItsSecretUntilItIsDeleted() {
    String secret = put(HOOK, admin, URL).is(201, "types=[]").json().get("secret").asString();
    put(HOOK, admin, "{'url':'https://crm.example/v2','types':['closed']}")
        .is(200, "secret=" + secret, "types/0=closed");
    bid("ada", "a", "{'amount':10000}").is(201);
    assertThat(get("/v1/webhooks", admin).is(200, "webhooks/0/behind=1").text())
        .doesNotContain(secret);
    get(HOOK, south).is(404, "code=no_such_webhook");

    send("DELETE", HOOK, admin, "").is(200, "type=webhook_deleted");
    send("DELETE", HOOK, admin, "").is(404);
    get("/v1/webhooks", admin).is(200, "webhooks=[]");
    assertThat(put(HOOK, admin, URL).is(201).text()).doesNotContain(secret);
    get(HOOK, admin).is(200, "behind=0", "failure=null");
  }

  @Test
  void anUnknownTypeAndASeventeenthWebhookAreRefused() {
    put(HOOK, admin, "{'url':'https://a.example','types':['bid.accepted']}")
        .refuses(400, "invalid", "bid_accepted");
    for (int i = 0; i < 16; i++) {
      put(HOOK + i, admin, URL).is(201);
    }
    put(HOOK, admin, URL).is(409, "code=too_many_webhooks");
    put(HOOK + 3, admin, URL).is(200);
  }

  private static List<String> values(Reply page, String name) {
    return page.is(200)
        .json()
        .get("events")
        .valueStream()
        .map(it -> it.get(name).asString())
        .toList();
  }

  private static String next(Reply page) {
    return page.is(200).json().get("next").asString();
  }
}
