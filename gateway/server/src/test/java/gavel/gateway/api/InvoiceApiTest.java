package gavel.gateway.api;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InvoiceApiTest extends ApiFixture {
  @Test
  void invoicesAndPagesThatTakeSeveralReadsArriveWhole() {
    put(SALE, admin, "{'title':'T','currency':'GBP','registration':'open','soft_close_ms':0}");
    String lot = "{'lot':'%d','title':'Vase','opening':100,'ends_at':'" + IN_A_MINUTE + "'}";
    post(
            SALE + "/lots",
            admin,
            IntStream.range(0, 400).mapToObj(lot::formatted).collect(joining(",", "[", "]")))
        .is(201, "created=400");
    // 150 buyers have a lot each, and one in the middle of them has 250.
    for (int n = 0; n < 400; n++) {
      String buyer = bidder(n < 150 ? "b" + (100 + n) : "b130x");
      String uri = SALE + "/lots/" + n + "/bids";
      send("POST", uri, buyer, "{\"amount\":100}", "Idempotency-Key", "k" + n).is(201);
    }
    ledger.pass(61_000);

    String[] whole = {"lines/0/lot=150", "lines/249/lot=399", "totals/total=25000"};
    get(SALE + "/my/invoice", bidder("b130x")).is(200, whole);
    Reply dealer = get(SALE + "/invoices/b130x", admin).is(200, whole);
    Reply first = get(SALE + "/invoices", admin).is(200, "invoices/99/buyer/bidder=b198");
    assertThat(first.json().get("invoices")).hasSize(100).element(31).isEqualTo(dealer.json());
    for (String after : List.of(first.json().get("next").asString(), "b198")) {
      Reply second = get(SALE + "/invoices?after=" + after, admin).is(200, "next=null");
      assertThat(second.json().get("invoices")).hasSize(51);
    }
  }

  @Test
  void aReferenceStaysWithItsBuyerWhoeverTakesThePaddle() {
    sellALotEachToAdaAndBen();
    get(SALE + "/invoices/ada", admin).is(200, "reference=s/1");
    put(SALE + "/bidders/ada", admin, "{'paddle':9,'name':'Ada Lee'}").is(200);
    put(SALE + "/bidders/ben", admin, "{'paddle':1}").is(200);
    put(SALE + "/bidders/ada", admin, "{'paddle':8}").is(200);
    put(SALE + "/bidders/cy", admin, "{'paddle':2}").is(201);
    post(SALE + "/lots/3/adjustments", admin, "{'paddle':2,'hammer':100,'reason':'After'}").is(200);

    get(SALE + "/my/invoice", bidder("ada")).is(200, "reference=s/1", "buyer/paddle=8");
    get(SALE + "/invoices", admin)
        .is(200, "invoices/1/reference=s/2", "invoices/2/reference=s/2-3");
    get(SALE + "/results", admin).is(200, "lots/0/buyer_name=Ada Lee", "lots/0/buyer_paddle=8");
    assertThat(get(SALE + "/results.csv", admin).text().lines().toList().get(1))
        .startsWith("1,Vase,sold,ada,8,")
        .endsWith(",Ada Lee,s/1");
  }

  @Test
  void aPaddleThatChangesBeforeAnyPurchaseIsTheReference() {
    put(SALE, admin, "{'title':'T','currency':'GBP'}");
    put(SALE + "/bidders/ada", admin, "{'paddle':5}").is(201);
    put(SALE + "/bidders/ada", admin, "{'paddle':6}").is(200);
    sellALotEachToAdaAndBen();
    get(SALE + "/invoices/ada", admin).is(200, "reference=s/6");
  }

  @Test
  void offeringASoldLotAgainIsRefusedWithTheRemedy() {
    sellALotEachToAdaAndBen();
    assertThat(post(LOT + "/reoffer", admin, "{}").is(409, "code=closed").text())
        .contains("cancel its sale");
  }

  private void sellALotEachToAdaAndBen() {
    put(SALE, admin, "{'title':'T','currency':'GBP','registration':'open','soft_close_ms':0}");
    String lot = "{'title':'Vase','opening':100,'ends_at':'" + IN_A_MINUTE + "'}";
    List.of(1, 2, 3).forEach(n -> put(SALE + "/lots/" + n, admin, lot).is(201));
    bid("ada", "k", "{'amount':100}").is(201);
    send("POST", SALE + "/lots/2/bids", bidder("ben"), "{\"amount\":100}", "Idempotency-Key", "k")
        .is(201);
    ledger.pass(61_000);
  }
}
