package gavel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A live sale's running order, messages and telephone calls. */
class RostrumAidsApiTest extends ApiFixture {
  private static final String TERMS =
      "{'title':'Sale','currency':'GBP','registration':'open','kind':'live','visibility':'%s'}";
  private static final String ORDER = SALE + "/running-order";
  private static final String CALLS = SALE + "/lots/5/calls";

  @BeforeEach
  void draft() {
    put(SALE, admin, TERMS.formatted("draft")).is(201);
    for (int lot = 1; lot <= 5; lot++) {
      put(SALE + "/lots/" + lot, admin, "{'title':'Vase','opening':10000,'consignor':'v'}").is(201);
    }
    put(SALE + "/bidders/ada", admin, "{'paddle':103,'name':'Ada'}").is(201);
  }

  private void publish() {
    put(SALE, admin, TERMS.formatted("unlisted")).is(200);
  }

  private Reply upload(String target, String file) {
    return send("POST", target, admin, file, "Content-Type", "text/csv");
  }

  private void assertFirst(String lot) {
    get(SALE, admin).is(200, "current_lot=" + lot);
  }

  @Test
  void theOrderFollowsItsLotsAndNamesTheFirst() {
    put(ORDER, admin, "{'lots':['5','3','4'],'version':0}").is(200, "created=3");
    put(ORDER, admin, "{'lots':['1'],'version':0}").is(409, "code=edited_meanwhile");
    put(ORDER, admin, "{'lots':['1','9']}").refuses(400, "invalid", "not in the sale");
    put(ORDER, admin, "{'lots':['1','1']}").refuses(400, "invalid", "twice");
    get(ORDER, NOBODY).is(404);
    assertFirst("5");
    post(SALE + "/lots/5/renumber", admin, "{'new_lot':'6'}").is(200);
    put(SALE + "/lots/0", admin, "{'title':'Jug','opening':10000}").is(201);
    assertFirst("6");
    send("DELETE", SALE + "/lots/6", admin, "").is(200);
    assertFirst("3");
    publish();
    post(SALE + "/lots/3/reoffer", admin, "{}").is(200);
    get(ORDER, NOBODY).is(200, "lots/0=3-R", "lots/1=4", "lots/2=");
    assertFirst("3-R");
    post(SALE + "/lots/3-R/withdraw", admin, "{}").is(200);
    assertFirst("4");
    post(SALE + "/lots/4/withdraw", admin, "{}").is(200);
    assertFirst("0");
    post(SALE + "/lots/4/reoffer", admin, "{}").is(200);
    assertFirst("4-R");
    put(ORDER, admin, "{'lots':[]}").is(200);
    get(SALE, NOBODY).is(200, "current_lot=0", "running_order=");
  }

  @Test
  void anOrderIsReadFromAColumnOrFromTheRows() {
    String file = "Lot,Title,Running Order\n1,Vase,20\n2,Vase,\n3,Vase,3\n";
    upload(ORDER + "/import?skip=Title&dry_run=true", file)
        .is(200, "rows=2", "ignored_columns/0=Title");
    get(ORDER, admin).is(200, "lots=[]");
    upload(ORDER + "/import?skip=Title", file).is(200, "created=2");
    get(ORDER, admin).is(200, "lots/0=3", "lots/1=1", "lots/2=");
    upload(ORDER + "/import", "Lot\n4\n2\n").is(200);
    upload(ORDER + "/import", "Lot,Order\n1,1\n2,1\n").is(422, "errors/0/row=3");
    upload(ORDER + "/import", "Lot,Order\n9,2\n2,1\n").is(422, "errors/0/row=2");
    get(ORDER + "?limit=1", admin).is(200, "lots/0=4", "lots/1=");
  }

  @Test
  void anOrderIsReadWholeThoughItIsLongerThanAPage() {
    List<String> lots = IntStream.range(100, 201).mapToObj(lot -> "'" + lot + "'").toList();
    String spec = "{'lot':%s,'title':'Jug','opening':100}";
    post(SALE + "/lots", admin, lots.stream().map(spec::formatted).toList().toString()).is(201);
    put(ORDER, admin, "{'lots':" + lots + "}").is(200);
    get(ORDER, admin).is(200, "lots/100=200");
  }

  @Test
  void aPauseShowsItsMessageUntilTheSaleResumes() {
    publish();
    post(SALE + "/pause", admin, "{'message':'Back at 15:00'}")
        .is(200, "room_message=Back at 15:00", "bidders_message=Back at 15:00");
    post(SALE + "/message", admin, "{'text':'Tea is served','to':'room'}").is(200);
    post(SALE + "/resume", admin, "{}").is(200, "room_message=Tea is served", "bidders_message=");
    String lot = get(LOT, NOBODY).text();
    post(SALE + "/message", admin, "{'text':''}").is(200, "room_message=");
    assertThat(get(LOT, NOBODY).text()).isEqualTo(lot);
    post(SALE + "/message", admin, "{'text':'%s'}".formatted("x".repeat(201))).is(400);
    assertThat(get(SALE + "/events", admin).text()).contains("announced", "Tea is served");
  }

  @Test
  void aCallIsListedAndMovesNoPrice() {
    publish();
    String shown = get(SALE + "/lots", NOBODY).text() + get(SALE, NOBODY).text();
    post(CALLS, admin, "{'paddle':103,'telephone':'020 7946 0000','caller':'Tom'}")
        .is(200, "bidder=ada");
    post(CALLS, admin, "{'paddle':103}").is(200, "telephone=020 7946 0000", "caller=Tom");
    assertThat(get(SALE + "/lots", NOBODY).text() + get(SALE, NOBODY).text()).isEqualTo(shown);
    get(SALE + "/book", admin).is(200, "book=[]");
    assertThat(get(SALE + "/events", admin).text())
        .containsOnlyOnce("call_booked")
        .doesNotContain("7946");
    post(SALE + "/lots/5/reoffer", admin, "{}").is(200);
    get(SALE + "/calls", admin)
        .is(200, "lots/0/lot=5-R", "lots/0/price=null", "lots/0/calls/0/paddle=103", "lots/1=");
    get(SALE + "/book?lot=1&lot=5-R", admin).is(200, "book/0/calls/0/name=Ada");
    post(CALLS + "/cancel", admin, "{'bidder':'ada'}").is(200, "lot=5-R");
    post(CALLS + "/cancel", admin, "{'bidder':'ada'}").is(409, "code=no_call");
    put(SALE + "/bidders/v", admin, "{}").is(201);
    post(CALLS, admin, "{'bidder':'v'}").is(409, "code=own_lot");
    post(CALLS, admin, "{'paddle':9}").is(404, "code=no_such_bidder");
  }

  @Test
  void aFileOfCallsIsBookedWholeOrNotAtAll() {
    publish();
    String file = "Lot,Paddle,Phone\n1,103,'020 7946 0000\n2,103,\n";
    for (String bad : List.of("3,9,", "2,103,", "9,103,", "3,103,0161", "3,103,4.42E+11")) {
      upload(SALE + "/calls/import", file + bad + "\n").is(422, "errors/0/row=4");
    }
    upload(SALE + "/calls/import?dry_run=true", file).is(200, "created=2");
    get(SALE + "/calls", admin).is(200, "lots=[]");
    upload(SALE + "/calls/import", file).is(200, "created=2");
    upload(SALE + "/calls/import", file).is(200, "unchanged=2");
    get(SALE + "/calls", admin).is(200, "lots/1/calls/0/telephone=020 7946 0000");
  }

  @Test
  void anErasureTakesTheNumberAndLeavesTheCall() {
    publish();
    String booking = "{\"paddle\":103,\"telephone\":\"020 7946 0000\"}";
    send("POST", CALLS, admin, booking, "Idempotency-Key", "k").is(200);
    assertThat(ledger.stored()).contains("7946");
    post("/v1/bidders/ada/erase", admin, "").is(200);
    send("POST", CALLS, admin, booking, "Idempotency-Key", "k").is(410);
    upload(SALE + "/calls/import", "Lot,Paddle,Phone\n5,103,020 7946 0000\n")
        .is(200, "still_erased=1");
    get(SALE + "/calls", admin).is(200, "lots/0/calls/0/paddle=103", "lots/0/calls/0/telephone=");
    assertThat(ledger.stored()).doesNotContain("7946", "Ada");
  }

  @Test
  void aLotTakesThirtyCalls() {
    publish();
    var file = new StringBuilder("Lot,Paddle\n");
    for (int paddle = 1; paddle <= 30; paddle++) {
      put(SALE + "/bidders/b" + paddle, admin, "{'paddle':" + paddle + "}").is(201);
      file.append("5,").append(paddle).append('\n');
    }
    upload(SALE + "/calls/import", file + "5,103\n").is(422, "errors/0/row=32");
    upload(SALE + "/calls/import", file.toString()).is(200);
    post(CALLS, admin, "{'paddle':103}").refuses(409, "lot_conflict", "30 calls");
  }

  @Test
  void aStepAndTheLeadersChannelAreInTheEntryAndNotInTheState() {
    publish();
    post(LOT + "/rostrum", admin, "{'version':1,'action':'open'}").is(200);
    post(
            LOT + "/rostrum",
            admin,
            "{'version':2,'action':'bid','amount':10000,'source':'telephone'}")
        .is(200);
    post(LOT + "/rostrum", admin, "{'version':3,'action':'step','amount':500}")
        .is(200, "ask=10500");
    get(LOT + "/entry", NOBODY).is(200, "step=500", "leader_source=telephone");
    get(LOT, NOBODY).is(200, "step=", "leader_source=");
    get(LOT + "/bids", admin).is(200, "events/0/type=ask_set", "events/0/step=500");
  }

  @Test
  void aTimedSaleHasNeitherOrderNorCalls() {
    String timed = "/v1/sales/timed";
    put(timed, admin, "{'title':'T','currency':'GBP'}").is(201);
    put(timed + "/running-order", admin, "{'lots':[]}").is(409, "code=not_live");
    upload(timed + "/calls/import", "Lot,Paddle\n1,1\n").is(409, "code=not_live");
  }
}
