package gavel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.auth.Role;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Cancelling a sale, and selling what was passed. */
class AfterSaleApiTest extends HouseFixture {
  private static final String CANCEL = "{'outcome':'cancelled','reason':'never paid'}";

  @BeforeEach
  void open() {
    liveSale(",'default_limit':50000");
  }

  @Test
  void aPassedLotIsSoldToItsUnderbidder() {
    put(lot(3), admin, "{'title':'Lot 3','opening':10000,'reserve':50000,'consignor':'V7'}")
        .is(200);
    rostrum(3, "open", "").is(200);
    keyed(lot(3) + "/bids", bidder("cy"), "{'amount':45000,'kind':'exact'}").is(201);
    post(lot(3) + "/adjustments", admin, "{'bidder':'cy','hammer':45000}")
        .refuses(409, "not_sold", "sold or passed");
    rostrum(3, "pass", "").is(200);
    post(lot(3) + "/adjustments", admin, "{'bidder':'cy'}")
        .refuses(409, "not_sold", "a hammer price");

    post(lot(3) + "/adjustments", admin, "{'bidder':'cy','hammer':45000}")
        .is(
            200,
            "outcome=passed",
            "consignor=V7",
            "adjustments/0/premium=11250",
            "adjustments/0/tax=2250",
            "adjustments/0/total=58500");
    get(SALE + "/my/invoice", bidder("cy")).is(200, "totals/total=58500", "buyer/committed=45000");
    get(SALE + "/my/bids", bidder("cy")).is(200, "bids/0/standing=won");
    get(SALE + "/summary", admin).is(200, "sold=1", "passed=0", "totals/total=58500");
    assertThat(get(SALE + "/results.csv", admin).text())
        .contains("3,Lot 3,sold,cy,103,450.00,112.50,22.50,585.00")
        .endsWith(",V7,,,,s/103\r\n");
    post(lot(3) + "/reoffer", clerk, "{'carry_bids':true}").is(409, "code=closed");
  }

  @Test
  void aCancelledSaleLeavesTheInvoiceAndFreesTheLimit() {
    sellToAda();
    keyed(lot(2) + "/bids", bidder("ada"), "{'amount':45000,'kind':'max'}")
        .is(409, "code=over_limit");
    post(LOT + "/adjustments", clerk, CANCEL).is(403);
    post(LOT + "/adjustments", admin, "{'outcome':'cancelled','hammer':1}").is(400);

    post(LOT + "/adjustments", admin, CANCEL)
        .is(
            200,
            "buyer=ada",
            "adjustments/0/outcome=cancelled",
            "adjustments/0/buyer=null",
            "adjustments/0/total=0");
    post(LOT + "/adjustments", admin, CANCEL).is(409, "code=not_sold");
    get(SALE + "/invoices/ada", admin).is(404, "code=no_invoice");
    get(SALE + "/invoices", admin).is(200, "invoices=[]");
    get(SALE + "/summary", admin)
        .is(200, "sold=0", "cancelled=1", "totals/total=0", "sale/open_lots=2");
    get(LOT + "/entry", NOBODY).is(200, "status=sold", "adjusted_hammer=0");
    assertThat(get(SALE + "/results.csv", admin).text()).contains("1,Lot 1,cancelled,,,0.00,");
    keyed(lot(2) + "/bids", bidder("ada"), "{'amount':45000,'kind':'max'}").is(201);

    post(LOT + "/adjustments", admin, "{'paddle':102,'hammer':20000}")
        .is(200, "adjustments/1/total=26000");
  }

  @Test
  void aCancelledLotIsOfferedAgainWithoutItsBuyersBids() {
    sellToAda();
    post(LOT + "/adjustments", admin, CANCEL).is(200);
    assertThat(
            get(LOT + "/history", token("h", "vic", Role.VIEWER))
                .json()
                .findValuesAsString("amount"))
        .doesNotContain("30000", "20000");
    post(LOT + "/reoffer", clerk, "{'carry_bids':true}")
        .is(200, "number=1", "leader=ben", "price=10000", "carried/dropped_bids/0/code=cancelled");
    post(LOT + "/adjustments", admin, "{'bidder':'cy','hammer':100}").refuses(409, "closed", "1-R");
  }

  private void sellToAda() {
    keyed(LOT + "/bids", bidder("ada"), "{'amount':30000,'kind':'max'}").is(201);
    keyed(LOT + "/bids", bidder("ben"), "{'amount':20000,'kind':'max'}").is(201);
    List.of("open", "hammer", "confirm").forEach(action -> rostrum(1, action, "").is(200));
  }
}
