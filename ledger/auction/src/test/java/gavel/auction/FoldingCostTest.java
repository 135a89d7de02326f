package gavel.auction;

import static gavel.auction.Saleroom.MINUTE;
import static gavel.auction.Saleroom.SECOND;
import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.at;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.state.Cache;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.Rostrum;
import gavel.protocol.auction.SaleTerms;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;

/**
 * A sale or a lot that nobody has used through thousands of gaps or pauses, and is not in memory.
 */
class FoldingCostTest {
  private static final int MANY = 3_000;

  private final CountingStore store = new CountingStore();
  private final Saleroom room = new Saleroom(store, new Cache(0));

  /** Only before format 4 does a gap hold one lot and leave the next. */
  @BeforeEach
  void upgrade(TestInfo test) {
    int format = test.getTags().contains("format-3") ? 3 : AuctionMachine.FORMAT;
    room.machine.apply(1, 0, List.of(OwnerCommands.upgrade(format)));
  }

  private void loseTimeOften() {
    for (int gap = 0; gap < MANY; gap++) {
      room.tickUntil(room.now + 500);
      if (gap % 2 == 0) {
        room.failOver(100);
      } else {
        room.now += 100;
        room.entry(LeaseCommands.gap("", room.now - 100, room.now - 100));
      }
    }
  }

  private void pauseOften() {
    for (int pause = 0; pause < MANY; pause++) {
      room.pause();
      room.now += 100;
      accepted(room.resume());
    }
  }

  private LotView viewWithin(int reads, String lot) {
    store.reset();
    LotView view = room.view(lot);
    assertThat(store.reads).isLessThan(reads);
    return view;
  }

  @Test
  void aSaleStepsOverGapsThatEndedLongBeforeItsFirstLot() {
    room.open(terms(), lot("1"));
    loseTimeOften();
    assertThat(viewWithin(10, "1").getVersion()).isOne();

    room.tickUntil(at("19:59:59"));
    room.failOver(500);
    assertThat(viewWithin(30, "1").getEndsAt()).isEqualTo(at("20:00:01.500"));
  }

  @Test
  void aSaleFindsTheFirstRestoreAmongTheGaps() {
    room.open(terms(), lot("1").setEndsAt(at("23:00:00")));
    loseTimeOften();
    long restored = room.now;
    room.entry(OwnerCommands.restored(1));
    loseTimeOften();
    room.entry(OwnerCommands.restored(2));

    assertThat(viewWithin(20, "1").getPausedAt()).isEqualTo(restored);
  }

  @Test
  void aLotTakesAllThePausesAtOnce() {
    room.open(terms(), lot("1"));
    pauseOften();

    LotView view = viewWithin(10, "1");
    assertThat(view.getEndsAt()).isEqualTo(at("20:00:00") + MANY * 100);
    assertThat(view.getVersion()).isEqualTo(1 + 2 * MANY);
  }

  @Test
  void soDoesALiveLot() {
    room.open(terms().setKind(SaleTerms.Kind.LIVE), lot("1").clearEndsAt());
    for (var action : List.of(Rostrum.Action.OPEN, Rostrum.Action.FAIR_WARNING)) {
      var rostrum = Rostrum.newBuilder().setLot("1").setAction(action);
      accepted(room.send(room.staff().setRostrum(rostrum.setVersion(room.view("1").getVersion()))));
    }
    pauseOften();

    LotView view = viewWithin(10, "1");
    assertThat(view.getEndsAt()).isZero();
    assertThat(view.getFairWarningEndsAt()).isZero();
    assertThat(view.getVersion()).isEqualTo(3 + 2 * MANY);
  }

  @Test
  void aLotTakesAllTheGapsThatShiftedItsSaleAtOnce() {
    long first = room.now + SECOND;
    room.open(terms(), lot("1").setEndsAt(first), lot("2"));
    loseTimeOften();
    room.pause();

    assertThat(viewWithin(30, "2").getEndsAt() - room.end("1")).isEqualTo(at("20:00:00") - first);
  }

  @Test
  @Tag("format-3")
  void aLotStepsOverTheGapsThatHeldOthers() {
    room.open(terms(), lot("1").setEndsAt(room.now + SECOND), lot("2"));
    loseTimeOften();
    room.tickUntil(at("19:59:59"));
    room.failOver(500);
    room.tickUntil(at("20:00:00"));
    room.failOver(MINUTE);
    room.pause();

    LotView view = viewWithin(30, "2");
    assertThat(view.getEndsAt()).isEqualTo(at("20:02:00"));
    assertThat(view.getVersion()).isEqualTo(4);
  }

  @Test
  void changesFromBeforeTheUpgradeCountToo() {
    Saleroom old = Saleroom.withFirstRules().open(terms(), lot("1"));
    for (int pause = 0; pause < 6; pause++) {
      old.pause();
      old.now += SECOND;
      if (pause == 3) {
        old.upgrade();
      }
      old.resume();
    }
    var restarted = new Saleroom(old.store, new Cache(0));
    assertThat(restarted.end("1")).isEqualTo(at("20:00:06"));
    assertThat(restarted.view("1").getVersion()).isEqualTo(13);
  }
}
