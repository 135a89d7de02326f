package gavel.gateway.api;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Lots 1 and 2 are sold to ann and cy. Lot 3 is sold, and the others adjusted, in mid-list. */
class OneMomentApiTest extends ApiFixture {
  @BeforeEach
  void sellTwoLots() {
    put(SALE, admin, "{'title':'T','currency':'GBP','kind':'live'}").is(201);
    post(SALE + "/bidders", admin, "[{'bidder':'ann'},{'bidder':'bob'},{'bidder':'cy'}]").is(201);
    post(SALE + "/catalogue", admin, "Lot,Title,Opening\n1,A,100\n2,B,100\n3,C,100\n").is(200);
    sell(1, "ann");
    sell(2, "cy");
  }

  private void sell(int lot, String buyer) {
    String rostrum = SALE + "/lots/" + lot + "/rostrum";
    post(rostrum, admin, "{'action':'open','version':1}").is(200);
    post(rostrum, admin, "{'action':'bid','version':2,'amount':10000,'bidder':'" + buyer + "'}")
        .is(200);
    post(rostrum, admin, "{'action':'hammer','version':3}").is(200);
    post(rostrum, admin, "{'action':'confirm','version':4}").is(200);
  }

  /** The rest of a list whose first item was read before the changes. */
  private Reply restOf(String list) {
    String next = get(SALE + list + "?limit=1", admin).json().get("next").asString();
    post(LOT + "/adjustments", admin, "{'bidder':'bob'}").is(200);
    post(SALE + "/lots/2/adjustments", admin, "{'bidder':'ann'}").is(200);
    sell(3, "cy");
    return get(SALE + list + "?after=" + next, admin);
  }

  @Test
  void laterPagesOfInvoicesBillEachLotOnce() {
    restOf("/invoices")
        .is(200, "invoices/0/buyer/bidder=cy", "invoices/0/lines/0/lot=2")
        .is(200, "invoices/0/lines/1=", "invoices/1=", "next=null");
    get(SALE + "/invoices", admin)
        .is(200, "invoices/0/lines/0/lot=2", "invoices/0/lines/1=", "invoices/1/lines/0/lot=1")
        .is(200, "invoices/2/lines/0/lot=3", "invoices/2/lines/1=");
  }

  @Test
  void laterPagesOfResultsShowTheSameMoment() {
    restOf("/results")
        .is(200, "lots/0/settlement/adjustments=[]", "lots/1/status=open", "lots/1/settlement=");
  }

  @Test
  void aBuyerWhoseOnlyLotWasAdjustedAwayHasNothing() {
    post(LOT + "/adjustments", admin, "{'bidder':'bob'}").is(200);
    post(LOT + "/adjustments", admin, "{'bidder':'ann'}").is(200);
    get(SALE + "/invoices/bob", admin).is(404, "code=no_invoice");
    get(SALE + "/bidders/bob/bids", admin).is(200, "bids=[]");
    get(SALE + "/invoices", admin).is(200, "invoices/1/buyer/bidder=cy", "invoices/2=");
  }
}
