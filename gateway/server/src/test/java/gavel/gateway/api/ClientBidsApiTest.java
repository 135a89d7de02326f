package gavel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.auth.Role;
import gavel.protocol.wire.Reply;
import java.time.Instant;
import org.junit.jupiter.api.Test;

/** Commission and telephone bids, and the book. */
class ClientBidsApiTest extends HouseFixture {
  private static final String WRITTEN =
      "{'amount':50000,'kind':'max','bidder':'ada','source':'commission'}";
  private static final String FILE = SALE + "/bids/import";

  @Test
  void aWrittenBidIsTheClientsAndNamesWhoEnteredIt() {
    liveSale("");
    String body = WRITTEN.replace('\'', '"');
    Reply receipt =
        send("POST", LOT + "/bids", clerk, body, "Idempotency-Key", "k")
            .is(201, "standing=leading", "price=10000");
    get(LOT + "/history", admin)
        .is(200, "events/1/bidder=ada", "events/1/by=kit", "events/1/source=commission");
    get(SALE + "/my/bids", bidder("ada")).is(200, "bids/0/amount=50000", "bids/0/standing=leading");

    // The client's own key is another, and the clerk's gives the first answer for good.
    Reply own = bid("ada", "k", "{'amount':60000,'kind':'max'}").is(201);
    assertThat(own.json().get("receipt")).isNotEqualTo(receipt.json().get("receipt"));
    assertThat(send("POST", LOT + "/bids", clerk, body, "Idempotency-Key", "k").text())
        .isEqualTo(receipt.text());
    send("POST", LOT + "/bids", clerk, body.replace("ada", "ben"), "Idempotency-Key", "k").is(422);
  }

  @Test
  void itIsRefusedAsTheClientsOwnWouldBe() {
    liveSale(",'default_limit':40000,'registration':'open'");
    keyed(LOT + "/bids", clerk, WRITTEN).is(409, "code=over_limit", "amount=50000");
    get(LOT + "/history", admin).is(200, "events/1/type=bid_refused", "events/1/by=kit");
    keyed(LOT + "/bids", clerk, WRITTEN.replace("ada", "adda")).is(404, "code=no_such_bidder");
    keyed(LOT + "/bids", clerk, "{'amount':10000,'paddle':101,'source':'telephone'}")
        .is(409, "code=not_on_block");
    keyed(LOT + "/bids", clerk, "{'amount':10000,'paddle':101}").refuses(400, "invalid", "source");
    keyed(LOT + "/bids", clerk, "{'amount':10000}").is(403);
    keyed(LOT + "/bids", token("h", "vic", Role.VIEWER), WRITTEN).is(403);
    keyed(LOT + "/bids", token("other", "kit", Role.CLERK), WRITTEN).is(404);
    keyed(LOT + "/bids", bidder("ben"), WRITTEN).is(400);
    get(LOT, NOBODY).is(200, "bids=0");
  }

  @Test
  void itsConditionsCountAndAreNoPartOfItsKey() {
    liveSale("");
    String body = WRITTEN.replace('\'', '"');
    String seen = get(SALE, NOBODY).json().get("edition").toString();
    put(LOT, admin, "{'title':'Chairs','opening':10000,'quantity':12}").is(200);
    send("POST", LOT + "/bids", clerk, body, "Idempotency-Key", "a", "Edition", seen)
        .is(409, "code=lot_changed");
    send("POST", LOT + "/bids", clerk, body, "Idempotency-Key", "b", "Max-Total", "50000")
        .is(409, "code=charges_changed");
    Reply first =
        send("POST", LOT + "/bids", clerk, body, "Idempotency-Key", "c", "Max-Total", "9000000")
            .is(201);
    assertThat(
            send("POST", LOT + "/bids", clerk, body, "Idempotency-Key", "c", "Made-Ago", "5")
                .text())
        .isEqualTo(first.text());
  }

  @Test
  void aClientWhomTheHouseApprovesNeedsNoRegistration() {
    liveSale("");
    put("/v1/bidders/di", admin, "{'status':'approved'}").is(200);
    send("POST", FILE + "?dry_run=true", clerk, "Lot,Bidder,Bid\n1,di,300\n").is(200, "accepted=1");
    get(SALE + "/bidders/di", admin).is(404);
    keyed(LOT + "/bids", clerk, WRITTEN.replace("ada", "di")).is(201);
  }

  @Test
  void aTelephoneBidExtendsATimedLot() {
    timedSale("");
    put(SALE + "/bidders/ada", admin, "{}").is(201);
    Reply receipt =
        keyed(LOT + "/bids", clerk, "{'amount':12000,'bidder':'ada','source':'telephone'}")
            .is(201, "kind=exact", "price=12000");
    assertThat(Instant.parse(receipt.json().get("ends_at").asString())).isAfter(IN_A_MINUTE);
  }

  @Test
  void theBookShowsClerksHowFarEachLeaderGoes() {
    liveSale("");
    keyed(LOT + "/bids", clerk, WRITTEN).is(201);
    keyed(LOT + "/bids", bidder("ben"), "{'amount':20000,'kind':'max'}").is(201);
    keyed(lot(3) + "/bids", bidder("ben"), "{'amount':80000,'kind':'max'}").is(201);
    put(SALE + "/bidders/ben", admin, "{'limit':30000}").is(200);
    get(SALE + "/book", clerk)
        .is(
            200,
            "book/0/maximum=50000",
            "book/0/price=22000",
            "book/0/paddle=101",
            "book/0/source=commission",
            "book/1/lot=3",
            "book/1/maximum=30000",
            "book/1/source=internet");
    get(SALE + "/book?from=3", clerk).is(200, "book/0/lot=3");
    get(SALE + "/book?limit=1&after=1", clerk).is(200, "book/0/lot=3", "next=null");
    get(SALE + "/book", token("h", "vic", Role.VIEWER)).is(403);
  }

  @Test
  void aFileIsPlacedInOrderAndOnce() {
    liveSale("");
    String file = "Lot,Paddle,Max Bid\n1,101,300\n1,102,300\n2,103,\"1,000\"\n3,103,123\n";
    send("POST", FILE + "?dry_run=true", clerk, file)
        .is(200, "accepted=3", "refused/0/row=5", "refused/0/code=off_increment");
    get(LOT, NOBODY).is(200, "bids=0");

    Reply placed =
        send("POST", FILE, clerk, file, "Idempotency-Key", "f").is(200, "rows=4", "accepted=3");
    get(LOT + "/entry", admin).is(200, "leader=ada", "price=30000");
    get(SALE + "/book?from=2", clerk).is(200, "book/0/maximum=100000");
    assertThat(send("POST", FILE, clerk, file, "Idempotency-Key", "f").text())
        .isEqualTo(placed.text());
    send("POST", FILE + "?dry_run=true", clerk, file)
        .is(200, "refused/1/code=too_low", "refused/1/detail=the client has this bid already");
    send("POST", FILE + "?dry_run=true", clerk, "Lot,Paddle,Max Bid\n1,103,300\n")
        .is(200, "refused/0/detail=the ask is 320.00 GBP");
    send("POST", FILE, clerk, file).is(200, "accepted=0", "refused/0/code=already_leading");
  }

  @Test
  void aFileWithAFaultPlacesNothing() {
    liveSale("");
    send("POST", FILE, clerk, "Lot,Bidder,Bid\n1,ada,300\n9,ada,300\n2,zed,300\n")
        .is(422, "errors/0/cell=A3", "errors/1/cell=B4");
    send("POST", FILE, clerk, "Lot,Bidder,Bid,Or\n1,ada,300,2\n").is(422, "questions/0/name=Or");
    send("POST", FILE, clerk, "Lot,Bid\n1,300\n").is(422);
    send("POST", FILE, clerk, "Lot,Bidder,Bid\n" + "1,ada,300\n".repeat(2_001))
        .is(422, "errors/0/row=2002");
    get(LOT, NOBODY).is(200, "bids=0");
  }
}
