package gavel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;

/** Lots that extend together. */
class ClosingGroupApiTest extends HouseFixture {
  private static final String BID = "{'amount':10000,'kind':'exact'}";

  @Test
  void linkedLots() {
    timedSale(",'soft_close_ms':8000");
    link(118, "pair").is(201, "closing_group=pair");
    link(119, "pair").is(201);
    passUntilEndPlus(-2600);
    String end =
        keyed(lot(118) + "/bids", bidder("ada"), BID).is(201).json().get("ends_at").asString();
    get(lot(119) + "/entry", NOBODY).is(200, "ends_at=" + end, "version=2", "closing_group=pair");
    get(lot(119) + "/history", admin).is(200, "events/1/type=extended", "events/1/with_lot=118");

    passUntilEndPlus(1900);
    keyed(LOT + "/bids", bidder("ben"), BID).is(409, "code=closed");
    keyed(lot(119) + "/bids", bidder("ben"), BID).is(201, "standing=leading", "price=10000");
    get(lot(118), NOBODY).is(200, "version=3");
  }

  @Test
  void aFileLinksLotsAndOneWithoutTheColumnLeavesThem() {
    timedSale("");
    String linking = "Lot,Title,Opening,Closing Group\n1,Vase,100,";
    post(SALE + "/catalogue?dry_run=true", admin, linking + "pair")
        .is(200, "changes/0/field=closing_group", "changes/0/to=pair");
    post(SALE + "/catalogue", admin, linking + "pair").is(200, "updated=1");
    post(SALE + "/catalogue", admin, "Lot,Title,Opening\n1,Vase,100").is(200, "unchanged=1");
    String export = get(SALE + "/results.csv", admin).text();
    assertThat(export).endsWith(",pair,,\r\n");
    post(SALE + "/catalogue", admin, export).is(200, "unchanged=1");
    post(SALE + "/catalogue", admin, linking + "x".repeat(129)).is(422, "errors/0/cell=D2");
    post(SALE + "/catalogue", admin, linking).is(200, "updated=1");
  }

  @Test
  void aLiveSaleHasNone() {
    liveSale("");
    put(LOT, admin, "{'title':'Vase','opening':100,'closing_group':'pair'}")
        .refuses(400, "invalid", "closing_group does not apply");
    post(SALE + "/catalogue", admin, "Lot,Title,Opening,Closing Group\n9,Vase,100,pair")
        .is(200, "ignored_columns/0=Closing Group");
  }

  private Reply link(int id, String group) {
    return put(
        lot(id),
        admin,
        "{'title':'Post','opening':10000,'ends_at':'%s','closing_group':'%s'}"
            .formatted(IN_A_MINUTE, group));
  }

  private void passUntilEndPlus(long millis) {
    ledger.pass(Instant.parse(IN_A_MINUTE).toEpochMilli() + millis - ledger.wallMillis());
  }
}
