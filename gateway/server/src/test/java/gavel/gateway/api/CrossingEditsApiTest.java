package gavel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Two members of staff, or one and a late copy of their own request, write the same thing. */
class CrossingEditsApiTest extends ApiFixture {
  private static final String TERMS = "{'title':'T','currency':'GBP','kind':'live'}";
  private static final String ANN = SALE + "/bidders/ann";
  private static final String LOTS = "Lot,Title,Opening,Reserve\n1,Vase,100,900\n2,Rug,100,\n";

  @BeforeEach
  void createSale() {
    put(SALE + "?based_on=0", admin, TERMS).is(201);
    post(SALE + "/catalogue", admin, LOTS).is(200);
    put(ANN, admin, "{'status':'pending'}").is(201);
  }

  private String seen() {
    return "?based_on=" + get(SALE + "/summary", admin).json().get("revision").asLong();
  }

  /** Imports a file whose first reserve is in doubt, and so is refused unless it is to replace. */
  private void replacing(String file) {
    post(SALE + "/catalogue", admin, file).is(422, "errors/0/cell=D2");
    post(SALE + "/catalogue?edits=replace", admin, file).is(200);
  }

  private static void overtaken(Reply reply, String words) {
    reply.refuses(409, "edited_meanwhile", words);
  }

  @Test
  void termsAreNotSavedOverOthersThatTheSenderHasNotSeen() {
    overtaken(put(SALE + "?based_on=0", admin, TERMS), "already a sale");
    String seen = seen();
    put(ANN, admin, "{'name':'Ann'}").is(200);
    put(SALE + seen, admin, TERMS.replace("'T'", "'Mine'")).is(200);
    overtaken(put(SALE + seen, admin, TERMS), "the terms");
    get(SALE, NOBODY).is(200, "title=Mine", "revision=");
  }

  /** Requiring based_on would break every program that sends a plain PUT. */
  @Test
  @Tag("known-limit")
  void aPutThatNamesNoRevisionUndoesAnEditThatItHasNotSeen() {
    put(SALE + seen(), admin, TERMS.replace("'T'", "'Mine'")).is(200);
    put(SALE, admin, TERMS).is(200);
    get(SALE, NOBODY).is(200, "title=T");
  }

  @Test
  void aRetryGetsItsFirstAnswer() {
    String target = ANN + seen();
    for (int copy = 0; copy < 2; copy++) {
      send("PUT", target, admin, "{\"limit\":5}", "Idempotency-Key", "k").is(200, "limit=5");
    }
  }

  @Test
  void aCopyIsKnownThoughTheZoneHasChanged() {
    String timed = "{'title':'T','currency':'GBP','time_zone':'Europe/London'}";
    String lot = "{\"title\":\"V\",\"opening\":1,\"ends_at\":\"2035-07-01T18:00:00\"}";
    String target = "/v1/sales/t/lots/1";
    put("/v1/sales/t", admin, timed).is(201);
    String first = send("PUT", target, admin, lot, "Idempotency-Key", "k").is(201).text();
    put("/v1/sales/t", admin, timed.replace("London", "Paris")).is(200);
    assertThat(send("PUT", target, admin, lot, "Idempotency-Key", "k").text()).isEqualTo(first);
    send("PUT", target + "A", admin, lot, "Idempotency-Key", "k").is(422);
  }

  @Test
  void anotherReasonIsAnotherRequest() {
    send("POST", SALE + "/pause", admin, "{\"reason\":\"a\"}", "Idempotency-Key", "k").is(200);
    send("POST", SALE + "/pause", admin, "{\"reason\":\"b\"}", "Idempotency-Key", "k").is(422);
  }

  @Test
  void onlyAWriteToTheSameLotOrBidderStandsInTheWay() {
    String seen = seen();
    put(ANN + seen, admin, "{'status':'declined'}").is(200);
    post(LOT + "/reserve" + seen, admin, "{'reserve':50000}").is(200);
    overtaken(put(ANN + seen, admin, "{'status':'approved'}"), "ann");
    overtaken(put(LOT + seen, admin, "{'title':'Urn','opening':1}"), "lot");
    put(SALE + "/bidders/bob" + seen, admin, "{}").is(201);
    put(SALE + "/lots/2" + seen, admin, "{'title':'Mat','opening':1}").is(200);
  }

  @Test
  void aLateResumeDoesNotEndAPauseThatWasConfirmedSince() {
    post(SALE + "/pause", admin, "").is(200);
    String seen = seen();
    post(SALE + "/pause" + seen, admin, "").is(200);
    post(SALE + "/pause" + seen, admin, "").is(200);
    overtaken(post(SALE + "/resume" + seen, admin, ""), "paused or resumed");
    post(SALE + "/resume" + seen(), admin, "").is(200, "paused=false");
  }

  @Test
  void aFileIsNotImportedOverLaterWork() {
    String other = LOTS.replace("900", "300");
    String seen = seen();
    post(SALE + "/catalogue" + seen, admin, LOTS).is(200, "unchanged=2");
    overtaken(post(SALE + "/catalogue" + seen, admin, other), "catalogue");
    seen = seen();
    post(LOT + "/reserve", admin, "{'reserve':100}").is(200);
    overtaken(post(SALE + "/catalogue" + seen, admin, other), "lot");
    get(LOT + "/entry", admin).is(200, "reserve=100");
  }

  @Test
  void aRevisionThatTheSaleNeverHadIsRefused() {
    overtaken(post(SALE + "/pause?based_on=999", admin, ""), "no revision");
    post(SALE + "/pause?based_on=", admin, "").refuses(400, "invalid", "based_on");
  }

  @Test
  void aFileLiftsOnlyADeclineThatAFileMade() {
    listAnnAs("declined");
    listAnnAs("approved").is(200, "approved=1");
    put(ANN, admin, "{'status':'declined'}").is(200);
    listAnnAs("declined");
    listAnnAs("approved").is(200, "still_declined=1");
    put(ANN, admin, "{'status':'approved'}").is(200);
    listAnnAs("declined");
    put(ANN, admin, "{'status':'declined'}").is(200);
    listAnnAs("approved").is(200, "still_declined=1");
    get(ANN, admin).is(200, "status=declined");
  }

  private Reply listAnnAs(String status) {
    return post(SALE + "/bidders/import", admin, "Bidder,Status\nann," + status + "\n").is(200);
  }

  @Test
  void aLoweredReserveOutlastsAnEditAndTheSameFile() {
    post(LOT + "/reserve", admin, "{'reserve':50000}").is(200);
    put(LOT, admin, "{'title':'Vase','opening':10000,'reserve':50000,'condition':'Chip'}").is(200);
    post(SALE + "/catalogue", admin, LOTS).is(200, "unchanged=2");
    get(LOT + "/entry", admin).is(200, "reserve=50000");
    replacing(LOTS.replace("900", "800"));
    replacing(LOTS);
    get(LOT + "/entry", admin).is(200, "reserve=90000");
  }

  @Test
  void aReserveThatAnEditLoweredStaysWhileTheCellSaysTheSame() {
    put(LOT, admin, "{'title':'Vase','opening':10000,'reserve':50000}").is(200);
    post(SALE + "/catalogue", admin, LOTS).is(200, "unchanged=2");
    post(SALE + "/catalogue", admin, LOTS.replace("900", "500")).is(200, "unchanged=2");
    get(LOT + "/entry", admin).is(200, "reserve=50000");
    replacing(LOTS);
    get(LOT + "/entry", admin).is(200, "reserve=90000");
  }

  @Test
  void aReserveThatAnEditLeftOutComesBackWithTheFile() {
    put(LOT, admin, "{'title':'Blue vase','opening':10000}").is(200);
    replacing(LOTS);
    get(LOT + "/entry", admin).is(200, "reserve=90000");
  }

  @Test
  void aReserveThatWasLoweredToNothingStaysAway() {
    put(LOT, admin, "{'title':'Vase','opening':10000,'reserve':50000}").is(200);
    post(LOT + "/reserve", admin, "{'reserve':0}").is(200);
    put(LOT, admin, "{'title':'Blue vase','opening':10000}").is(200);
    post(SALE + "/catalogue", admin, LOTS).is(200);
    get(LOT + "/entry", admin).is(200, "reserve=");
  }

  @Test
  void aRemovedReserveReturnsWithACellThatWasEmptyLastTime() {
    post(LOT + "/reserve", admin, "{'reserve':0}").is(200);
    put(LOT, admin, "{'title':'Vase','opening':10000}").is(200);
    post(SALE + "/catalogue", admin, LOTS.replace("900", "")).is(200);
    replacing(LOTS);
    get(LOT + "/entry", admin).is(200, "reserve=90000");
  }

  @Test
  void aTypedReserveThatWasRemovedReturnsWithANewCell() {
    post(SALE + "/catalogue", admin, LOTS.replace("900", "")).is(200);
    put(LOT, admin, "{'title':'Vase','opening':10000,'reserve':90000}").is(200);
    post(LOT + "/reserve", admin, "{'reserve':0}").is(200);
    put(LOT, admin, "{'title':'Vase','opening':10000}").is(200);
    post(SALE + "/catalogue", admin, LOTS).is(200);
    get(LOT + "/entry", admin).is(200, "reserve=90000");
  }

  @Test
  void aDryRunIsNotTheLastFile() {
    put(LOT, admin, "{'title':'Vase','opening':10000,'reserve':50000}").is(200);
    post(SALE + "/catalogue?dry_run=true&edits=replace", admin, LOTS.replace("900", "800")).is(200);
    post(SALE + "/catalogue", admin, LOTS).is(200, "unchanged=2");
  }

  @Test
  void aNameOrEmailCanBeCleared() {
    put(ANN, admin, "{'name':'Ann','email':'a@example.com'}").is(200);
    put(ANN, admin, "{'clear_email':true}").is(200, "name=Ann", "email=null");
    put(ANN, admin, "{'clear_name':true}").is(200, "name=null");
  }
}
