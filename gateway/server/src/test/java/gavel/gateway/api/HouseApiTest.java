package gavel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.auth.Role;
import gavel.protocol.wire.Reply;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What belongs to a whole house: its bidders, their erasure, and its accounts system. */
class HouseApiTest extends ApiFixture {
  private static final String BEN = "/v1/bidders/ben";
  private static final String ACCOUNTS = "{'accounts':{'url':'https://books.example/in'}}";

  private final String south = token("south", "sam", Role.ADMIN);

  @BeforeEach
  void openSale() {
    timedSale("");
  }

  @Test
  void oneRequestBarsANonPayerFromEverySaleAndFromLaterOnes() {
    put(SALE + "/bidders/ben", admin, "{'status':'approved'}").is(201);
    put(BEN, admin, "{'status':'barred','reason':'never paid'}").is(200, "status=barred", "by=ann");
    bid("ben", "k", "{'amount':10000}").refuses(409, "not_approved", "barred");
    get(SALE + "/my/registration", bidder("ben")).is(200, "house_status=barred");

    openAnother("/v1/sales/later", admin, "open");
    bidIn("/v1/sales/later", bidder("ben")).is(409, "code=not_approved");
    get("/v1/bidders", admin).is(200, "bidders/0/bidder=ben", "bidders/0/reason=never paid");

    put(BEN, admin, "{'status':'none'}").is(200);
    bid("ben", "k", "{'amount':10000}").is(409);
    bid("ben", "k2", "{'amount':10000}").is(201);
  }

  @Test
  void noSaleIsMadeInAShardThatLacksItsHousesBars() {
    String terms = "{'title':'First','currency':'GBP'}";
    put(BEN, south, "{'status':'barred'}").is(200);
    ledger.stalled = true;
    put("/v1/bidders/eve", south, "{'status':'barred'}").is(200);
    for (int attempt = 0; attempt < 2; attempt++) {
      put("/v1/sales/first", south, terms).refuses(503, "no_quorum", "bars");
      get("/v1/sales/first", south).is(404);
    }
    ledger.stalled = false;
    put("/v1/sales/first", south, terms).is(201);
  }

  @Test
  void aHousesFirstProfileIsNotEmptiedByAnEarlierErasure() {
    String ben = token("south", "ben", Role.BIDDER);
    ledger.stalled = true;
    post(BEN + "/erase", south, "").is(200);
    for (int attempt = 0; attempt < 2; attempt++) {
      put("/v1/my/profile", ben, "{'name':'Ben'}").is(503, "code=no_quorum");
    }
    ledger.stalled = false;
    put("/v1/my/profile", ben, "{'name':'Ben'}").is(200);
    ledger.pass(1_000);
    get("/v1/my/profile", ben).is(200, "name=Ben");
  }

  @Test
  void aSaleIsEditedAndALaterProfileSavedWithNoAnswerFromTheDirectory() {
    put("/v1/sales/empty", admin, "{'title':'T','currency':'GBP'}").is(201);
    put("/v1/my/profile", bidder("ada"), "{'name':'Ada'}").is(200);
    ledger.isOld = true;
    put("/v1/sales/empty", admin, "{'title':'U','currency':'GBP'}").is(200);
    put("/v1/my/profile", bidder("ben"), "{'name':'Ben'}").is(200);
  }

  @Test
  void aHomeSaysWhatItSurvives() {
    String home = "/v1/house/home";
    get(home, admin).is(200, "regions=[]");
    put(home, admin, "{'regions':['lon']}").is(200, "survives=zone");
    put(home, admin, "{'regions':['lon','nyc','hkg']}").is(200, "survives=region");
    put(home, admin, "{'regions':['lon','nyc']}").is(400);
    put(home, admin, "{'regions':['lon','lon','nyc']}").is(400);
    put(home, admin, "{}").is(400);
    get(home, admin).is(200, "regions/0=lon", "survives=region");
  }

  @Test
  void aSaleWithNoPlaceInItsOwnHomeIsRefused() {
    String terms = "{'title':'Jade','currency':'HKD','increments':[{'from':0,'step':1}]}";
    put("/v1/sales/jade?home=mars", admin, terms).refuses(409, "no_place_at_home", "cell");
    put("/v1/sales/jade?home=", admin, terms).is(400);
    put("/v1/sales/jade?home=hkg", admin, terms).is(201);
  }

  @Test
  void aHouseWhoseBarsAreFillingADiskIsToldSo() {
    ledger.directoryIsFull = true;
    put(BEN, admin, "{'status':'barred'}").refuses(413, "too_large", "tell the operator");
  }

  @Test
  void anIdWithAPastedSpaceIsRefusedUnlessThatIsMeant() {
    put(BEN + "%20", admin, "{'status':'barred'}").refuses(400, "invalid", "exact_id");
    post(BEN + "%C2%A0/erase", admin, "").refuses(400, "invalid", "exact_id");
    post("/v1/revocations", admin, "{'bidder':' ben'}").refuses(400, "invalid", "exact_id");
    put(BEN + "%20", admin, "{'status':'barred','exact_id':true}").is(200, "bidder=ben ");
  }

  /** Version 0.5.0 recorded such ids without being asked to, as exact_id does now. */
  @ParameterizedTest
  @CsvSource({
    "PUT,/v1/bidders/ivy%20,'\"status\":\"barred\"'",
    "POST,/v1/bidders/ivy%20/erase,'\"reason\":\"asked\"'",
    "POST,/v1/revocations,'\"bidder\":\"ivy \"'"
  })
  void aKeyThatWasAnsweredForASpacedIdGetsThatAnswerAgain(
      String method, String path, String field) {
    String plain = "{" + field + "}";
    send(method, path, admin, plain, "Idempotency-Key", "k").refuses(400, "invalid", "exact_id");
    String exact = "{" + field + ",\"exact_id\":true}";
    Reply first = send(method, path, admin, exact, "Idempotency-Key", "k").is(200);
    ledger.pass(1_000);
    assertThat(send(method, path, admin, plain, "Idempotency-Key", "k").is(200).text())
        .isEqualTo(first.text());
  }

  @Test
  void aDraftReadsJustAsAMissingSale() {
    put("/v1/sales/draft", admin, "{'title':'T','currency':'GBP','visibility':'draft'}").is(201);
    for (String sale : List.of("draft", "missing")) {
      get("/v1/sales/" + sale, bidder("ben")).is(404, "detail=there is no such sale");
      bidIn("/v1/sales/" + sale, bidder("ben")).is(404, "detail=there is no such sale");
    }
  }

  @Test
  void theFeedTakesItsCursorInABodyToo() {
    String cursor = get("/v1/events", admin).json().get("next").asString();
    bid("ben", "k", "{'amount':10000}").is(201);
    post("/v1/events", admin, "{'after':'" + cursor + "'}")
        .is(200, "events=" + get("/v1/events?after=" + cursor, admin).json().get("events"));
  }

  @Test
  void aShardThatDoesNotAnswerIsAFailureOfEachWebhook() {
    put("/v1/webhooks/crm", admin, "{'url':'https://crm.example/'}").is(201);
    ledger.shardMute = true;
    assertThat(get("/v1/webhooks/crm", admin).is(200).json().get("failure").asString())
        .contains("do not answer");
  }

  @Test
  void aBiddersOwnRegistrationIsAnEvent() {
    String cursor = get("/v1/events", admin).json().get("next").asString();
    put(SALE + "/my/registration", bidder("ben"), "{'name':'Ben'}").is(201);
    get("/v1/events?after=" + cursor, admin)
        .is(200, "events/0/type=bidder_changed", "events/0/bidder=ben");
  }

  @Test
  void aRetryWithItsFieldsInAnotherOrderGetsTheFirstAnswer() {
    isRetriedAs(BEN, "{'status':'barred','reason':'x'}", "{'reason':'x', 'status':'barred'}");
    isRetriedAs(
        "/v1/house",
        "{'accounts':{'url':'https://books.example/in','new_secret':true}}",
        "{'accounts':{'new_secret':true,'url':'https://books.example/in'}}");
    put("/v1/webhooks/crm", admin, "{'url':'https://crm.example/'}").is(201);
    ledger.pass(1);
    isRetriedAs(
        "/v1/webhooks/crm",
        "{'url':'https://crm.example/','new_secret':true}",
        "{'new_secret':true,'url':'https://crm.example/'}");
  }

  @Test
  void aWriteThatWouldDoSomethingElseIsNoRetry() {
    keyed("PUT", BEN, admin, "{'status':'barred'}", "bar").is(200);
    keyed("PUT", BEN, admin, "{'status':'none'}", "bar").is(422);
    keyed("PUT", BEN, admin, "{'status':'barred','reason':'x'}", "bar").is(422);
    keyed("PUT", BEN + "2", admin, "{'status':'barred'}", "bar").is(422);
    keyed("POST", BEN + "/erase", admin, "", "bar").is(422);

    keyed("PUT", "/v1/house", admin, ACCOUNTS, "move").is(200);
    String replacing = ACCOUNTS.replace("}}", ",'replaces':'https://old.example/'}}");
    keyed("PUT", "/v1/house", admin, replacing, "move").is(422);

    String hook = "/v1/webhooks/crm";
    String plain = "{'url':'https://crm.example/'}";
    String renewing = "{'url':'https://crm.example/','new_secret':true}";
    put(hook, admin, plain).is(201);
    keyed("PUT", hook, admin, renewing, "renew").is(200);
    keyed("PUT", hook, admin, plain, "renew").is(422);
    ledger.pass(1);
    keyed("PUT", hook, admin, plain, "keep").is(200);
    keyed("PUT", hook, admin, renewing, "keep").is(422);
    keyed("PUT", hook, admin, "{'url':'https://other.example/'}", "keep").is(422);
    keyed("DELETE", hook, admin, "", "keep").is(422);
  }

  private void isRetriedAs(String path, String body, String retry) {
    var first = keyed("PUT", path, admin, body, path).is(200).json();
    assertThat(keyed("PUT", path, admin, retry, path).is(200).json()).isEqualTo(first);
  }

  @Test
  void aBarStopsAMaximumThatWasLeftEarlier() {
    bid("ben", "k", "{'amount':90000,'kind':'max'}").is(201);
    put(BEN, admin, "{'status':'barred'}").is(200);
    bid("cy", "k", "{'amount':11000}").is(201, "standing=leading");
  }

  @Test
  void anApprovalAdmitsToEverySaleButOneThatHasDeclined() {
    for (String sale : List.of("new", "pending", "declined")) {
      openAnother("/v1/sales/" + sale, admin, "approval");
    }
    put("/v1/sales/pending/my/registration", bidder("ben"), "{}").is(201, "status=pending");
    put("/v1/sales/declined/bidders/ben", admin, "{'status':'declined'}").is(201);
    bidIn("/v1/sales/new", bidder("ben")).is(409, "code=not_approved");

    put(BEN, admin, "{'status':'approved'}").is(200);
    bidIn("/v1/sales/new", bidder("ben")).is(201);
    bidIn("/v1/sales/pending", bidder("ben")).is(201);
    bidIn("/v1/sales/declined", bidder("ben")).is(409, "code=not_approved");
    get("/v1/sales/pending/summary", admin).is(200, "pending_bidders=0", "approved_bidders=1");
  }

  @Test
  void anotherHouseIsNeitherAffectedNorShownAnything() {
    openAnother("/v1/sales/theirs", south, "open");
    String theirBen = token("south", "ben", Role.BIDDER);
    put("/v1/sales/theirs/my/registration", theirBen, "{'name':'Ben South'}").is(201);
    put(BEN, admin, "{'status':'barred'}").is(200);
    post(BEN + "/erase", admin, "").is(200);
    put("/v1/house", admin, ACCOUNTS).is(200);

    bidIn("/v1/sales/theirs", theirBen).is(201);
    get("/v1/sales/theirs/bidders/ben", south).is(200, "name=Ben South");
    get(BEN, south).is(404, "code=no_such_bidder");
    get("/v1/bidders", south).is(200, "bidders=[]");
    get("/v1/house", south).is(200, "accounts=null", "revision=0");
    get("/v1/house/history", south).is(200, "changes=[]");
  }

  @Test
  void aLateCopyUndoesNothingAndACrossingEditIsRefused() {
    Reply first = keyed("PUT", BEN, admin, "{'status':'approved'}", "one").is(200);
    long seen = first.json().get("revision").asLong();
    put(BEN + "?based_on=" + seen, admin, "{'status':'barred'}").is(200);

    assertThat(keyed("PUT", BEN, admin, "{'status':'approved'}", "one").text())
        .isEqualTo(first.text());
    keyed("PUT", BEN, admin, "{'status':'none'}", "one").is(422, "code=key_reused");
    put(BEN + "?based_on=" + seen, admin, "{'status':'none'}").is(409, "code=edited_meanwhile");
    get(BEN, admin).is(200, "status=barred");

    Reply page = get("/v1/house/history?limit=1", admin).is(200, "changes/0/status=approved");
    get("/v1/house/history?after=" + page.json().get("next").asString(), admin)
        .is(200, "changes/0/status=barred", "next=null");
  }

  @Test
  void aChangeThatAShardHasNotCopiedIsNotConfirmed() {
    ledger.stalled = true;
    keyed("PUT", BEN, admin, "{'status':'barred'}", "k")
        .refuses(503, "outcome_unknown", "recorded");
    ledger.stalled = false;
    keyed("PUT", BEN, admin, "{'status':'barred'}", "k").is(200);
  }

  @Test
  void anErasureLeavesNoNameOrEmailInAnyRowAndKeepsReceipts() {
    String details = "{'name':'Benedict Quill','email':'quill@example.com'}";
    String registration = SALE + "/my/registration";
    keyed("PUT", registration, bidder("ben"), details, "own").is(201);
    for (int i = 0; i < 30; i++) {
      keyed("PUT", SALE + "/bidders/ben", admin, "{'limit':9000%d}".formatted(i), "k" + i).is(200);
      keyed("PUT", SALE + "/bidders/cy", admin, "{'name':'Cy'}", "c" + i);
    }
    openAnother("/v1/sales/filed", admin, "approval");
    String file = "Bidder,Name,Email\nben,Benedict Quill,quill@example.com\n";
    send("POST", "/v1/sales/filed/bidders/import", admin, file).is(200);
    String receipt = bid("ben", "bid", "{'amount':10000}").is(201).text();
    assertThat(ledger.stored()).contains("Quill", "quill@");

    post(BEN + "/erase", admin, "").is(200, "status=none");

    assertThat(ledger.stored()).doesNotContainIgnoringCase("quill");
    get(SALE + "/bidders/ben", admin).is(200, "name=null", "email=null", "status=approved");
    keyed("PUT", registration, bidder("ben"), details, "own").is(410, "code=erased");
    keyed("PUT", SALE + "/bidders/ben", admin, "{'limit':90007}", "k7").is(410, "code=erased");
    keyed("PUT", SALE + "/bidders/cy", admin, "{'name':'Cy'}", "c7").is(200, "name=Cy");
    assertThat(bid("ben", "bid", "{'amount':10000}").text()).isEqualTo(receipt);
    bid("ben", "own", "{'amount':20000}").is(422, "code=key_reused");
  }

  @Test
  void anErasureKeepsABar() {
    put(BEN, admin, "{'status':'barred'}").is(200);
    post(BEN + "/erase", admin, "").is(200, "status=barred");
    bid("ben", "k", "{'amount':10000}").is(409, "code=not_approved");
  }

  @Test
  void theSecretStaysUntilANewOneIsAskedForAndNoReadShowsIt() {
    String secret = secret(put("/v1/house", admin, ACCOUNTS));
    assertThat(secret).startsWith("whsec_");
    String moved = "{'accounts':{'url':'https://moved.example/'%s}}";
    assertThat(secret(put("/v1/house", admin, moved.formatted("")))).isEqualTo(secret);
    assertThat(secret(put("/v1/house", admin, moved.formatted(",'new_secret':true"))))
        .isNotEqualTo(secret);

    assertThat(get("/v1/house", admin).is(200, "accounts/url=https://moved.example/").text())
        .doesNotContain("whsec_");
    assertThat(get("/v1/house/history", admin).text()).doesNotContain("whsec_", "moved");
    put("/v1/house", admin, "{'accounts':null}").refuses(400, "invalid", "accounts");
    put("/v1/house", token("h", "cleo", Role.CLERK), ACCOUNTS).is(403);
  }

  private static String secret(Reply reply) {
    return reply.is(200).json().at("/accounts/secret").asString();
  }

  private void openAnother(String sale, String staff, String registration) {
    put(sale, staff, "{'title':'T','currency':'GBP','registration':'" + registration + "'}")
        .is(201);
    put(sale + "/lots/1", staff, "{'title':'Jug','opening':10000,'ends_at':'" + IN_A_MINUTE + "'}")
        .is(201);
  }

  private Reply bidIn(String sale, String bidder) {
    return keyed("POST", sale + "/lots/1/bids", bidder, "{'amount':10000}", "at" + ledger.nanos());
  }

  private Reply keyed(String method, String uri, String token, String body, String key) {
    return send(method, uri, token, body.replace('\'', '"'), "Idempotency-Key", key);
  }
}
