package gavel.auction.bidding;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.actor;
import static gavel.auction.Saleroom.code;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.query;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.OwnerCommands;
import gavel.auction.Saleroom;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.CancelBid;
import gavel.protocol.auction.ClientBid;
import gavel.protocol.auction.ClientBids;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.MyBid;
import gavel.protocol.auction.PlacedBids;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Reoffer;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Rostrum;
import gavel.protocol.auction.Rostrum.Action;
import gavel.protocol.auction.SaleTerms;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SealedBookTest {
  private final Saleroom room = Saleroom.of(sealed(), painting());

  private static SaleTerms.Builder sealed() {
    return terms().setKind(SaleTerms.Kind.LIVE).setSealedBook(true);
  }

  private static LotSpec.Builder painting() {
    return lot("1").clearEndsAt().setOpening(pounds(3_000)).setReserve(pounds(3_800));
  }

  private Command.Builder rostrum(String lot, Action action) {
    return room.staff()
        .setRostrum(
            Rostrum.newBuilder()
                .setLot(lot)
                .setAction(action)
                .setVersion(room.view(lot).getVersion()));
  }

  private static Result cancel(Saleroom room, String bidder, long pounds) {
    return room.send(
        room.bidder(bidder)
            .setCancelBid(CancelBid.newBuilder().setLot("1").setAmount(pounds(pounds))));
  }

  private void assertOpensAt(String lot, long pounds, String leader) {
    accepted(room.send(rostrum(lot, Action.OPEN)));
    assertThat(room.view(lot))
        .extracting(LotView::getPrice, LotView::getLeader)
        .containsExactly(pounds(pounds), leader);
  }

  private MyBid own(String bidder) {
    return room.ask(query(Query.Kind.MY_BIDS).setBidder(bidder))
        .getMyBids()
        .getBidsList()
        .getLast();
  }

  @Test
  void oneBidShowsNothingUntilTheLotOpensAtTheReserve() {
    LotView before = room.view("1");
    assertThat(accepted(room.max("A", "1", 4_500)).getReceipt().getPrice()).isZero();
    assertThat(room.view("1")).isEqualTo(before);
    assertThat(own("A").getStanding()).isEqualTo(MyBid.Standing.HELD);
    assertOpensAt("1", 3_800, "A");
    assertThat(own("A").getStanding()).isEqualTo(MyBid.Standing.LEADING);
  }

  @Test
  void aSecondBidSetsTheOpeningPrice() {
    room.max("A", "1", 4_500);
    room.max("B", "1", 4_200);
    assertOpensAt("1", 4_500, "A");
    assertThat(code(cancel(room, "A", 4_500))).isEqualTo("no_sealed_bid");
  }

  @Test
  void theOthersStandAfterACancellation() {
    room.max("A", "1", 4_500);
    room.max("B", "1", 4_200);
    assertThat(code(room.max("A", "1", 4_200))).isEqualTo("already_held");
    assertThat(code(cancel(room, "A", 4_200))).isEqualTo("no_sealed_bid");
    accepted(cancel(room, "A", 4_500));
    assertThat(own("A").getStanding()).isEqualTo(MyBid.Standing.DROPPED);
    assertOpensAt("1", 3_800, "B");
  }

  @Test
  void aRivalIsToldTheSameWhateverTheBookHolds() {
    Saleroom empty = Saleroom.of(sealed(), painting());
    List<List<Result>> told = new ArrayList<>();
    for (Saleroom each : List.of(room, empty)) {
      each.put(BidderSpec.newBuilder().setBidder("A"));
      // The empty book's rival spends a key too, so that the two rooms number them alike.
      each.max("A", "1", each.equals(room) ? 9_000 : 1);
      List<Result> answers = new ArrayList<>();
      for (long pounds : List.of(100L, 3_000L, 3_100L, 3_800L, 9_000L, 9_000L, 20_000L)) {
        answers.add(each.max("B", "1", pounds));
      }
      answers.add(cancel(each, "B", 9_000));
      answers.add(cancel(each, "B", 20_000));
      for (Query.Kind kind : Query.Kind.values()) {
        if (kind != Query.Kind.UNRECOGNIZED) {
          var query = query(kind).setActor(actor("B", Actor.Role.BIDDER)).setLot("1");
          answers.add(each.ask(query));
          answers.add(each.ask(query.setSealedBids(true).setSearch("1")));
        }
      }
      told.add(answers);
    }
    assertThat(told.getFirst()).isEqualTo(told.getLast());
  }

  @Test
  void aViewerReadsNoAmount() {
    room.max("A", "1", 4_500);
    room.max("B", "1", 4_200);
    cancel(room, "B", 4_200);
    for (Query.Kind kind :
        List.of(Query.Kind.HISTORY, Query.Kind.EVENTS, Query.Kind.MY_BIDS, Query.Kind.BOOK)) {
      for (String bidder : List.of("A", "B")) {
        var query = query(kind).setLot("1").setBidder(bidder).setLimit(100).setSealedBids(true);
        assertThat(room.ask(query).toString()).containsPattern("4[25]0000");
        assertThat(room.ask(query.setActor(actor("v", Actor.Role.VIEWER))).toString())
            .doesNotContainPattern("4[25]0000");
      }
    }
  }

  @Test
  void aStrikeFallsBackOnTheLowerSealedBids() {
    room.max("A", "1", 9_000);
    room.max("C", "1", 4_000);
    room.max("B", "1", 5_000);
    assertOpensAt("1", 5_500, "A");
    Event top = room.ask(query(Query.Kind.BIDS).setLot("1")).getHistory().getEventsList().getLast();
    accepted(
        room.send(
            room.staff()
                .setReoffer(
                    Reoffer.newBuilder()
                        .setLot("1")
                        .setCarryBids(true)
                        .addStrike(top.getSequence()))));
    assertThat(room.view("1-R"))
        .extracting(LotView::getPrice, LotView::getLeader)
        .containsExactly(pounds(4_200), "B");
  }

  @Test
  void importingTheBookAgainUndoesNoCancellation() {
    room.put(BidderSpec.newBuilder().setBidder("A"));
    var file =
        ClientBids.newBuilder()
            .addBids(
                ClientBid.newBuilder()
                    .setLot("1")
                    .setBidder("A")
                    .setKind(BidKind.MAX)
                    .setAmount(pounds(4_500)));
    assertThat(room.send(room.staff().setClientBids(file)).getPlaced().getAccepted()).isOne();
    assertThat(room.send(room.staff().setClientBids(file)).getPlaced().getRefusedList())
        .extracting(PlacedBids.Refused::getDetail)
        .containsExactly("the client has this bid already");
    accepted(cancel(room, "A", 4_500));
    assertThat(room.send(room.staff().setClientBids(file)).getPlaced().getRefusedList())
        .extracting(PlacedBids.Refused::getCode)
        .containsExactly("edited_meanwhile");
    assertOpensAt("1", 0, "");
  }

  @Test
  void aSealedBidFixesTheLotTheBookAndItsCharges() {
    room.max("A", "1", 4_500);
    assertThat(code(room.send(room.staff().setPutLot(painting().setOpening(pounds(5_000))))))
        .isEqualTo("lot_conflict");
    assertThat(code(room.send(room.staff().setPutSale(sealed().setSealedBook(false)))))
        .isEqualTo("terms_fixed");
    var dearer =
        sealed().clearSealedBook().addPremium(SaleTerms.PremiumTier.newBuilder().setBps(2_000));
    assertThat(room.send(room.staff().setPutSale(dearer)).getSale().getTerms().getSealedBook())
        .isTrue();
    for (Action action : List.of(Action.OPEN, Action.HAMMER, Action.CONFIRM)) {
      accepted(room.send(rostrum("1", action)));
    }
    assertThat(room.settlement("1").getAmounts().getTotal()).isEqualTo(pounds(3_800));
  }

  @Test
  void aTimedSaleCannotBeSealed() {
    Saleroom other = new Saleroom();
    assertThat(
            other
                .send(other.staff().setPutSale(terms().setSealedBook(true)))
                .getRefusal()
                .getDetail())
        .contains("only in a live sale");
  }

  @Test
  void aLongBookIsCarriedAndOpenedInStepsThatNobodySees() {
    for (int n = 0; n < 700; n++) {
      accepted(room.max("b" + n, "1", n == 350 ? 9_000 : 5_000));
    }
    inSteps("1", room.staff().setReoffer(Reoffer.newBuilder().setLot("1").setCarryBids(true)));
    assertThat(room.view("1-R").getPrice()).isZero();
    Result opened = inSteps("1-R", rostrum("1-R", Action.OPEN));
    assertThat(opened.getLot().getCarried().getBids()).isEqualTo(700);
    assertThat(room.view(""))
        .extracting(LotView::getStatus, LotView::getPrice, LotView::getLeader)
        .containsExactly(LotStatus.OPEN, pounds(5_500), "b350");
  }

  private Result inSteps(String lot, Command.Builder command) {
    LotView before = room.view(lot);
    assertThat(code(room.send(command))).isEqualTo("outcome_unknown");
    int steps = 1;
    for (; room.machine.isStriking(Saleroom.SALE); steps++) {
      assertThat(room.view(lot)).isEqualTo(before);
      assertThat(code(room.max("late", lot, 20_000))).isEqualTo("outcome_unknown");
      room.failOver(100);
      room.entry(OwnerCommands.carryOn(Saleroom.SALE));
    }
    assertThat(steps).isEqualTo(4);
    return accepted(room.send(command));
  }
}
