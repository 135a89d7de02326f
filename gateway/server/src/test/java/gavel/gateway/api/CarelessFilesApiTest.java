package gavel.gateway.api;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What is particular to files of results, bids, calls and a running order. */
class CarelessFilesApiTest extends PlatformSaleFixture {
  private static final String BUYERS = "Lot,Hammer,Buyer,Name,Email\n";
  private static final String GROUPS = "Lot,Bidder,Amount,Either/Or\n";
  private static final String EVE = "/bidders/platform:mart:buyer:";

  @Test
  void theBookShowsTheGroupOfABidThatAFileRaisedWithoutNamingIt() {
    file(BIDS, "Lot,Bidder,Amount,Either/Or\n1,ada,200,chairs\n2,ada,200,chairs").is(200);
    file(BIDS, "Lot,Bidder,Amount,Either/Or\n1,ada,300,").is(200, "accepted=1");
    read("/book").is(200, "book/0/maximum=30000", "book/0/either_or=chairs");
  }

  @Test
  void resultsMayListTheRoomsLotsAndThoseThatDidNotSell() {
    sellToPlatform("1", 5017);
    sellToPlatform("2", 5018);
    String rows =
        "Lot Number,Lot Description,Estimate From,Estimate To,Sold Price,Buyer\n"
            + "1,Vase,1,2,200,882\n2,Desk,1,2,200,Floor\n3,Rug,1,2,0,";
    file(RESULTS, rows).is(200, "accepted=1", "ignored_rows/0/row=3", "ignored_rows/1/row=4");
  }

  @Test
  void anInvoiceNamesThePlatformsPaddleThatWonEachLot() {
    sellToPlatform("1", 5017);
    sellToPlatform("2", 5018);
    file(RESULTS, "Lot,Hammer,Buyer\n1,200,882\n2,200,882").is(200, "accepted=2");
    read("/invoices").is(200, "invoices/0/lines/0/paddle=5017", "invoices/0/lines/1/paddle=5018");
  }

  @ParameterizedTest
  @CsvSource({
    "Buyer Class,export,buyer_class,\"export\"",
    "Consignor,V1,consignor,\"V1\"",
    "Limit,500,limit,50000"
  })
  void whatStaffTypedAndClearedDoesNotComeBackUnasked(
      String heading, String cell, String field, String value) {
    String sale = "/v1/sales/classes";
    put(
            sale,
            admin,
            "{'title':'S','currency':'GBP','buyer_classes':[{'code':'export','exempt_from':['tax']}]}")
        .is(201);
    put(sale + "/bidders/cy", admin, "{'%s':%s}".formatted(field, value)).is(201);
    String cleared = field.equals("limit") ? "{'clear_limit':true}" : "{'" + field + "':''}";
    put(sale + "/bidders/cy", admin, cleared).is(200, field + "=");
    String rows = "Bidder,%s\ncy,%s".formatted(heading, cell);
    post(sale + BIDDERS, admin, rows).is(422, "errors/0/cell=B2");
    post(sale + BIDDERS + "?edits=replace", admin, rows).is(200, "updated=1");
  }

  @Test
  void oneBuyerIsOnePerson() {
    sellToPlatform("1", 5001);
    sellToPlatform("2", 5002);
    String eve = "1,200,J Smith,Eve,eve@example.com\n";
    for (String finn : List.of("2,200,J Smith,Eve,finn@example.com\n", "2,200,J Smith,Finn,\n")) {
      file(RESULTS, BUYERS + eve + finn).is(422, "errors/0/cell=C3");
      file(RESULTS, BUYERS + eve).is(200, "accepted=1");
      file(RESULTS, BUYERS + finn).is(200, "refused/0/code=result_differs");
    }
    put(SALE + EVE + "J%20Smith", admin, "{'email':'moss@example.com'}").is(200);
    file(RESULTS, BUYERS + eve.replace("1,", "2,")).is(200, "accepted=1");
  }

  @Test
  void rowsThatNameNoBuyerAreListedAndRefuseNoOthers() {
    sellToPlatform("1", 5001);
    sellToPlatform("2", 5002);
    file(
            RESULTS,
            """
            Lot,Title,Hammer,Premium,Buyer,City
            1,Vase,200,50,N/A,
            2,Desk,200,50,882,Bath
            3,Rug,,,,
            Total,,400,100,,
            """)
        .is(200, "rows=1", "accepted=1", "ignored_rows/0/row=2", "ignored_rows/2/row=5");
    read("/invoices").is(200, "invoices/0/lines/1=", "invoices/1/lines/1=");
  }

  @Test
  void aRespeltBuyerIsTheSameOrIsRefused() {
    sellToPlatform("1", 5001);
    sellToPlatform("2", 5001);
    file(RESULTS, BUYERS + "1,200,00882,Eve,\n").is(200);
    file(RESULTS, BUYERS + "2,200,882,,\n").is(200, "accepted=0");
    file(RESULTS, BUYERS + "2,200,882,Eve,eve@example.com\n").is(200, "accepted=1");
    read("/invoices").is(200, "invoices/0/buyer/email=eve@example.com", "invoices/1=");
  }

  @Test
  void aBuyerWhoIsRespeltWithinOneFileIsOne() {
    sellToPlatform("1", 5001);
    sellToPlatform("2", 5001);
    file(RESULTS, BUYERS + "1,200,00882,Eve,\n2,200,882,Eve,\n").is(200, "accepted=2");
    read("/invoices").is(200, "invoices/0/buyer/name=Eve", "invoices/1=");
  }

  @Test
  void oldResultsDoNotTakeALotThatWasSoldAgain() {
    sellToPlatform("1", 5017);
    file(RESULTS, BUYERS + "1,200,882,,\n").is(200, "accepted=1");
    write("/lots/1/adjustments", "{'outcome':'cancelled'}").is(200);
    write("/lots/1/reoffer", "{}").is(200);
    sellToPlatform("1-R", 5030);
    file(RESULTS, BUYERS + "1,200,882,,\n").is(200, "refused/0/code=result_differs");
    file(RESULTS, BUYERS + "1-R,200,882,,\n").is(200, "accepted=1");
  }

  @Test
  void aLongerFileOfResultsIsAnotherRequest() {
    String rows =
        IntStream.range(100, 200).mapToObj("%d,200,882,,\n"::formatted).collect(joining());
    sellToPlatform("1", 5017);
    String first = file(RESULTS, BUYERS + rows, "Idempotency-Key", "k").is(200).text();
    file(RESULTS, BUYERS + rows + "1,200,882,,\n", "Idempotency-Key", "k")
        .is(422, "code=key_reused");
    assertThat(file(RESULTS, BUYERS + rows, "Idempotency-Key", "k").text()).isEqualTo(first);
    get(SALE + EVE + "882", admin).is(404);
  }

  @Test
  void aZeroIsNoGroup() {
    for (String doubtful : List.of("NA", "TBC", "1")) {
      file(BIDS, GROUPS + "1,ada,500,%s\n2,ada,500,%1$s\n3,ada,500,0\n".formatted(doubtful))
          .is(422, "errors/0/cell=D2");
    }
    file(BIDS, GROUPS + "1,ada,500,0\n2,ada,500,0\n").is(200, "accepted=2");
    read("/bidders/ada").is(200, "either_or=");
  }

  @Test
  void aGroupThatBindsNothingIsRefused() {
    for (String rows :
        List.of(
            "1,ada,300,2\n2,ada,300,1\n",
            "1,ada,300,Group 1\n2,ada,300,Group1\n",
            "1,ada,300,A\n2,ada,300,\n",
            "1,ada,300,2\n")) {
      file(BIDS, GROUPS + rows).is(422, "errors/0/cell=D2");
    }
    file(BIDS, GROUPS + "1,ada,300,A\n").is(200, "accepted=1");
    file(BIDS, GROUPS + "2,ada,300,A\n3,ada,300,\n").is(200, "accepted=2");
  }

  @Test
  void aGroupMaySpanTheLaterPartsOfAFile() {
    String others = IntStream.range(0, 198).mapToObj(_ -> "1,ben,300,\n").collect(joining());
    file(BIDS, GROUPS + others + "1,ada,300,\n2,ada,300,A\n3,ada,300,A\n").is(200, "accepted=4");
  }

  @Test
  void anEndedGroupComesBackOnlyIfStaffSaySo() {
    file(BIDS, GROUPS + "1,ada,300,A\n2,ada,300,A\n").is(200, "accepted=2");
    send("DELETE", SALE + "/bidders/ada/either-or/a", admin, "").is(200);
    String raised = GROUPS + "1,ada,400,A\n2,ada,400,A\n";
    file(BIDS, raised).is(200, "accepted=0", "refused/0/code=edited_meanwhile");
    read("/bidders/ada").is(200, "either_or=");
    file(BIDS + "?edits=replace", raised).is(200, "accepted=2");
    file(BIDS, raised.replace("400", "500")).is(200, "accepted=2");
  }

  @Test
  void anAmountUnderACancelledOneIsInDoubtUnlessFilesGaveThemAll() {
    for (int amount : List.of(30000, 40000)) {
      write("/lots/1/bids", "{'bidder':'ada','source':'commission','amount':" + amount + "}")
          .is(201);
    }
    file(BIDS, GROUPS + "1,ben,400,\n").is(200, "accepted=1");
    for (String client : List.of("ada", "ben")) {
      write("/lots/1/sealed-bids/cancel", "{'bidder':'" + client + "','amount':40000}").is(200);
    }
    file(BIDS, GROUPS + "1,ada,300,\n1,ben,300,\n")
        .is(200, "accepted=1", "refused/0/bidder=ada", "refused/0/code=edited_meanwhile");
  }

  @Test
  void aDryRunOfBidsHeedsEarlierRowsAndSavesNothing() {
    String twice = GROUPS + "1,ada,400,\n1,ada,300,\n";
    file(BIDS + "?dry_run=true", twice).is(200, "accepted=1", "refused/0/row=3", "dry_run=true");
    read("/lots/1/sealed-bids").is(200, "bids/0=");
    file(BIDS, twice).is(200, "accepted=1", "refused/0/row=3");
  }

  @Test
  void aPlatformsBuyerTakesNoneOfTheRoomsPaddles() {
    sellToPlatform("1", 5001);
    file(RESULTS, BUYERS + "1,200,882,,\n").is(200, "accepted=1");
    file(BIDDERS, "Bidder,Paddle\ncy,3").is(200);
  }

  @Test
  void aPlaceholderKeepsATelephoneNumber() {
    String calls = "Lot,Bidder,Telephone\n1,ada,";
    file(CALLS, calls + "020 7946 0001").is(200);
    file(CALLS, calls + "N/A").is(200, "unchanged=1");
    file(CALLS, calls + "as above").is(422, "errors/0/cell=C2");
  }

  @Test
  void aCallThatWasBookedAndCancelledByHandIsInDoubt() {
    write("/lots/1/calls", "{'bidder':'ada'}").is(200);
    write("/lots/1/calls/cancel", "{'bidder':'ada'}").is(200);
    write("/lots/1/reoffer", "{}").is(200);
    file(CALLS, "Lot,Bidder\n1,ada").is(422, "errors/0/row=2");
    file(CALLS + "?edits=replace", "Lot,Bidder\n1,ada").is(200, "created=1");
  }

  @Test
  void aCallBooksAClientWhomTheHouseHasApproved() {
    put("/v1/bidders/cy", admin, "{'status':'approved'}").is(200);
    put("/v1/bidders/di", admin, "{'status':'approved'}").is(200);
    write("/lots/1/calls", "{'bidder':'cy'}").is(200, "paddle=3");
    file(CALLS, "Lot,Bidder\n1,di").is(200, "created=1");
    read("/bidders/di").is(200, "status=approved");
  }

  @Test
  void aRefusedCallNamesItsCauseAndOneThatStandsNeedsNoOpenLot() {
    file(CALLS, "Lot,Bidder\n1,ada").is(200);
    write("/lots/1/withdraw", "{}").is(200);
    file(CALLS, "Lot,Bidder\n1,ada").is(200, "unchanged=1");
    file(CALLS, "Lot,Bidder,Paddle\n1,ben,\n2,ada,2")
        .is(
            422,
            "errors/0/message=lot is withdrawn; delete the row",
            "errors/1/message=bidder is not registered with that paddle");
  }

  @Test
  void aLotAboveTheHeaderOfARunningOrderIsNoTitle() {
    file(ORDER, "2\nLot\n3\n1\n").is(422, "errors/0/row=1");
    file(ORDER, "Spring sale 2030\nLot\n3\n1\n").is(200, "created=2");
  }

  @Test
  void anExportWithAPlatformsLotIsACatalogue() {
    sellToPlatform("1", 5001);
    assertThat(file(CATALOGUE, read("/results.csv").text()).is(200, "unchanged=3").text())
        .contains("\"platform\"");
  }
}
