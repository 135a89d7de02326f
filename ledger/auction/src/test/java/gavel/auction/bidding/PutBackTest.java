package gavel.auction.bidding;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.code;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.Saleroom;
import gavel.protocol.auction.EndSale;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.Reoffer;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Rostrum;
import gavel.protocol.auction.Rostrum.Action;
import gavel.protocol.auction.SaleTerms;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class PutBackTest {
  private static Saleroom live(Saleroom room) {
    return room.open(
        terms().setKind(SaleTerms.Kind.LIVE),
        lot("1").clearEndsAt().setReserve(pounds(150)),
        lot("2").clearEndsAt());
  }

  private static Result act(Saleroom room, String lot, Rostrum.Builder rostrum) {
    rostrum.setLot(lot).setVersion(room.view(lot).getVersion());
    return room.send(room.staff().setRostrum(rostrum));
  }

  private static Result act(Saleroom room, String lot, Action action) {
    return act(room, lot, Rostrum.newBuilder().setAction(action));
  }

  private static Result putBack(Saleroom room) {
    return act(room, "1", Rostrum.newBuilder().setPutBack(true));
  }

  @Property(tries = 100)
  void aLotThatIsPutBackGoesOnAsIfItHadNeverBeenOpened(@ForAll Random random) {
    Saleroom slipped = live(new Saleroom());
    Saleroom twin = live(new Saleroom());
    for (int step = 0; step < 20; step++) {
      if (step == 3) {
        accepted(act(slipped, "1", Action.OPEN));
        accepted(act(slipped, "1", Action.FAIR_WARNING));
      } else if (step == 6) {
        accepted(putBack(slipped));
      }
      String bidder = List.of("A", "B", "C").get(random.nextInt(3));
      long amount = 100 + 10L * random.nextInt(11);
      String lot = random.nextInt(3) == 0 ? "2" : "1";
      List<Function<Saleroom, Result>> moves =
          List.of(
              room -> room.max(bidder, lot, amount),
              room -> room.exact(bidder, lot, amount),
              room -> act(room, lot, Action.OPEN),
              room -> act(room, lot, Action.HAMMER),
              room -> act(room, lot, Action.PASS));
      var move = moves.get(step < 6 ? 0 : random.nextInt(moves.size()));
      assertThat(code(move.apply(slipped))).isEqualTo(code(move.apply(twin)));
      if (step >= 6) {
        assertThat(unversioned(slipped, lot)).isEqualTo(unversioned(twin, lot));
      }
    }
  }

  private static LotView unversioned(Saleroom room, String lot) {
    return room.view(lot).toBuilder().clearVersion().build();
  }

  @Test
  void onlyALotOnTheBlockWithNothingButMaximumsIsPutBack() {
    List<Function<Saleroom, Result>> beginnings =
        List.of(
            room -> room.exact("A", "1", 100),
            room -> act(room, "1", Rostrum.newBuilder().setAction(Action.ASK).setAmount(5_000)));
    for (var begin : beginnings) {
      Saleroom room = live(new Saleroom());
      assertThat(code(putBack(room))).isEqualTo("not_on_block");
      accepted(act(room, "1", Action.OPEN));
      accepted(begin.apply(room));
      accepted(room.max("B", "1", 300));
      assertThat(code(putBack(room))).isEqualTo("lot_conflict");
      accepted(act(room, "1", Action.HAMMER));
      assertThat(code(putBack(room))).isEqualTo("hammered");
    }
  }

  @Test
  void itIsCorrectedAndEndedAsAnyUpcomingLot() {
    Saleroom room = live(new Saleroom());
    accepted(room.max("A", "1", 300));
    accepted(act(room, "1", Action.OPEN));
    accepted(putBack(room));
    accepted(
        room.send(room.staff().setReoffer(Reoffer.newBuilder().setLot("1").setCarryBids(true))));
    assertThat(room.view("1-R"))
        .extracting(LotView::getStatus, LotView::getLeader)
        .containsExactly(LotStatus.UPCOMING, "A");
    accepted(room.send(room.staff().setEndSale(EndSale.getDefaultInstance())));
    room.closeDue();
    assertThat(room.view("1-R").getStatus()).isEqualTo(LotStatus.PASSED);
  }

  @Test
  void anOlderFormatPutsNothingBack() {
    Saleroom room = live(Saleroom.inFormat(5));
    accepted(act(room, "1", Action.OPEN));
    assertThat(code(putBack(room))).isEqualTo("invalid");
  }
}
