package gavel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.Formats;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.PutConditions;
import io.netty.handler.codec.http.HttpMethod;
import org.junit.jupiter.api.Test;

/** A sale's date, venue and conditions, and what a bidder has accepted. */
class ConditionsApiTest extends HouseFixture {
  private static final String CONDITIONS = SALE + "/conditions";

  private Reply accept(String who, int version) {
    return put(SALE + "/my/registration", bidder(who), "{'accepts_conditions':" + version + "}");
  }

  @Test
  void aBidBeforeAcceptingIsRefusedForGood() {
    timedSale("");
    put(CONDITIONS, admin, "{'text':'As seen.'}").is(200, "conditions_version=1");
    bid("ada", "first", "{'amount':10000}").is(409, "code=conditions_not_accepted");
    accept("ada", 1).is(200, "accepted_conditions=1");
    bid("ada", "first", "{'amount':10000}").is(409, "code=conditions_not_accepted");
    bid("ada", "second", "{'amount':10000}").is(201, "standing=leading", "price=10000");
  }

  @Test
  void theLongestConditionsFitInAnyScript() {
    timedSale("");
    String text = "\uD840\uDC00".repeat(100_000);
    // The fixture stands behind the connection, which applies this limit.
    assertThat(Routes.find(HttpMethod.PUT, Target.parse(CONDITIONS)).maxBody())
        .isGreaterThan(text.length() * "\\uD840".length());
    put(CONDITIONS, admin, "{'text':'" + text + "'}").is(200, "conditions_version=1");
    assertThat(get(CONDITIONS, admin).is(200).json().get("text").asText()).isEqualTo(text);
  }

  @Test
  void aStandingMaximumOutlastsANewVersionButARaiseMustAcceptIt() {
    timedSale("");
    put(CONDITIONS, admin, "{'text':'As seen.'}").is(200);
    accept("ada", 1).is(201);
    bid("ada", "k1", "{'amount':50000,'kind':'max'}").is(201);
    put(CONDITIONS, admin, "{'text':'No returns.'}").is(200, "conditions_version=2");
    accept("ben", 1).is(409, "code=conditions_changed");
    accept("ben", 3).is(409, "code=conditions_changed");
    accept("ben", 2).is(201);
    bid("ben", "k2", "{'amount':30000}").is(201, "standing=outbid", "price=32000");
    bid("ada", "k3", "{'amount':60000,'kind':'max'}").is(409, "code=conditions_not_accepted");
    accept("ada", 2).is(200);
    bid("ada", "k4", "{'amount':60000,'kind':'max'}").is(201);
  }

  @Test
  void eachVersionAndEachAcceptanceStaysOnRecord() {
    timedSale("");
    get(CONDITIONS, NOBODY).is(404, "code=no_conditions");
    put(CONDITIONS + "?based_on=0", admin, "{'text':'One'}").is(200);
    put(CONDITIONS, admin, "{'text':'One'}").is(200, "conditions_version=1");
    put(CONDITIONS + "?based_on=0", admin, "{'text':'Late'}").is(409, "code=edited_meanwhile");
    accept("ada", 1).is(201);
    accept("ada", 1).is(200);
    put(CONDITIONS, admin, "{'text':''}").is(200, "conditions_version=");
    bid("ben", "k", "{'amount':10000}").is(201);
    put(CONDITIONS, admin, "{'text':'Two'}").is(200, "conditions_version=2");
    put(SALE, admin, TERMS + "}").is(200, "conditions_version=2");
    post(SALE + "/bidders", clerk, "[{'bidder':'ada','name':'Ada'}]").is(200);

    get(SALE + "/bidders/ada", clerk).is(200, "accepted_conditions=1");
    get(CONDITIONS, NOBODY).is(200, "version=2", "text=Two");
    get(CONDITIONS + "?version=1", NOBODY).is(200, "text=One");
    get(SALE + "/history", admin)
        .is(
            200,
            "events/1/changes/0/field=conditions",
            "events/3/bidder=ada",
            "events/3/conditions_version=1");
    assertThat(get(SALE + "/events", admin).text()).containsOnlyOnce("conditions_accepted");
  }

  @Test
  void aBidThatStaffEnterNeedsNoAcceptance() {
    timedSale("");
    put(CONDITIONS, admin, "{'text':'As seen.'}").is(200);
    put(SALE + "/bidders/ada", clerk, "{}").is(201);
    String bid = "{'bidder':'ada','amount':10000,'source':'commission'}".replace('\'', '"');
    send("POST", SALE + "/lots/1/bids", clerk, bid, "Idempotency-Key", "k").is(201);
  }

  @Test
  void badInputWithdrawsNothing() {
    timedSale("");
    put(CONDITIONS, admin, "{'text':'%s'}".formatted("x".repeat(100_000))).is(200);
    put(CONDITIONS, admin, "{'text':'%s'}".formatted("x".repeat(100_001))).is(400);
    put(CONDITIONS, admin, "{}").is(400);
    get(CONDITIONS + "?version=0", NOBODY).is(400);
    get(SALE, NOBODY).is(200, "conditions_version=1");
  }

  @Test
  void aLocalStartIsReadInTheSalesZone() {
    timedSale(",'time_zone':'America/New_York','starts_at':'2030-02-01T19:00','venue':'Park Av'");
    get(SALE, NOBODY).is(200, "starts_at=2030-02-02T00:00:00.000Z", "venue=Park Av");
  }

  @Test
  void conditionsWaitForFormatSix() {
    var put = Command.newBuilder().setPutConditions(PutConditions.getDefaultInstance());
    assertThat(Formats.neededBy(put.build().toByteString())).isEqualTo(6);
  }
}
