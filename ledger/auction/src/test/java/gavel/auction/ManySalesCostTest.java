package gavel.auction;

import static gavel.auction.Saleroom.MINUTE;
import static gavel.auction.Saleroom.SECOND;
import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.list;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.auction.state.Cache;
import gavel.auction.state.Work;
import gavel.protocol.auction.BidKind;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Records read in a shard whose sales all end in a minute, with few of them and with many. */
class ManySalesCostTest {
  private static final int FEW = 200;
  private static final int MANY = 2_000;

  private static final class Crowd {
    final CountingStore store = new CountingStore();
    final Saleroom room = new Saleroom(store, new Cache(0)).upgrade();
    final long end = room.now + MINUTE;
    final int sales;

    Crowd(int sales) {
      this.sales = sales;
      for (int sale = 0; sale < sales; sale++) {
        accepted(room.send(room.staff().setSale("s" + sale).setPutSale(terms())));
        var lots = list(lot("1").setEndsAt(end), lot("2").setEndsAt(end));
        accepted(room.send(room.staff().setSale("s" + sale).setPutLots(lots)));
      }
    }

    Crowd withAGapForEach() {
      room.tickUntil(room.now + SECOND);
      room.entry(
          IntStream.range(0, sales)
              .mapToObj(sale -> LeaseCommands.gap("s" + sale, room.now, room.now))
              .toArray(ByteString[]::new));
      return this;
    }

    Crowd withGapsForAll(int gaps) {
      for (int gap = 0; gap < gaps; gap++) {
        room.now += 100;
        room.entry(LeaseCommands.gap("", room.now, room.now));
      }
      return this;
    }

    Crowd atTheEnd() {
      room.tickUntil(end + SECOND);
      return this;
    }

    int reads(Consumer<Saleroom> work) {
      store.reset();
      work.accept(room);
      return store.reads;
    }
  }

  private static void assertLevel(Consumer<Saleroom> work) {
    int few = new Crowd(FEW).withAGapForEach().reads(work);
    assertThat(new Crowd(MANY).withAGapForEach().reads(work)).as("against %d", few).isEqualTo(few);
  }

  @Test
  void aViewReadsNoOtherSalesGaps() {
    assertLevel(room -> assertThat(room.machine.view("s100", "1")).isNotNull());
  }

  @Test
  void norDoesABid() {
    assertLevel(
        room -> accepted(room.send(room.bid("A", "1", pounds(200), BidKind.MAX).setSale("s100"))));
  }

  @Test
  void norDoesABatchOfCloses() {
    Consumer<Saleroom> close = room -> room.entry(OwnerCommands.closeDue(100));
    int few = new Crowd(FEW).withAGapForEach().atTheEnd().reads(close);
    Crowd many = new Crowd(MANY).withAGapForEach().atTheEnd();

    // A sale at either end of the list of gaps is a few reads cheaper or dearer.
    assertThat(many.reads(close)).as("against %d", few).isLessThan(few * 11 / 10);
    assertThat(many.room.machine.openLots()).isEqualTo(2 * MANY - 100);
  }

  @Test
  void whatNoGapCanChangeIsAnsweredWithoutFolding() {
    Crowd crowd = new Crowd(FEW).withAGapForEach().withGapsForAll(50);

    assertThat(crowd.reads(room -> assertThat(room.machine.hasSale("s1")).isTrue())).isEqualTo(2);
    assertThat(crowd.reads(room -> assertThat(room.machine.hasSale("x")).isFalse())).isOne();
    assertThat(crowd.reads(room -> room.machine.nextDeadline("s1"))).isEqualTo(2);
    assertThat(crowd.reads(room -> room.machine.isStriking("s1"))).isEqualTo(2);
    assertThat(crowd.reads(room -> room.machine.hasStepsLeft("s1"))).isEqualTo(2);
    assertThat(crowd.reads(room -> room.machine.settledLots("s1"))).isEqualTo(2);
  }

  @Test
  void aBatchOfClosesStopsOnceItHasFoldedEnough() {
    Crowd crowd = new Crowd(FEW).withGapsForAll(200).atTheEnd();

    assertThat(crowd.reads(room -> room.entry(OwnerCommands.closeDue(200)))).isLessThan(15_000);
    assertThat(crowd.room.machine.openLots()).isLessThan(2 * FEW);
    crowd.room.closeDue();
    assertThat(crowd.room.machine.openLots()).isZero();
  }

  @Test
  void anOwnerEndsAnEntryOnceItsSalesHaveEnoughToFold() {
    Saleroom room = new Crowd(FEW).withGapsForAll(200).room;
    Work hot = room.machine.newWork();
    Work spread = room.machine.newWork();
    for (int bid = 0; bid < 20; bid++) {
      hot.addBid("s0", "1");
      spread.addBid("s" + bid, "1");
    }

    assertThat(hot.isFull()).isFalse();
    assertThat(spread.isFull()).isTrue();
  }
}
