package gavel.gateway.api;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A file's reserve can apply only if it differs from the last file's. */
class ReserveCellsApiTest extends ApiFixture {
  @BeforeEach
  void createSale() {
    put(SALE, admin, "{'title':'T','currency':'GBP','kind':'live','registration':'open'}").is(201);
  }

  private Reply file(String query, String reserve) {
    return post(
        SALE + "/catalogue" + query, admin, "Lot;Title;Opening;Reserve\n1;Vase;100;" + reserve);
  }

  private void type(long reserve) {
    put(LOT, admin, "{'title':'Vase','opening':10000,'reserve':" + reserve + "}");
    get(LOT + "/entry", admin).is(200, "reserve=" + reserve);
  }

  @Test
  void aNewCellAppliesThoughItWasOnceTyped() {
    type(90_000);
    post(LOT + "/reserve", admin, "{'reserve':0}").is(200);
    file("", "900").is(422, "errors/0/cell=D2");
    file("?dry_run=true&edits=replace", "900").is(200, "changes/0/from=null", "changes/0/to=90000");
    file("?edits=replace", "900").is(200, "updated=1");
    get(LOT + "/entry", admin).is(200, "reserve=90000");
    post(LOT + "/reserve", admin, "{'reserve':50000}").is(200);
    file("", "900").is(200, "unchanged=1");
    get(LOT + "/entry", admin).is(200, "reserve=50000");
  }

  @Test
  void aListThatIsNoFileSetsTheReserveThatItNames() {
    type(90_000);
    post(LOT + "/reserve", admin, "{'reserve':5000}").is(200);
    post(SALE + "/lots", admin, "[{'lot':'1','title':'Vase','opening':10000,'reserve':90000}]")
        .is(200, "updated=1");
    get(LOT + "/entry", admin).is(200, "reserve=90000");
  }

  @Test
  void itRaisesNoReserveUnderABid() {
    type(90_000);
    post(LOT + "/reserve", admin, "{'reserve':0}").is(200);
    bid("bob", "k", "{'amount':10000,'kind':'max'}").is(201);
    file("?edits=replace", "900").is(422, "errors/0/cell=D2");
  }

  @Test
  void theSameCellLeavesAReserveThatStaffHaveRaised() {
    for (String cell : new String[] {"", "900"}) {
      file("?edits=replace", cell).is(200);
      type(120_000);
      file("", cell).is(200, "unchanged=1");
      get(LOT + "/entry", admin).is(200, "reserve=120000");
    }
  }

  @Test
  void aFirstEmptyCellClearsATypedReserveOnlyIfItIsToReplaceEdits() {
    type(90_000);
    file("", "").is(422, "errors/0/cell=D2");
    file("?edits=replace", "").is(200, "updated=1");
    get(LOT + "/entry", admin).is(200, "reserve=");
  }
}
