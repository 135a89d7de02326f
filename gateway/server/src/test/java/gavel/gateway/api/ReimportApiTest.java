package gavel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Files that are imported into a sale that has their lots or bidders already. */
class ReimportApiTest extends ApiFixture {
  private static final String HEADER = "Lot,Title,Opening\n";
  private static final String THREE = HEADER + "10,Rug,50\n1,Vase,50\n2,Urn,50\n";
  private static final String AT_SEVEN = "?first_close=2030-07-01T19:00Z";
  private static final String ANN = SALE + "/bidders/ann";

  @BeforeEach
  void createSale() {
    put(SALE, admin, "{'title':'T','currency':'GBP','tax_codes':[{'code':'X'}]}").is(201);
  }

  private Reply lots(String query, String file) {
    return post(SALE + "/catalogue" + query, admin, file);
  }

  private Reply bidders(String query, String file) {
    return post(SALE + "/bidders/import" + query, admin, file);
  }

  /** Each lot with the time of day at which it ends. */
  private List<String> ends() {
    return get(SALE + "/lots", admin)
        .json()
        .get("lots")
        .valueStream()
        .map(
            lot ->
                lot.get("lot").asString() + " " + lot.get("ends_at").asString().substring(11, 19))
        .toList();
  }

  private static List<String> changes(Reply dryRun) {
    return dryRun
        .is(200)
        .json()
        .get("changes")
        .valueStream()
        .map(change -> change.valueStream().map(value -> value.asString("none")).toList())
        .map(values -> String.join(" ", values))
        .toList();
  }

  @Test
  void aFileSentAgainUnderItsKeyUndoesNothing() {
    String lot = "Lot,Title,Opening,Reserve\n1,Vase,50,100";
    String catalogue = SALE + "/catalogue" + AT_SEVEN;
    String first = send("POST", catalogue, admin, lot, "Idempotency-Key", "a").is(200).text();
    String bidder = "Bidder,Status\nann,approved";
    send("POST", SALE + "/bidders/import", admin, bidder, "Idempotency-Key", "b").is(200);
    lots(AT_SEVEN, lot.replace("100", "9000")).is(200, "updated=1");
    put(ANN, admin, "{'status':'declined'}").is(200);

    assertThat(send("POST", catalogue, admin, lot, "Idempotency-Key", "a").text()).isEqualTo(first);
    send("POST", SALE + "/bidders/import", admin, bidder, "Idempotency-Key", "b")
        .is(200, "created=1");
    get(LOT + "/entry", admin).is(200, "reserve=900000");
    get(ANN, admin).is(200, "status=declined");
  }

  @Test
  void aMissingColumnKeepsWhatTheLotHasAndAnEmptyCellClearsIt() {
    String all =
        "Lot,Title,Opening,Reserve,LowEst,HighEst,Description,Condition,Seller,Tax Code,Photo,Photo\n";
    lots(AT_SEVEN, all + "1,Vase,50,900,800,1000,Blue,Chipped,s1,X,a.jpg,b.jpg").is(200);
    String before = get(LOT + "/entry", admin).text();
    lots(AT_SEVEN, HEADER + "1,Vase,50").is(200, "unchanged=1");
    lots("", "Lot,Title,Opening,LowEst,Photo\n1,Vase,50,800,a.jpg").is(200, "unchanged=1");
    assertThat(get(LOT + "/entry", admin).text()).isEqualTo(before);

    lots("", all + "1,Vase,50,,,,,,,,,").is(200, "updated=1");
    get(LOT + "/entry", admin).is(200, "reserve=", "description=", "images=", "tax_code=");
  }

  @Test
  void lotsCloseAGapApartInNaturalOrderUnlessTheyHaveTheirOwnTime() {
    String file = "Lot|Title|Opening|Ends At\n27A|a|5\n10|a|5|2030-07-02T09:00Z\n2|a|5\n27|a|5";
    lots(AT_SEVEN + "&gap=2m", file).is(200);
    assertThat(ends()).containsExactly("2 19:00:00", "10 09:00:00", "27 19:04:00", "27A 19:06:00");
    lots(AT_SEVEN, file).is(200, "unchanged=4");
  }

  @Test
  void correctingATitleMovesNoLot() {
    lots(AT_SEVEN + "&gap=10s", THREE).is(200);
    lots(AT_SEVEN, THREE.replace("Urn", "Jar")).is(200, "updated=1");
    lots("", HEADER + "10,Carpet,50").is(200, "updated=1");
    assertThat(ends()).containsExactly("1 19:00:00", "2 19:00:10", "10 19:00:20");
  }

  @Test
  void aNewFirstCloseKeepsTheSpacingAndANewGapKeepsTheFirstClose() {
    lots(AT_SEVEN, THREE).is(200);
    assertThat(ends()).containsExactly("1 19:00:00", "2 19:00:30", "10 19:01:00");
    lots("?gap=2m", THREE).is(200, "updated=2");
    lots("?first_close=2030-07-01T20:00Z", THREE).is(200, "updated=3");
    assertThat(ends()).containsExactly("1 20:00:00", "2 20:02:00", "10 20:04:00");
  }

  @Test
  void aNewLotFollowsTheOneBeforeItAndMovesOthersOnlyIfAGapIsGiven() {
    lots(AT_SEVEN + "&gap=10s", THREE).is(200);
    post(SALE + "/pause", admin, "").is(200);
    ledger.pass(5_000);
    post(SALE + "/resume", admin, "").is(200);
    lots("", THREE + "2A,Jug,5\n11,Mug,5\n12,Cup,5").is(200, "created=3", "updated=0");
    assertThat(ends())
        .containsExactly(
            "1 19:00:05", "2 19:00:15", "2A 19:00:20", "10 19:00:25", "11 19:00:35", "12 19:00:45");
    lots(AT_SEVEN + "&gap=1m", THREE + "2A,Jug,5").is(422);
    lots(AT_SEVEN + "&gap=1m", THREE + "2A,Jug,5\n11,Mug,5\n12,Cup,5").is(200);
    assertThat(ends()).contains("1 19:00:05", "2 19:01:05", "2A 19:02:05", "10 19:03:05");
    lots("", HEADER + "13,Pot,5")
        .is(
            422,
            "errors/0/message=ends_at is needed for a new lot; give a time or a first close",
            "errors/1=");
  }

  @ParameterizedTest
  @CsvSource({
    "007,7",
    "7,007",
    "1.10,1.1",
    "1.1,1.100",
    "27A,27a",
    "027A,27A",
    "1.0,1",
    "1003,1.003",
    "1.00,1.00"
  })
  void aRespeltLotIsTheSameLotOrIsRefused(String known, String respelt) {
    String lot = "{'title':'Vase','opening':5000,'ends_at':'2030-07-01T19:00:00Z'}";
    put(SALE + "/lots/" + known, admin, lot).is(201);
    lots(AT_SEVEN + "&edits=replace", HEADER + respelt + ",Vase,60")
        .is(200, "created=0", "updated=1");
    assertThat(lots(AT_SEVEN, HEADER + respelt + ",Rug,60").is(422, "errors/0/cell=A2").text())
        .contains("may be the sale's \\\"" + known);
    get(SALE + "/lots", admin).is(200, "lots/0/lot=" + known, "lots/0/ask=6000", "lots/1=");
  }

  @Test
  void numbersThatOnlyLookAlikeAreOtherLots() {
    lots(AT_SEVEN, HEADER + "1.1,Vase,5\n10,Vase,5").is(200);
    lots(
            AT_SEVEN + "&gap=30s",
            HEADER + "1,Vase,5\n1.01,Vase,5\n1.1,Vase,5\n1.10,Vase,5\n10,Vase,5\n100,Vase,5")
        .is(200, "created=4");
  }

  @Test
  void aRespeltLotDoesNotOverwriteItsTwin() {
    lots(AT_SEVEN, HEADER + "1.1,Vase,5\n1.10,Rug,5").is(200);
    lots("", HEADER + "1.1,Rug,6").is(422, "errors/0/cell=A2");
    lots("", HEADER + "1.1,Blue vase,6").is(200, "updated=1");
  }

  @Test
  void aConsignorThatHasLostItsZerosIsRefused() {
    String lot = "Lot,Title,Opening,Consignor\n1,Vase,50,";
    lots(AT_SEVEN, lot + "123").is(200);
    lots("", lot + "00123").is(200, "updated=1");
    lots("", lot + "123.0").is(422, "errors/0/cell=D2");
    bidders("", "Bidder,Consignor\nann,00123").is(200);
    bidders("", "Bidder,Consignor\nann,123").is(422, "errors/0/cell=B2");
  }

  @Test
  void halfANameNeverReplacesAWholeOne() {
    String header = "Bidder,First Name,Last Name\n";
    bidders("", header + "ann,Ann,Lee\nacme,,Acme").is(200, "created=2");
    bidders("", header + "ann,,Lee\nacme,,Acme").is(200, "unchanged=2");
    bidders("", "Bidder,First Name\nann,Ann").is(200, "unchanged=1");
    bidders("", header + "ann,,Smith").is(422, "errors/0/row=2");
    get(ANN, admin).is(200, "name=Ann Lee");
    get(SALE + "/bidders/acme", admin).is(200, "name=Acme");
    bidders("", "Bidder,Name\nann,Ann").is(200, "updated=1");
  }

  @Test
  void lotsSlippedBetweenOthersGetEndsOfTheirOwnAndLeaveTheGapAsItWas() {
    lots(AT_SEVEN, THREE).is(200);
    String more = THREE + "1A,Lid,50\n1B,Stand,50\n";
    lots("", more).is(200, "created=2", "unchanged=3");
    lots("", more + "11,Mat,50").is(200, "created=1", "unchanged=5");
    assertThat(ends())
        .containsExactly(
            "1 19:00:00", "1A 19:00:15", "1B 19:00:22", "2 19:00:30", "10 19:01:00", "11 19:01:30");
  }

  @Test
  void aNameGivenInOnePartIsCorrectedInOnePart() {
    String header = "Bidder,First Name,Last Name\n";
    for (String name : List.of("Acme Ltd", "Acme Limited", "Acme")) {
      bidders("", header + "ann,," + name).is(200);
      get(ANN, admin).is(200, "name=" + name);
    }
    bidders("", header + "ann,Ann,Lee").is(200, "updated=1");
    bidders("", header + "ann,,Lee").is(200, "unchanged=1");
    get(ANN, admin).is(200, "name=Ann Lee");
  }

  @Test
  void aNewFirstLotMayNotShareItsEndWithTheNext() {
    lots(AT_SEVEN, HEADER + "2,Rug,50\n3,Jug,50").is(200);
    String all = HEADER + "1,Vase,50\n2,Rug,50\n3,Jug,50";
    lots(AT_SEVEN, all).is(422, "errors/0/row=2", "errors/1/row=3");
    lots(AT_SEVEN, HEADER + "1,Vase,50").is(422, "errors/0/row=2");
    lots("?first_close=2030-07-01T19:00:30Z", all).is(422, "errors/0/row=3");
    lots(AT_SEVEN + "&gap=30s", all).is(200, "created=1", "updated=2");
  }

  @Test
  void aCurrencyOfOtherMinorUnitsWouldRescaleLimits() {
    bidders("", "Bidder,Limit\nbob,\nann,50000").is(200);
    String terms = "{'title':'T','currency':'%s'}";
    put(SALE, admin, terms.formatted("JPY")).is(409, "code=terms_fixed");
    put(SALE, admin, terms.formatted("EUR")).is(200);
    bidders("", "Bidder,Limit\nann,unlimited").is(200);
    put(SALE, admin, terms.formatted("JPY")).is(200);
  }

  @Test
  void aLoneNameReplacesOnlyOneFromItsOwnColumn() {
    String header = "Bidder,First Name,Last Name\n";
    bidders("", header + "ann,Ann,\ncy,Cy,Jones").is(200);
    bidders("", header + "ann,,Lee").is(422, "errors/0/row=2");
    bidders("", header + "ann,Anne,\ncy,,Cy Jones").is(200, "updated=1");
    bidders("", header + "cy,,Jones").is(200, "unchanged=1");
    get(ANN, admin).is(200, "name=Anne");
    get(SALE + "/bidders/cy", admin).is(200, "name=Cy Jones");
  }

  @Test
  void aLotWithNoRoomBetweenOthersIsRefused() {
    lots(AT_SEVEN + "&gap=1s", THREE).is(200);
    lots("", THREE + "3,Lid,50").is(422, "errors/0/row=5");
    lots("?gap=1s", THREE + "3,Lid,50").is(200, "created=1", "updated=1");
  }

  @Test
  void aRespeltBidderIsTheSameBidderOrIsRefused() {
    put(SALE + "/bidders/00123", admin, "{'name':'Ann','status':'declined'}").is(201);
    bidders("", "Bidder,Name\n123,Ann").is(200, "created=0", "unchanged=1");
    bidders("", "Bidder\n123").is(422, "errors/0/cell=A2");
    get(SALE + "/bidders/123", admin).is(404);
  }

  @Test
  void aListOfBiddersDoesNotUndoWhatStaffHaveDecidedSince() {
    String file = "Bidder,Status,Limit,Email\nann,approved,5000,a@example.com";
    put(ANN, admin, "{'limit':500000,'email':'a@example.com'}").is(201);
    bidders("", file).is(200, "unchanged=1");
    put(ANN, admin, "{'status':'declined','limit':100,'email':'b@example.com'}").is(200);
    bidders("", "Bidder\nann").is(200, "unchanged=1", "still_declined=");
    bidders("", file).is(200, "unchanged=1", "approved=", "still_declined=1");
    get(ANN, admin).is(200, "status=declined", "limit=100", "email=b@example.com");

    bidders("", file.replace("5000", "6000")).is(422, "errors/0/cell=C2");
    bidders("?edits=replace", file.replace("5000", "6000")).is(200, "updated=1");
    get(ANN, admin).is(200, "status=declined", "limit=600000");
  }

  @Test
  void aFileLiftsOnlyADeclineThatAFileMade() {
    put(ANN, admin, "{'status':'declined'}").is(201);
    bidders("", "Bidder,Approved\nbob,no").is(200);
    bidders("", "Bidder,Approved\nann,yes\nbob,yes").is(200, "approved=1", "still_declined=1");
    get(ANN, admin).is(200, "status=declined");
  }

  @Test
  void aDryRunNamesEachChangeToMoneyStatusOrTime() {
    String file = "Lot,Title,Opening,Reserve\n2,Urn,50,\n1,Vase,50,9000\n";
    lots(AT_SEVEN, file).is(200);
    post(LOT + "/reserve", admin, "{'reserve':800000}").is(200);
    String edited = file.replace("Urn,50,", "Jar,60,70").replace("9000", "");
    assertThat(changes(lots("?dry_run=true&gap=1m&edits=replace", edited)))
        .containsExactly(
            "3 1 reserve 800000 none",
            "2 2 title Urn Jar",
            "2 2 opening 5000 6000",
            "2 2 reserve none 7000",
            "2 2 ends_at 2030-07-01T19:00:30.000Z 2030-07-01T19:01:00.000Z");
    assertThat(changes(lots("?dry_run=true", file.replace("Urn", "Jar"))))
        .containsExactly("2 2 title Urn Jar");

    put(ANN, admin, "{'status':'pending','limit':0}").is(201);
    assertThat(
            changes(
                bidders("?dry_run=true&edits=replace", "Bidder,Status,Limit\nann,yes,unlimited")))
        .containsExactly("2 ann status pending approved", "2 ann limit 0 none");
    assertThat(
            changes(post(SALE + "/bidders?dry_run=true", admin, "[{'bidder':'ann','paddle':5}]")))
        .containsExactly("ann paddle 1 5");
    get(ANN, admin).is(200, "status=pending", "paddle=1");
  }
}
