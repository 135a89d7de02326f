package gavel.gateway.api;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.auction.Actor;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.wire.Reply;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StaffApiTest extends ApiFixture {
  private static final String LIVE = "{'title':'T','currency':'GBP','kind':'live'}";

  private static String lots(int count) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(n -> "{'lot':'" + n + "','title':'Lot " + n + "','opening':100}")
        .collect(joining(",", "[", "]"));
  }

  private Reply rostrum(String action, String more) {
    long version = get(LOT, NOBODY).json().get("version").asLong();
    return post(
        LOT + "/rostrum", admin, "{'action':'" + action + "','version':" + version + more + "}");
  }

  @Test
  void repeatingAPutChangesNothing() {
    String terms =
        "{'title':'T','currency':'JPY','increments':[{'from':0,'step':250}],'default_limit':9,"
            + "'tax_codes':[{'code':'import','hammer_bps':500}]}";
    Reply created = put(SALE, admin, terms).is(201, "registration=approval", "minor_digits=0");
    assertThat(put(SALE, admin, terms).is(200).text()).isEqualTo(created.text());
    assertThat(get(SALE, NOBODY).text()).isEqualTo(created.text());
    String lot = "{'title':'Vase','opening':100,'ends_at':'" + IN_A_MINUTE + "'}";
    assertThat(put(LOT, admin, lot).is(201).text()).isEqualTo(put(LOT, admin, lot).is(200).text());
    get(SALE + "/history", admin).is(200, "events/0/type=sale_created", "events/1=");
  }

  @Test
  void aListOfLotsIsTakenWholeOrNotAtAll() {
    put(SALE, admin, LIVE).is(201);
    post(SALE + "/lots", admin, lots(3).replace("'Lot 3'", "7"))
        .refuses(400, "invalid", "[2].title must be text");
    post(SALE + "/lots", admin, lots(3).replace("'lot':'3'", "'lot':'1'"))
        .is(400, "problems/0/index=2");
    post(SALE + "/lots", admin, lots(10_001)).is(413);
    post(SALE + "/lots?dry_run=true", admin, lots(3)).is(200, "created=3", "dry_run=true");
    get(SALE, NOBODY).is(200, "lots=0");
    post(SALE + "/lots", admin, lots(10_000)).is(201, "created=10000");
    post(SALE + "/lots", admin, lots(10)).is(200, "unchanged=10");
    get(SALE + "/lots?limit=10", NOBODY).is(200, "lots/1/lot=2", "lots/9/lot=10");
    List<String> rows = get(SALE + "/results.csv", admin).is(200).text().lines().toList();
    assertThat(rows).hasSize(10_001).doesNotHaveDuplicates();
    assertThat(rows.getLast()).startsWith("10000,Lot 10000,upcoming,");
  }

  @Test
  void listsCanBeFiltered() {
    put(SALE, admin, LIVE).is(201);
    post(SALE + "/lots", admin, lots(12)).is(201);
    post(SALE + "/lots/11/withdraw", admin, "{}").is(200);
    post(SALE + "/bidders", admin, "[{'bidder':'a'},{'bidder':'b','status':'pending'}]").is(201);
    get(SALE + "/lots?search=lot%201&closed=false", NOBODY)
        .is(200, "lots/0/lot=1", "lots/1/lot=10", "lots/2/lot=12", "lots/3=", "next=null");
    get(SALE + "/results?closed=true&search=", admin).is(200, "lots/0/lot=11", "lots/1=");
    get(SALE + "/bidders?status=pending", admin).is(200, "bidders/0/bidder=b", "bidders/1=");
    get(SALE + "/bidders?status=gone", admin).refuses(400, "invalid", "status must be one of");
    get(SALE + "/lots?closed=no", NOBODY).refuses(400, "invalid", "true or false");
    get(SALE + "/lots?search=" + "x".repeat(1001), NOBODY).refuses(400, "invalid", "search");
    get(SALE + "/lots?status=pending", NOBODY).refuses(400, "invalid", "status");
  }

  @Test
  void anIdMayHoldAnyText() {
    put(SALE, admin, LIVE).is(201);
    put(SALE + "/lots/27%2F%C3%A9+1", admin, "{'title':'T','opening':100}").is(201, "lot=27/é+1");
    get(SALE + "/lots/27%2F%C3%A9%2B1", NOBODY).is(200);
    for (String id : List.of("%EF%BF%BD", "%F0%9F%94%A8".repeat(128))) {
      put(SALE + "/lots/" + id, admin, "{'title':'T','opening':100}").is(201);
    }
    get(SALE + "/lots/27", NOBODY).is(404, "code=no_such_lot");
    get("/v1/sales/other/lots/1", NOBODY).is(404, "code=no_such_sale");
    for (String id : List.of("%ff", "%", "%00", "..", "", "x".repeat(129))) {
      get(SALE + "/lots/" + id, NOBODY).is(400);
    }
  }

  @Test
  void aLocalTimeIsReadInTheSalesZone() {
    String lot = "{'title':'T','opening':100,'ends_at':'%s'}";
    put(SALE, admin, "{'title':'T','currency':'GBP'}").is(201);
    put(LOT, admin, lot.formatted("2030-07-01T19:00")).refuses(400, "invalid", "time_zone");
    put(SALE, admin, "{'title':'T','currency':'GBP','time_zone':'Europe/London'}").is(200);
    put(LOT, admin, lot.formatted("2030-07-01T19:00")).is(201, "ends_at=2030-07-01T18:00:00.000Z");
    put(LOT, admin, lot.formatted("2030-10-27T01:30")).refuses(400, "invalid", "twice");
    put(LOT, admin, lot.formatted("2031-03-30T01:30")).refuses(400, "invalid", "skip");
    put(LOT, admin, lot.formatted("2030-10-27T01:30:00+01:00"))
        .is(200, "ends_at=2030-10-27T00:30:00.000Z");
  }

  @Test
  void noTextBecomesAFormulaBehindAControlCharacterOrAnotherSeparator() {
    timedSale("");
    String lot = "{'title':'%s','opening':100,'ends_at':'2031-01-01T00:00:00Z'}";
    put(SALE + "/lots/2", admin, lot.formatted("\\u0000=1+2")).is(201);
    put(SALE + "/lots/3", admin, lot.formatted("a;=1+3;b\\t+4")).is(201);
    assertThat(get(SALE + "/results.csv", admin).text()).contains("2,'=1+2,", "3,a;'=1+3;b\t'+4,");
  }

  @Test
  void anExportTakesRoomAsItGrowsAndEndsWhenItsCallerLeaves() {
    timedSale("");
    var others = reserveAll("h");
    get(SALE + "/results.csv", admin).is(503, "code=overloaded");
    others.release();
    get(SALE + "/results.csv", admin).is(200);
    awaited = false;
    get(SALE + "/results.csv", admin).is(503);
    assertThat(memory.reserved()).isZero();
  }

  @Test
  void theExportListsEveryLotAndKeepsTextInert() {
    timedSale(",'soft_close_ms':0,'premium':[{'from':0,'bps':1225}]");
    String unsold = "{'title':' =cmd(\\'a,b\\')','opening':100,'reserve':500,'ends_at':'%s'}";
    put(SALE + "/lots/2", admin, unsold.formatted(IN_A_MINUTE)).is(201);
    put(SALE + "/lots/3", admin, unsold.formatted("2031-01-01T00:00:00Z")).is(201);
    bid("@a", "k", "{'amount':11000}").is(201);
    ledger.pass(61_000);
    List<String> rows = get(SALE + "/results.csv", admin).text().lines().toList();
    assertThat(rows).hasSize(4);
    assertThat(rows.get(0)).startsWith("lot,title,status,buyer,paddle,hammer,premium,tax,total,");
    assertThat(rows.get(1)).startsWith("1,Vase,sold,'@a,1,110.00,13.48,0.00,123.48,GBP,");
    assertThat(rows.get(2)).startsWith("2,\"' =cmd(\"\"a,b\"\")\",passed,,,0.00,");
    assertThat(rows.get(3)).endsWith(",open,,,,,,,GBP,,0,1.00,5.00,,,,,,,,");
    assertThat(get(SALE + "/results.csv?bom=true", admin).text()).startsWith("\uFEFFlot,");
  }

  @Test
  void biddersAreApprovedAndLimited() {
    timedSale("");
    put(SALE, admin, "{'title':'T','currency':'GBP'}").is(200);
    put(SALE + "/my/registration", bidder("a"), "{'name':'Alice'}").is(201, "status=pending");
    put(SALE + "/my/registration", bidder("a"), "{'status':'approved'}").is(400);
    bid("a", "1", "{'amount':10000}").is(409, "code=not_approved");
    put(SALE + "/bidders/a", admin, "{'status':'approved','limit':15000,'reason':'known'}").is(200);
    put(SALE + "/bidders/a", admin, "{'limit':null}").refuses(400, "invalid", "clear_limit");
    bid("a", "2", "{'amount':20000}").is(409, "code=over_limit");
    bid("a", "3", "{'amount':10000}").is(201);
    get(SALE + "/my/registration", bidder("a")).is(200, "committed=10000", "limit=15000");
    post(SALE + "/bidders", admin, "[{'bidder':'b','paddle':77}]").is(201, "created=1");
    post(SALE + "/bidders/import", admin, "Bidder\nc\n").is(200, "approved=1");
    get(SALE + "/bidders/b", admin).is(200, "paddle=77");
    get(SALE + "/bidders", admin).is(200, "bidders/0/name=Alice");
  }

  @Test
  void addingABidderNeverReplacesOne() {
    put(SALE, admin, LIVE).is(201);
    put(SALE + "/bidders/a", admin, "{'create':true,'name':'Alice','status':'declined'}").is(201);
    put(SALE + "/bidders/a", admin, "{'create':true,'name':'Adam','status':'approved'}")
        .refuses(409, "bidder_exists", "is already registered");
    get(SALE + "/bidders/a", admin).is(200, "name=Alice", "status=declined");
  }

  @Test
  void aCurrencyMustBeOneUnlessTheSaleAlreadyHasIt() {
    for (String code : List.of("YEN", "GPB", "XXX", "gbp")) {
      put(SALE, admin, LIVE.replace("GBP", code)).refuses(400, "invalid", "ISO 4217");
    }
    put(SALE, admin, LIVE).is(201);
    put(SALE, admin, LIVE.replace("GBP", "YEN")).refuses(400, "invalid", "ISO 4217");

    var terms =
        SaleTerms.newBuilder().setTitle("T").setCurrency("YEN").setKind(SaleTerms.Kind.LIVE);
    var actor = Actor.newBuilder().setHouse("h").setSubject("ann").setRole(Actor.Role.ADMIN);
    var earlier = Command.newBuilder().setActor(actor).setSale("s").setKey("k").setPutSale(terms);
    gateway.router().command("s", earlier.build().toByteString(), _ -> {});
    ledger.pass(1_000);
    post(SALE + "/catalogue", admin, "Lot,Title,Opening\n1,Vase,5").is(200);
    put(SALE, admin, LIVE.replace("GBP", "YEN").replace("'T'", "'U'")).is(200, "title=U");
  }

  @Test
  void aClerkSellsALotAndStaffCorrectIt() {
    put(SALE, admin, LIVE).is(201);
    post(SALE + "/catalogue", admin, "Lot,Title,Starting Bid\n1,Vase,oops\n")
        .is(422, "errors/0/row=2");
    post(SALE + "/catalogue", admin, "Lot,Title,Starting Bid,Reserve\n1,Vase,100,500\n").is(200);
    post(SALE + "/bidders", admin, "[{'bidder':'a','paddle':7},{'bidder':'b'}]").is(201);
    rostrum("open", "").is(200, "status=open");
    rostrum("ask", ",'amount':5000").is(200, "ask=5000");
    rostrum("bid", ",'amount':5000,'paddle':7,'source':'telephone'").is(200, "leader=a");
    rostrum("hammer", "").is(409, "code=reserve_not_met");
    post(LOT + "/reserve", admin, "{'reserve':0,'reason':'seller'}").is(200, "reserve_met=true");
    rostrum("fair_warning", "").is(200);
    post(LOT + "/rostrum", admin, "{'action':'hammer','version':1}").is(409, "code=stale_version");
    rostrum("hammer", ",'amount':1").refuses(400, "invalid", "unknown field amount");
    rostrum("hammer", "").is(200, "status=hammered");
    rostrum("reopen", "").is(200, "status=open");
    rostrum("hammer", "").is(200);
    rostrum("confirm", "").is(200, "status=sold");
    post(LOT + "/adjustments", admin, "{'bidder':'b','reason':'wrong paddle'}")
        .is(200, "buyer=a", "adjustments/0/buyer=b", "adjustments/0/by=ann");
    assertThat(get(LOT + "/history", admin).text()).contains("seller", "wrong paddle", "telephone");
  }

  @Test
  void aSaleIsPausedAndItsLotsVoidedOrWithdrawn() {
    timedSale("");
    post(SALE + "/pause", admin, "").is(200, "paused=true");
    bid("a", "k", "{'amount':10000}").is(409, "code=paused");
    get(LOT, NOBODY).is(200, "status=open");
    post(SALE + "/resume", admin, "{'reason':'alarm over'}").is(200, "paused=false");
    String first = send("POST", LOT + "/reoffer", admin, "", "Idempotency-Key", "r").is(200).text();
    assertThat(send("POST", LOT + "/reoffer", admin, "", "Idempotency-Key", "r").text())
        .isEqualTo(first);
    get(LOT, NOBODY).is(200, "status=void", "reoffered_as=1-R");
    post(SALE + "/lots/1-R/withdraw", admin, "{}").is(200, "settlement/buyer=null");
  }
}
