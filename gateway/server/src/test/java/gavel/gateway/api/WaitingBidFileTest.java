package gavel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.gateway.auth.Role;
import gavel.protocol.wire.Watermark;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A file of bids that waits for room at a gateway, behind others' imports. */
class WaitingBidFileTest extends ApiFixture {
  private static final byte[] LARGE = new byte[8 << 20];
  private static final List<byte[]> IMPORTS = List.of(LARGE, LARGE, new byte[(128 << 20) / 100]);

  private final List<Watermark> whileItWaited = new ArrayList<>();

  @BeforeEach
  void open() {
    ledger.wantsWatermarks = true;
    timedSale("");
    put(SALE + "/bidders/ada", admin, "{'name':'Ada','status':'approved'}").is(201);
    ledger.pass(1000);
  }

  @Test
  void closesWaitForItAtFirst() {
    sendAndWait(admin, 2000).is(200);
    assertThat(whileItWaited).isNotEmpty().allMatch(WaitingBidFileTest::holdsCloses);
  }

  @Test
  void howeverLongItWaitsItIsNotReportedAsTurnedAway() {
    sendAndWait(admin, 10_000).is(200);
    assertThat(whileItWaited).isNotEmpty().allMatch(mark -> mark.getSalesCount() == 0);
    assertThat(whileItWaited.getLast()).matches(mark -> !holdsCloses(mark));
  }

  @Test
  void anotherHousesFileNeitherHoldsNorMovesAnEnd() {
    sendAndWait(token("other", "kit", Role.CLERK), 10_000).is(404);
    assertThat(whileItWaited)
        .isNotEmpty()
        .allMatch(mark -> mark.getSalesCount() == 0 && !holdsCloses(mark));
  }

  /** An open bug. Nothing keeps the lot open once the hold is over. */
  @Test
  @Tag("known-limit")
  void oneThatWaitsLongerThanABidMayStillLoses() {
    ledger.pass(55_000);
    sendAndWait(admin, 10_000);
    assertThatThrownBy(
            () ->
                assertThat(whileItWaited).allMatch(it -> holdsCloses(it) || it.getSalesCount() > 0))
        .isInstanceOf(AssertionError.class);
  }

  private static boolean holdsCloses(Watermark mark) {
    return mark.hasLocating() || mark.getUnroutedCount() > 0;
  }

  private Reply sendAndWait(String token, long millis) {
    IMPORTS.forEach(body -> gateway.uploads().enter(body, () -> {}));
    for (long at = 500; at < millis; at += 200) {
      ledger.schedule(at * 1_000_000, () -> whileItWaited.add(ledger.watermark));
    }
    ledger.schedule(millis * 1_000_000, () -> IMPORTS.forEach(gateway.uploads()::leave));
    return send("POST", SALE + "/bids/import", token, "Lot,Bidder,Amount\n1,ada,500\n");
  }
}
