package gavel.auction.bidding;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.query;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.Saleroom;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.MyBid;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Reoffer;
import gavel.protocol.auction.Rostrum;
import gavel.protocol.auction.Rostrum.Action;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.auction.Withdraw;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The room leads with no paddle, and the clerk hammers to the wrong one. */
class NamedPaddleTest {
  private final Saleroom room =
      Saleroom.of(terms().setKind(SaleTerms.Kind.LIVE), lot("1").clearEndsAt());

  @BeforeEach
  void hammerToTheWrongPaddle() {
    room.put(BidderSpec.newBuilder().setBidder("right"));
    room.put(BidderSpec.newBuilder().setBidder("wrong"));
    act(Action.OPEN, "");
    act(Action.BID, "");
    act(Action.HAMMER, "wrong");
  }

  private void act(Action action, String bidder) {
    var rostrum = Rostrum.newBuilder().setLot("1").setAction(action).setBidder(bidder);
    rostrum.setAmount(pounds(100)).setVersion(room.view("1").getVersion());
    accepted(room.send(room.staff().setRostrum(rostrum)));
  }

  private List<MyBid> bidsOf(String bidder) {
    return room.ask(query(Query.Kind.MY_BIDS).setBidder(bidder)).getMyBids().getBidsList();
  }

  private void assertWrongPaddleIsFree() {
    var wrong = room.ask(query(Query.Kind.REGISTRATION).setBidder("wrong")).getRegistration();
    assertThat(wrong.getCommitted()).isZero();
    assertThat(bidsOf("wrong")).isEmpty();
  }

  @Test
  void reopeningTakesItBack() {
    act(Action.REOPEN, "");
    assertWrongPaddleIsFree();
    assertThat(room.view("1").getLeader()).isEmpty();
    act(Action.HAMMER, "right");
    act(Action.CONFIRM, "");
    assertThat(room.settlement("1").getBuyer()).isEqualTo("right");
    assertThat(bidsOf("right")).extracting(MyBid::getStanding).containsExactly(MyBid.Standing.WON);
  }

  @Test
  void gatewaysAreToldWhomAReopeningTookItFromUntilTheNextBid() {
    act(Action.REOPEN, "");
    act(Action.HAMMER, "right");
    assertThat(room.view("1").getTakenBackFromList()).containsExactly("wrong");
    act(Action.REOPEN, "");
    act(Action.HAMMER, "wrong");
    assertThat(room.view("1").getTakenBackFromList()).containsExactly("right");
    act(Action.REOPEN, "");
    assertThat(room.view("1").getTakenBackFromList()).containsExactly("wrong", "right");
    accepted(room.max("online", "1", 200));
    assertThat(room.view("1").getTakenBackFromList()).isEmpty();
  }

  /** Gateways would tell a bidder who is no longer named that they have been outbid. */
  @Test
  void withdrawingFreesItButLeavesItNamed() {
    accepted(room.send(room.staff().setWithdraw(Withdraw.newBuilder().setLot("1"))));
    assertWrongPaddleIsFree();
    assertThat(room.view("1").getLeader()).isEqualTo("wrong");
  }

  @Test
  void soDoesVoiding() {
    accepted(room.send(room.staff().setReoffer(Reoffer.newBuilder().setLot("1"))));
    assertWrongPaddleIsFree();
    assertThat(room.view("1").getLeader()).isEqualTo("wrong");
    assertThat(room.view("1-R").getLeader()).isEmpty();
  }
}
