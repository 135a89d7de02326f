package gavel.auction.bidding;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.AuctionMachine;
import gavel.auction.CountingStore;
import gavel.auction.OwnerCommands;
import gavel.auction.Saleroom;
import gavel.auction.state.Wait;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.OwnerCommand;
import gavel.protocol.auction.Reoffer;
import gavel.protocol.auction.SaleTerms;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults that come while a pause waits. Lot 2 ends before the pause comes, and 3 to 5 after. */
class WaitingPauseTest {
  private final Saleroom room = new Saleroom(new CountingStore(), AuctionMachine.Listener.NONE);
  private final long end = room.now + 10 * Saleroom.MINUTE;
  private final Command.Builder pause = room.staff();

  @BeforeEach
  void open() {
    pause.getPauseBuilder();
    room.open(
        terms().addIncrements(SaleTerms.Increment.newBuilder().setStep(1)),
        lot("1"),
        lot("2").setEndsAt(end - 250),
        lot("3").setEndsAt(end),
        lot("4").setEndsAt(end + 1000),
        lot("5").setEndsAt(end + 2000));
    for (int n = 0; n < 20; n++) {
      accepted(room.exact("b" + n, "1", 100 + n));
    }
    room.runUntil(end - 300);
  }

  private void pauseBehindAStrike() {
    var strike = Reoffer.newBuilder().setLot("1").setCarryBids(true).setBidsAStep(1);
    room.send(room.staff().setReoffer(strike));
    room.tickUntil(end - 200);
    assertThat(room.send(pause).toByteString()).isEqualTo(Wait.STRIKE.bytes());
  }

  private void finishStrike() {
    while (room.machine.isStriking(Saleroom.SALE)) {
      room.entry(OwnerCommands.closeDue(10));
    }
  }

  private void resumesWithItsSpacing() {
    room.runUntil(room.now + 5000);
    assertThat(room.view("2").getStatus()).isEqualTo(LotStatus.PASSED);
    accepted(room.resume());
    long first = room.view("3").getEndsAt();
    assertThat(first).isGreaterThanOrEqualTo(room.now + 5000);
    for (int n = 0; n < 3; n++) {
      room.runUntil(first + n * 1000L - 1);
      assertThat(room.view("" + (3 + n)).getStatus()).isEqualTo(LotStatus.OPEN);
      room.runUntil(first + n * 1000L);
      assertThat(room.view("" + (3 + n)).getStatus()).isEqualTo(LotStatus.PASSED);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"100", "1100", "100 3000", "1100 100", "100 -100", "-100 2500"})
  void lotsThatGapsPassedOverKeepTheirSpacing(String beginnings) {
    pauseBehindAStrike();
    for (String beginning : beginnings.split(" ", -1)) {
      long from = end + Long.parseLong(beginning);
      room.tickUntil(Math.max(room.now, from) + 300);
      var gap = OwnerCommand.Gap.newBuilder().setSale(Saleroom.SALE).setFrom(from).setSince(from);
      var owner = OwnerCommand.newBuilder().setGap(gap);
      room.entry(Command.newBuilder().setOwner(owner).build().toByteString());
    }
    assertThat(room.view("5").getEndsAt()).isGreaterThan(end + 2000);
    finishStrike();
    accepted(room.sendReadAt(end - 200, pause));
    resumesWithItsSpacing();
  }
}
