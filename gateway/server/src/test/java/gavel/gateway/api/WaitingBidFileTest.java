package gavel.gateway.api;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.auth.Role;
import gavel.protocol.wire.Watermark;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file of bids that waits for room at a gateway, behind others' imports. */
class WaitingBidFileTest extends ApiFixture {
  private static final String FILE = "Lot,Bidder,Amount\n1,ada,500\n";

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
    fillMemory();
    var house = new CallMemory.Account(own ? "h" : "other", false);
    while (memory.new Reservation(house).await(1 << 20, 0, () -> {})) {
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
    send("POST", SALE + "/bids/import", admin, FILE + rows)
        .refuses(503, "outcome_unknown", "no row after 101 was sent");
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

  /** An open bug: the gateway cannot tell it from the own house's file, which must earn time. */
  @Test
  @Tag("known-limit")
  void anotherHousesFileStillMovesEndsWhileTheSaleCannotBeRead() {
    ledger.mute = true;
    send("POST", SALE + "/bids/import", token("other", "kit", Role.CLERK), FILE).is(503);
    ledger.pass(400);
    assertThat(ledger.watermark.getKeptOpenCount()).isOne();
  }

  @Test
  void everyPartOfALongOneIsDatedAsTheFirstAndClosesWaitBetweenThem() {
    String file = longFile(950);
    List<Long> dates = new ArrayList<>();
    ledger.delayMillis = 150;
    ledger.afterCommand = () -> dates.add(ledger.lastCommand.getReadAt());
    watchFor(1200);
    send("POST", SALE + "/bids/import", admin, file).is(200, "accepted=950");
    assertThat(dates).hasSize(10).containsOnly(dates.getFirst());
    assertThat(whileItWaited).isNotEmpty().allMatch(WaitingBidFileTest::holdsCloses);
    ledger.pass(1000);
    assertThat(ledger.watermark).matches(mark -> !holdsCloses(mark) && !keepsOpen(mark));
  }

  @Test
  void oneWhosePartsTakeLongerThanClosesWaitKeepsItsSaleOpen() {
    String file = longFile(1200);
    ledger.delayMillis = 500;
    watchFor(5000);
    send("POST", SALE + "/bids/import", admin, file).is(200, "accepted=1200");
    assertThat(whileItWaited).allMatch(mark -> holdsCloses(mark) || keepsOpen(mark));
    assertThat(whileItWaited.getLast()).matches(WaitingBidFileTest::keepsOpen);
  }

  @ParameterizedTest
  @ValueSource(strings = {"same", "new"})
  void oneThatStopsHalfWaySaysWhereAndIsFinishedBySendingItAgain(String key) {
    String file = longFile(450).replace("1,ada,1050\n", "1,ada,1\n");
    int[] parts = {0};
    ledger.afterCommand = () -> ledger.mute = ++parts[0] >= 3;
    send("POST", SALE + "/bids/import", admin, file, "Idempotency-Key", "same")
        .refuses(
            503,
            "outcome_unknown",
            "before row 202, 199 were taken and 1 refused; those up to row 301 may yet be");
    ledger.pass(400);
    assertThat(ledger.watermark.getKeptOpenCount()).isOne();
    ledger.afterCommand = () -> {};
    ledger.mute = false;
    send("POST", SALE + "/bids/import", admin, file, "Idempotency-Key", key)
        .is(200, "rows=450", "accepted=" + (key.equals("same") ? 449 : 150));
    assertThat(get(LOT + "/history?limit=1000", admin).json().get("events"))
        .filteredOn(event -> event.get("type").asString().equals("bid_accepted"))
        .hasSize(449);
  }

  /** Ada raises her maximum in each row. */
  private String longFile(int rows) {
    put(SALE, admin, "{'title':'T','currency':'GBP','increments':[{'from':0,'step':100}]}").is(200);
    return IntStream.range(1000, 1000 + rows)
        .mapToObj(pounds -> "1,ada," + pounds + "\n")
        .collect(joining("", "Lot,Bidder,Amount\n", ""));
  }

  private void watchFor(long millis) {
    for (long at = 500; at < millis; at += 200) {
      ledger.schedule(at * 1_000_000, () -> whileItWaited.add(ledger.watermark));
    }
  }

  private static boolean keepsOpen(Watermark mark) {
    return mark.getKeptOpenList().stream()
        .anyMatch(sale -> sale.getTurnedAwayAt() > mark.getHeartbeat() - 100);
  }

  private static boolean holdsCloses(Watermark mark) {
    return mark.hasLocating() || mark.getUnroutedCount() > 0;
  }

  private List<CallMemory.Reservation> fillMemory() {
    return List.of(reserveAll("h"), reserveAll("other"));
  }

  private Reply sendAndWait(String token, long millis) {
    List<CallMemory.Reservation> imports = fillMemory();
    watchFor(millis);
    ledger.schedule(millis * 1_000_000, () -> imports.forEach(CallMemory.Reservation::release));
    return send("POST", SALE + "/bids/import", token, FILE);
  }
}
