package gavel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ports.Deadlines;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A request has one deadline, however many calls to the ledger it makes. */
class DeadlineApiTest extends ApiFixture {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "PUT | /v1/sales/s        | {\"title\":\"U\",\"currency\":\"GBP\"}",
        "PUT | /v1/sales/s/lots/1 | {\"title\":\"Jug\",\"opening\":1,\"ends_at\":\"2030-01-02T12:00:00Z\"}",
        "GET | /v1/sales/s/owner  | ''"
      })
  void aLedgerThatAnswersOnceSlowlyAndThenNeverCostsOneWait(
      String method, String uri, String body) {
    timedSale("");
    ledger.delayMillis = 2000;
    ledger.schedule(1_000_000_000, () -> ledger.mute = true);
    long sentAt = ledger.millis();

    send(method, uri, admin, body).is(503);

    assertThat(ledger.millis() - sentAt).isBetween(Deadlines.CALL, Deadlines.ANSWER);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "/v1/bidders/cy  | {\"status\":\"barred\"} | outcome_unknown | 200",
        "/v1/sales/later | {\"title\":\"U\",\"currency\":\"GBP\"} | no_quorum | 201"
      })
  void aShardThatLacksAHousesChangeCostsOneWaitAndSoDoesARetry(
      String uri, String body, String code, int status) {
    timedSale("");
    ledger.stalled = true;
    put("/v1/bidders/ben", admin, "{'status':'barred'}").is(503);

    for (int attempt = 0; attempt < 2; attempt++) {
      long sentAt = ledger.millis();
      put(uri, admin, body).is(503, "code=" + code);
      assertThat(ledger.millis() - sentAt).isBetween(Deadlines.CALL, Deadlines.ANSWER);
    }

    ledger.stalled = false;
    put(uri, admin, body).is(status);
  }

  @Test
  void eachStepOfAnImportHasItsOwn() {
    timedSale("");
    ledger.delayMillis = 2000;
    String lots = "[{'lot':'2','title':'Jug','opening':1,'ends_at':'" + IN_A_MINUTE + "'}]";

    post(SALE + "/lots", admin, lots).is(201);
  }
}
