package gavel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.auth.Role;
import gavel.ports.Deadlines;
import gavel.protocol.wire.Request;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Staff's commands count from when the gateway read them, and no lot closes meanwhile. */
class DatedStaffApiTest extends ApiFixture {
  private static final String ENTRY =
      "{'title':'Vase','opening':10000,'ends_at':'" + IN_A_MINUTE + "'";

  @BeforeEach
  void open() {
    ledger.wantsWatermarks = true;
    timedSale("");
    bid("ada", "a", "{'amount':30000,'kind':'max'}").is(201);
    ledger.format = 6;
    ledger.pass(1000);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "/pause|{}|true",
        "/lots/1/withdraw|{}|true",
        "/lots/1/reoffer|{}|true",
        "/lots/1/reserve|{'reserve':0}|true",
        "/lots/1/maximum|{'amount':20000}|true",
        "/resume|{}|false"
      })
  void whatRacesAnEndHasTheDateOfItsReading(String path, String body, boolean dated) {
    ledger.delayMillis = 500;
    long readAt = ledger.millis();
    post(SALE + path, admin, body).is(200);
    Request sent = ledger.lastCommand;
    assertThat(sent.hasReadAt()).isEqualTo(dated);
    assertThat(earliestDate(sent)).isEqualTo(dated ? readAt : 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20_000})
  void aSaveHoldsClosesWhileItAwaitsTheSalesTerms(int descriptionChars) {
    ledger.delayMillis = 900;
    List<Boolean> held = sample(400, 800);
    long readAt = ledger.millis();
    put(LOT + "?same_goods=true", admin, ENTRY + described(descriptionChars)).is(200);
    assertThat(held).containsExactly(true, true);
    assertThat(earliestDate(ledger.lastCommand)).isEqualTo(readAt);
    ledger.pass(400);
    assertThat(holdsUpCloses()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"/lots,true", "/lots?dry_run=true,false", "/catalogue,true"})
  void aListOrFileOfLotsHoldsClosesUntilItIsSaved(String path, boolean holds) {
    ledger.delayMillis = 400;
    List<Boolean> held = sample(400, 700);
    String list = "[" + ENTRY + ",'lot':'1'}]";
    post(SALE + path, admin, path.equals("/catalogue") ? "Lot,Title,Opening\n1,Vase,100\n" : list)
        .is(200);
    assertThat(held).containsExactly(holds, holds);
    ledger.pass(400);
    assertThat(holdsUpCloses()).isFalse();
    assertThat(ledger.watermark.getKeptOpenCount()).isZero();
  }

  @Test
  void aListThatIsNotJudgedEarnsTimeForItsRetry() {
    ledger.mute = true;
    post(SALE + "/lots", admin, "[" + ENTRY + ",'lot':'1'}]").is(503);
    ledger.pass(400);
    assertThat(ledger.watermark.getKeptOpenCount()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"320,true,true", "0,true,false", "320,false,false"})
  void aFarClerksReadAsksForTheLease(int distanceMillis, boolean isOwn, boolean asks) {
    ledger.distanceMillis = distanceMillis;
    ledger.pass(2 * Deadlines.IN_USE);
    get(SALE + "/bidders", isOwn ? admin : token("other", "kit", Role.ADMIN));
    ledger.pass(400);
    assertThat(ledger.watermark.getSalesInUseCount()).isEqualTo(asks ? 1 : 0);
  }

  @ParameterizedTest
  @CsvSource({"320,1", "0,0"})
  void aFarReadWithNoTokenIsAwaitedWithoutALease(int distanceMillis, int awaited) {
    ledger.distanceMillis = distanceMillis;
    ledger.pass(Deadlines.VISIT);
    get(LOT, NOBODY).is(200);
    ledger.pass(400);
    assertThat(ledger.watermark.getSalesReadCount()).isEqualTo(awaited);
    assertThat(ledger.watermark.getSalesInUseCount()).isZero();

    ledger.pass(Deadlines.VISIT + 1000);
    assertThat(ledger.watermark.getSalesReadCount()).isZero();
  }

  @Test
  void aSaveWhoseSaleCannotBeReadEarnsTimeForItsRetry() {
    ledger.mute = true;
    put(LOT, admin, ENTRY + "}").is(503);
    ledger.pass(400);
    assertThat(ledger.watermark.getKeptOpenCount()).isOne();
  }

  @Test
  void anotherHousesSaveMovesNoEnd() {
    put(LOT, token("other", "kit", Role.ADMIN), ENTRY + "}").is(404);
    ledger.pass(3000);
    assertThat(holdsUpCloses()).isFalse();
    assertThat(ledger.watermark.getKeptOpenCount() + ledger.watermark.getSalesCount()).isZero();
  }

  private static String described(int chars) {
    return ",'description':'" + "x".repeat(chars) + "'}";
  }

  private static long earliestDate(Request request) {
    return request.hasPerhapsFrom() ? request.getPerhapsFrom() : request.getReadAt();
  }

  private List<Boolean> sample(long... afterMillis) {
    List<Boolean> held = new ArrayList<>();
    for (long millis : afterMillis) {
      ledger.schedule(millis * 1_000_000, () -> held.add(holdsUpCloses()));
    }
    return held;
  }
}
