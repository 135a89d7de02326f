package gavel.auction.bidding;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.terms;
import static gavel.protocol.auction.Rostrum.Action.BID;
import static gavel.protocol.auction.Rostrum.Action.CONFIRM;
import static gavel.protocol.auction.Rostrum.Action.HAMMER;
import static gavel.protocol.auction.Rostrum.Action.OPEN;
import static gavel.protocol.auction.Rostrum.Action.PASS;
import static gavel.protocol.auction.Rostrum.Action.REOPEN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import gavel.auction.Saleroom;
import gavel.auction.state.Moves;
import gavel.protocol.auction.Adjust;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.ClientBid;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.LowerMaximum;
import gavel.protocol.auction.LowerReserve;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.RegistrationStatus;
import gavel.protocol.auction.Reoffer;
import gavel.protocol.auction.Rostrum;
import gavel.protocol.auction.SaleTerms;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a replay makes of the room's bids, and of what was said at the hammer. */
@ParameterizedClass
@ValueSource(ints = {1, Moves.A_STEP})
class RoomReplayTest {
  @Parameter int bidsAStep;

  private Saleroom room = live(0);

  private static Saleroom live(long reserve) {
    return live(new Saleroom(), reserve);
  }

  private static Saleroom live(Saleroom room, long reserve) {
    var first = lot("1").clearEndsAt().setReserve(pounds(reserve));
    room.open(terms().setKind(SaleTerms.Kind.LIVE), first, lot("2").clearEndsAt());
    for (int paddle = 11; paddle <= 14; paddle++) {
      room.put(BidderSpec.newBuilder().setBidder("p" + paddle).setPaddle(paddle));
    }
    var open = Rostrum.newBuilder().setLot("1").setAction(OPEN).setVersion(1);
    accepted(room.send(room.staff().setRostrum(open)));
    return room;
  }

  private long clerk(String lot, Rostrum.Builder step) {
    step.setLot(lot).setVersion(room.view(lot).getVersion());
    accepted(room.send(room.staff().setRostrum(step)));
    return room.history(lot).getLast().getSequence();
  }

  private long hand(int paddle, long pounds) {
    return clerk("1", act(BID, paddle).setAmount(pounds(pounds)));
  }

  private static Rostrum.Builder act(Rostrum.Action action, int paddle) {
    return Rostrum.newBuilder().setAction(action).setPaddle(paddle);
  }

  private long commission(int paddle, long pounds) {
    var bid = ClientBid.newBuilder().setLot("1").setPaddle(paddle).setKind(BidKind.MAX);
    accepted(room.send(room.staff().setClientBid(bid.setAmount(pounds(pounds)))));
    return room.history("1").getLast().getSequence();
  }

  private String replay(Reoffer.Builder reoffer) {
    return replay("1", reoffer);
  }

  private String replay(String lot, Reoffer.Builder reoffer) {
    reoffer.setLot(lot).setCarryBids(true).setBidsAStep(bidsAStep);
    Command.Builder command = room.staff().setReoffer(reoffer);
    room.send(command);
    room.closeDue();
    accepted(room.send(command));
    return standing(lot + "-R");
  }

  private String standing() {
    return standing("1-R");
  }

  private String standing(String lot) {
    LotView view = room.view(lot);
    return view.getStatus() + " " + view.getLeader() + " " + view.getPrice() / 100;
  }

  private String correct(long sequence, int paddle) {
    var right = Reoffer.Paddle.newBuilder().setSequence(sequence).setPaddle(paddle);
    return replay(Reoffer.newBuilder().addPaddles(right));
  }

  private String correctAgain(String wrong, int paddle) {
    var slip = room.history("1-R").stream().filter(it -> it.getBidder().equals(wrong)).findFirst();
    var right = Reoffer.Paddle.newBuilder().setSequence(slip.orElseThrow().getSequence());
    return replay("1-R", Reoffer.newBuilder().addPaddles(right.setPaddle(paddle)));
  }

  private String strike(long sequence) {
    return replay(Reoffer.newBuilder().addStrike(sequence));
  }

  private void adjust(Adjust.Builder adjust) {
    accepted(room.send(room.staff().setAdjust(adjust.setLot("1"))));
  }

  @ParameterizedTest
  @CsvSource({"0,OPEN p12 110", "250,OPEN p12 260", "900,OPEN p11 550"})
  void aMaximumThatACorrectedBidMeetsIsCheckedFirst(long limit, String standing) {
    long slip = commission(11, 500);
    accepted(room.max("p11", "1", 800));
    var leader = BidderSpec.newBuilder().setBidder("p11");
    accepted(
        room.put(
            limit == 0
                ? leader.setStatus(RegistrationStatus.DECLINED)
                : leader.setLimit(pounds(limit))));
    assertThat(correct(slip, 12)).isEqualTo(standing);
  }

  @Test
  void soIsOneThatMeetsABidWhichIsFreedOfItsCut() {
    long slip = commission(11, 500);
    accepted(room.put(BidderSpec.newBuilder().setBidder("p11").setLimit(pounds(100))));
    accepted(room.max("p13", "1", 800));
    accepted(room.put(BidderSpec.newBuilder().setBidder("p13").setLimit(pounds(200))));
    assertThat(correct(slip, 12)).isEqualTo("OPEN p12 220");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaterCorrectionStillFreesABidOfTheWrongBiddersCut(boolean strikesFirst) {
    long other = hand(13, 100);
    commission(11, 900);
    accepted(room.put(BidderSpec.newBuilder().setBidder("p11").setLimit(pounds(200))));
    accepted(room.max("p13", "1", 300));
    assertThat(strikesFirst ? strike(other) : correct(other, 14)).isEqualTo("OPEN p13 220");
    assertThat(correctAgain("p11", 12)).isEqualTo("OPEN p12 320");
  }

  @Test
  void andOfACutThatAStrikeMade() {
    long other = hand(13, 100);
    commission(11, 900);
    accepted(room.max("p13", "1", 300));
    accepted(room.put(BidderSpec.newBuilder().setBidder("p11").setLimit(pounds(200))));
    assertThat(strike(other)).isEqualTo("OPEN p13 220");
    assertThat(correctAgain("p11", 12)).isEqualTo("OPEN p12 320");
  }

  @Test
  void aCorrectionToTheSamePaddleGivesBackNoLoweredMaximum() {
    correct(slipUnderALoweredRaise(), 11);
    assertThat(room.max("p13", "1-R", 500).getReceipt().getLeading()).isTrue();
  }

  private List<Long> bidsOf(String bidder, String lot) {
    return room.history(lot).stream()
        .filter(it -> it.getType() == Event.Type.BID_ACCEPTED && it.getBidder().equals(bidder))
        .map(Event::getSequence)
        .toList();
  }

  private static Reoffer.Builder giving(int paddle, List<Long> bids) {
    var reoffer = Reoffer.newBuilder();
    bids.forEach(bid -> reoffer.addPaddlesBuilder().setSequence(bid).setPaddle(paddle));
    return reoffer;
  }

  private String conflict(String lot, Reoffer.Builder reoffer) {
    String before = standing(lot);
    reoffer.setLot(lot).setCarryBids(true).setBidsAStep(bidsAStep);
    var refusal = room.send(room.staff().setReoffer(reoffer)).getRefusal();
    assertThat(refusal.getCode()).isEqualTo("lot_conflict");
    assertThat(standing(lot)).isEqualTo(before);
    return refusal.getDetail();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBiddersLoweredMaximumsCanOnlyBeStruckTogether(boolean carriedFirst) {
    long other = hand(14, 100);
    commission(11, 900);
    commission(11, 1000);
    lowerTo(300);
    if (carriedFirst) {
      strike(other);
    }
    String lot = carriedFirst ? "1-R" : "1";
    List<Long> both = bidsOf("p11", lot);
    String remedy = "strike bids %d, %d together".formatted(both.get(0), both.get(1));
    for (long one : both) {
      assertThat(conflict(lot, Reoffer.newBuilder().addStrike(one))).contains(remedy);
      assertThat(conflict(lot, giving(12, List.of(one)))).contains(remedy);
    }
    assertThat(conflict(lot, giving(12, both))).contains(remedy);

    replay(lot, Reoffer.newBuilder().addAllStrike(both));
    accepted(room.max("p11", lot + "-R", 900));
    accepted(room.max("p12", lot + "-R", 400));
    assertThat(standing(lot + "-R")).isEqualTo("OPEN p11 420");
  }

  @Test
  void aMaximumThatWasLoweredAloneIsStruckAndNotCorrected() {
    accepted(room.max("p11", "1", 200));
    long slip = commission(11, 1000);
    lowerTo(300);
    assertThat(conflict("1", giving(12, List.of(slip)))).contains("strike bid " + slip + ",");
    assertThat(strike(slip)).isEqualTo("OPEN p11 100");
  }

  @Test
  void aLoweringAlsoBindsItsBiddersEarlierMaximumThatWasCut() {
    long slip = commission(11, 900);
    accepted(room.put(BidderSpec.newBuilder().setBidder("p11").setLimit(pounds(200))));
    accepted(room.max("p13", "1", 240));
    accepted(room.put(BidderSpec.newBuilder().setBidder("p11").setLimit(pounds(5000))));
    accepted(room.max("p11", "1", 500));
    lowerTo(300);
    assertThat(conflict("1", giving(12, List.of(slip)))).contains("together");
  }

  @Test
  void anotherBiddersLoweredMaximumNeedNotBeStruck() {
    long first = commission(11, 900);
    lowerTo(300);
    commission(12, 900);
    lowerTo(500);
    assertThat(strike(first)).isEqualTo("OPEN p12 100");
  }

  @Test
  void aLoweringFromFormat5StillBarsPartingAMaximumFromItsRaise() {
    room = live(Saleroom.inFormat(5), 0);
    long slip = slipUnderALoweredRaise();
    room.upgrade();
    assertThat(conflict("1", giving(12, List.of(slip)))).contains("along with a later raise");
  }

  @Test
  void aLoweringAfterTheUpgradeBindsBidsFromBeforeIt() {
    room = live(Saleroom.inFormat(5), 0);
    commission(11, 900);
    long raise = commission(11, 1000);
    room.upgrade();
    lowerTo(300);
    assertThat(conflict("1", Reoffer.newBuilder().addStrike(raise))).contains("together");
  }

  private void lowerTo(long pounds) {
    var lower = LowerMaximum.newBuilder().setLot("1").setAmount(pounds(pounds));
    accepted(room.send(room.staff().setLowerMaximum(lower)));
  }

  private long slipUnderALoweredRaise() {
    long slip = commission(11, 900);
    accepted(room.max("p11", "1", 1000));
    lowerTo(300);
    return slip;
  }

  @Test
  void aBuyerWhoWasNamedAtTheHammerKeepsItAndAReopeningStillTakesTheNameBack() {
    long under = hand(11, 100);
    hand(0, 110);
    clerk("1", act(HAMMER, 12));
    assertThat(correct(under, 13)).isEqualTo("HAMMERED p12 110");
    clerk("1-R", act(REOPEN, 0));
    assertThat(standing()).isEqualTo("OPEN  110");
  }

  @Test
  void aBuyerWhoTurnsOutToHaveFollowedTheirOwnBidPaysTheHammer() {
    hand(11, 100);
    hand(12, 110);
    hand(11, 120);
    long last = hand(13, 200);
    clerk("1", act(HAMMER, 0));
    assertThat(correct(last, 11)).isEqualTo("HAMMERED p11 200");
  }

  @Test
  void aHandThatTookTheAskAboveALoweredReserveOnlyAnsweredTheSlip() {
    room = live(4000);
    commission(13, 300);
    long slip = commission(11, 3000);
    var lower = LowerReserve.newBuilder().setLot("1").setReserve(pounds(1000));
    accepted(room.send(room.staff().setLowerReserve(lower)));
    hand(12, room.view("1").getAsk() / 100);
    assertThat(strike(slip)).isEqualTo("OPEN p13 120");
  }

  @Test
  void aLeadersBidOfTheReserveOutlastsTheStrikeOfAnUnrelatedBid() {
    room = live(500);
    commission(13, 450);
    long slip = hand(11, 120);
    commission(12, 480);
    var bid = ClientBid.newBuilder().setLot("1").setPaddle(12).setKind(BidKind.EXACT);
    accepted(room.send(room.staff().setClientBid(bid.setTelephone(true).setAmount(pounds(500)))));
    assertThat(strike(slip)).isEqualTo("OPEN p12 500");
  }

  @ParameterizedTest
  @CsvSource({"5000,OPEN p12 500", "500,OPEN p12 100"})
  void anAskGoesWithAStruckBidThatTookItButNotWithOneThatJumpedIt(long amount, String standing) {
    clerk("1", act(Rostrum.Action.ASK, 0).setAmount(pounds(500)));
    long slip = hand(11, amount);
    hand(12, room.view("1").getAsk() / 100);
    assertThat(strike(slip)).isEqualTo(standing);
  }

  private String reopen(String lot) {
    var reopen = act(REOPEN, 0).setLot(lot).setVersion(room.view(lot).getVersion());
    Command.Builder command = room.staff().setRostrum(reopen);
    room.send(command);
    room.closeDue();
    String id = accepted(room.send(command)).getLot().getView().getLot();
    assertThat(room.view("").getLot()).isEqualTo(id);
    return id + " " + standing(id);
  }

  @ParameterizedTest
  @CsvSource({"900,1-R-R OPEN p11 550", "250,1-R-R OPEN p12 260"})
  void aMaximumThatWasCorrectedUnderTheHammerActsAtAReopening(long leadersLimit, String standing) {
    long slip = commission(11, 500);
    accepted(room.max("p11", "1", 800));
    clerk("1", act(HAMMER, 0));
    assertThat(correct(slip, 12)).isEqualTo("HAMMERED p11 100");
    accepted(room.put(BidderSpec.newBuilder().setBidder("p11").setLimit(pounds(leadersLimit))));
    assertThat(reopen("1-R")).isEqualTo(standing);
  }

  @ParameterizedTest
  @CsvSource({"900,1-R-R-R OPEN p12 320", "260,1-R-R-R OPEN p13 280"})
  void aReopeningFreesItOfTheWrongBiddersCutAsFarAsTheRightOneMayBid(long limit, String standing) {
    hand(14, 100);
    long slip = commission(11, 900);
    accepted(room.put(BidderSpec.newBuilder().setBidder("p11").setLimit(pounds(200))));
    accepted(room.max("p13", "1", 300));
    clerk("1", act(HAMMER, 0));
    correct(slip, 12);
    accepted(room.put(BidderSpec.newBuilder().setBidder("p12").setLimit(pounds(limit))));
    assertThat(correctAgain("p14", 13)).isEqualTo("HAMMERED p13 220");
    assertThat(reopen("1-R-R")).isEqualTo(standing);
  }

  @ParameterizedTest
  @CsvSource({"APPROVED,500,550", "APPROVED,250,260", "APPROVED,50,100", "DECLINED,500,100"})
  void aReopeningChecksTheUnderbiddersMaximumToo(
      RegistrationStatus status, long limit, long price) {
    long slip = commission(11, 500);
    accepted(room.max("p11", "1", 800));
    clerk("1", act(HAMMER, 0));
    correct(slip, 12);
    var change = BidderSpec.newBuilder().setBidder("p12").setStatus(status);
    accepted(room.put(change.setLimit(pounds(limit))));
    assertThat(reopen("1-R")).isEqualTo("1-R-R OPEN p11 " + price);
  }

  @Test
  void aDeclinedUnderbidderWinsNoTieAtAReopening() {
    correctTheUnderbidderUnderTheHammer();
    accepted(
        room.put(BidderSpec.newBuilder().setBidder("p12").setStatus(RegistrationStatus.DECLINED)));
    accepted(room.put(BidderSpec.newBuilder().setBidder("p11").setLimit(pounds(100))));
    assertThat(reopen("1-R")).isEqualTo("1-R-R OPEN p11 100");
    assertThat(room.view("1-R").getDroppedBids(0).getCode()).isEqualTo("not_approved");
  }

  @Test
  void aReopeningRecordsItsCutSoThatAnOldRowCannotUndoIt() {
    correctTheUnderbidderUnderTheHammer();
    accepted(room.put(BidderSpec.newBuilder().setBidder("p12").setLimit(pounds(250))));
    assertThat(reopen("1-R")).isEqualTo("1-R-R OPEN p11 260");
    assertThat(room.history("1-R-R")).anyMatch(it -> it.getCode().equals("over_limit"));

    accepted(room.put(BidderSpec.newBuilder().setBidder("p12").setLimit(pounds(5000))));
    var file = room.staff();
    var row = file.getClientBidsBuilder().addBidsBuilder().setLot("1").setBidder("p12");
    row.setAmount(pounds(500)).setKind(BidKind.MAX);
    assertThat(room.send(file).getPlaced().getRefused(0).getCode()).isEqualTo("edited_meanwhile");
    assertThat(standing("1-R-R")).isEqualTo("OPEN p11 260");
  }

  private void correctTheUnderbidderUnderTheHammer() {
    long slip = commission(11, 500);
    accepted(room.max("p11", "1", 800));
    clerk("1", act(HAMMER, 0));
    correct(slip, 12);
  }

  @Test
  void twoPaddlesOnEitherSideOfALoweringAreCorrectedTogether() {
    long before = commission(14, 120);
    accepted(room.max("p11", "1", 900));
    accepted(room.max("p11", "1", 1000));
    lowerTo(300);
    long after = commission(11, 2000);
    var both = giving(13, List.of(before)).mergeFrom(giving(12, List.of(after)).build());
    assertThat(replay(both)).isEqualTo("OPEN p12 320");
  }

  @Test
  void aReopeningTakesTheFirstFreeId() {
    correctTheUnderbidderUnderTheHammer();
    accepted(
        room.send(room.staff().setReoffer(Reoffer.newBuilder().setLot("2").setNewLot("1-R-R"))));
    assertThat(reopen("1-R")).isEqualTo("1-R-R-R OPEN p11 550");
    assertThat(room.view("1-R-R-R").getNumber()).isEqualTo("1");
  }

  /** What a program that follows the feed tells bidders about the new lot. */
  private List<String> outbidNotices() {
    var feed = room.ask(Saleroom.query(Query.Kind.EVENTS).setLimit(1000)).getFeed();
    return feed.getEventsList().stream()
        .filter(it -> it.getLot().equals("1-R") && it.getEvent().getLeading())
        .filter(it -> !List.of("", it.getEvent().getBidder()).contains(it.getPreviousLeader()))
        .map(it -> it.getEvent().getBidder() + " beat " + it.getPreviousLeader())
        .toList();
  }

  @Test
  void theFeedDoesNotTellOldChangesOfLeaderAgain() {
    commission(11, 150);
    commission(12, 300);
    commission(11, 500);
    assertThat(strike(commission(14, 5000))).isEqualTo("OPEN p11 320");
    assertThat(outbidNotices()).isEmpty();
    accepted(room.max("p13", "1-R", 600));
    assertThat(outbidNotices()).containsExactly("p13 beat p11");
  }

  @Test
  void butItTellsOfALeaderWhomTheReplayBeats() {
    commission(12, 150);
    commission(11, 200);
    long slip = commission(11, 900);
    commission(13, 300);
    commission(14, 500);
    assertThat(strike(slip)).isEqualTo("OPEN p14 320");
    assertThat(outbidNotices()).containsExactly("p14 beat p11");
  }

  /** These are the events that 0.6.0 gives, and one id must not come to have two bodies. */
  @Test
  void aStrikeOfFormat5KeepsTheChangesOfLeaderThatItShowed() {
    room = live(Saleroom.inFormat(5), 0);
    commission(12, 150);
    commission(11, 200);
    long slip = commission(11, 900);
    commission(13, 300);
    strike(slip);
    assertThat(outbidNotices()).containsExactly("p11 beat p12", "p13 beat p11");
    room.upgrade();
    assertThat(outbidNotices()).containsExactly("p11 beat p12", "p13 beat p11");
  }

  @Test
  void aReopeningKeepsItsLotIfTheHammerHeldNothingBack() {
    long slip = commission(11, 500);
    hand(13, 200);
    clerk("1", act(HAMMER, 0));
    correct(slip, 12);
    assertThat(reopen("1-R")).isEqualTo("1-R OPEN p12 220");
  }

  @Test
  void underTheHammerTheRightBidderNeedsRoomOnlyForWhatIsLeftOfACutBid() {
    long slip = commission(11, 900);
    accepted(room.put(BidderSpec.newBuilder().setBidder("p11").setLimit(pounds(200))));
    accepted(room.put(BidderSpec.newBuilder().setBidder("p12").setLimit(pounds(200))));
    hand(13, 150);
    clerk("1", act(HAMMER, 0));
    // The check sees only the cuts of the first step.
    bidsAStep = Moves.A_STEP;
    assertThat(correct(slip, 12)).isEqualTo("HAMMERED p12 160");
    clerk("1-R", act(REOPEN, 0));
    assertThat(room.max("p14", "1-R-R", 220).getReceipt().getLeading()).isTrue();
  }

  @Test
  void anAskThatAStrikeLowersHasItsOwnVersion() {
    hand(11, 100);
    clerk("1", act(Rostrum.Action.ASK, 0).setAmount(pounds(1000)));
    long slip = hand(12, 1000);
    commission(13, 2000);
    strike(slip);

    assertThat(room.history("1-R"))
        .filteredOn(event -> event.getType() == Event.Type.ASK_SET)
        .extracting(Event::getAmount, Event::getVersion)
        .containsExactly(tuple(pounds(1000), 3L), tuple(pounds(110), 4L));
  }

  @Test
  void anAskThatAStruckBidTookDoesNotReturnAtTheNextStrike() {
    hand(11, 100);
    clerk("1", act(Rostrum.Action.ASK, 0).setAmount(pounds(1000)));
    long slip = hand(12, 1000);
    commission(13, 2000);
    assertThat(strike(slip)).isEqualTo("OPEN p13 110");

    long second = clerk("1-R", act(BID, 14).setAmount(pounds(120)));
    var again = Reoffer.newBuilder().setLot("1-R").setCarryBids(true).addStrike(second);
    accepted(room.send(room.staff().setReoffer(again)));
    assertThat(room.view("1-R-R").getPrice()).isEqualTo(pounds(110));
  }

  @Test
  void norDoesItOnceALoweredReserveHasLiftedThePrice() {
    room = live(800);
    hand(14, 100);
    commission(11, 500);
    clerk("1", act(Rostrum.Action.ASK, 0).setAmount(pounds(1000)));
    long slip = hand(12, 1000);
    commission(13, 2000);
    assertThat(strike(slip)).isEqualTo("OPEN p13 800");
    var lower = LowerReserve.newBuilder().setLot("1-R").setReserve(pounds(400));
    accepted(room.send(room.staff().setLowerReserve(lower)));

    long opening =
        room.history("1-R").stream()
            .filter(event -> event.getBidder().equals("p14"))
            .findFirst()
            .orElseThrow()
            .getSequence();
    var again = Reoffer.newBuilder().setLot("1-R").setCarryBids(true).addStrike(opening);
    accepted(room.send(room.staff().setReoffer(again)));
    assertThat(room.view("1-R-R").getPrice()).isEqualTo(pounds(550));
  }

  @Test
  void aLeadersBidOfTheReserveAtHerOwnAskStands() {
    room = live(500);
    hand(12, 100);
    long slip = hand(13, 120);
    hand(11, 480);
    hand(11, 500);
    assertThat(strike(slip)).isEqualTo("OPEN p11 500");
  }

  @Test
  void aReserveThatFormat4LoweredHadRaisedTheAskToo() {
    room = live(Saleroom.inFormat(4), 4000);
    commission(13, 300);
    long slip = commission(11, 3000);
    var lower = LowerReserve.newBuilder().setLot("1").setReserve(pounds(1000));
    accepted(room.send(room.staff().setLowerReserve(lower)));
    hand(12, room.view("1").getAsk() / 100);
    room.upgrade();
    assertThat(strike(slip)).isEqualTo("OPEN p13 120");
  }

  @Test
  void aBidThatToppedItsOwnToMeetTheReserveStands() {
    room = live(500);
    long under = hand(12, 100);
    hand(11, 200);
    hand(11, 600);
    clerk("1", act(HAMMER, 0));
    assertThat(correct(under, 13)).isEqualTo("HAMMERED p11 600");
  }

  @Test
  void anUnderbidderWhoMayNoLongerBidStillMadeThePrice() {
    long first = hand(11, 100);
    commission(12, 500);
    hand(13, 300);
    room.put(BidderSpec.newBuilder().setBidder("p13").setLimit(pounds(1)));
    assertThat(correct(first, 14)).isEqualTo("OPEN p12 320");
  }

  @Test
  void aCutThatWasMadeForTheWrongPaddleDoesNotBindTheRightOne() {
    long bid = commission(11, 500);
    room.put(BidderSpec.newBuilder().setBidder("p11").setLimit(pounds(250)));
    room.max("rival", "1", 300);
    assertThat(correct(bid, 12)).isEqualTo("OPEN p12 320");
  }

  @Test
  void handsThatFollowedASlipComeBackAtTheAsk() {
    hand(11, 100);
    long slip = hand(12, 500);
    hand(0, 550);
    hand(13, 600);
    hand(0, 650);
    assertThat(strike(slip)).isEqualTo("OPEN  130");
    clerk("1-R", act(BID, 14).setOverride(true));
    assertThat(standing()).isEqualTo("OPEN p14 130");
  }

  @Test
  void aHandThatFollowedASlipDoesNotRunTheBookUp() {
    commission(11, 2000);
    long slip = hand(12, 1100);
    hand(13, 1300);
    assertThat(strike(slip)).isEqualTo("OPEN p11 120");
  }

  @Test
  void aHandUnderItsOwnMaximumIsDroppedAndDoesNotCopyIt() {
    commission(11, 300);
    long slip = hand(12, 1100);
    hand(11, 1200);
    assertThat(strike(slip)).isEqualTo("OPEN p11 100");
    assertThat(room.view("1").getDroppedBids(1).getCode()).isEqualTo("already_leading");
  }

  @Test
  void aStrikeThatBeganInFormat4EndsUnderItsRules() {
    room = live(Saleroom.inFormat(4), 0);
    hand(11, 100);
    long slip = hand(12, 500);
    hand(13, 550);
    hand(14, 600);
    var strike = Reoffer.newBuilder().setLot("1").setCarryBids(true).addStrike(slip);
    room.send(room.staff().setReoffer(strike.setBidsAStep(bidsAStep)));
    room.upgrade().closeDue();
    assertThat(standing()).isEqualTo("OPEN p14 600");
  }

  @Test
  void aJumpAfterASlipKeepsItsLeadAndNoMore() {
    commission(11, 300);
    long slip = hand(12, 1100);
    hand(13, 1500);
    assertThat(strike(slip)).isEqualTo("OPEN p13 320");
    assertThat(room.exact("rival", "1-R", 350).getReceipt().getLeading()).isTrue();
  }

  @Test
  void aBidThatTheSlipDidNotAffectStandsInFull() {
    commission(11, 200);
    long slip = commission(11, 300);
    hand(12, 1000);
    assertThat(strike(slip)).isEqualTo("OPEN p12 1000");
  }

  @Test
  void aCancelledBuyerWhoWasNamedAtTheHammerLosesTheRoomsBid() {
    room.max("ada", "1", 300);
    hand(0, 1000);
    clerk("1", act(HAMMER, 11));
    clerk("1", act(CONFIRM, 0));
    adjust(Adjust.newBuilder().setCancel(true));
    assertThat(replay(Reoffer.newBuilder())).isEqualTo("OPEN ada 100");
    assertThat(room.view("1").getDroppedBids(0).getBidder()).isEqualTo("p11");
  }

  @Test
  void anUnderbidderWhomAnAdjustmentNamedByMistakeKeepsTheirBid() {
    hand(11, 100);
    hand(12, 110);
    clerk("1", act(HAMMER, 0));
    clerk("1", act(CONFIRM, 0));
    adjust(Adjust.newBuilder().setPaddle(11));
    adjust(Adjust.newBuilder().setPaddle(12));
    adjust(Adjust.newBuilder().setCancel(true));
    assertThat(replay(Reoffer.newBuilder())).isEqualTo("OPEN p11 100");
  }

  @Test
  void aPassedLotIsOfferedAgainWithoutItsBids() {
    room = live(500);
    hand(11, 100);
    clerk("1", act(PASS, 0));
    accepted(room.send(room.staff().setReoffer(Reoffer.newBuilder().setLot("1"))));
    assertThat(standing()).isEqualTo("OPEN  0");
  }
}
