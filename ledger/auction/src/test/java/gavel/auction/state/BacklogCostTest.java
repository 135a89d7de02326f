package gavel.auction.state;

import static gavel.auction.Saleroom.MINUTE;
import static gavel.auction.Saleroom.SECOND;
import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.at;
import static gavel.auction.Saleroom.list;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.CountingStore;
import gavel.auction.OwnerCommands;
import gavel.auction.Saleroom;
import gavel.auction.catalogue.ImportSteps;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.LotStatus;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Time is lost while thousands of lots that were due at 20:00 wait to close. */
class BacklogCostTest {
  private static final int LOTS = 5 * Ends.MAX_LOTS_READ;

  private final CountingStore store = new CountingStore();
  private final Cache cache = new Cache(0);
  private final Saleroom room = new Saleroom(store, cache);

  private static LotSpec.Builder[] lots(String prefix, String end) {
    return IntStream.range(0, LOTS)
        .mapToObj(n -> lot(prefix + n).setEndsAt(at(end)))
        .toArray(LotSpec.Builder[]::new);
  }

  private void open() {
    room.now = at("19:59:00");
    room.open(terms(), lots("", "20:00:00"));
    accepted(room.send(room.staff().setPutLot(lot("last").setEndsAt(at("20:10:00")))));
  }

  private void pauseFor(long millis) {
    room.pause();
    room.tickUntil(room.now + millis);
    accepted(room.resume());
  }

  @Test
  void pausesAndGapsReadNoOverdueLot() {
    room.upgrade();
    open();
    room.tickUntil(at("20:00:01"));
    store.reset();

    pauseFor(10 * SECOND);
    pauseFor(10 * SECOND);
    room.failOver(3 * SECOND);

    assertThat(room.end("last")).isEqualTo(at("20:10:20"));
    assertThat(room.end("7")).isEqualTo(at("20:00:00"));
    assertThat(store.reads).isLessThan(100);
  }

  @Test
  void aLotThatRunsOnBehindTheBacklogGetsAtLeastItsGrace() {
    room.upgrade();
    open();
    room.tickUntil(at("19:59:01"));
    accepted(room.max("A", "4000", 200));
    room.tickUntil(at("20:01:00"));
    store.reset();

    room.failOver(3 * SECOND);

    // With 1 s left it was owed 5 s, and it is taken to have had 1 ms left.
    assertThat(room.end("4000")).isEqualTo(at("20:01:06.999"));
    assertThat(store.reads).isLessThan(2 * Ends.MAX_LOTS_READ + 50);
  }

  @Test
  void aGapBehindABacklogMovesNoLotWhenNoneWasDue() {
    runOnBehindTheBacklog();
    room.failOver(3 * SECOND);

    assertThat(room.end("4000")).isEqualTo(at("20:01:01"));
    assertThat(room.end("last")).isEqualTo(at("20:10:00"));
  }

  /** An open bug: 0.4.0 kept only the latest extended end, so any unread lot may be due. */
  @Test
  @Tag("known-limit")
  void soonAfterAnUpgradeItStillMovesTheSale() {
    stepTo(3);
    open();
    room.tickUntil(at("19:59:01"));
    accepted(room.max("A", "4000", 200));
    room.upgrade();
    room.tickUntil(at("20:00:10"));
    room.failOver(3 * SECOND);

    assertThat(room.end("last")).isGreaterThan(at("20:10:00"));
  }

  @Test
  void aLotThatIsDuePastTheBacklogStillMovesTheWholeSale() {
    runOnBehindTheBacklog();
    accepted(room.send(room.staff().setPutLot(lot("next").setEndsAt(at("20:00:12")))));
    room.failOver(3 * SECOND);

    assertThat(room.end("next")).isGreaterThanOrEqualTo(at("20:00:16"));
    assertThat(room.end("last") - room.end("next")).isEqualTo(at("20:10:00") - at("20:00:12"));
  }

  @Test
  void aDueLotThatIsHiddenInTheBacklogMovesTheWholeSale() {
    runOnBehindTheBacklog();
    assertThatAGapMovesTheSaleWithTheHiddenLot();
  }

  @Test
  void aLaterExtensionDoesNotHideTheOneThatIsDue() {
    room.upgrade();
    open();
    room.tickUntil(at("19:59:01"));
    accepted(room.max("A", "4000", 200));
    room.tickUntil(at("19:59:50"));
    accepted(room.max("A", "4001", 200));
    room.tickUntil(at("20:01:00"));
    room.failOver(3 * SECOND);
    assertThat(room.end("4000")).isGreaterThan(at("20:01:01"));
    assertThat(room.end("4001") - room.end("4000")).isEqualTo(49 * SECOND);
  }

  @Test
  void aHiddenLotMovesTheWholeOfASaleFromTheFirstRules() {
    open();
    room.upgrade();
    room.tickUntil(at("19:59:01"));
    accepted(room.max("A", "4000", 200));

    assertThatAGapMovesTheSaleWithTheHiddenLot();
  }

  @ParameterizedTest
  @CsvSource({"1,1", "1,3", "2,2", "3,3"})
  void aHiddenLotThatAnOlderVersionExtendedMovesTheWholeSale(int madeIn, int extendedIn) {
    stepTo(madeIn);
    open();
    stepTo(extendedIn);
    room.tickUntil(at("19:59:01"));
    accepted(room.max("A", "4000", 200));
    room.upgrade();
    room.tickUntil(at("19:59:50"));
    accepted(room.max("A", "4001", 200));

    assertThatAGapMovesTheSaleWithTheHiddenLot();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aHiddenLotThatAnOlderVersionsFailoverHeldMovesTheWholeSale(int format) {
    stepTo(format);
    open();
    accepted(room.send(room.staff().setPutLot(lot("held").setEndsAt(at("20:00:01.200")))));
    room.tickUntil(at("20:00:01"));
    room.failOver(500);
    room.upgrade();
    room.tickUntil(at("20:00:02"));
    room.failOver(3 * SECOND);

    long moved = room.end("held") - at("20:00:03.500");
    assertThat(moved).isPositive();
    assertThat(room.end("last")).isEqualTo(at("20:10:00") + moved);
  }

  @Test
  void aHiddenLotThatAnOlderVersionsImportPutOffMovesTheWholeSale() {
    stepTo(3);
    open();
    var rows = list(lot("0").setEndsAt(at("20:00:00")), lot("4000").setEndsAt(at("20:01:01")));
    ImportSteps.of(room.staff().setPutLots(rows).build(), 1).forEach(room::entry);
    room.upgrade();

    assertThatAGapMovesTheSaleWithTheHiddenLot();
  }

  /** Version 0.4.0 gave this answer, so its logs must replay to it. */
  @Test
  void aGapFromBeforeTheUpgradeStillMovesAHiddenLotAlone() {
    stepTo(3);
    open();
    room.tickUntil(at("19:59:01"));
    accepted(room.max("A", "4000", 200));
    room.tickUntil(at("20:01:00"));
    room.failOver(3 * SECOND);
    room.upgrade();

    assertThat(room.end("4000")).isEqualTo(at("20:01:06.999"));
    assertThat(room.end("last")).isEqualTo(at("20:10:00"));
  }

  @Test
  void aDueLotBehindThousandsThatWereExtendedMovesTheWholeSale() {
    room.upgrade();
    open();
    room.tickUntil(at("19:59:58"));
    IntStream.range(0, 2 * Ends.MAX_LOTS_READ)
        .forEach(n -> accepted(room.max("A" + n, "" + n, 200)));
    room.failOver(3 * SECOND);

    long moved = room.end("4000") - at("20:00:00");
    assertThat(moved).isPositive();
    assertThat(room.end("last")).isEqualTo(at("20:10:00") + moved);
  }

  @Test
  void aBidThatALongPauseRefusesHidesNoOtherExtendedLot() {
    room.upgrade();
    open();
    room.tickUntil(at("19:59:01"));
    accepted(room.max("A", "4000", 200));
    room.tickUntil(at("19:59:50"));
    accepted(room.max("A", "4001", 200));
    room.tickUntil(at("20:00:10"));
    room.pause();
    room.tickUntil(at("20:03:00"));
    room.max("B", "4001", 300);
    accepted(room.resume());
    long due = room.end("4000");
    room.tickUntil(due - SECOND);
    room.failOver(3 * SECOND);

    assertThat(room.end("4000")).isGreaterThan(due);
    assertThat(room.end("4001") - room.end("4000")).isEqualTo(49 * SECOND);
  }

  private void stepTo(int format) {
    room.machine.apply(1, room.machine.lastStamp(), List.of(OwnerCommands.upgrade(format)));
  }

  @Test
  void aHiddenLotThatAnImportPutOffMovesTheWholeSale() {
    room.upgrade();
    open();
    var rows = list(lot("0").setEndsAt(at("20:00:00")), lot("4000").setEndsAt(at("20:01:01")));
    var later = room.staff().setPutLots(rows);
    ImportSteps.of(later.build(), 1).forEach(room::entry);

    assertThatAGapMovesTheSaleWithTheHiddenLot();
  }

  private void assertThatAGapMovesTheSaleWithTheHiddenLot() {
    room.tickUntil(at("20:01:00"));
    store.reset();
    room.failOver(3 * SECOND);

    long moved = room.end("4000") - at("20:01:01");
    assertThat(moved).isPositive();
    assertThat(store.reads).isLessThan(LOTS);
    assertThat(room.end("last")).isEqualTo(at("20:10:00") + moved);
  }

  private void runOnBehindTheBacklog() {
    room.upgrade();
    open();
    room.tickUntil(at("19:59:01"));
    accepted(room.max("A", "4000", 200));
    room.tickUntil(at("20:00:10"));
  }

  @Test
  void lotsThatAFailoverHasHeldAreNotAllReadInTheNextGap() {
    room.upgrade();
    open();
    room.tickUntil(at("19:59:59"));
    room.failOver(500);
    room.tickUntil(at("20:00:01"));
    store.reset();

    room.failOver(3 * SECOND);

    assertThat(room.end("7")).isBetween(at("20:00:07"), at("20:00:07.500"));
    assertThat(store.reads).isLessThan(2 * Ends.MAX_LOTS_READ + 50);
  }

  @Test
  void lotsFiledAmongTheOverdueAreNotAllReadInOneBatchOfCloses() {
    room.upgrade();
    open();
    accepted(room.send(room.staff().setPutLot(lot("next").setEndsAt(at("20:00:02")))));
    room.tickUntil(at("20:00:01"));
    pauseFor(2 * MINUTE);
    accepted(room.send(room.staff().setPutLots(list(lots("new", "20:02:30")))));

    for (int batch = 0; batch <= 2 * LOTS / 100; batch++) {
      store.reset();
      room.entry(OwnerCommands.closeDue(100));
      assertThat(store.reads).isLessThan(250);
    }

    assertThat(room.machine.openLots()).isEqualTo(LOTS + 2);
    room.runUntil(at("20:02:30"));
    assertThat(room.view("new0").getStatus()).isEqualTo(LotStatus.PASSED);
    assertThat(room.machine.openLots()).isEqualTo(2);
  }

  @Test
  void anOldLogsResumeReadsEveryLotButHoldsNone() {
    open();
    room.tickUntil(at("20:00:01"));
    long[] held = {0};
    store.onRead = () -> held[0] = Math.max(held[0], cache.bytes());

    pauseFor(10 * SECOND);

    assertThat(room.end("last")).isEqualTo(at("20:10:10"));
    assertThat(held[0]).isBetween(1L, 20_000L);
  }

  /** Version 0.3.0 gave this answer, so its logs must replay to it. */
  @Test
  void aGapBehindABacklogUnderTheSecondRulesMovesTheSaleEvenAfterAnUpgrade() {
    open();
    room.tickUntil(at("20:00:01"));
    room.failOver(3 * SECOND);
    room.machine.apply(1, room.machine.lastStamp(), List.of(OwnerCommands.upgrade(2)));
    pauseFor(0);
    room.failOver(3 * SECOND);
    room.upgrade();
    store.reset();

    assertThat(room.end("last")).isEqualTo(at("20:10:05.999"));
    assertThat(store.reads).isLessThan(2 * Ends.MAX_LOTS_READ + 50);
  }

  @Test
  void aGapFromBeforeTheUpgradeKeepsItsRulesAndALaterOneIsBounded() {
    open();
    room.tickUntil(at("20:00:01"));
    room.failOver(3 * SECOND);
    assertThat(room.end("last")).isEqualTo(at("20:10:00"));

    room.upgrade();
    assertThat(room.end("last")).isEqualTo(at("20:10:00"));

    pauseFor(0);
    room.failOver(3 * SECOND);
    room.upgrade();
    store.reset();
    assertThat(room.end("last")).isEqualTo(at("20:10:00"));
    assertThat(store.reads).isLessThan(2 * Ends.MAX_LOTS_READ + 50);
  }
}
