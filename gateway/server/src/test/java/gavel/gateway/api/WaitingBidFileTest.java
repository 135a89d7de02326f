package gavel.gateway.api;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.auth.Role;
import gavel.protocol.wire.Watermark;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file of bids that waits for room at a gateway, behind others' imports. */
class WaitingBidFileTest extends ApiFixture {
  private static final String FILE = "Lot,Bidder,Amount\n1,ada,500\n";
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
        .allMatch(
            mark -> mark.getSalesCount() + mark.getKeptOpenCount() == 0 && !holdsCloses(mark));
  }

  @Test
  void oneThatWaitsLongerThanClosesDoKeepsItsSaleOpen() {
    sendAndWait(admin, 10_000).is(200);
    assertThat(whileItWaited).isNotEmpty().allMatch(mark -> holdsCloses(mark) || keepsOpen(mark));
    ledger.pass(1000);
    assertThat(ledger.watermark).matches(mark -> !holdsCloses(mark) && !keepsOpen(mark));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oneThatFindsNoRoomEarnsTimeOnlyInItsOwnHouse(boolean own) {
    while (gateway.uploads().enter(LARGE, () -> {})) {
      // Until even the queue is full.
    }
    send("POST", SALE + "/bids/import", own ? admin : token("other", "kit", Role.CLERK), FILE)
        .is(503);
    ledger.pass(400);
    assertThat(ledger.watermark.getKeptOpenCount()).isEqualTo(own ? 1 : 0);
    assertThat(ledger.watermark).matches(mark -> mark.getSalesCount() == 0 && !holdsCloses(mark));
  }

  @Test
  void aLongOneThatGetsNoAnswerEarnsTimeForItsRetry() {
    ledger.afterCommand = () -> ledger.mute = true;
    String rows =
        IntStream.range(0, 400).mapToObj(i -> "1,bidder-" + i + ",500\n").collect(joining());
    send("POST", SALE + "/bids/import", admin, FILE + rows).is(503);
    ledger.pass(400);
    assertThat(ledger.watermark.getKeptOpenCount()).isOne();
    assertThat(ledger.watermark.getSalesCount()).isZero();
  }

  @Test
  void oneWhoseSaleCannotBeReadEarnsTimeForItsRetry() {
    ledger.mute = true;
    send("POST", SALE + "/bids/import", admin, FILE).is(503);
    ledger.pass(400);
    assertThat(ledger.watermark.getKeptOpenCount()).isOne();
    ledger.pass(1000);
    assertThat(ledger.watermark).matches(mark -> !holdsCloses(mark) && !keepsOpen(mark));
  }

  @Test
  void oneThatWaitsKeepsItsSaleOpenWhileThatCannotBeRead() {
    ledger.mute = true;
    ledger.schedule(6_000_000_000L, () -> ledger.mute = false);
    sendAndWait(admin, 10_000).is(200);
    assertThat(whileItWaited).isNotEmpty().allMatch(mark -> holdsCloses(mark) || keepsOpen(mark));
  }

  @Test
  void anotherHousesFileStopsMovingEndsOnceTheSaleCanBeRead() {
    ledger.mute = true;
    ledger.schedule(4_000_000_000L, () -> ledger.mute = false);
    sendAndWait(token("other", "kit", Role.CLERK), 10_000).is(404);
    assertThat(whileItWaited.getLast()).matches(mark -> !holdsCloses(mark) && !keepsOpen(mark));
  }

  private static boolean keepsOpen(Watermark mark) {
    return mark.getKeptOpenList().stream()
        .anyMatch(sale -> sale.getTurnedAwayAt() > mark.getHeartbeat() - 100);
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
    return send("POST", SALE + "/bids/import", token, FILE);
  }
}
