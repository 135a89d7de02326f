package gavel.auction;

import static gavel.auction.Saleroom.MINUTE;
import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.at;
import static gavel.auction.Saleroom.code;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.state.Cache;
import gavel.auction.state.SizeLimits;
import gavel.ports.MemoryStore;
import gavel.protocol.Epoch;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.Pause;
import gavel.protocol.auction.SaleTerms;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Pauses, gaps and restores. Lot 1 has a hard close at 20:00, and lot 2 at 20:10. */
class GapsTest {
  private final Saleroom room =
      Saleroom.of(terms().setSoftCloseMs(0), lot("1"), lot("2").setEndsAt(at("20:10:00")));

  @ParameterizedTest(name = "paused from {0} to {1}")
  @CsvSource({
    "19:50:00, 19:55:00, 20:05:00, 20:15:00",
    // The first lot gets a grace as long as the pause, up to two minutes.
    "19:59:50, 20:00:20, 20:00:50, 20:10:50",
    "19:59:50, 20:30:00, 20:32:00, 20:42:00",
  })
  void resumingShiftsAllLotsEqually(String from, String to, String first, String second) {
    room.tickUntil(at(from));
    room.pause();
    room.runUntil(at(to));
    assertThat(code(room.max("A", "1", 200))).isEqualTo("paused");
    assertThat(room.view("1").getPausedAt()).isEqualTo(at(from));
    room.resume();

    assertThat(room.end("1")).isEqualTo(at(first));
    assertThat(room.end("2")).isEqualTo(at(second));
    assertThat(room.view("2").getVersion()).isEqualTo(3);
    room.runUntil(at(first) - 1);
    assertThat(room.machine.openLots()).isEqualTo(2);
    room.runUntil(at(first));
    assertThat(room.machine.openLots()).isEqualTo(1);
  }

  @Test
  void watchesAreToldHowManyVersionsOnlyMovedTheClock() {
    accepted(room.max("A", "1", 200));
    room.pause();
    room.resume();
    assertThat(room.view("1").getClockVersions()).isEqualTo(2);
    accepted(room.max("B", "1", 300));
    assertThat(room.view("1").getClockVersions()).isZero();
  }

  @Test
  void aLotWhoseTimeWasUpBeforeAPauseGetsNoTimeBack() {
    room.tickUntil(at("20:09:59"));
    room.pause();
    room.runUntil(at("20:30:00"));
    assertThat(code(room.max("A", "1", 200))).isEqualTo("closed");
    assertThat(room.machine.openLots()).isEqualTo(1);

    room.resume();
    room.closeDue();

    assertThat(room.view("1").getStatus()).isEqualTo(LotStatus.PASSED);
    assertThat(room.end("2")).isEqualTo(at("20:32:00"));
  }

  @ParameterizedTest(name = "after a bid by ''{0}''")
  @CsvSource({"'', ''", "A, edited_meanwhile", "B, stale_version"})
  void aCorrectionsVersionExcusesMovedClocksAndNothingElse(String bidder, String refusal) {
    room.max("A", "1", 200);
    var withdraw = room.staff();
    withdraw.getWithdrawBuilder().setLot("1").setVersion(room.view("1").getVersion());
    room.pause();
    room.resume();
    if (!bidder.isEmpty()) {
      assertThat(room.max(bidder, "1", 300).hasReceipt()).isTrue();
    }
    room.pause();
    room.resume();

    assertThat(room.send(withdraw).getRefusal().getCode()).isEqualTo(refusal);
  }

  @Test
  void aLateCopyOfPauseDoesNotPauseAgain() {
    var pause = room.staff().setPause(Pause.getDefaultInstance());
    room.send(pause);
    room.resume();
    room.send(pause);
    accepted(room.max("A", "1", 200));
  }

  @ParameterizedTest(name = "a gap of {1} ms from {0}")
  @CsvSource({
    "19:59:59.800,    500, 20:00:02.300, 20:10:02.300",
    "19:59:58.000,    500, 20:00:00.500, 20:10:00.500",
    "19:59:57.000,    500, 20:00:00,     20:10:00",
    "19:59:59.000,   1999, 20:00:02.999, 20:10:02.999",
    // From 2 s a gap is a pause, for a sale that had a lot due in it or in the grace after it.
    "19:59:59.000,   2000, 20:00:03,     20:10:03",
    "19:59:45.000,  10000, 20:00:10,     20:10:10",
    "19:59:39.000,  10000, 20:00:00,     20:10:00",
    "19:59:30.000, 300000, 20:06:30,     20:16:30",
  })
  void timeLostToAFaultIsGivenBack(String from, long gap, String first, String second) {
    room.tickUntil(at(from));
    room.failOver(gap);
    room.closeDue();

    assertThat(room.end("1")).isEqualTo(at(first));
    assertThat(room.end("2")).isEqualTo(at(second));
    assertThat(room.view("1").getVersion()).isEqualTo(first.equals("20:00:00") ? 1 : 2);
    accepted(room.max("A", "1", 200));
  }

  @ParameterizedTest(name = "gaps of {0} and {1} ms")
  @CsvSource({"15000, 0", "11000, 4000", "1500, 13500"})
  void anOutageInTwoPartsHasTheGraceOfTheWhole(long first, long second) {
    room.tickUntil(at("19:59:53"));
    room.failOver(first);
    room.failOver(second);
    room.closeDue();

    assertThat(room.end("1")).isEqualTo(at("20:00:23"));
  }

  @Test
  void anOutageGivesNoLessTimeForBeingLoggedInPieces() {
    var random = new Random(7);
    for (int round = 0; round < 300; round++) {
      long began = at("20:00:00") - 1 - random.nextInt(20_000);
      long[] pieces = random.longs(2 + random.nextInt(6), 1, 3000).toArray();
      Saleroom whole = Saleroom.of(terms().setSoftCloseMs(0), lot("1"));
      Saleroom split = Saleroom.of(terms().setSoftCloseMs(0), lot("1"));
      whole.tickUntil(began);
      whole.failOver(LongStream.of(pieces).sum());
      split.tickUntil(began);
      LongStream.of(pieces).forEach(split::failOver);

      // The shortest grace is 2 s, which a first piece may have had on top of its own length.
      assertThat(split.end("1") - whole.end("1")).as("round %d", round).isBetween(0L, 2000L);
    }
  }

  @ParameterizedTest(name = "{0} ms later")
  @CsvSource({"1999, 11000", "2000, 7000"})
  void anOutageIsOverOnceBiddersHaveHadTimeToRetry(long served, long left) {
    room.tickUntil(at("19:59:59"));
    room.failOver(10_000);
    room.tickUntil(room.now + served);
    room.failOver(1000);

    assertThat(room.end("1") - room.now).isEqualTo(left);
  }

  @Test
  void aGapWithNoLengthOfItsOwnRenewsNoGrace() {
    room.tickUntil(at("19:59:59"));
    room.failOver(10_000);
    long end = room.end("1");
    room.tickUntil(room.now + 1500);
    room.entry(LeaseCommands.gap("", room.now - 1500, room.now));

    assertThat(room.end("1")).isEqualTo(end);
  }

  @Test
  void timeThatAShortGapPassedOverIsGivenBackOnceTheOutageIsLong() {
    long began = at("19:59:56");
    room.tickUntil(began + 1500);
    room.entry(LeaseCommands.gap("", began, room.now));
    room.tickUntil(began + 3000);
    room.entry(LeaseCommands.gap("", began, began));

    assertThat(room.end("1")).isEqualTo(at("20:00:03"));
  }

  @Test
  void inFormat6EachPartOfAnOutageHasItsOwnGrace() {
    Saleroom old = Saleroom.inFormat(6).open(terms().setSoftCloseMs(0), lot("1"));
    old.tickUntil(at("19:59:53"));
    old.failOver(11_000);
    old.failOver(4000);

    assertThat(old.end("1")).isEqualTo(at("20:00:15"));
  }

  @ParameterizedTest(name = "a gap of {1} ms from {0}")
  @CsvSource({
    "19:59:59.800,  500, 20:00:02.300",
    "19:59:58.000,  500, 20:00:00.500",
    "19:59:59.000, 1999, 20:00:02.999",
  })
  void inFormat3AShortGapMovesOnlyTheLotsThatWereDue(String from, long gap, String first) {
    Saleroom old = Saleroom.inFormat(3).open(terms(), lot("1"), lot("2").setEndsAt(at("20:10:00")));
    old.tickUntil(at(from));
    old.failOver(gap);

    assertThat(old.end("1")).isEqualTo(at(first));
    assertThat(old.view("1").getVersion()).isEqualTo(2);
    assertThat(old.end("2")).isEqualTo(at("20:10:00"));
  }

  @Test
  void aGapForOneSaleMovesNoOtherAndMakesNoEndFinal() {
    room.tickUntil(at("19:59:59"));
    room.entry(LeaseCommands.gap("another", room.now, room.now));
    assertThat(room.end("1")).isEqualTo(at("20:00:00"));

    room.entry(LeaseCommands.gap(room.view("1").getSale(), room.now, room.now));
    assertThat(room.end("1")).isEqualTo(at("20:00:01"));
    assertThat(room.end("2")).isEqualTo(at("20:10:01"));
    assertThat(room.machine.movedThrough()).isZero();
  }

  @Test
  void aSoldLotIsUnchangedByALossOfQuorumAndTheNextGetsItsTimeBack() {
    room.max("A", "1", 200);
    room.runUntil(at("20:09:30"));
    LotView sold = room.view("1");

    room.failOver(5 * MINUTE);
    room.closeDue();

    assertThat(room.view("1")).isEqualTo(sold);
    assertThat(room.end("2")).isEqualTo(at("20:16:30"));
  }

  @Test
  void aLotWhoseTimeWasUpBeforeTheGapJustCloses() {
    room.tickUntil(at("20:09:59"));
    room.failOver(5 * MINUTE);
    room.closeDue();

    assertThat(room.view("1").getStatus()).isEqualTo(LotStatus.PASSED);
    assertThat(room.end("1")).isEqualTo(at("20:00:00"));
    assertThat(room.view("2").getStatus()).isEqualTo(LotStatus.OPEN);
  }

  @Test
  void aFourthFailoverExtendsALotLikeTheFirst() {
    room.tickUntil(at("19:59:59"));
    List<Long> ends = new ArrayList<>();
    for (int failover = 0; failover < 4; failover++) {
      room.failOver(500);
      ends.add(room.end("1"));
      room.tickUntil(room.now + 500);
    }
    assertThat(ends)
        .containsExactly(
            at("20:00:01.500"), at("20:00:02.500"), at("20:00:03.500"), at("20:00:04.500"));
  }

  @Test
  void ownersThatFallOneAfterAnotherSellNothing() {
    room.tickUntil(at("19:59:59"));
    for (int failover = 0; failover < 100; failover++) {
      room.failOver(400);
    }
    room.closeDue();
    accepted(room.max("A", "1", 200));
  }

  @Test
  void aPlannedHandOverIsNoGap() {
    room.tickUntil(at("19:59:59"));
    room.now += 500;
    room.entry(OwnerCommands.takeOver(true));
    assertThat(room.end("1")).isEqualTo(at("20:00:00"));
  }

  @Test
  void aJumpInOneOwnersStampsIsAGap() {
    room.tickUntil(at("19:59:00"));
    room.now += 60 * MINUTE;
    room.closeDue();
    assertThat(room.end("1")).isEqualTo(at("21:01:00"));
  }

  @Test
  void aRestoreOutranksEveryVersionAndHoldsSalesUntilStaffResume() {
    room.max("A", "1", 200);
    room.tickUntil(at("19:59:00"));
    room.now = at("23:00:00");
    room.entry(OwnerCommands.takeOver(false), OwnerCommands.restored(Epoch.MAX));
    room.runUntil(at("23:30:00"));

    assertThat(room.view("1").getVersion()).isBetween(1L << 52, SizeLimits.MAX_AMOUNT);
    assertThat(room.view("").getTurn()).isGreaterThan(1L << 52);
    assertThat(code(room.max("B", "1", 300))).isEqualTo("paused");

    room.resume();
    room.entry(OwnerCommands.restored(Epoch.MAX));
    accepted(room.max("B", "1", 300));
    assertThat(room.end("1")).isEqualTo(at("23:32:00"));
  }

  @Test
  void aSaleThatLeavesMemoryBeforeItsLotsGivesTheSameTimeBack() {
    room.tickUntil(at("19:59:30"));
    room.failOver(5 * MINUTE);
    var forgetful =
        new AuctionMachine(
            ((MemoryStore) room.store).copy(), AuctionMachine.Listener.NONE, new Cache(0));
    for (int read = 0; read < 2; read++) {
      assertThat(forgetful.view(Saleroom.SALE, "1")).isEqualTo(room.view("1").toByteString());
    }
    assertThat(forgetful.view(Saleroom.SALE, "2")).isEqualTo(room.view("2").toByteString());
  }

  @Test
  void aSaleRestoredTwiceIsPausedFromTheFirstTimeEvenIfNobodyLooked() {
    Saleroom live = Saleroom.of(terms().setKind(SaleTerms.Kind.LIVE), lot("1").clearEndsAt());
    long first = live.now;
    live.entry(OwnerCommands.restored(1));
    live.now += MINUTE;
    live.entry(OwnerCommands.restored(2));
    assertThat(live.view("1").getPausedAt()).isEqualTo(first);
  }
}
