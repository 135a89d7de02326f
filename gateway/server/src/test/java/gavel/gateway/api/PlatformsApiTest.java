package gavel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.auth.Role;
import gavel.protocol.wire.Reply;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A live sale that two other platforms bid in. */
class PlatformsApiTest extends ApiFixture {
  private static final String TERMS =
      "{'title':'Sale','currency':'GBP','registration':'open','kind':'live','book':'sealed','first_online_paddle':4999,"
          + "'charges':[{'code':'fee','title':'Fee','every_lot':true,'platforms':['mart'],'tiers':[{'from':0,'bps':500}]},"
          + "{'code':'room','title':'Room','every_lot':true,'sources':['floor'],'flat':100}],"
          + "'platforms':[{'code':'mart','title':'Mart','first_paddle':%s,'last_paddle':5999},"
          + "{'code':'web','title':'Web','first_paddle':7000,'last_paddle':7999}]}";
  private static final String RESULTS = SALE + "/platforms/mart/results";

  private String key = "";
  private int keys;

  @BeforeEach
  void openLot() {
    put(SALE, admin, TERMS.formatted(5000)).is(201, "platforms/0/code=mart");
    put(LOT, admin, "{'title':'Vase','opening':10000,'reserve':15000}").is(201);
    key = keyOf("mart");
    rostrum("'action':'open'").is(200);
  }

  private String keyOf(String platform) {
    return post("/v1/tokens", admin, "{'platform':'" + platform + "'}")
        .is(200)
        .json()
        .get("token")
        .asString();
  }

  private Reply rostrum(String fields) {
    return post(
        LOT + "/rostrum",
        admin,
        "{'version':" + get(LOT, NOBODY).json().get("version") + "," + fields + "}");
  }

  private Reply relay(String token, String body) {
    return send(
        "POST", LOT + "/bids", token, body.replace('\'', '"'), "Idempotency-Key", "k" + ++keys);
  }

  private Reply results(String token, String query, String rows) {
    return send(
        "POST",
        RESULTS + query,
        token,
        "Lot,Hammer,Buyer,Name\n" + rows,
        "Content-Type",
        "text/csv");
  }

  private void sellTo5017() {
    relay(key, "{'amount':22000}").is(201);
    rostrum("'action':'hammer','paddle':5017").is(200);
    rostrum("'action':'confirm'").is(200);
  }

  @Test
  void aPlatformsReceiptsDoNotCountTheHousesCommissions() {
    put(SALE + "/bidders/ada", admin, "{}").is(201);
    relay(admin, "{'bidder':'ada','amount':11000,'kind':'max','source':'commission'}").is(201);
    assertThat(relay(key, "{'amount':22000}").is(201).json().get("receipt").asString())
        .endsWith("-p1");
  }

  /** A recovery from the books leaves a buyer so, too. */
  @Test
  void aBuyerWithoutANameGetsTheNextFilesButKeepsIt() {
    sellTo5017();
    for (String name : new String[] {"", "Ada", "Ben"}) {
      results(key, "", "1,220,882," + name + "\n").is(200, "accepted=1");
    }
    get(SALE + "/bidders/platform:mart:buyer:882", admin).is(200, "name=Ada");
  }

  @Test
  void resultsDoNotBringBackAnErasedName() {
    sellTo5017();
    post("/v1/bidders/platform:mart:buyer:882/erase", admin, "").is(200);
    for (int copy = 0; copy < 2; copy++) {
      results(key, "", "1,220,882,Ada Byron\n").is(200, "accepted=1");
    }
    assertThat(ledger.stored()).doesNotContain("Ada Byron");
  }

  @Test
  void onePlatformsBidsCompeteWithEachOther() {
    relay(key, "{'amount':70000}").is(201, "standing=leading");
    String receipt =
        relay(key, "{'amount':75000}").is(201, "standing=leading", "price=75000").text();
    keys--;
    assertThat(relay(key, "{'amount':75000}").text()).isEqualTo(receipt);
    get(LOT + "/bids", admin)
        .is(200, "events/0/source=platform", "events/1/platform=mart", "events/1/amount=70000");
    get(SALE + "/book", admin).is(200, "book/0/platform=mart");
    get(LOT + "/entry", NOBODY).is(200, "leader_source=platform", "leader_platform=Mart");
    assertThat(get(SALE + "/events", admin).text()).contains("\"platform\":\"mart\"");
    post(LOT + "/bids", key, "{'amount':80000}").is(400);
  }

  @Test
  void anUnregisteredPaddleInItsRangeBuysAndPaysThePlatformsFee() {
    put(SALE + "/bidders/cy", admin, "{'paddle':11}").is(201);
    relay(key, "{'amount':20000}").is(201);
    for (String wrong : List.of("", ",'paddle':11", ",'paddle':7001")) {
      assertThat(rostrum("'action':'hammer'" + wrong).is(409, "code=buyer_needed").text())
          .contains("Mart, whose paddles are 5000 to 5999");
    }
    sellTo5017();
    get(LOT + "/settlement", admin)
        .is(200, "platform=mart", "paddle=5017", "hammer=22000", "total=23100");
    assertThat(get(SALE + "/results.csv", admin).text()).contains(",platform\r\n", ",mart\r\n");
  }

  @Test
  void aBidThatTheClerkTookAsAHandsIsChargedAsThePlatformsPaddle() {
    rostrum("'action':'bid','amount':22000").is(200);
    rostrum("'action':'hammer','paddle':5017").is(200);
    rostrum("'action':'confirm'").is(200);
    get(LOT + "/settlement", admin).is(200, "platform=mart", "total=23100");
  }

  @Test
  void aRowImportedTwiceMakesOneAdjustmentAndAnotherPriceIsRefused() {
    results(key, "", "").is(422);
    results(key, "", "1,220,882,Ada").is(200, "refused/0/code=not_sold");
    sellTo5017();
    assertThat(results(key, "", "1,240,882,Ada").is(200, "accepted=0").text())
        .contains("the row says 240.00 GBP, but the lot is sold for 220.00 GBP");
    results(admin, "?dry_run=true", "1,220,882,Ada").is(200, "accepted=1");
    assertThat(get(LOT + "/settlement", admin).json().get("adjustments")).isEmpty();
    results(key, "", "1,220,882,Ada").is(200, "accepted=1");
    results(admin, "", "1,220,882,Ada").is(200, "accepted=1", "unchanged=1");
    results(key, "", "1,220,883,Ben").is(200, "refused/0/code=result_differs");
    Reply settlement =
        get(LOT + "/settlement", admin)
            .is(200, "adjustments/0/buyer=platform:mart:buyer:882", "adjustments/0/total=23100");
    assertThat(settlement.json().get("adjustments")).hasSize(1);
    get(SALE + "/invoices", admin)
        .is(200, "invoices/0/buyer/name=Ada", "invoices/0/totals/total=23100");
    post(LOT + "/adjustments", admin, "{'hammer':20000}").is(200, "adjustments/1/total=21000");
  }

  @Test
  void aLongFileGoesInPartsAndItsRetryGetsTheSameAnswer() {
    sellTo5017();
    String file =
        "Lot,Hammer,Buyer\n"
            + IntStream.rangeClosed(1, 250)
                .mapToObj(n -> (251 - n) + ",220,882\n")
                .collect(Collectors.joining());
    String first =
        send("POST", RESULTS, key, file, "Idempotency-Key", "f")
            .is(200, "rows=250", "accepted=1", "refused/248/lot=2")
            .text();
    assertThat(send("POST", RESULTS, key, file, "Idempotency-Key", "f").text()).isEqualTo(first);
  }

  @Test
  void aKeyDoesOnlyItsOwnPlatformsWork() {
    relay(key, "{'amount':10000,'paddle':7001}").is(403);
    relay(key, "{'amount':10000,'bidder':'cy'}").is(400);
    relay(key, "{'amount':10000,'kind':'max'}").is(400);
    relay(keyOf("unlisted"), "{'amount':10000}").is(403);
    relay(token("rival", "platform:mart", Role.PLATFORM), "{'amount':10000}").is(404);
    relay(bidder("platform:mart:paddle:5001"), "{'amount':10000}").is(409, "code=not_approved");
    assertThat(get(LOT + "/entry", key).is(200).text())
        .isEqualTo(get(LOT + "/entry", NOBODY).text());
    sellTo5017();
    results(keyOf("web"), "", "1,220,882,Ada").is(403);
    send("POST", SALE + "/platforms/web/results", keyOf("web"), "Lot,Hammer,Buyer\n1,220,1")
        .is(200, "refused/0/code=result_differs");
  }

  @Test
  void aRevokedKeyIsRefusedAndAnotherPlatformsIsNot() {
    String other = keyOf("web");
    post("/v1/revocations", admin, "{'platform':'mart'}").is(200, "platform=mart");
    relay(key, "{'amount':10000}").is(401);
    relay(other, "{'amount':10000}").is(201);
    relay(keyOf("mart"), "{'amount':11000}").is(201);
  }

  @Test
  void nobodyElseGetsAPaddleInARange() {
    put(SALE + "/bidders/cy", admin, "{'paddle':5001}").is(409, "code=paddle_taken");
    put(SALE + "/my/registration", bidder("ada"), "{}").is(201, "paddle=4999");
    put(SALE + "/my/registration", bidder("ben"), "{}").is(201, "paddle=6000");
    put(SALE, admin, TERMS.formatted(4000)).is(409, "code=paddle_taken");
    relay(key, "{'amount':10000,'paddle':5001}").is(201);
    put(SALE, admin, TERMS.formatted(5002)).is(409, "code=paddle_taken");
    put(SALE, admin, TERMS.formatted(5001)).is(200);
    get(SALE + "/history", admin).is(200);
    put(SALE, admin, TERMS.formatted(5001).replace("7000", "5999")).is(400);
  }

  @Test
  void aFileGivesEitherOrAndPlusOneBids() {
    put(SALE + "/bidders/cy", admin, "{'paddle':11}").is(201);
    List.of("2", "3")
        .forEach(
            lot -> put(SALE + "/lots/" + lot, admin, "{'title':'Jug','opening':10000}").is(201));
    String file = "Lot,Paddle,Maximum,Either/Or,Plus One\n2,11,200,A,yes\n3,11,300,a,\n";
    send("POST", SALE + "/bids/import", admin, file.replace(",A,", ",yes,")).is(422);
    send("POST", SALE + "/bids/import", admin, file).is(200, "accepted=2");
    get(SALE + "/bidders/cy", admin).is(200, "either_or/0/buy=1", "either_or/0/lots/1=3");
    get(SALE + "/book", admin).is(200, "book/0/plus_one=true", "book/1/either_or=a");
    send("DELETE", SALE + "/bidders/cy/either-or/a", admin, "").is(200);
    send("DELETE", SALE + "/bidders/cy/either-or/a", admin, "").is(404);
    assertThat(get(SALE + "/book", admin).json().get("book")).isEmpty();
    get(SALE + "/events", admin).is(200);
  }
}
