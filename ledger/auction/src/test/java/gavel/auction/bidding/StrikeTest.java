package gavel.auction.bidding;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.at;
import static gavel.auction.Saleroom.code;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.parse;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.query;
import static gavel.auction.Saleroom.terms;
import static gavel.protocol.auction.Rostrum.Action.ASK;
import static gavel.protocol.auction.Rostrum.Action.BID;
import static gavel.protocol.auction.Rostrum.Action.CONFIRM;
import static gavel.protocol.auction.Rostrum.Action.HAMMER;
import static gavel.protocol.auction.Rostrum.Action.OPEN;
import static gavel.protocol.auction.Rostrum.Action.PASS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.auction.AuctionMachine;
import gavel.auction.CountingStore;
import gavel.auction.Formats;
import gavel.auction.OwnerCommands;
import gavel.auction.Saleroom;
import gavel.auction.state.Moves;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.DroppedBid;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.LowerMaximum;
import gavel.protocol.auction.LowerReserve;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.RegistrationStatus;
import gavel.protocol.auction.Reoffer;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Rostrum;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.auction.Settlement;
import gavel.protocol.auction.Withdraw;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Re-offers that carry a lot's bids over, less any that are struck. */
@ParameterizedClass
@ValueSource(ints = {0, 1, Moves.A_STEP})
class StrikeTest {
  @Parameter int bidsAStep;

  private Saleroom room = Saleroom.of(premium(10), lot("1"), lot("2"));

  private static SaleTerms.Builder premium(int percent) {
    return terms().addPremium(SaleTerms.PremiumTier.newBuilder().setBps(100 * percent));
  }

  private void goLive(long reserve) {
    var first = lot("1").clearEndsAt().setReserve(pounds(reserve));
    room = Saleroom.of(terms().setKind(SaleTerms.Kind.LIVE), first, lot("2").clearEndsAt());
    room.put(BidderSpec.newBuilder().setBidder("room"));
    clerk("1", OPEN, 0);
  }

  private void clerk(String lot, Rostrum.Action action, long pounds) {
    clerk(lot, Rostrum.newBuilder().setAction(action).setAmount(pounds(pounds)));
  }

  private void clerk(String lot, Rostrum.Builder step) {
    step.setLot(lot).setVersion(room.view(lot).getVersion());
    accepted(room.send(room.staff().setRostrum(step)));
  }

  /** Strikes the bids of these amounts. */
  private Reoffer.Builder without(String lot, long... pounds) {
    var reoffer = Reoffer.newBuilder().setLot(lot).setCarryBids(true);
    for (long amount : pounds) {
      room.ask(query(Query.Kind.BIDS).setLot(lot)).getHistory().getEventsList().stream()
          .filter(bid -> bid.getType() == Event.Type.BID_ACCEPTED)
          .filter(bid -> bid.getAmount() == pounds(amount))
          .forEach(bid -> reoffer.addStrike(bid.getSequence()));
    }
    assertThat(reoffer.getStrikeList()).hasSize(pounds.length);
    return reoffer;
  }

  private Result send(Reoffer.Builder reoffer) {
    Command.Builder command = room.staff().setReoffer(reoffer.setBidsAStep(bidsAStep));
    Result result = room.send(command);
    while (room.machine.isStriking(Saleroom.SALE)) {
      room.entry(OwnerCommands.closeDue(1));
      result = room.send(command);
    }
    return result;
  }

  private static String lead(Result result) {
    LotView view = accepted(result).getLot().getView();
    return view.getLeader() + " at " + view.getPrice() / 100;
  }

  private static List<String> dropped(Result result) {
    List<DroppedBid> bids = result.getLot().getCarried().getDroppedBidsList();
    return bids.stream().map(bid -> bid.getBidder() + " " + bid.getCode()).toList();
  }

  @Test
  void anExactBidThatAnsweredAStruckOneBecomesAMaximum() {
    room.max("A", "1", 300);
    room.exact("B", "1", 1100);
    room.exact("C", "1", 1200);
    assertThat(lead(send(without("1", 1100)))).isEqualTo("C at 320");
    assertThat(room.max("D", "1-R", 500).getReceipt().getPrice()).isEqualTo(pounds(550));
  }

  @Test
  void bidsKeepTheirOrderThroughOneStrikeAfterAnother() {
    room.max("A", "1", 200);
    room.max("B", "1", 200);
    room.exact("C", "1", 500);
    room.exact("D", "1", 900);
    assertThat(lead(send(without("1", 900)))).isEqualTo("C at 500");
    assertThat(lead(send(without("1-R", 500)))).isEqualTo("A at 200");
    assertThat(room.view("1-R-R").getNumber()).isEqualTo("1");
  }

  @Test
  void aBidIsStruckInTheEntryThatAcceptedIt() {
    room.max("A", "1", 200);
    ByteString slip = room.bid("B", "1", pounds(900), BidKind.EXACT).build().toByteString();
    ByteString strike = room.staff().setReoffer(without("1").addStrike(3)).build().toByteString();
    List<ByteString> answers = room.entry(slip, strike);
    assertThat(lead(parse(answers.getLast()))).isEqualTo("A at 100");
    assertThat(room.entry(slip, strike)).isEqualTo(answers);
  }

  @Test
  void carriedBidsKeepTheirCharges() {
    room.max("A", "1", 200);
    accepted(room.send(room.staff().setPutSale(premium(20))));
    room.max("B", "1", 300);
    accepted(room.send(room.staff().setPutSale(premium(30))));
    room.exact("C", "1", 900);
    assertThat(lead(send(without("1", 900)))).isEqualTo("B at 220");
    room.runUntil(at("20:00:00"));
    assertThat(room.settlement("1-R").getAmounts().getPremium()).isEqualTo(pounds(44));
  }

  @Test
  void bidsAreCheckedAgainstApprovalAndLimitsAgain() {
    room.put(BidderSpec.newBuilder().setBidder("B").setLimit(pounds(400)));
    room.max("A", "1", 200);
    room.max("B", "1", 300);
    room.max("C", "1", 400);
    room.exact("D", "1", 900);
    accepted(room.max("B", "2", 300));
    room.put(BidderSpec.newBuilder().setBidder("C").setStatus(RegistrationStatus.DECLINED));

    Result again = send(without("1", 900));

    assertThat(lead(again)).isEqualTo("A at 100");
    assertThat(dropped(again)).containsExactly("B over_limit", "C not_approved", "D struck");
  }

  @Test
  void aMaximumThatPartlyFitsItsLimitIsCut() {
    room.max("A", "1", 300);
    room.exact("B", "1", 110);
    room.exact("C", "1", 900);
    room.put(BidderSpec.newBuilder().setBidder("A").setLimit(pounds(290)));
    assertThat(lead(send(without("1", 900)))).isEqualTo("A at 120");
    var mine = room.ask(query(Query.Kind.MY_BIDS).setBidder("A")).getMyBids().getBids(1);
    assertThat(mine.getCut().getMaximum()).isEqualTo(pounds(280));
    assertThat(room.max("D", "1", 950).getRefusal().getDetail()).contains("as lot \"1-R\"");
  }

  @Test
  void aStruckBidTakesItsAskWithItIfAnotherBidFollows() {
    goLive(0);
    room.max("A", "1", 300);
    clerk("1", ASK, 1100);
    clerk("1", BID, 1100);
    room.exact("B", "1", 1200);
    assertThat(lead(send(without("1", 1100)))).isEqualTo("B at 320");
  }

  @Test
  void anAskCanBeStruck() {
    goLive(0);
    room.max("A", "1", 300);
    clerk("1", ASK, 1100);
    long ask = room.history("1").getLast().getSequence();
    room.max("B", "1", 2000);
    assertThat(lead(send(without("1").addStrike(ask)))).isEqualTo("B at 320");
  }

  @Test
  void correctingAPaddleLeavesTheHammerDown() {
    goLive(0);
    room.put(BidderSpec.newBuilder().setBidder("right").setPaddle(77));
    clerk("1", Rostrum.newBuilder().setAction(BID).setAmount(pounds(100)).setBidder("room"));
    var paddle = Reoffer.Paddle.newBuilder().setSequence(room.history("1").getLast().getSequence());
    clerk("1", HAMMER, 0);
    assertThat(lead(send(without("1").addPaddles(paddle.setPaddle(77))))).isEqualTo("right at 100");
    assertThat(code(room.exact("A", "1-R", 110))).isEqualTo("hammered");
  }

  @Test
  void aHigherOpeningDropsTheBidsUnderIt() {
    room.exact("A", "1", 100);
    room.max("B", "1", 300);
    Result again = send(without("1").setOpening(pounds(200)));
    assertThat(lead(again)).isEqualTo("B at 200");
    assertThat(dropped(again)).containsExactly("A too_low");
  }

  @Test
  void aLoweredMaximumNeverBidsItsFirstAmountAgain() {
    room = Saleroom.of(terms(), lot("1").setReserve(pounds(30_000)));
    room.max("A", "1", 20_000);
    var lower = LowerMaximum.newBuilder().setLot("1").setAmount(pounds(200));
    accepted(room.send(room.staff().setLowerMaximum(lower)));
    var reserve = LowerReserve.newBuilder().setLot("1").setReserve(pounds(500));
    accepted(room.send(room.staff().setLowerReserve(reserve)));
    room.exact("B", "1", 900);
    assertThat(lead(send(without("1", 900)))).isEqualTo("A at 100");
    assertThat(room.exact("B", "1-R", 220).getReceipt().getLeading()).isTrue();
  }

  @Test
  void asksAndOverridesStillCount() {
    goLive(0);
    clerk("1", ASK, 52);
    room.exact("A", "1", 52);
    clerk("1", Rostrum.newBuilder().setAction(BID).setOverride(true).setBidder("room"));
    clerk("1", ASK, 54);
    clerk("1", BID, 550);
    assertThat(lead(send(without("1", 550)))).isEqualTo("room at 52");
    assertThat(room.view("1-R").getAsk()).isEqualTo(pounds(54));
  }

  @Test
  void anAskOverTheStruckPriceDoesNotBringThatPriceBack() {
    goLive(0);
    room.max("A", "1", 300);
    clerk("1", BID, 1100);
    clerk("1", ASK, 1150);
    room.exact("B", "1", 1150);
    assertThat(lead(send(without("1", 1100)))).isEqualTo("B at 320");
  }

  @Test
  void aHandInTheRoomThatAnsweredASlipNeverBidsOnByItself() {
    goLive(0);
    room.exact("A", "1", 900);
    clerk("1", BID, 950);
    clerk("1", Rostrum.newBuilder().setAction(HAMMER).setBidder("room"));
    assertThat(lead(send(without("1", 900)))).isEqualTo(" at 100");
    assertThat(room.max("B", "1-R", 200).getReceipt().getLeading()).isTrue();
    clerk("1-R", HAMMER, 0);
    clerk("1-R", CONFIRM, 0);
    assertThat(room.settlement("1-R").getAmounts().getHammer()).isEqualTo(pounds(110));
  }

  @Test
  void aPassedLotReturnsToAnEmptyBlockOnceAndKeepsItsClose() {
    goLive(500);
    room.exact("A", "1", 450);
    clerk("1", PASS, 0);
    var close = room.settlement("1");
    assertThat(code(send(without("1").setNewLot("1A")))).isEqualTo("invalid");

    assertThat(lead(send(without("1")))).isEqualTo("A at 450");

    assertThat(room.view("").getLot()).isEqualTo("1-R");
    assertThat(room.view("").getStatus()).isEqualTo(LotStatus.OPEN);
    assertThat(room.settlement("1")).isEqualTo(close);
    assertThat(code(send(without("1")))).isEqualTo("closed");
  }

  @Test
  void aWithdrawnLotWaitsItsTurnWhileAnotherIsOnTheBlock() {
    goLive(0);
    room.exact("A", "1", 450);
    accepted(room.send(room.staff().setWithdraw(Withdraw.newBuilder().setLot("1"))));
    clerk("2", OPEN, 0);
    assertThat(lead(send(without("1")))).isEqualTo("A at 450");
    assertThat(room.view("1-R").getStatus()).isEqualTo(LotStatus.UPCOMING);
    assertThat(room.view("").getLot()).isEqualTo("2");
  }

  @Test
  void aSoldOrVoidLotIsNotOfferedAgain() {
    room.max("A", "1", 200);
    accepted(send(without("1")));
    assertThat(code(send(without("1")))).isEqualTo("closed");
    room.runUntil(at("20:00:00"));
    assertThat(code(send(without("1-R")))).isEqualTo("closed");
  }

  /** Books with the sale but not the pass would let a restore sell the goods again. */
  @Test
  void noLaterOfferingIsDeliveredBeforeThePass() {
    room.runUntil(at("20:00:00"));
    accepted(send(without("1")));
    room.max("A", "1-R", 200);
    accepted(send(without("1-R")));
    room.runUntil(at("20:03:00"));
    assertThat(room.machine.pendingSettlements(0, 10))
        .filteredOn(room::mustWait)
        .extracting(Settlement::getLot)
        .containsExactly("1-R", "1-R-R");
  }

  @Test
  void goodsThatALostHistorySoldAreNotSoldAgain() {
    Saleroom restored = Saleroom.of(premium(10), lot("1"), lot("2"));
    room.runUntil(at("20:00:00"));
    accepted(send(without("1")));
    room.max("A", "1-R", 200);
    room.runUntil(at("20:03:00"));
    List<Settlement> bookings = room.machine.pendingSettlements(0, 10);
    restored.max("B", "1", 300);
    restored.now = room.now;
    room = restored;
    bookings.forEach(booking -> room.entry(OwnerCommands.booked(booking)));

    assertThat(lead(send(without("1")))).isEqualTo("A at 100");

    assertThat(room.view("1-R").getStatus()).isEqualTo(LotStatus.SOLD);
    assertThat(room.machine.pendingSettlements(0, 10)).isEmpty();
  }

  @Test
  void aReofferThatTheBooksOverruledIsNotOfferedAgain() {
    Saleroom lost = Saleroom.of(premium(10), lot("1"));
    lost.exact("B", "1", 900);
    lost.runUntil(at("20:00:00"));
    room.max("A", "1", 300);
    accepted(send(without("1")));
    room.now = lost.now;
    room.entry(OwnerCommands.booked(lost.settlement("1").getSettlement()));
    assertThat(room.view("1-R").getStatus()).isEqualTo(LotStatus.WITHDRAWN);

    assertThat(code(send(without("1-R")))).isEqualTo("closed");
  }

  @Test
  void bidsFromBeforeTheUpgradeAreCarriedWithTheirCharges() {
    room = Saleroom.inFormat(3).open(premium(20), lot("1"));
    accepted(room.send(room.staff().setPutSale(premium(10))));
    room.max("A", "1", 300);
    room.max("B", "1", 50);
    Command early = room.staff().setReoffer(without("1")).build();
    assertThat(Formats.neededBy(early.toByteString())).isEqualTo(4);
    room.upgrade();
    accepted(room.send(room.staff().setPutSale(premium(30))));
    room.max("B", "1", 190);
    room.exact("C", "1", 900);
    assertThat(lead(send(without("1", 900)))).isEqualTo("A at 200");
    room.runUntil(at("20:00:00"));
    assertThat(room.settlement("1-R").getAmounts().getPremium()).isEqualTo(pounds(20));
  }

  @Test
  void aStrikeDoesNotReadAStormOfRefusedBids() {
    var store = new CountingStore();
    room = new Saleroom(store, AuctionMachine.Listener.NONE).open(terms(), lot("1"));
    room.max("A", "1", 300);
    room.entry(
        IntStream.range(0, 20_000)
            .mapToObj(n -> room.bid("b" + n % 10, "1", 1, BidKind.EXACT).build().toByteString())
            .toArray(ByteString[]::new));
    room.exact("B", "1", 900);
    store.reset();
    bidsAStep = Moves.A_STEP;
    assertThat(lead(send(without("1", 900)))).isEqualTo("A at 100");
    assertThat(store.reads + store.writes).isLessThan(50);
  }

  @Test
  void aCommandThatWasLoggedWithoutStepsLeavesALotWithTooManyBidsAsItWas() {
    bidsAStep = 0;
    room =
        Saleroom.of(terms().addIncrements(SaleTerms.Increment.newBuilder().setStep(1)), lot("1"));
    room.entry(
        IntStream.range(0, Moves.MAX_READ)
            .mapToObj(n -> room.bid("b" + n % 10, "1", pounds(100) + n, BidKind.EXACT))
            .map(bid -> bid.build().toByteString())
            .toArray(ByteString[]::new));
    LotView before = room.view("1");
    assertThat(code(send(without("1")))).isEqualTo("too_large");
    assertThat(room.view("1")).isEqualTo(before);
  }
}
