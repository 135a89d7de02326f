package gavel.gateway.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class BiddingApiTest extends ApiFixture {
  private static final String RUG =
      "{'lot':'1','title':'Rug','opening':10000,'ends_at':'2030-01-01T12:01:00Z'}";

  @BeforeEach
  void openSale() {
    timedSale(",'soft_close_ms':0,'premium':[{'from':0,'bps':2400}],'tax_bps':2000");
  }

  @Test
  void aLotGoesFromItsFirstBidToAnInvoice() {
    get(LOT, NOBODY).is(200, "price=null", "ask=10000", "status=open", "version=1");
    bid("a", "k", "{'amount':20000,'kind':'max'}")
        .is(201, "standing=leading", "price=10000", "ends_at=2030-01-01T12:01:00.000Z");
    get(LOT + "/settlement", admin).is(404);
    get(SALE + "/my/bids", bidder("a")).is(200, "bids/0/standing=leading", "next=null");
    get(SALE + "/my/bids", bidder("a")).is(200, "registration/bidder=a", "registration/paddle=1");
    get(SALE + "/my/bids", bidder("stranger")).is(200, "registration=null");
    ledger.pass(61_000);
    get(LOT + "/settlement", admin)
        .is(200, "buyer=a", "hammer=10000", "premium=2400", "tax=480", "total=12880");
    get(SALE + "/my/invoice", bidder("a")).is(200, "totals/total=12880");
    get(SALE + "/invoices/a", admin).is(200, "lines/0/title=Vase");
    get(SALE + "/invoices", admin).is(200, "invoices/0/buyer/bidder=a");
    get(SALE + "/results", admin).is(200, "lots/0/settlement/status=pending");
    get(SALE + "/summary", admin).is(200, "sold=1", "totals/total=12880");
    get(SALE + "/bidders/a/bids", admin).is(200, "bids/0/standing=won");
    get(SALE + "/owner", admin).is(200, "node=ledger-1", "replicas/0=ledger-1");
  }

  @Test
  void anAnswerAboutASaleBearsItsTime() {
    ledger.pass(5_000);
    long before = ledger.wallMillis();
    assertThat(get(SALE, NOBODY).headers().get("Server-Time"))
        .asLong()
        .isBetween(before, ledger.wallMillis());
  }

  @Test
  void aRetryGetsTheSameBytesThroughAnotherGatewayAfterTheClose() {
    String receipt = bid("a", "k", "{'amount':10000}").is(201).text();
    String refusal = bid("b", "k", "{'amount':10000}").is(409, "code=too_low", "key=k").text();
    ledger.pass(61_000);
    gateway = gateway(false);
    assertThat(bid("a", "\"k\"", "{'kind':'exact', 'amount':10000}").is(201).text())
        .isEqualTo(receipt);
    assertThat(bid("b", "k", "{'amount':10000}").is(409).text()).isEqualTo(refusal);
    bid("a", "k", "{'amount':11000}").is(422, "code=key_reused");
    bid("b", "late", "{'amount':11000}").is(409, "code=closed", "ends_at=2030-01-01T12:01:00.000Z");
  }

  @Test
  void theHistoryIsPagedOldestFirst() {
    bid("a", "one", "{'amount':10000}").is(201);
    bid("b", "two", "{'amount':11500}").is(409, "rung_below=11000", "rung_above=12000");
    ledger.pass(61_000);
    Reply first = get(LOT + "/history?limit=2", admin).is(200, "events/1/type=bid_accepted");
    get(LOT + "/history?after=" + first.json().get("next").asString(), admin)
        .is(200, "events/0/bidder=b", "events/0/key=two", "events/1/type=closed", "next=null");
  }

  @Test
  void aKeyIsReadAsUtf8AndUnquoted() {
    String onTheWire = new String("\"clé \\\"1\\\"\"".getBytes(UTF_8), ISO_8859_1);
    bid("a", onTheWire, "{'amount':10000}").is(201, "key=clé \"1\"");
    bid("b", "k".repeat(255), "{'amount':11000}").is(201);
    bid("a", "k".repeat(256), "{'amount':12000}").refuses(400, "invalid", "Idempotency-Key");
    post(LOT + "/bids", bidder("a"), "{'amount':12000}").refuses(400, "invalid", "Idempotency-Key");
  }

  @Test
  void aMalformedBidNamesItsFaultAndSpendsNoKey() {
    bid("a", "k", "{'amuont':10000}").refuses(400, "invalid", "unknown field amuont");
    bid("a", "k", "{'amount':10000,'bidder':'b'}").refuses(400, "invalid", "unknown field bidder");
    bid("a", "k", "{'amount':10000,'kind':'MAX'}").refuses(400, "invalid", "[exact, max]");
    bid("a", "k", "{'amount':1,'amount':10000}").refuses(400, "invalid", "Duplicate");
    bid("a", "k", "{'amount':10000}{}").refuses(400, "invalid", "not valid JSON");
    for (String amount : new String[] {"0", "-1", "100.5", "1e4", "'100'", "9007199254740992"}) {
      bid("a", "k", "{'amount':" + amount + "}").refuses(400, "invalid", "whole number");
    }
    bid("a", "k", "{'amount':10000}").is(201, "version=2");
  }

  @Test
  void aLostAnswerIsUnknownAndItsRetryGetsTheReceipt() {
    ledger.mute = true;
    long start = ledger.millis();
    Reply unknown = bid("a", "k", "{'amount':10000}").is(503, "code=outcome_unknown");
    assertThat(ledger.millis() - start).isLessThanOrEqualTo(3_000);
    assertThat(unknown.headers().get("retry-after")).isEqualTo("1");
    ledger.mute = false;
    bid("a", "k", "{'amount':10000}").is(201, "version=2");
    get(LOT, NOBODY).is(200, "bids=1");
  }

  @Test
  void withoutLedgersNothingIsGuessed() {
    get("/readyz", NOBODY).is(200);
    ledger.gone = true;
    ledger.pass(10_000);
    bid("a", "k", "{'amount':10000}").is(503, "code=no_quorum");
    get(LOT, NOBODY).is(503, "code=no_quorum");
    get("/readyz", NOBODY).is(503);
    get("/healthz", NOBODY).is(200);
  }

  @Test
  void aBidIsRefusedIfItWouldCostMoreThanItsBidderWasTold() {
    put(
            SALE,
            admin,
            "{'title':'T','currency':'GBP','registration':'open','premium':[{'from':0,'bps':4000}]}")
        .is(200);
    String refusal = bidWithin("k", "12880").is(409, "code=charges_changed").text();
    assertThat(bid("a", "k", "{'amount':10000}").text()).isEqualTo(refusal);
    bidWithin("l", "140.00").is(400);
    bidWith("m", "Accept", "application/json; max-total=13999").is(409, "code=charges_changed");
    bidWith("n", "Made-At", "1").is(409, "code=charges_changed");
    bidWith("o", "Accept", "application/json; max-total=14000; made-at=1")
        .is(409, "code=charges_changed");
    bidWith("p", "Made-Ago", "86400000").is(409, "code=charges_changed");
    bidWith("l", "Made-At", "yesterday").is(400);
    assertThat(get("/v1/gateways", NOBODY).text()).contains("server_time");
    bidWithin("l", "14000").is(201);
  }

  /** An open bug: its bidder may have seen only the lot as it was. */
  @Test
  @Tag("known-limit")
  void aBidThatSaysNothingOfWhatItsBidderSawStillBuysAChangedLot() {
    put(LOT, admin, RUG).is(200);
    bidWith("k", "Edition", "1").is(409, "code=lot_changed");
    bidWith("l", "Accept", "application/json").is(201);
  }

  @Test
  void aBidNamesTheEditionThatItsBidderSaw() {
    get(SALE, NOBODY).is(200, "edition=1");
    put(LOT, admin, RUG).is(200);
    String refusal = bidWith("k", "Edition", "1").is(409, "code=lot_changed").text();
    assertThat(bidWith("k", "Edition", "2").text()).isEqualTo(refusal);
    bidWith("l", "Accept", "application/json; edition=0").is(409, "code=lot_changed");
    bidWith("m", "Edition", "-1").is(400);
    bidWith("m", "Edition", "2").is(201);
  }

  @Test
  void aLotWithBidsTakesANewTitleOnlyForTheSameGoods() {
    bid("a", "k", "{'amount':10000}").is(201);
    put(LOT, admin, RUG).is(409, "code=lot_conflict");
    put(LOT + "?same_goods=false", admin, RUG).is(409, "code=lot_conflict");
    post(SALE + "/lots", admin, "[" + RUG + "]").is(409, "problems/0/field=title");
    post(SALE + "/lots?dry_run=true", admin, "[" + RUG + "]").is(409, "problems/0/field=title");
    post(SALE + "/lots?dry_run=true&same_goods=true", admin, "[" + RUG + "]")
        .is(200, "changes/0/field=title", "changes/0/from=Vase", "changes/0/to=Rug");
    get(LOT, NOBODY).is(200, "title=Vase");
    put(LOT + "?same_goods=true", admin, RUG).is(200, "title=Rug", "bids=1");
  }

  @Test
  void anAdjustmentMayGiveThePremiumOrTheTax() {
    bid("a", "k", "{'amount':10000}").is(201);
    ledger.pass(61_000);
    post(LOT + "/adjustments", admin, "{'premium':1000}").is(200, "adjustments/0/total=11200");
    post(LOT + "/adjustments", admin, "{'tax':0}").is(200, "adjustments/1/total=11000");
    post(LOT + "/adjustments", admin, "{'premium':10001}").is(400);
  }

  private Reply bidWithin(String key, String total) {
    return bidWith(key, "Max-Total", total);
  }

  private Reply bidWith(String key, String header, String value) {
    return send(
        "POST",
        LOT + "/bids",
        bidder("a"),
        "{\"amount\":10000}",
        "Idempotency-Key",
        key,
        header,
        value);
  }
}
