package gavel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.state.Deletions;
import gavel.auction.state.Rfc3339;
import gavel.gateway.auth.Role;
import gavel.protocol.wire.Reply;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Drafts, the opening of bidding, and ending a live sale. */
class SaleLifeApiTest extends HouseFixture {
  private static final String OPEN = "{'title':'T','currency':'GBP','registration':'open'";
  private static final String BID = "{'amount':10000,'kind':'max'}";

  @Test
  void aDraftIsOnlyForItsHousesStaff() {
    timedSale(",'visibility':'draft'");
    for (String token : List.of(NOBODY, bidder("ada"), token("other", "oz", Role.ADMIN))) {
      for (String path : List.of(SALE, SALE + "/lots", LOT, LOT + "/entry", lot(9))) {
        assertThat(get(path, token).is(404, "code=no_such_sale").json().has("sale")).isFalse();
      }
    }
    bid("ada", "k", BID).is(404, "code=no_such_sale");
    put(SALE + "/my/registration", bidder("ada"), "{}").is(404, "code=no_such_sale");
    put(SALE, token("other", "oz", Role.ADMIN), OPEN + "}").is(409, "code=sale_id_taken");
    get(LOT, token("h", "vic", Role.VIEWER)).is(200, "title=Vase");
    post(LOT + "/withdraw", clerk, "{}").is(409, "code=draft");

    put(SALE, admin, OPEN + "}").is(200, "visibility=draft");
    put(SALE, admin, OPEN + ",'visibility':'unlisted'}").is(200, "visibility=unlisted");
    bid("ada", "k", BID).is(201);
    put(SALE, admin, OPEN + ",'visibility':'draft'}").is(409, "code=terms_fixed");
    send("DELETE", LOT, admin, "").is(409, "code=not_draft");
  }

  @Test
  void aDraftIsDeletedAndItsIdStaysTaken() {
    timedSale(",'visibility':'draft'");
    String stranger = token("other", "oz", Role.ADMIN);
    send("DELETE", SALE, clerk, "").is(403);
    send("DELETE", SALE, stranger, "").is(404);
    send("DELETE", SALE + "?based_on=1", admin, "").is(409, "code=edited_meanwhile");
    for (int copy = 0; copy < 2; copy++) {
      send("DELETE", SALE, admin, "").is(200, "deleted=true");
    }

    for (String path : List.of(SALE, LOT, SALE + "/results", SALE + "/events")) {
      get(path, admin).is(410, "code=sale_deleted");
      get(path, stranger).is(404, "code=no_such_sale");
    }
    bid("ada", "k", BID).is(404, "code=no_such_sale");
    post(LOT + "/withdraw", clerk, "{}").is(410, "code=sale_deleted");
    put(SALE, admin, OPEN + "}").is(410, "code=sale_deleted");
    put(SALE, stranger, OPEN + "}").is(409, "code=sale_id_taken");
    assertThat(get("/v1/sales", admin).json().get("sales")).isEmpty();
    assertThat(get("/v1/events", admin).json().findValuesAsString("type"))
        .containsExactly("events_deleted", "sale_deleted");
  }

  @Test
  void aPublishedSaleIsNotDeleted() {
    timedSale("");
    send("DELETE", SALE, admin, "").is(409, "code=not_draft");
    bid("ada", "k", BID).is(201);
  }

  @Test
  void aHouseSaysHowLongItKeepsThings() {
    String retention = "/v1/house/retention";
    timedSale("");
    get(retention, admin).is(200, "sales_days=null", "revision=0");
    put(retention, clerk, "{'sales_days':9}").is(403);
    put(retention, admin, "{'sales_days':0}").refuses(400, "invalid", "sales_days");
    put(retention, admin, "{'sales_days':2200,'bidder_details_days':90}").is(200);
    get(retention, clerk).is(200, "sales_days=2200", "bidder_details_days=90");
    put(retention + "?based_on=0", admin, "{}").is(409, "code=edited_meanwhile");
    put(retention, admin, "{'sales_days':null}").is(200, "bidder_details_days=null");
    assertThat(get("/v1/house/history", admin).json().findValuesAsString("type"))
        .containsExactly("retention_changed", "retention_changed");
  }

  @Test
  void aRecoveryRenewsAPeriodsDayOfGrace() {
    String retention = "/v1/house/retention";
    timedSale("");
    put(retention, admin, "{'sales_days':9}").is(200);
    ledger.pass(5_000);
    ledger.recover();
    long graceEnds = ledger.wallMillis() + Deletions.GRACE_MILLIS;
    get(retention, admin).is(200, "in_force_from=" + Rfc3339.of(graceEnds));
  }

  @Test
  void aSaveThatNamesARevisionOfNoSaleIsGivenNoPlace() {
    put(SALE + "?based_on=5", admin, OPEN + "}").is(404, "code=no_such_sale");
    assertThat(ledger.housesOfSale).isEmpty();
  }

  @Test
  void aDraftClosesNothingAndIsNotPublishedWithALotThatHasEnded() {
    timedSale(",'visibility':'draft'");
    ledger.pass(600_000);
    get(LOT, admin).is(200, "status=open");
    put(SALE, admin, OPEN + ",'visibility':'public'}")
        .refuses(409, "lot_conflict", "ends_at of lot");

    String file = "Lot,Title,Opening,Ends\n1,Vase,100," + after(2000) + "\n";
    send("POST", SALE + "/catalogue?edits=replace", admin, file).is(200, "updated=1");
    put(LOT, admin, "{'title':'Vase','opening':10000,'ends_at':'" + after(700) + "'}").is(200);
    put(SALE, admin, OPEN + ",'visibility':'public'}").is(200);
    ledger.pass(101_000);
    get(LOT, NOBODY).is(200, "status=passed");
  }

  @Test
  void aDraftsLotsAreDeletedAndRenumbered() {
    liveSale(",'visibility':'draft'");
    send("DELETE", LOT, clerk, "").is(403);
    send("DELETE", LOT, admin, "").is(200, "lots=2", "open_lots=2", "current_lot=2");
    get(LOT, admin).is(404, "code=no_such_lot");
    post(lot(3) + "/renumber", admin, "{'new_lot':'2'}").is(409, "code=lot_exists");
    post(lot(3) + "/renumber", admin, "{'new_lot':'1'}").is(200, "lot=1", "title=Lot 3");

    assertThat(get(SALE + "/lots", admin).json().findValuesAsString("title"))
        .containsExactly("Lot 3", "Lot 2");
    get(SALE, admin).is(200, "lots=2", "current_lot=1");
    assertThat(get(LOT + "/history", admin).json().findValuesAsString("type"))
        .containsExactly("lot_created", "lot_deleted", "lot_created");
  }

  @Test
  void noBidIsTakenBeforeBiddingOpens() {
    timedSale(",'bidding_opens_at':'" + after(30) + "'");
    Reply early = bid("ada", "early", BID).is(409, "code=not_open_yet");
    put(lot(2), admin, "{'title':'Rug','opening':100,'ends_at':'" + after(20) + "'}")
        .refuses(400, "invalid", "after bidding opens");
    put(SALE, admin, OPEN + ",'bidding_opens_at':'" + after(90) + "'}")
        .is(409, "code=lot_conflict");
    ledger.pass(30_000);
    assertThat(bid("ada", "early", BID).text()).isEqualTo(early.text());
    bid("ada", "in time", BID).is(201);
    put(SALE, admin, OPEN + ",'bidding_opens_at':'" + after(50) + "'}").is(409, "code=terms_fixed");
  }

  @Test
  void endingALiveSalePassesWhatWasNeverOffered() {
    liveSale("");
    keyed(lot(3) + "/bids", bidder("cy"), BID).is(201);
    rostrum(1, "open", "").is(200);
    post(SALE + "/end", clerk, "{}").is(200, "open_lots=1");

    get(lot(2), NOBODY).is(200, "status=passed");
    keyed(lot(2) + "/bids", bidder("cy"), BID).is(409, "code=closed");
    get(lot(3) + "/history", admin).is(200, "events/2/status=passed", "events/2/by=kit");
    get(SALE + "/bidders/cy", admin).is(200, "committed=0");
    rostrum(1, "pass", "").is(200);
  }

  @Test
  void aTimedSaleEndsOnlyByTheClock() {
    timedSale("");
    post(SALE + "/end", clerk, "{}").is(409, "code=not_live");
  }

  private static Instant after(int seconds) {
    return InMemoryLedger.START.plusSeconds(seconds);
  }
}
