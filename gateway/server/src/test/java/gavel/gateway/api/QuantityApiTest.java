package gavel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Lots that are priced by the piece. */
class QuantityApiTest extends HouseFixture {
  private static final String CHAIRS = lot(30);
  private static final String FILE = "Lot,Title,Opening,Quantity\n30,Folding chair,20,";
  private static final String MAPPED = SALE + "/catalogue?map=Quantity:Quantity";

  @BeforeEach
  void open() {
    liveSale("");
  }

  @Test
  void timesTheMoney() {
    post(MAPPED, admin, FILE + 12).is(200, "created=1");
    rostrum(30, "open", "").is(200, "quantity=12", "ask=2000");
    rostrum(30, "bid", ",'amount':2000,'paddle':102").is(200, "price=2000");
    List.of("hammer", "confirm").forEach(action -> rostrum(30, action, "").is(200));

    get(CHAIRS + "/settlement", admin).is(200, "hammer=24000", "total=31200", "quantity=12");
    get(SALE + "/my/invoice", bidder("ben"))
        .is(200, "lines/0/quantity=12", "totals/total=31200", "buyer/committed=24000");
    assertThat(get(SALE + "/results.csv", admin).text())
        .contains("30,Folding chair,sold,ben,102,240.00,60.00,12.00,312.00,GBP,20.00,")
        .endsWith(",12,,,s/102\r\n");

    post(CHAIRS + "/adjustments", admin, "{'paddle':103,'hammer':12000}")
        .is(200, "adjustments/0/total=15600");
    get(SALE + "/my/bids", bidder("cy")).is(200, "bids/0/amount=1000");
    get(SALE + "/bidders/ben", admin).is(200, "committed=0");
  }

  @Test
  void aColumnCountsOnlyIfItIsMappedOrExported() {
    post(SALE + "/catalogue", admin, FILE + 12).is(200, "ignored_columns/0=Quantity");
    get(CHAIRS, NOBODY).is(200, "quantity=");
    post(MAPPED + "&dry_run=true", admin, FILE + 12)
        .is(200, "changes/0/field=quantity", "changes/0/from=1", "changes/0/to=12");
    post(MAPPED, admin, FILE + 12).is(200, "updated=1");
    post(SALE + "/catalogue", admin, FILE + 5).is(422, "questions/0/name=Quantity");
    post(SALE + "/catalogue?skip=Quantity", admin, FILE + 5).is(200, "unchanged=1");
    for (String bad : List.of("0", "1.5", "a dozen", "-2", "1000001")) {
      post(MAPPED, admin, FILE + bad).is(422, "errors/0/cell=D2");
    }

    put("/v1/sales/t", admin, TERMS + ",'kind':'live'}").is(201);
    post("/v1/sales/t/catalogue", admin, get(SALE + "/results.csv", admin).text()).is(200);
    get("/v1/sales/t/lots/30", NOBODY).is(200, "quantity=12");

    post(MAPPED, admin, FILE).is(200, "updated=1");
    post(MAPPED, admin, FILE + 1).is(200, "unchanged=1");
  }

  @Test
  void aLimitCountsTheWhole() {
    chairs(12).is(201);
    put(SALE + "/bidders/ada", admin, "{'limit':60000}").is(200);
    max("ada", 5500).refuses(409, "over_limit", "660.00");
    max("ada", 5000).is(201);
    put(SALE + "/bidders/ada", admin, "{'limit':40000}").is(200);
    get(SALE + "/my/bids", bidder("ada")).is(200, "bids/0/cut_to=3000");
    max("ben", 4000).is(201, "standing=leading", "price=3500");
    get(SALE + "/bidders/ada", admin).is(200, "committed=0");
    post(CHAIRS + "/reoffer", clerk, "{'carry_bids':true}").is(200, "quantity=12", "leader=ben");
    get(SALE + "/bidders/ben", admin).is(200, "committed=48000");
  }

  @Test
  void nobodyIsBoundToAQuantityThatTheyDidNotSee() {
    chairs(2).is(201);
    String seen = get(SALE, NOBODY).json().get("edition").asString();
    chairs(12).is(200, "version=2");
    String body = "{\"amount\":2000,\"kind\":\"max\"}";
    send("POST", CHAIRS + "/bids", bidder("ada"), body, "Idempotency-Key", "a", "Edition", seen)
        .refuses(409, "lot_changed", "quantity");
    send("POST", CHAIRS + "/bids", bidder("ada"), body, "Idempotency-Key", "b", "Max-Total", "5200")
        .refuses(409, "charges_changed", "312.00");

    max("ada", 2000).is(201);
    put(CHAIRS + "?same_goods=true", admin, "{'title':'Chair','opening':2000,'quantity':13}")
        .refuses(409, "lot_conflict", "quantity");
    put(CHAIRS, admin, "{'title':'Chair','opening':2000}").refuses(409, "lot_conflict", "quantity");
  }

  @Test
  void noAmountOverflows() {
    put(CHAIRS, admin, "{'title':'C','opening':9007199255,'quantity':1000000}")
        .refuses(400, "invalid", "times the quantity");
    chairs(0).is(400);
    chairs(1_000_001).is(400);
    chairs(1_000_000).is(201);
    max("ada", 9_000_000_000_000_000L).refuses(409, "over_limit", "1000000 pieces");
    rostrum(30, "open", "").is(200);
    rostrum(30, "bid", ",'amount':9500000000").refuses(409, "over_limit", "1000000 pieces");
    rostrum(30, "bid", ",'amount':9000000000,'paddle':101").is(200);
    List.of("hammer", "confirm").forEach(action -> rostrum(30, action, "").is(200));
    get(CHAIRS + "/settlement", admin).is(200, "total=11700000000000000");
  }

  private Reply chairs(int quantity) {
    return put(CHAIRS, admin, "{'title':'Chair','opening':2000,'quantity':" + quantity + "}");
  }

  private Reply max(String bidder, long amount) {
    return keyed(CHAIRS + "/bids", bidder(bidder), "{'amount':" + amount + ",'kind':'max'}");
  }
}
