package gavel.auction;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.at;
import static gavel.auction.Saleroom.code;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.query;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.ports.MemoryStore;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.LotEntry;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.MyBid;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Settlement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ClosingTest {
  @Test
  void aBidInTheLastTwoMinutesExtendsAndTheOldTimerDoesNothing() {
    var room = Saleroom.of(terms(), lot("1"));
    room.tickUntil(at("19:57:59"));
    room.max("A", "1", 200);
    assertThat(room.end("1")).isEqualTo(at("20:00:00"));

    room.tickUntil(at("19:59:30"));
    var bid = room.bid("B", "1", pounds(150), BidKind.MAX);
    room.send(bid);
    assertThat(room.end("1")).isEqualTo(at("20:01:30"));

    room.runUntil(at("20:01:29"));
    room.send(bid);
    assertThat(code(room.max("C", "1", 110))).isEqualTo("too_low");
    LotView listed = room.ask(query(Query.Kind.LOTS)).getLots().getLots(0).getView();
    assertThat(listed).isEqualTo(room.view("1"));
    assertThat(listed.getStatus()).isEqualTo(LotStatus.OPEN);
    assertThat(listed.getEndsAt()).isEqualTo(at("20:01:30"));

    room.runUntil(at("20:01:30"));
    assertThat(room.view("1").getStatus()).isEqualTo(LotStatus.SOLD);
    assertThat(room.machine.nextDeadline()).isEqualTo(Long.MAX_VALUE);
    assertThat(room.machine.needsTicks()).isFalse();
  }

  @Test
  void aBidMustBeStrictlyBeforeTheEndEvenIfTheCloseIsNotLogged() {
    var room = Saleroom.of(terms().setSoftCloseMs(0), lot("1"));
    room.tickUntil(at("19:59:59.999"));
    accepted(room.max("A", "1", 200));
    room.tickUntil(at("20:00:00"));
    assertThat(code(room.max("B", "1", 300))).isEqualTo("closed");

    room.tickUntil(at("20:00:00.250"));
    assertThat(room.max("B", "1", 300).getRefusal().getDetail())
        .contains("2027-07-01T20:00:00.250Z", "2027-07-01T20:00:00.000Z");
  }

  @Test
  void aCloseNeedsAnEarlierEntryStampedAtTheEnd() {
    var room = Saleroom.of(terms(), lot("1"));
    room.tickUntil(at("19:59:59.999"));
    room.now = at("20:00:01");

    room.entry(OwnerCommands.closeDue(10));
    assertThat(room.view("1").getStatus()).isEqualTo(LotStatus.OPEN);
    room.entry(OwnerCommands.closeDue(10));
    assertThat(room.view("1").getStatus()).isEqualTo(LotStatus.PASSED);
  }

  @Test
  void aLotUnderItsReserveIsPassedAndItsLeaderIsTold() {
    var room = Saleroom.of(terms(), lot("1").setReserve(pounds(500)));
    room.max("A", "1", 400);
    room.runUntil(at("20:00:00"));

    LotEntry row = room.ask(query(Query.Kind.RESULTS)).getLots().getLots(0);
    assertThat(row.getView().getStatus()).isEqualTo(LotStatus.PASSED);
    assertThat(row.getSettlement().getSettlement())
        .extracting(Settlement::getBuyer, Settlement::getTotal)
        .containsExactly("", 0L);
    assertThat(room.machine.pendingSettlements(0, 10)).hasSize(1);
    MyBid mine = room.ask(query(Query.Kind.MY_BIDS).setBidder("A")).getMyBids().getBids(0);
    assertThat(mine.getStanding()).isEqualTo(MyBid.Standing.LOST);
  }

  @Test
  void settlementsWaitInOrderUntilEachIsConfirmedOnce() {
    var room = Saleroom.of(terms(), lot("1"), lot("2"), lot("3"));
    assertThat(code(room.ask(query(Query.Kind.SETTLEMENT).setLot("1")))).isEqualTo("not_closed");
    room.runUntil(at("20:00:00"));
    List<Settlement> pending = room.machine.pendingSettlements(0, 10);
    assertThat(pending).extracting(Settlement::getLot).containsExactly("1", "2", "3");
    assertThat(room.machine.pendingSettlements(1, 1)).containsExactly(pending.get(1));

    room.entry(OwnerCommands.settled(List.of(2L, 2L, 99L)));
    room.entry(OwnerCommands.settled(List.of(2L)));

    var nextOwner = new AuctionMachine(room.store, AuctionMachine.Listener.NONE);
    assertThat(nextOwner.pendingSettlements(0, 10)).containsExactly(pending.get(0), pending.get(2));
    assertThat(nextOwner.unsettledLots()).isEqualTo(2);
    assertThat(Stream.of("1", "2", "3").map(lot -> room.settlement(lot).getSettled()))
        .containsExactly(false, true, false);
  }

  @Test
  void aBacklogInOneSaleDoesNotHoldUpAnother() {
    var lots = IntStream.range(0, 50).mapToObj(n -> lot("" + n)).toArray(LotSpec.Builder[]::new);
    var room = Saleroom.of(terms(), lots);
    room.send(room.staff().setSale("other").setPutSale(terms()));
    room.send(room.staff().setSale("other").setPutLot(lot("1").setEndsAt(at("20:00:01"))));
    room.tickUntil(at("20:00:02"));

    room.entry(OwnerCommands.closeDue(10));
    assertThat(room.machine.unsettledLots()).isEqualTo(10);
    room.entry(OwnerCommands.closeDue(10));
    assertThat(room.machine.pendingSettlements(10, 1).getFirst().getSale()).isEqualTo("other");
  }

  @Test
  void theCurrentLotOfATimedSaleIsTheNextDueAndItsListenerIsTold() {
    List<String> told = new ArrayList<>();
    var listener =
        new AuctionMachine.Listener() {
          @Override
          public void lotChanged(String sale, String lot) {
            told.add("lot " + lot);
          }

          @Override
          public void saleChanged(String sale) {
            told.add("sale");
          }

          @Override
          public void everythingChanged() {
            told.add("everything");
          }

          @Override
          public void settlementCreated() {
            told.add("settlement");
          }
        };
    var room =
        new Saleroom(new MemoryStore(), listener)
            .open(terms(), lot("1").setEndsAt(at("20:00:30")), lot("2"));
    LotView first = room.view("");
    told.clear();

    room.max("A", "1", 200);
    room.max("A", "1", 300);
    room.max("A", "2", 200);
    room.runUntil(at("20:00:00"));
    room.pause();
    room.failOver(300);

    assertThat(told)
        .containsExactly(
            "lot 1", "lot 2", "lot ", "lot 2", "lot ", "settlement", "sale", "everything");
    assertThat(first.getLot()).isEqualTo("2");
    assertThat(room.view("").getLot()).isEqualTo("1");
    assertThat(room.view("").getTurn()).isGreaterThan(first.getTurn());
  }

  @Test
  void aLotWhoseTimeWasUpClosesDuringAPauseAndNoOtherDoes() {
    var sale = Saleroom.of(terms(), lot("1"), lot("2").setEndsAt(at("20:00:01")));
    sale.max("A", "1", 100);
    sale.tickUntil(at("20:00:00"));
    accepted(sale.pause());
    sale.runUntil(at("20:05:00"));
    assertThat(sale.settlement("1").getBuyer()).isEqualTo("A");
    assertThat(sale.view("2").getStatus()).isEqualTo(LotStatus.OPEN);
    assertThat(sale.machine.nextDeadline()).isEqualTo(Long.MAX_VALUE);
  }
}
