package gavel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.auth.Role;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Who can read a maximum, by any route, while its lot is on offer. */
class MaximumsApiTest extends ApiFixture {
  private static final String ALICE = SALE + "/bidders/alice";

  @BeforeEach
  void leaveAMaximum() {
    timedSale("");
    bid("alice", "bid-7500000", "{'amount':7500000,'kind':'max'}").is(201);
  }

  @Test
  void clerksAndAdminsSeeItAndViewersOnlyAfterTheClose() {
    assertThat(showing("7500000", Role.VIEWER)).isEmpty();
    assertThat(showing("7500000", Role.CLERK))
        .contains(LOT + "/history", ALICE, ALICE + "/bids", SALE + "/bidders")
        .isEqualTo(showing("7500000", Role.ADMIN));
    ledger.pass(600_000);
    assertThat(showing("7500000", Role.VIEWER)).contains(LOT + "/history", ALICE + "/bids");
    get(ALICE, token("h", "vic", Role.VIEWER)).is(200, "committed=10000");
  }

  @Test
  void aViewerStillSeesPricesAndExactBids() {
    bid("bob", "k", "{'amount':20000}").is(201);
    String viewer = token("h", "vic", Role.VIEWER);
    get(LOT + "/history", viewer)
        .is(200, "events/1/kind=max", "events/1/price=10000", "events/2/amount=20000");
    get(SALE + "/bidders/bob/bids", viewer).is(200, "bids/0/amount=20000");
  }

  @Test
  void whatIsLeftOfACutMaximumIsAsSecret() {
    put(ALICE, admin, "{'limit':6000000}").is(200);
    bid("bob", "k", "{'amount':20000}").is(201);
    assertThat(showing("6000000", Role.VIEWER)).as("even as a limit").isEmpty();
    put(ALICE, admin, "{'clear_limit':true}").is(200);
    assertThat(showing("6000000", Role.CLERK)).contains(LOT + "/history", ALICE + "/bids");
    assertThat(showing("6000000", Role.VIEWER)).isEmpty();
  }

  @Test
  void anInvoiceDoesNotAddUpToAMaximumOnAnotherLot() {
    String later = InMemoryLedger.START.plusSeconds(3000).toString();
    put(SALE + "/lots/2", admin, "{'title':'Rug','opening':100,'ends_at':'" + later + "'}").is(201);
    String body = "{\"amount\":3000000,\"kind\":\"max\"}";
    send("POST", SALE + "/lots/2/bids", bidder("alice"), body, "Idempotency-Key", "k").is(201);
    ledger.pass(600_000);
    assertThat(showing("3010000", Role.CLERK))
        .contains(SALE + "/invoices", SALE + "/invoices/alice");
    assertThat(showing("3010000", Role.VIEWER)).isEmpty();
  }

  @Test
  void aVoidLotKeepsItsSecretsWhileItsGoodsAreOfferedAgain() {
    post(LOT + "/reoffer", admin, "{'ends_at':'" + IN_A_MINUTE + "'}").is(200);
    send("POST", LOT + "-R/bids", bidder("bob"), "{\"amount\":10000}", "Idempotency-Key", "k")
        .is(201);
    assertThat(showing("7500000", Role.VIEWER)).isEmpty();
    ledger.pass(600_000);
    assertThat(showing("7500000", Role.VIEWER)).contains(LOT + "/history");
  }

  @Test
  void anUnsoldLotKeepsItsSecretsUntilItsGoodsAreSold() {
    post(LOT + "/withdraw", admin, "{}").is(200);
    assertThat(showing("7500000", Role.VIEWER)).isEmpty();
    post(LOT + "/reoffer", admin, "{'carry_bids':true}").is(200, "leader=alice");
    assertThat(showing("7500000", Role.VIEWER)).isEmpty();
    ledger.pass(600_000);
    assertThat(showing("7500000", Role.VIEWER)).contains(LOT + "/history");
    get(SALE + "/invoices/alice", admin).is(200, "lines/0/lot=1-R", "lines/0/number=1");
  }

  @Test
  void soDoesALotThatIsPassed() {
    put(
            LOT,
            admin,
            "{'title':'Vase','opening':10000,'consignor':'alice','ends_at':'" + IN_A_MINUTE + "'}")
        .is(200);
    ledger.pass(600_000);
    get(LOT, NOBODY).is(200, "status=passed");
    assertThat(showing("7500000", Role.VIEWER)).isEmpty();
  }

  /** The paths whose answers to this role hold the amount. */
  private List<String> showing(String amount, Role role) {
    return Routes.ALL.stream()
        .filter(route -> route.method().equals(HttpMethod.GET))
        .map(Route::path)
        .filter(path -> path.startsWith("/v1/sales") || path.equals("/v1/events"))
        .map(path -> path.replace("{sale}", "s").replace("{lot}", "1").replace("{bidder}", "alice"))
        .filter(path -> get(path, token("h", "sam", role)).text().contains(amount))
        .toList();
  }
}
